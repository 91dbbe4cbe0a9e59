package sim

import (
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
)

// recordPlacements follows each committed change of the catalog.
func (c *cluster) recordPlacements() {
	if c.placements == nil {
		c.placements = map[ids.Group][][]ids.Node{}
	}
	for _, id := range c.catalog.GetGroupIDs() {
		group := c.catalog.Groups[id]
		if history := c.placements[id]; len(history) == 0 || !slices.Equal(history[len(history)-1], group.Voters) {
			c.placements[id] = append(history, group.Voters)
		}
	}
}

// checkMembershipChange requires that no node gains or loses its vote by a placement that precedes a completed one.
func (c *cluster) checkMembershipChange(m *groupModel, next *raft.Membership) {
	history := c.placements[m.id]
	if m.membership == nil || len(history) == 0 || next.Members[0].ID >= m.membership.NextID {
		return // a first membership, as after a recovery
	}
	previousVoters, nextVoters := listVoterNodes(m.membership), listVoterNodes(next)
	for _, id := range slices.Concat(previousVoters, nextVoters) {
		isVoter := slices.Contains(nextVoters, id)
		isPlaced := func(voters []ids.Node) bool { return slices.Contains(voters, id) == isVoter }
		// A voter whose disk is lost leaves first, also while the learner on its new disk is catching up.
		hasLearner := slices.ContainsFunc(next.Members, func(member raft.Member) bool { return member.Node == id && !member.CanVote() })
		if isVoter != slices.Contains(previousVoters, id) && !hasLearner && !slices.ContainsFunc(history, isPlaced) {
			c.fail(checkDurability, "group %d changes its voters from %v to %v, and its placements from the last completed one on are %v",
				m.id, previousVoters, nextVoters, history)
		}
	}
	isReached := func(voters []ids.Node) bool { return slices.Equal(slices.Sorted(slices.Values(voters)), nextVoters) }
	if index := slices.IndexFunc(history, isReached); index > 0 && !next.IsJoint() && len(next.Members) == len(nextVoters) {
		c.placements[m.id] = history[index:]
	}
}

func listVoterNodes(membership *raft.Membership) (nodes []ids.Node) {
	for _, member := range membership.Members {
		if member.IsVoter {
			nodes = append(nodes, member.Node)
		}
	}
	slices.Sort(nodes)
	return nodes
}
