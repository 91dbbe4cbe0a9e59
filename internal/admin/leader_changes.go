package admin

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/transport"
)

const (
	maxLeaderChanges   = 200
	recentChangePeriod = 10 * time.Minute
)

// leaderChangesRequest selects replicas.
type leaderChangesRequest struct {
	Groups []ids.Group `json:"groups"`
}

var leaderChangesMethod = method[leaderChangesRequest, api.LeaderChanges]{"admin.leader-changes", transport.Bulk, reportTimeout}

func (s *Service) getLeaderChanges(request *http.Request, _ *api.Empty) (*api.LeaderChanges, error) {
	catalog, err := s.getCatalog()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), statusTimeout)
	defer cancel()
	result := &api.LeaderChanges{Changes: []api.LeaderChange{}, RecentCounts: map[string]int{}, UnreportedGroupCount: len(catalog.Groups)}
	requests := s.getLocalState(catalog).chooseHistorySources()
	for source, part := range leaderChangesMethod.callEach(ctx, s, requests) {
		result.Changes = append(result.Changes, part.Changes...)
		result.UnreportedGroupCount -= len(requests[source].Groups) - part.UnreportedGroupCount
		for reason, count := range part.RecentCounts {
			result.RecentCounts[reason] += count
		}
	}
	result.Changes = keepLatestChanges(result.Changes)
	return result, nil
}

// chooseHistorySources assigns each group to one live node, so that no change is counted twice. The history is
// replicated, so any voter can answer for a group without a leader.
func (c *clusterState) chooseHistorySources() map[ids.Node]leaderChangesRequest {
	requests := map[ids.Node]leaderChangesRequest{}
	for _, group := range c.describeGroups(c.catalog.GetGroupIDs()) {
		for _, source := range append([]ids.Node{group.Leader}, group.Voters...) {
			if c.isAlive[source] {
				requests[source] = leaderChangesRequest{Groups: append(requests[source].Groups, group.ID)}
				break
			}
		}
	}
	return requests
}

func (s *Service) getLocalLeaderChanges(ctx context.Context, request leaderChangesRequest) (*api.LeaderChanges, error) {
	report, err := s.getLocalReport(ctx, reportRequest{Groups: request.Groups})
	if err != nil {
		return nil, err
	}
	groups := s.node.GetCatalog().Groups
	result := &api.LeaderChanges{RecentCounts: map[string]int{}, UnreportedGroupCount: max(0, len(request.Groups)-len(report.Replicas))}
	for _, replica := range report.Replicas {
		if group := groups[replica.Group]; group != nil {
			for _, change := range replica.LeaderChanges {
				result.Changes = append(result.Changes, api.LeaderChange{Group: group.GetName(), LeaderChange: change})
				if time.Since(change.Time) < recentChangePeriod {
					result.RecentCounts[change.Reason]++
				}
			}
		}
	}
	result.Changes = keepLatestChanges(result.Changes)
	return result, nil
}

func keepLatestChanges(changes []api.LeaderChange) []api.LeaderChange {
	slices.SortFunc(changes, func(a, b api.LeaderChange) int { return cmp.Or(b.Time.Compare(a.Time), cmp.Compare(a.Group, b.Group)) })
	changes = slices.CompactFunc(changes, func(a, b api.LeaderChange) bool { return a.Group == b.Group && a.Term == b.Term })
	return changes[:min(len(changes), maxLeaderChanges)]
}
