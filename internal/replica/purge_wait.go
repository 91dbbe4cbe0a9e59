package replica

import (
	"pacelog/internal/raft"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// purgeWaitFlag marks State.HasPurgeWaitStarted in the encoding of PurgeCandidateTime. A build of version.Cluster4
// without that field would refuse a further section. It takes this for a time in the future, and waits by its own clock.
const purgeWaitFlag = 1 << 62

// noPurgeCandidate fills that field of a retention entry that starts no wait.
const noPurgeCandidate = -1

// ProposePurgeWait records that every member has compacted through candidate by now. It requires CanPropose, and
// reports false below version.Cluster4, where release 0.3.0 would never purge a candidate with purgeWaitFlag.
func (r *Replica) ProposePurgeWait(candidate int64) (isProposed bool) {
	if r.proposedClusterVersion < version.Cluster4 {
		return false
	}
	var w wire.Writer
	Retention{}.encode(&w)
	w.PutInt(candidate)
	r.consensus.Propose(raft.Entry{Kind: entryRetention, Time: r.host.GetAppendTime().UnixMilli(), Data: w.Buffer})
	return true
}

// applyPurgeWait takes what follows the Retention of an entry.
func (s *State) applyPurgeWait(r *wire.Reader, entryTime int64) {
	if len(r.Buffer) > 0 && r.GetInt() == s.PurgeCandidate {
		s.PurgeCandidateTime, s.HasPurgeWaitStarted = entryTime, true
	}
}

func (s *State) encodePurgeCandidateTime() int64 {
	if s.HasPurgeWaitStarted {
		return s.PurgeCandidateTime + purgeWaitFlag
	}
	return s.PurgeCandidateTime
}

func (s *State) decodePurgeWaitFlag() {
	if s.HasPurgeWaitStarted = s.PurgeCandidateTime >= purgeWaitFlag; s.HasPurgeWaitStarted {
		s.PurgeCandidateTime -= purgeWaitFlag
	}
}
