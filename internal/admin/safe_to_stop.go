package admin

import (
	"fmt"
	"net/http"
	"slices"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node"
)

func (s *Service) checkSafeToStop(request *http.Request, body *api.NodeSelection) (*api.SafeToStop, error) {
	_, confirmationErr := node.GetConfirmedCatalog(request.Context(), s.node)
	catalog, nodes, err := s.selectNodes(*body)
	if err != nil {
		return nil, err
	}
	// The local view of a group whose leader is unreachable may lack members, so every leader reports.
	state := s.collectState(request.Context(), catalog, reportRequest{AllGroups: true, LeadersOnly: true})
	result := state.checkSafeToStop(nodes, state.getGroupsOn(nodes))
	if confirmationErr != nil {
		result.IsSafe = false
		result.Reasons = append(result.Reasons, "topics may be missing from this answer: "+confirmationErr.Error())
	}
	forgotten, err := s.findForgottenIDs(request.Context(), func(holders []ids.Node) bool {
		return !slices.ContainsFunc(holders, func(id ids.Node) bool { return !slices.Contains(nodes, id) })
	})
	if len(forgotten) > 0 {
		result.IsSafe = false
		result.Reasons = append(result.Reasons, "would lose the only copy of "+describeForgottenIDs(forgotten))
	}
	return result, err
}

// checkSafeToStop decides from what the leaders report now, because a view keeps a replica in step for a
// few seconds after it has fallen behind. What cannot be determined is unsafe.
func (c *clusterState) checkSafeToStop(nodes []ids.Node, groups []ids.Group) *api.SafeToStop {
	result := &api.SafeToStop{Nodes: nodes, Reasons: []string{}}
	leaders := c.getLeaderReports()
	var leaderless, changing, losingMajority, losingCompleteCopy, obstacles []string
	for _, id := range groups {
		name, leader := c.catalog.Groups[id].GetName(), leaders[id]
		if leader == nil {
			leaderless = append(leaderless, name)
			if slices.ContainsFunc(nodes, func(id ids.Node) bool { return c.reports[id] == nil }) {
				result.UnknownLeaderCount++
			}
			continue
		}
		if slices.Contains(nodes, leader.Leader) {
			result.LeaderCount++
			if last := len(leader.LeaderChanges) - 1; last > 0 { // the first election does not count
				result.RecentChangeSeconds = max(result.RecentChangeSeconds, leader.LeaderChanges[last].Time.Add(leadership.MinLeaderAge).Sub(c.now).Seconds())
			}
		}
		voterCount, remainingVoters, completeCount := c.countRemaining(leader, nodes)
		if len(remainingVoters) <= voterCount/2 {
			losingMajority = append(losingMajority, name)
		} else if obstacle := c.findQuorumObstacle(remainingVoters, voterCount); obstacle != "" {
			losingMajority, obstacles = append(losingMajority, name), append(obstacles, obstacle)
		} else if leader.IsChanging || c.getView(id).IsChanging {
			// It needs two majorities, and the report does not tell the sides apart.
			changing = append(changing, name)
		}
		if completeCount == 0 {
			losingCompleteCopy = append(losingCompleteCopy, name)
		}
	}
	addReason := func(condition string, names []string) {
		if len(names) > 0 {
			result.Reasons = append(result.Reasons, condition+": "+formatGroups(names))
		}
	}
	addReason("would lose the majority", losingMajority)
	slices.Sort(obstacles)
	result.Reasons = append(result.Reasons, slices.Compact(obstacles)...)
	addReason("would lose the only complete copy", losingCompleteCopy)
	addReason("no leader answered", leaderless)
	addReason("the membership is changing", changing)
	result.IsSafe = len(result.Reasons) == 0
	result.LosingMajority, result.LosingMajorityCount = limitGroups(losingMajority), len(losingMajority)
	result.LosingCompleteCopy, result.LosingCompleteCopyCount = limitGroups(losingCompleteCopy), len(losingCompleteCopy)
	return result
}

// countRemaining counts a group's voters, and the voters and members that would still hold everything durably once
// stopped are down. A voter with a gap does not count: the disk of a stopped node may never return.
func (c *clusterState) countRemaining(leader *node.ReplicaReport, stopped []ids.Node) (voterCount int, remainingVoters []ids.Node, completeCount int) {
	for _, member := range leader.Members {
		report := c.reports[member.Node]
		isRunning := report != nil && report.Incarnation == member.Incarnation && !slices.Contains(stopped, member.Node)
		if member.IsVoter {
			voterCount++
		}
		holdsLog := isRunning && member.IsInStep
		if holdsLog && member.IsVoter {
			remainingVoters = append(remainingVoters, member.Node)
		}
		if holdsLog {
			completeCount++
		}
	}
	return voterCount, remainingVoters, completeCount
}

// findQuorumObstacle says why remainingVoters, a majority of voterCount, could not commit. It returns "" if one of
// them has links to enough others, and all of those have working disks and are not stopping.
func (c *clusterState) findQuorumObstacle(remainingVoters []ids.Node, voterCount int) (obstacle string) {
	for _, leader := range remainingVoters {
		quorumCount := 0
		for _, voter := range remainingVoters {
			switch {
			case c.reports[voter].HasDiskProblem:
				obstacle = fmt.Sprintf("the disk of node %d is full or failing", voter)
			case c.reports[voter].IsStoppingOrFailed():
				obstacle = fmt.Sprintf("node %d is stopping, or its disk has failed", voter)
			case slices.Contains(c.reports[leader].UnreachablePeers, voter) || slices.Contains(c.reports[voter].UnreachablePeers, leader):
				obstacle = fmt.Sprintf("the link between nodes %d and %d is broken", min(leader, voter), max(leader, voter))
			default:
				quorumCount++
			}
		}
		if quorumCount > voterCount/2 && !c.reports[leader].HasDiskProblem && !c.reports[leader].IsStoppingOrFailed() {
			return ""
		}
	}
	return obstacle
}
