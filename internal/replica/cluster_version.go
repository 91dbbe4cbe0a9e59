package replica

import (
	"pacelog/internal/raft"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// Nodes learn of a new cluster version at different times. Each group therefore commits the version to its own
// log, and all its replicas change the state's encoding and the apply rules at that index.

// GetClusterVersion returns the group's committed version. Apply rules and EncodeState depend on this one only.
func (s *State) GetClusterVersion() version.Cluster {
	return max(s.clusterVersion, version.Cluster2)
}

// GetProposedClusterVersion returns the version under which the leader's next entry will be applied.
func (r *Replica) GetProposedClusterVersion() version.Cluster { return r.proposedClusterVersion }

// ProposeClusterVersion proposes target unless the leader's log has reached it. It requires CanPropose.
func (r *Replica) ProposeClusterVersion(target version.Cluster) {
	if r.proposedClusterVersion > target || r.proposedClusterVersion == target && !r.isVersionUnlogged {
		return
	}
	var w wire.Writer
	w.PutUint(uint64(target))
	r.consensus.Propose(raft.Entry{Kind: entryClusterVersion, Time: r.host.GetWallTime().UnixMilli(), Data: w.Buffer})
	r.proposedClusterVersion, r.isVersionUnlogged = target, false
}

func (r *Replica) applyClusterVersion(entry *raft.Entry) {
	s := &r.state
	mayHaveUnlistedLoss := s.GetClusterVersion() < version.Cluster3 && s.NextOffset > s.LogStart
	s.clusterVersion = max(s.clusterVersion, decodeClusterVersion(entry))
	if mayHaveUnlistedLoss && s.clusterVersion >= version.Cluster4 {
		s.unlistedLossEnd = new(s.NextOffset)
	}
	s.detectRecovery(entry)
}

func decodeClusterVersion(entry *raft.Entry) version.Cluster {
	r := wire.Reader{Buffer: entry.Data}
	return version.Cluster(r.GetUint())
}
