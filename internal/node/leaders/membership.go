package leaders

import (
	"cmp"
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// jointLeadTime is how long before a leader may move its removal begins. The new voters must exist by then, or a drain or
// the balancer would use the group's leader change of that minute for an outgoing voter.
const jointLeadTime = 2 * time.Second

// AdvanceMembership proposes the next step toward the group's placement. It requires an established leader.
func (s *Supervisor) AdvanceMembership(g *group.Group) {
	if g.ID == ids.MetadataGroup && !s.Metadata.IsCatalogFresh() {
		return // an earlier leader may have acted on records that this node has not applied yet
	}
	now := s.Peers.GetTimeBounds().Earliest.UnixMilli()
	previous := g.GetMembership()
	reconfigure := g.ReconfigureWithoutHandover
	if s.mayMove(g) || g.GetLeaderAge()+jointLeadTime >= leadership.MinLeaderAge || s.Health.GetHealth().IsFailed {
		reconfigure = g.Reconfigure
	}
	getState(g).isLeaving = reconfigure(s.getPlacements(g), s.getRack, now)
	if g.GetMembership() != previous {
		g.AdvanceEpoch() // a reads.Watch must not be confirmed by the previous voters
	}
}

func (s *Supervisor) getRack(id ids.Node) string {
	if registered := s.Metadata.GetCatalog().Nodes[id]; registered != nil {
		return registered.Rack
	}
	return ""
}

// getPlacements returns where the group's replicas should be. A node that has taken a new incarnation gets
// a new replica, without any change to the catalog.
func (s *Supervisor) getPlacements(g *group.Group) []raft.Placement {
	var placements []raft.Placement
	if g.ID == ids.MetadataGroup {
		placements = s.listMetadataPlacements(g)
		for i := range placements {
			placements[i].IsVoter = slices.Contains(g.Placement.Voters, placements[i].Node)
		}
	} else {
		placements = listDataPlacements(g.GetMembership(), s.selectVoters(g))
	}
	for i := range placements {
		placements[i].Incarnation = s.getIncarnation(placements[i].Node, placements[i].Incarnation)
	}
	return placements
}

// listDataPlacements returns voters, each with the incarnation of its newest member. Without voters, it returns the
// nodes of membership in their present roles.
func listDataPlacements(membership *raft.Membership, voters []ids.Node) []raft.Placement {
	placements := make([]raft.Placement, len(voters))
	for i, id := range voters {
		placements[i] = raft.Placement{Node: id, IsVoter: true}
	}
	for _, member := range membership.Members {
		index := slices.IndexFunc(placements, func(placement raft.Placement) bool { return placement.Node == member.Node })
		if index >= 0 {
			placements[index].Incarnation = member.Incarnation
		} else if voters == nil && (member.IsVoter || !member.WasVoter) {
			placements = append(placements, raft.Placement{
				Node: member.Node, Incarnation: member.Incarnation, IsVoter: hasVoterOn(membership, member.Node),
			})
		}
	}
	return placements
}

// getIncarnation prefers that of the running node, then memberIncarnation unless it is 0, then the registered one.
func (s *Supervisor) getIncarnation(id ids.Node, memberIncarnation ids.Incarnation) ids.Incarnation {
	if id == s.Config.ID {
		return s.Directory.GetIncarnation()
	}
	if p := s.Peers.EnsurePeer(id); p.Link.IsAlive && p.Cluster == s.Directory.GetCluster() {
		return p.Link.Incarnation
	}
	if registered := s.Metadata.GetCatalog().Nodes[id]; memberIncarnation == 0 && registered != nil {
		return registered.Incarnation
	}
	return memberIncarnation
}

// listMetadataPlacements returns every node, with the incarnation of its newest member. The members keep their order,
// which lets Reconfigure see in linear time that nothing differs.
func (s *Supervisor) listMetadataPlacements(g *group.Group) []raft.Placement {
	nodes := s.Metadata.GetCatalog().Nodes
	placements, indexes := make([]raft.Placement, 0, len(nodes)), make(map[ids.Node]int, len(nodes))
	for _, member := range g.GetMembership().Members {
		if _, isListed := indexes[member.Node]; !isListed {
			indexes[member.Node] = len(placements)
			placements = append(placements, raft.Placement{Node: member.Node})
		}
		placements[indexes[member.Node]].Incarnation = member.Incarnation
	}
	for id := range nodes {
		if _, isListed := indexes[id]; !isListed {
			placements = append(placements, raft.Placement{Node: id})
		}
	}
	slices.SortFunc(placements[len(indexes):], func(a, b raft.Placement) int { return cmp.Compare(a.Node, b.Node) })
	return slices.DeleteFunc(placements, func(placement raft.Placement) bool {
		id, registered := placement.Node, nodes[placement.Node]
		// A decommissioned node stays a learner while it runs, or it might never learn that it is done.
		return registered == nil || (registered.State == controller.NodeDecommissioned &&
			!slices.Contains(g.Placement.Voters, id) && !s.Peers.EnsurePeer(id).Link.IsAlive)
	})
}
