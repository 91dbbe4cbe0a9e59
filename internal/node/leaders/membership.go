package leaders

import (
	"slices"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// AdvanceMembership proposes the next step toward the group's placement. It requires an established leader.
func (s *Supervisor) AdvanceMembership(g *group.Group) {
	now := s.Peers.GetTimeBounds().Earliest.UnixMilli()
	getState(g).isLeaving = g.Reconfigure(s.getPlacements(g), now)
}

// getPlacements returns where the group's replicas should be. A node that has taken a new incarnation gets
// a new replica, without any change to the catalog.
func (s *Supervisor) getPlacements(g *group.Group) []raft.Placement {
	catalog := s.Metadata.GetCatalog()
	nodes := g.Placement.Voters
	if g.ID == ids.MetadataGroup {
		nodes = nil
		for id, registered := range catalog.Nodes {
			// A decommissioned node stays a learner while it runs, or it might never learn that it is done.
			if registered.State != controller.NodeDecommissioned || slices.Contains(g.Placement.Voters, id) ||
				s.Peers.EnsurePeer(id).Link.IsAlive {
				nodes = append(nodes, id)
			}
		}
		slices.Sort(nodes)
	}
	placements := make([]raft.Placement, len(nodes))
	for i, id := range nodes {
		placement := raft.Placement{Node: id, IsVoter: slices.Contains(g.Placement.Voters, id)}
		if registered := catalog.Nodes[id]; registered != nil {
			placement.Incarnation = registered.Incarnation
		}
		for _, member := range g.GetMembership().Members {
			if member.Node == id {
				placement.Incarnation = member.Incarnation
			}
		}
		if p := s.Peers.EnsurePeer(id); id == s.Config.ID {
			placement.Incarnation = s.Directory.GetIncarnation()
		} else if p.Link.IsAlive && p.Cluster == s.Directory.GetCluster() {
			placement.Incarnation = p.Link.Incarnation
		}
		placements[i] = placement
	}
	return placements
}
