package sim

import (
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
)

// isStaleReplica reports that r was removed from its group, or that its topic's name may be in use again, and that
// no deposed leader can still tell r otherwise.
func (c *cluster) isStaleReplica(id ids.Group, r *replica.Replica) bool {
	self, membership := r.GetSelf().ID, c.getModel(id).membership
	isDeleted := c.catalog.IsDeleted(id) && len(c.catalog.ListDeletions()) == 0
	if !isDeleted && (membership == nil || !membership.HasRemoved(self)) {
		return false
	}
	return c.faults.twin == nil && !slices.ContainsFunc(c.servers, func(s *server) bool {
		other := s.getReplica(id)
		return other != nil && other.GetRole() != raft.Follower && !other.GetMembership().HasRemoved(self)
	})
}

// checkReadSource fails if a read was answered by a replica that was stale when its process started.
func (p *process) checkReadSource(id ids.Group, source *replica.Replica) {
	c := p.cluster
	if !slices.Contains(p.staleReplicas, source) {
		return
	}
	// The survivor of a majority of lost disks has nobody to ask.
	if source.GetMembership().HasQuorum(func(member raft.Member) bool {
		registered := c.catalog.Nodes[member.Node]
		isLost := c.getServer(member.Node).damage.incarnations[member.Incarnation]
		return !isLost && registered != nil && registered.Incarnation == member.Incarnation
	}) {
		c.fail(checkReads, "node %d answers from a removed or deleted replica of group %d", p.config.ID, id)
	}
}

// checkReadyNode requires that no group counts on an earlier incarnation of a node that reports ready.
func (c *cluster) checkReadyNode(report *node.Report) {
	if !report.IsReady || c.getServer(report.ID).damage.incarnations[report.Incarnation] {
		return
	}
	for _, id := range c.catalog.GetGroupIDs() {
		membership := c.getModel(id).membership
		if membership != nil && slices.ContainsFunc(membership.Members, func(member raft.Member) bool {
			return member.CanVote() && member.Node == report.ID && member.Incarnation != report.Incarnation
		}) {
			c.fail(checkReadiness, "node %d is ready, but its lost replica votes in group %d: %v", report.ID, id, *membership)
		}
	}
}
