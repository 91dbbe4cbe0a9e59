package replica

import (
	"pacelog/internal/raft"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// EncodeSnapshot returns the committed state apart from the records and the producer store's files.
func (r *Replica) EncodeSnapshot() []byte {
	var w wire.Writer
	r.consensus.EncodeSnapshot(&w)
	r.evicted.EncodeUnwritten(&w)
	return w.Buffer
}

// DecodeSnapshot returns an initial voter of the group that continues snapshot in another cluster, where its topic has
// groupCount groups. All records are a gap. The result depends only on the arguments, so all initial voters are equal.
// clusterVersion is that of the new cluster. keepSettings, unless nil, returns the data that remains of the settings.
func DecodeSnapshot(
	host Host, self raft.Member, initialMembership raft.Membership, groupCount int, snapshot []byte, minLogStart int64,
	clusterVersion version.Cluster, keepSettings func(*State) string,
) (*Replica, error) {
	r, encoded := newReplica(host), &wire.Reader{Buffer: snapshot}
	var err error
	if r.consensus, err = raft.DecodeSnapshot(host, r, self, initialMembership, encoded); err != nil {
		return nil, err
	}
	r.evicted.DecodeUnwritten(encoded)
	s := &r.state
	var settings Settings
	if keepSettings != nil {
		settings.Data = keepSettings(s)
	}
	// Versions of the old catalog, and IDs of the old nodes, mean nothing here.
	s.Settings, s.Placement, s.LeaderChanges, s.GroupCount.Generation = settings, Placement{}, nil, 0
	if s.GroupCount.Number > int64(groupCount) { // a recovery of the old catalog has lost that count
		s.GroupCount.Number = 0
	}
	// The open transactions abort: the snapshot has only a part of each, whatever its coordinator has decided since.
	for index := range s.open.list {
		s.open.list[index].ID, s.open.list[index].Serial, s.open.list[index].successor = "", 0, nil
	}
	// A backup can be less compacted than its source. No replica may purge until all have compacted again, and the
	// restored consumers have had delete.retention.ms.
	s.PurgePoint, s.HasPurgeWaitStarted = 0, false
	s.LogStart = max(s.LogStart, min(minLogStart, s.NextOffset))
	// A restore gives up no range, although it starts a generation as a recovery does.
	if max(clusterVersion, s.GetClusterVersion()) >= version.Cluster4 {
		s.unlistedLossEnd = new(s.getUnlistedLossEnd())
	}
	r.localCoverage.isStale = true
	return r, encoded.Err
}

// ContinuesHistory reports whether the committed log that earlier describes is a prefix of this one.
func (r *Replica) ContinuesHistory(earlier *History) bool {
	own := r.getHistory(r.consensus.GetTermStarts())
	return earlier.EndOffset <= own.EndOffset && own.FindSharedEnd(earlier, earlier.EndOffset) == earlier.EndOffset
}
