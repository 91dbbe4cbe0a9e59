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

// groupCountTermTag is the field of an entryClusterVersion with the leader's State.groupCountTerm, which the replicas share
// from version.Cluster5 on.
const groupCountTermTag = 1

// ProposeClusterVersion proposes target unless the leader's log has reached it. It requires CanPropose.
func (r *Replica) ProposeClusterVersion(target version.Cluster) {
	if r.proposedClusterVersion >= target {
		return
	}
	var w wire.Writer
	w.PutUint(uint64(target))
	if r.proposedClusterVersion < version.Cluster5 && target >= version.Cluster5 && r.state.groupCountTerm == r.GetTerm() {
		w.PutField(groupCountTermTag, func(field *wire.Writer) { field.PutUint(r.state.groupCountTerm) })
	}
	r.consensus.Propose(raft.Entry{Kind: entryClusterVersion, Time: r.host.GetWallTime().UnixMilli(), Data: w.Buffer})
	r.proposedClusterVersion = target
}

func (r *Replica) applyClusterVersion(entry *raft.Entry) {
	s := &r.state
	previous := s.GetClusterVersion()
	reader := wire.Reader{Buffer: entry.Data}
	target := version.Cluster(reader.GetUint())
	// The replicas have had equal bounds since version.Cluster5, so a later version keeps them.
	keepsBounds := previous >= version.Cluster5 && target > version.Cluster5
	if s.clusterVersion = max(s.clusterVersion, target); s.usesTaggedFields() && !keepsBounds {
		r.discardSequenceBounds(entry)
	}
	for tag, field := range reader.GetFields() {
		if tag == groupCountTermTag {
			s.groupCountTerm = field.GetUint()
		}
	}
	endsUnlistedLosses := previous < version.Cluster5 && s.clusterVersion >= version.Cluster5 ||
		previous < version.Cluster3 && s.clusterVersion == version.Cluster4 // the rule of release 0.4.0
	if endsUnlistedLosses && s.NextOffset > s.LogStart {
		s.unlistedLossEnd = new(s.NextOffset)
	}
	s.detectRecovery(entry)
}

func decodeClusterVersion(entry *raft.Entry) version.Cluster {
	r := wire.Reader{Buffer: entry.Data}
	return version.Cluster(r.GetUint())
}
