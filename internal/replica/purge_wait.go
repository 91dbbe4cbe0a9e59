package replica

import (
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// purgeWaitFlag marks State.HasPurgeWaitStarted in the encoding of PurgeCandidateTime, at version.Cluster4.
const purgeWaitFlag = 1 << 62

// ProposePurgeWait records that every member has compacted through candidate by now. It requires CanPropose, and
// reports false below version.Cluster4.
func (r *Replica) ProposePurgeWait(candidate int64) (isProposed bool) {
	if r.proposedClusterVersion < version.Cluster4 {
		return false
	}
	r.proposeRetentionEntry(retentionEntry{purgeCandidate: &candidate}, r.host.GetAppendTime())
	return true
}

func (s *State) encodePurgeCandidateTime() int64 {
	if s.HasPurgeWaitStarted && !s.usesTaggedFields() {
		return s.PurgeCandidateTime + purgeWaitFlag
	}
	return s.PurgeCandidateTime
}

func (s *State) decodePurgeWaitFlag() {
	if s.HasPurgeWaitStarted = s.PurgeCandidateTime >= purgeWaitFlag; s.HasPurgeWaitStarted {
		s.PurgeCandidateTime -= purgeWaitFlag
	}
}

func (s *State) encodePurgeWait(w *wire.Writer) { w.PutBool(s.HasPurgeWaitStarted) }

func (s *State) decodePurgeWait(r *wire.Reader) { s.HasPurgeWaitStarted = r.GetBool() }
