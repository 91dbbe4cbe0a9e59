package group

import "pacelog/internal/version"

// Under the delete policy, a restart cancels a replica's passes, although other replicas may have finished theirs. Until
// a command has confirmed that policy, the leader therefore stores how far any member has compacted, and every replica
// goes that far. The point is final before the command succeeds, and the leader has reached it by then.

// CompactionEnd is part of the stored settings. Earlier builds ignore it, and leave it zero.
type CompactionEnd struct {
	Point int64 `json:"point"`
	// IsPending means that Point may still rise, and IsFinal that no pass starts toward a higher one.
	IsPending bool `json:"is_pending,omitempty"`
	IsFinal   bool `json:"is_final,omitempty"`
}

// GetCompactionEnd returns the committed value.
func (g *Group) GetCompactionEnd() CompactionEnd { return g.getCommittedSettings().end }

// carryCompactionEnd sets the CompactionEnd of the settings that follow previous. Below version.Cluster4, a leader may
// confirm them without waiting for any pass.
func (g *Group) carryCompactionEnd(previous, next *StoredSettings) {
	switch state := g.GetState(); {
	case !next.cancelsAllPoints(): // a replica may still be down when the compact policy returns
		next.CompactionEnd.Point = previous.CompactionEnd.Point
	case previous.cancelsAllPoints():
		next.CompactionEnd = previous.CompactionEnd
	case state.GetClusterVersion() >= version.Cluster4:
		next.CompactionEnd.IsPending = g.OutlastsCompactPolicy() || state.CompactionPoint > state.LogStart
	}
}

// ProposeCompactionEnd raises a pending CompactionEnd to point, through which a member must have compacted. It requires
// CanPropose.
func (g *Group) ProposeCompactionEnd(point int64, isFinal bool) {
	stored := g.decodeSettings(g.GetProposedSettings())
	if end := stored.CompactionEnd; end.IsPending && (isFinal || point > end.Point) {
		stored.CompactionEnd = CompactionEnd{Point: max(point, end.Point), IsPending: !isFinal, IsFinal: isFinal}
		g.AmendSettings(g.encodeSettings(&stored))
	}
}
