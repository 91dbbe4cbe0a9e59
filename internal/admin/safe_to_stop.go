package admin

import (
	"net/http"
	"slices"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node"
)

// maxFollowerLag is the number of entries that a follower with a gap may be behind and still be relied on.
const maxFollowerLag = 1000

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
		} else if c.getView(id).IsChanging { // it needs two majorities, and the report does not tell the sides apart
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

// countRemaining counts a group's voters, those that would still acknowledge appends once stopped are
// down, and the members that would still hold every record.
func (c *clusterState) countRemaining(leader *node.ReplicaReport, stopped []ids.Node) (voterCount, remainingVoterCount, completeCount int) {
	for _, member := range leader.Members {
		report := c.reports[member.Node]
		isRunning := report != nil && report.Incarnation == member.Incarnation && !slices.Contains(stopped, member.Node)
		if member.IsVoter {
			voterCount++
		}
		// A replica with a gap is not in step, but counts for quorum as long as it follows the tail.
		isFollowing := member.IsInStep || member.HasGap && member.MatchIndex > 0 && member.MatchIndex+maxFollowerLag >= leader.CommitIndex
		if isRunning && member.IsVoter && isFollowing {
			remainingVoterCount++
		}
		if isRunning && member.IsInStep && !member.HasGap {
			completeCount++
		}
	}
	return voterCount, remainingVoterCount, completeCount
}
