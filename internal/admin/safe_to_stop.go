package admin

import (
	"net/http"
	"slices"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node"
)

func (s *Service) checkSafeToStop(request *http.Request, body *api.NodeSelection) (*api.SafeToStop, error) {
	catalog, nodes, err := s.selectNodes(*body)
	if err != nil {
		return nil, err
	}
	groups := s.getLocalState(catalog).getGroupsOn(nodes)
	return s.collectState(request.Context(), catalog, reportRequest{Groups: groups, LeadersOnly: true}).checkSafeToStop(nodes, groups), nil
}

// checkSafeToStop decides from what the leaders report now, because a view keeps a replica in step for a
// few seconds after it has fallen behind. What cannot be determined is unsafe.
func (c *clusterState) checkSafeToStop(nodes []ids.Node, groups []ids.Group) *api.SafeToStop {
	result := &api.SafeToStop{Nodes: nodes, Reasons: []string{}}
	leaders := c.getLeaderReports()
	var leaderless, changing, losingMajority, losingCompleteCopy []string
	for _, id := range groups {
		name, leader := c.catalog.Groups[id].GetName(), leaders[id]
		if leader == nil {
			leaderless = append(leaderless, name)
			continue
		}
		if slices.Contains(nodes, leader.Leader) {
			result.LeaderCount++
			if last := len(leader.LeaderChanges) - 1; last > 0 { // the first election does not count
				result.RecentChangeSeconds = max(result.RecentChangeSeconds, leader.LeaderChanges[last].Time.Add(leadership.MinLeaderAge).Sub(c.now).Seconds())
			}
		}
		voterCount, remainingVoterCount, completeCount := c.countRemaining(leader, nodes)
		if remainingVoterCount <= voterCount/2 {
			losingMajority = append(losingMajority, name)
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
func (c *clusterState) countRemaining(leader *node.ReplicaReport, stopped []ids.Node) (voterCount, remainingVoterCount, completeCount int) {
	for _, member := range leader.Members {
		report := c.reports[member.Node]
		isRunning := report != nil && report.Incarnation == member.Incarnation && !slices.Contains(stopped, member.Node)
		if member.IsVoter {
			voterCount++
		}
		holdsLog := isRunning && member.IsInStep
		if holdsLog && member.IsVoter {
			remainingVoterCount++
		}
		if holdsLog {
			completeCount++
		}
	}
	return voterCount, remainingVoterCount, completeCount
}
