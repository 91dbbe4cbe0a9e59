package admin

import (
	"context"
	"maps"
	"slices"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/transport"
)

// leaderRole is node.ReplicaReport.Role on a leader.
const leaderRole = "leader"

// reportRequest selects the replicas in a node's report.
type reportRequest struct {
	Groups      []ids.Group `json:"groups,omitempty"`
	AllGroups   bool        `json:"all_groups,omitempty"`
	LeadersOnly bool        `json:"leaders_only,omitempty"`
	// OmitDetails leaves out members and leader changes, which are most of a replica's report.
	OmitDetails bool `json:"omit_details,omitempty"`
	// OmitsNode leaves out all but the replicas of Groups, which must be few. Release 0.5.0 ignores it.
	OmitsNode bool `json:"omits_node,omitempty"`
}

var (
	// briefReportMethod is for reports without replicas, which must not queue behind backfill.
	briefReportMethod = method[reportRequest, node.Report]{"admin.brief-report", transport.Control, reportTimeout}
	reportMethod      = method[reportRequest, node.Report]{"admin.report", transport.Bulk, reportTimeout}
)

func (s *Service) getLocalReport(ctx context.Context, request reportRequest) (*node.Report, error) {
	if request.OmitsNode {
		return node.Await(ctx, func(done func(*node.Report)) { s.node.GetReplicasReport(request.Groups, done) })
	}
	groups := make(map[ids.Group]bool, len(request.Groups))
	for _, group := range request.Groups {
		groups[group] = true
	}
	report, err := node.Await(ctx, func(done func(*node.Report)) {
		s.node.GetReport(func(group ids.Group) bool { return request.AllGroups || groups[group] }, done)
	})
	if err != nil {
		return nil, err
	}
	report.Warnings, report.FencedPeers = s.listSetupWarnings(ctx), s.node.ListFencedPeers()
	s.addCertificateState(report)
	if request.LeadersOnly {
		report.Replicas = slices.DeleteFunc(report.Replicas, func(replica node.ReplicaReport) bool { return replica.Role != leaderRole })
	}
	if request.OmitDetails {
		for i := range report.Replicas {
			report.Replicas[i].Members, report.Replicas[i].LeaderChanges = nil, nil
		}
	}
	return report, nil
}

// clusterState is what one request learned about the cluster. Its methods are pure.
type clusterState struct {
	now     time.Time
	catalog *controller.Catalog
	getView func(ids.Group) controller.GroupView
	isAlive map[ids.Node]bool         // by heartbeats
	reports map[ids.Node]*node.Report // of the nodes that answered
}

// getLocalState returns the state without asking any other node.
func (s *Service) getLocalState(catalog *controller.Catalog) *clusterState {
	state := &clusterState{now: time.Now(), catalog: catalog, getView: s.node.GetGroupView, isAlive: map[ids.Node]bool{}}
	for id, registered := range catalog.Nodes {
		state.isAlive[id] = registered.State != controller.NodeDecommissioned && s.node.IsNodeAlive(id)
	}
	return state
}

// collectState adds the reports of all live nodes.
func (s *Service) collectState(ctx context.Context, catalog *controller.Catalog, request reportRequest) *clusterState {
	state := s.getLocalState(catalog)
	method := briefReportMethod
	if request.AllGroups || len(request.Groups) > 0 {
		method = reportMethod
	}
	state.reports = method.callAll(ctx, s, state.getLiveNodes(), request)
	return state
}

func (c *clusterState) getLiveNodes() []ids.Node {
	return slices.DeleteFunc(c.catalog.GetNodeIDs(), func(id ids.Node) bool { return !c.isAlive[id] })
}

// getControllerView treats no node as dead for long: only the metadata leader's count of downtime matters.
func (c *clusterState) getControllerView() controller.View {
	var fullNodes, failedNodes []ids.Node
	for id, report := range c.reports {
		if report.IsProducerMemoryFull {
			fullNodes = append(fullNodes, id)
		}
		if report.IsStoppingOrFailed() {
			failedNodes = append(failedNodes, id)
		}
	}
	return controller.View{GetGroup: c.getView, FullNodes: fullNodes, FailedNodes: failedNodes, GetDowntime: func(id ids.Node) time.Duration {
		if c.isAlive[id] {
			return 0
		}
		return time.Nanosecond
	}}
}

// getLeaderReports returns, by group, the report of the leader with the highest term.
func (c *clusterState) getLeaderReports() map[ids.Group]*node.ReplicaReport {
	leaders := map[ids.Group]*node.ReplicaReport{}
	for _, report := range c.reports {
		for i := range report.Replicas {
			replica := &report.Replicas[i]
			if other := leaders[replica.Group]; replica.Role == leaderRole && (other == nil || other.Position.Term < replica.Position.Term) {
				leaders[replica.Group] = replica
			}
		}
	}
	return leaders
}

// findReplica returns nil if the node did not answer or has no replica of group.
func (c *clusterState) findReplica(id ids.Node, group ids.Group) *node.ReplicaReport {
	if report := c.reports[id]; report != nil {
		for i := range report.Replicas {
			if report.Replicas[i].Group == group {
				return &report.Replicas[i]
			}
		}
	}
	return nil
}

