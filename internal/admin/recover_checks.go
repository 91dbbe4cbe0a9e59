package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/raft"
)

// checkSilentLeader refuses a group whose leader has not answered this node, but is connected to one that has.
func checkSilentLeader(group *controller.Group, copies map[ids.Node]*node.GroupCopies) error {
	for _, id := range slices.Sorted(maps.Keys(copies)) {
		if leader := copies[id].KnownLeader; leader != nil && copies[*leader] == nil {
			return newError(controller.CodeConflict, "group %s needs no recovery: node %d is connected to its leader, node %d, which has not answered this node",
				group.GetName(), id, *leader)
		}
	}
	return nil
}

// checkElectableMajority refuses a group in which an intact replica can win an election with the votes of intact ones.
func checkElectableMajority(group *controller.Group, copies map[ids.Node]*node.GroupCopies) error {
	for _, id := range slices.Sorted(maps.Keys(copies)) {
		for _, candidate := range copies[id].Current {
			grantsVote := func(voter raft.Member) bool {
				answer := copies[voter.Node]
				if answer == nil || answer.Incarnation != voter.Incarnation || len(answer.Current) == 0 {
					return false
				}
				own := &answer.Current[0]
				return !own.IsBlocked && cmp.Or(cmp.Compare(own.LastTerm, candidate.LastTerm), cmp.Compare(own.LastIndex, candidate.LastIndex)) <= 0
			}
			var votes []ids.Node
			for _, member := range candidate.Members {
				if member.IsVoter && grantsVote(raft.Member{Node: member.Node, Incarnation: member.Incarnation}) {
					votes = append(votes, member.Node)
				}
			}
			if slices.Contains(votes, id) && candidate.Membership.HasQuorum(grantsVote) {
				return newError(controller.CodeConflict, "group %s needs no recovery: a majority of its voters (nodes %s) is intact and can elect a leader",
					group.GetName(), formatList(votes))
			}
		}
	}
	return nil
}

// listSilentMembers returns the nodes that have not answered and may hold a replica of group. Any one catalog or membership
// may be outdated, and a learner in it may be a voter by now, so it combines them all.
func listSilentMembers(group *controller.Group, copies map[ids.Node]*node.GroupCopies, reports ...*node.CopyReport) []ids.Node {
	nodes := slices.Clone(group.Voters)
	for _, answer := range copies {
		nodes = append(nodes, answer.PlacedNodes...)
		for index := range answer.Current {
			reports = append(reports, &answer.Current[index])
		}
	}
	for _, report := range reports {
		for _, member := range report.Members {
			nodes = append(nodes, member.Node)
		}
	}
	return sortNodes(slices.DeleteFunc(nodes, func(id ids.Node) bool { return copies[id] != nil }))
}

// requireAbandonment adds a refusal unless the operator has named all of silent. A node that restarts, or is cut off,
// cannot be told from one that is lost.
func requireAbandonment(recovery *api.Recovery, silent, abandoned []ids.Node) {
	unnamed := slices.DeleteFunc(slices.Clone(silent), func(id ids.Node) bool { return slices.Contains(abandoned, id) })
	if len(unnamed) > 0 {
		recovery.Refusals = append(recovery.Refusals, fmt.Sprintf("unreachable nodes (%s) may hold acknowledged records of group %s; "+
			"start them, or give up their data with --abandon-nodes", formatList(sortNodes(unnamed)), recovery.Group))
	}
}
