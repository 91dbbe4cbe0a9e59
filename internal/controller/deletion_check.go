package controller

import (
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
)

// CheckDeletionReachesGroups refuses to delete an existing topic unless a majority of each of its groups has answered
// the metadata leader. A majority that has not may miss the deletion, and go on acknowledging appends. That includes
// stopped nodes, which can start behind a partition.
func (c *Catalog) CheckDeletionReachesGroups(view View, name string, hasAnswered map[ids.Node]bool) *Error {
	for _, id := range c.Topics[name].Groups {
		announced := view.GetGroup(id)
		membership, voters := announced.Membership, announced.Voters
		if len(voters) == 0 {
			voters = c.Groups[id].Voters
		}
		if membership == nil {
			membership = &raft.Membership{}
			for _, voter := range voters {
				membership.Members = append(membership.Members, raft.Member{Node: voter, IsVoter: true})
			}
		}
		// A node with a new data directory does not answer for the voter in its previous one.
		isPresent := func(member raft.Member) bool {
			return hasAnswered[member.Node] && (announced.Membership == nil || c.Nodes[member.Node].Incarnation == member.Incarnation)
		}
		if membership.HasQuorum(isPresent) {
			continue
		}
		var missing []ids.Node
		for _, member := range membership.Members {
			if member.CanVote() && !isPresent(member) {
				missing = append(missing, member.Node)
			}
		}
		slices.Sort(missing)
		return newError(CodeConflict, "topic %q is not deleted: the voters of group %s on nodes %v, a majority, have not answered and could go on acknowledging appends; "+
			"start or reconnect those nodes, or run `pacelog group recover` first if they are lost", name, c.Groups[id].GetName(), missing)
	}
	return nil
}