// describeGroup describes a group from its view, and from leader unless that is nil.
func (c *clusterState) describeGroup(group *controller.Group, leader *node.ReplicaReport) api.Group {
	view := c.getView(group.ID)
	result := api.Group{
		ID: group.ID, Name: group.GetName(), Topic: group.Topic, Partition: group.Partition, Leader: view.Leader, Term: view.Term,
		Voters: sortNodes(view.Voters), TargetVoters: sortNodes(group.Voters), IsUnreported: leader == nil,
	}
	if len(result.Voters) == 0 {
		result.Voters = result.TargetVoters
	}
	// A voter that is also a learner has lost its disk: its new replica does not vote yet.
	liveVoters := slices.DeleteFunc(slices.Clone(result.Voters), func(id ids.Node) bool { return !c.isAlive[id] || slices.Contains(view.Learners, id) })
	result.InStep = slices.DeleteFunc(slices.Clone(liveVoters), func(id ids.Node) bool { return !slices.Contains(view.InStep, id) })
	majority := len(result.Voters)/2 + 1
	switch {
	case view.Leader == ids.NoNode || len(liveVoters) < majority && !view.IsChanging:
		result.Health, result.Leader, result.InStep = api.GroupLeaderless, ids.NoNode, []ids.Node{}
	case len(liveVoters) < max(len(result.Voters), len(group.Voters)) && len(liveVoters) <= majority:
		result.Health = api.GroupAtRisk
	case len(result.InStep) < len(result.Voters):
		result.Health = api.GroupDegraded
	case group.IsMoving(view):
		result.Health = api.GroupMoving
	default:
		result.Health = api.GroupHealthy
	}
	if leader != nil {
		result.LogStart, result.LogEnd, result.CompactionPoint = leader.Position.LogStart, leader.Position.LogEnd, leader.Position.CompactionPoint
		result.StoredBytes, result.RawBytes, result.BytesPerSecond = leader.StoredBytes, leader.RawBytes, leader.BytesPerSecond
		result.RecordsPerSecond = leader.RecordsPerSecond
		if max(result.LogStart, result.CompactionPoint) > 0 {
			result.WholeHistorySince = c.now.UTC() // the whole history is empty
			if leader.WholeHistoryTime > 0 {
				result.WholeHistorySince = time.UnixMilli(leader.WholeHistoryTime).UTC()
			}
		}
	}
	return result
}

func (c *clusterState) describeGroups(groups []ids.Group) []api.Group {
	leaders := c.getLeaderReports()
	results := make([]api.Group, len(groups))
	for i, id := range groups {
		results[i] = c.describeGroup(c.catalog.Groups[id], leaders[id])
	}
	return results
}

func (c *clusterState) describeNodes(nodes []ids.Node) []api.Node {
	placedCounts := map[ids.Node]int{}
	var metadataVoters []ids.Node
	for _, group := range c.catalog.Groups {
		if group.ID == ids.MetadataGroup {
			metadataVoters = c.describeGroup(group, nil).Voters
			continue
		}
		for _, voter := range group.Voters {
			placedCounts[voter]++
		}
	}
	results := make([]api.Node, len(nodes))
	for i, id := range nodes {
		result := &results[i]
		*result = api.Node{Node: *c.catalog.Nodes[id], IsMetadataVoter: slices.Contains(metadataVoters, id), PlacedCount: placedCounts[id]}
		report := c.reports[id]
		if report == nil {
			continue
		}
		result.IsAlive, result.Version, result.UptimeSeconds = true, report.Version, report.Uptime.Seconds()
		result.IsReady, result.IsOverloaded, result.IsQuarantined = report.IsReady, report.IsOverloaded, report.IsQuarantined
		result.ReplicaCount, result.InStepCount, result.LeaderCount = report.ReplicaCount, report.InStepCount, report.LeaderCount
		result.DiskFreeBytes, result.DiskTotalBytes, result.Directories = report.DiskFreeBytes, report.DiskTotalBytes, report.Directories
		result.CatchUp, result.Problems = getCatchUp(report), report.Problems
		if report.DiskGrowthRate >= 1 {
			result.SecondsUntilDiskFull = float64(report.DiskFreeBytes) / report.DiskGrowthRate
		}
	}
	return results
}

func getCatchUp(report *node.Report) api.CatchUp {
	status := report.CatchUp
	return api.CatchUp{ReplicaCount: status.GroupCount, RemainingBytes: status.RemainingBytes, BytesPerSecond: status.BytesPerSecond, EstimatedSeconds: status.EstimatedSeconds}
}

// sumCatchUp combines all nodes. They work in parallel, so the slowest gives the estimate.
func (c *clusterState) sumCatchUp() api.CatchUp {
	var total api.CatchUp
	for _, id := range slices.Sorted(maps.Keys(c.reports)) {
		part := getCatchUp(c.reports[id])
		total.ReplicaCount += part.ReplicaCount
		total.RemainingBytes += part.RemainingBytes
		total.BytesPerSecond += part.BytesPerSecond
		total.EstimatedSeconds = max(total.EstimatedSeconds, part.EstimatedSeconds)
	}
	return total
}

// sortNodes returns the union of lists in ascending order, never nil.
func sortNodes(lists ...[]ids.Node) []ids.Node {
	nodes := append([]ids.Node{}, slices.Concat(lists...)...)
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
