package admin

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/version"
)

const (
	defaultInitTimeout = 30 * time.Second
	maxInitTimeout     = 20 * time.Minute
)

func (s *Service) initCluster(request *http.Request, body *api.InitRequest) (*api.InitResponse, error) {
	if body.TimeoutSeconds < 0 || body.TimeoutSeconds > maxInitTimeout.Seconds() {
		return nil, newError(controller.CodeInvalid, "timeout_seconds %v must be from 0 to %v", body.TimeoutSeconds, maxInitTimeout.Seconds())
	}
	timeout := cmp.Or(time.Duration(body.TimeoutSeconds*float64(time.Second)), defaultInitTimeout)
	wasInitialized := s.node.GetCluster() != 0
	if err := awaitError(request.Context(), func(done func(error)) { s.node.InitCluster(timeout, done) }); err != nil {
		return nil, err
	}
	// The next request is usually a command, which needs the catalog.
	s.waitUntil(request.Context(), leaderTimeout, func() bool {
		_, err := s.getCatalog()
		return err == nil
	})
	return &api.InitResponse{Cluster: s.node.GetCluster(), WasAlreadyInitialized: wasInitialized}, nil
}

func (s *Service) finalizeUpgrade(request *http.Request, _ *api.Empty) (*api.FinalizeUpgradeResponse, error) {
	return &api.FinalizeUpgradeResponse{ClusterVersion: version.NewestCluster}, s.FinalizeUpgrade(request.Context(), false)
}

// FinalizeUpgrade raises the cluster version on behalf of the principal of ctx.
func (s *Service) FinalizeUpgrade(ctx context.Context, isValidateOnly bool) error {
	if catalog := s.node.GetCatalog(); catalog.ClusterVersion < version.NewestCluster {
		reports := s.collectState(ctx, catalog, reportRequest{}).reports
		for _, id := range catalog.GetNodeIDs() {
			if report := reports[id]; report != nil && slices.Contains(report.Warnings, unprotectedSeedWarning) {
				return newError(controller.CodeConflict, "the upgrade is not finalized because of node %d: %s; the cluster's ID is %016x",
					id, unprotectedSeedWarning, uint64(s.node.GetCluster()))
			}
		}
	}
	_, err := s.execute(ctx, controller.Command{ValidateOnly: isValidateOnly, FinalizeUpgrade: new(version.NewestCluster)})
	return err
}

func (s *Service) getSettings(request *http.Request, _ *api.Empty) (*api.Settings, error) {
	catalog, err := s.getNewestCatalog(request.Context())
	if err != nil {
		return nil, err
	}
	return &api.Settings{Settings: catalog.DescribeSettings(), IsUnconfirmed: catalog.isUnconfirmed}, nil
}

func (s *Service) alterSettings(request *http.Request, body *api.AlterSettingsRequest) (*api.Settings, error) {
	catalog, err := s.execute(request.Context(), controller.Command{AlterSettings: body})
	if err != nil {
		return nil, err
	}
	return &api.Settings{Settings: catalog.DescribeSettings()}, nil
}

func toMillis(duration time.Duration) float64 { return float64(duration) / float64(time.Millisecond) }

func (s *Service) getSummary(request *http.Request, _ *api.Empty) (*api.Summary, error) {
	catalog, err := s.getCatalog()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), statusTimeout)
	defer cancel()
	state := s.collectState(ctx, catalog, reportRequest{})
	summary := &api.Summary{Time: state.now, LatencyTargetMillis: toMillis(catalog.Settings.LatencyTarget), CatchUp: state.sumCatchUp(), Nodes: []api.NodeSummary{}}
	for _, bound := range node.LatencyBounds {
		summary.LatencyBoundsMillis = append(summary.LatencyBoundsMillis, toMillis(bound))
	}
	for _, id := range catalog.GetNodeIDs() {
		if report := state.reports[id]; report != nil {
			counters := &report.Counters
			summary.Nodes = append(summary.Nodes, api.NodeSummary{
				ID: id, UptimeSeconds: report.Uptime.Seconds(), AppendCount: counters.AppendCount, AppendBytes: counters.AppendBytes,
				RecordCount: counters.RecordCount, RefusalCount: counters.RefusalCount, AppendLatency: counters.AppendLatency[:],
				CatchUp: getCatchUp(report),
			})
		}
	}
	return summary, nil
}

// countLeaderless counts the groups for which this node knows no leader.
func (s *Service) countLeaderless(groups []ids.Group) int {
	count := 0
	for _, group := range groups {
		if s.node.GetGroupView(group).Leader == ids.NoNode {
			count++
		}
	}
	return count
}
