package admin

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/retry"
	"pacelog/internal/version"
)

// diskWarningTime is the time until a disk is full below which the status warns.
const diskWarningTime = 24 * time.Hour

func (s *Service) getStatus(request *http.Request, _ *api.Empty) (*api.Status, error) {
	catalog, err := s.getCatalog()
	if err != nil {
		return &api.Status{
			Problems: []api.Problem{{Kind: api.ProblemNotInitialized, Message: err.Error()}},
			Warnings: s.describeUnreachableSeeds(request.Context()), Nodes: []api.Node{},
			Cluster: s.node.GetCluster(), Time: time.Now(), AnsweredBy: s.node.GetID(), MetadataLeader: ids.NoNode,
		}, nil
	}
	ctx, cancel := context.WithTimeout(request.Context(), statusTimeout)
	defer cancel()
	consumerWarnings := make(chan []api.Problem, 1)
	go func() { consumerWarnings <- s.collectConsumerWarnings(ctx, catalog) }()
	status := getSettledStatus(ctx, func() *api.Status {
		state := s.collectState(ctx, catalog, reportRequest{})
		state.getView = node.ClientView{Node: s.node}.GetGroupView
		return state.buildStatus()
	})
	status.Cluster, status.AnsweredBy = s.node.GetCluster(), s.node.GetID()
	status.Warnings = append(<-consumerWarnings, status.Warnings...)
	status.Warnings = append(status.Warnings, describeCallerCertificate(request.TLS, status.Time)...)
	return status, nil
}

// settleInterval spaces the attempts of getSettledStatus.
const settleInterval = 100 * time.Millisecond

// getSettledStatus repeats buildStatus, until ctx ends, while the only problem is a node that is unready although the leaders
// count all its replicas as in step. A new replica learns that from its leader's next heartbeat, as after a topic's creation.
func getSettledStatus(ctx context.Context, buildStatus func() *api.Status) *api.Status {
	status := buildStatus()
	for len(status.Problems) == 1 && status.Problems[0].Kind == api.ProblemNodeNotReady && retry.Sleep(ctx, settleInterval) {
		next := buildStatus()
		if ctx.Err() != nil {
			break // next may lack reports
		}
		status = next
	}
	return status
}

// groupFindings holds group names by condition.
type groupFindings struct {
	leaderless, atRisk, moving, rackMajority []string
	lagging                                  map[ids.Node][]string // by live voter that is not in step
	isReceiving, isVoter                     map[ids.Node]bool
}

func (c *clusterState) classifyGroups() groupFindings {
	findings := groupFindings{lagging: map[ids.Node][]string{}, isReceiving: map[ids.Node]bool{}, isVoter: map[ids.Node]bool{}}
	racks := map[string]bool{}
	for _, node := range c.catalog.Nodes {
		if node.State != controller.NodeDecommissioned {
			racks[node.Rack] = true
		}
	}
	// Without the next moves, a rebalancing would seem to end after each round of moves.
	nextMoves := controller.GetNextMoves(c.catalog, c.getControllerView())
	for _, group := range c.describeGroups(c.catalog.GetGroupIDs()) {
		if c.catalog.IsGroupOfRestoringTopic(group.ID) {
			continue
		}
		if group.Health == api.GroupLeaderless {
			findings.leaderless = append(findings.leaderless, group.Name)
			continue
		}
		if group.Health == api.GroupAtRisk {
			findings.atRisk = append(findings.atRisk, group.Name)
		}
		if _, isNext := slices.BinarySearch(nextMoves, group.ID); isNext || c.catalog.Groups[group.ID].IsMoving(c.getView(group.ID)) {
			findings.moving = append(findings.moving, group.Name)
		}
		if len(racks) >= controller.MinRacksWithoutMajority && c.hasRackMajority(group.Voters) {
			findings.rackMajority = append(findings.rackMajority, group.Name)
		}
		for _, id := range group.Voters {
			findings.isVoter[id] = true
			if c.isAlive[id] && !slices.Contains(group.InStep, id) {
				findings.lagging[id] = append(findings.lagging[id], group.Name)
			}
		}
		for _, id := range group.TargetVoters {
			if !slices.Contains(group.Voters, id) {
				findings.isReceiving[id] = true
			}
		}
	}
	return findings
}

func (c *clusterState) hasRackMajority(voters []ids.Node) bool {
	counts := map[string]int{}
	for _, id := range voters {
		if node := c.catalog.Nodes[id]; node != nil {
			counts[node.Rack]++
		}
	}
	return len(voters) > 1 && slices.ContainsFunc(slices.Collect(maps.Values(counts)), func(count int) bool { return count > len(voters)/2 })
}

func (c *clusterState) buildStatus() *api.Status {
	nodes := slices.DeleteFunc(c.catalog.GetNodeIDs(), func(id ids.Node) bool { return c.catalog.Nodes[id].State == controller.NodeDecommissioned })
	findings := c.classifyGroups()
	status := &api.Status{
		Problems: []api.Problem{}, Warnings: []api.Problem{}, Time: c.now, MetadataLeader: c.describeGroup(c.catalog.Groups[ids.MetadataGroup], nil).Leader,
		TopicCount: len(c.catalog.Topics) - len(c.catalog.ListDeletedTopics()), GroupCount: len(c.catalog.Groups) - 1, LeaderlessGroupCount: len(findings.leaderless),
		AtRiskGroupCount: len(findings.atRisk), MovingGroupCount: len(findings.moving), CatchUp: c.sumCatchUp(), Nodes: c.describeNodes(nodes),
	}
	addGroups := func(list *[]api.Problem, kind api.ProblemKind, condition string, names []string) {
		if len(names) > 0 {
			*list = append(*list, api.Problem{Kind: kind, Message: condition + ": " + formatGroups(names), GroupCount: len(names), Groups: limitGroups(names)})
		}
	}
	addNodes := func(list *[]api.Problem, kind api.ProblemKind, condition string, matches func(api.Node) bool) {
		var matching []ids.Node
		for _, node := range status.Nodes {
			if matches(node) {
				matching = append(matching, node.ID)
			}
		}
		if len(matching) > 0 {
			*list = append(*list, newNodeProblem(kind, condition, matching))
		}
	}
	problems, warnings := &status.Problems, &status.Warnings
	if c.catalog.Restore.IsRunning() {
		message := "a restore has not finished; if `pacelog backup restore` is not running, repeat it"
		*problems = append(*problems, api.Problem{Kind: api.ProblemRestoring, Message: message})
	}
	for _, name := range slices.Sorted(maps.Keys(c.catalog.Topics)) {
		if topic := c.catalog.Topics[name]; topic.IsRestoring() {
			message := fmt.Sprintf("the restore of topic %s has not finished; if `pacelog backup restore` is not running, repeat it or run `pacelog topic purge`", topic.GetPublicName())
			*warnings = append(*warnings, api.Problem{Kind: api.ProblemRestoring, Message: message})
		}
	}
	addGroups(problems, api.ProblemLeaderless, "no leader", findings.leaderless)
	appendProblems, appendWarnings := c.describeAppendFailures()
	*problems, *warnings = append(*problems, appendProblems...), append(*warnings, appendWarnings...)
	addGroups(problems, api.ProblemAtRisk, "one failure from losing quorum", findings.atRisk)
	addNodes(problems, api.ProblemNodeDown, "down", func(node api.Node) bool { return !c.isAlive[node.ID] })
	addNodes(problems, api.ProblemNodeDown, "no report within "+statusTimeout.String(), func(node api.Node) bool { return c.isAlive[node.ID] && !node.IsAlive })
	addNodes(problems, api.ProblemNodeOverloaded, "overloaded", func(node api.Node) bool { return node.IsOverloaded })
	if index := slices.IndexFunc(status.Nodes, func(node api.Node) bool { return node.IsOverloaded }); index >= 0 {
		id := status.Nodes[index].ID
		status.Problems[len(status.Problems)-1].Message += fmt.Sprintf("; node %d has %s", id, c.reports[id].Health)
	}
	for _, node := range status.Nodes {
		for _, problem := range node.Problems {
			if !strings.HasPrefix(problem, "overloaded") && !c.isCausedByRestore(problem) { // one line above covers all nodes
				*problems = append(*problems, api.Problem{Kind: api.ProblemNodeReported, Message: fmt.Sprintf("node %d: %s", node.ID, problem), Nodes: []ids.Node{node.ID}})
			}
		}
		if names := findings.lagging[node.ID]; len(names) > 0 {
			*problems = append(*problems, describeCatchUp(node, names))
		}
	}
	isUnreadyWithoutCause := func(node api.Node) bool {
		if !node.IsAlive || node.IsReady || len(node.Problems) > 0 || len(findings.leaderless) > 0 || len(findings.lagging[node.ID]) > 0 {
			return false
		}
		report := c.reports[node.ID]
		return !report.AwaitsOnlyMoves && (!findings.isReceiving[node.ID] || report.HasObstacleBesidesReplicas())
	}
	addNodes(problems, api.ProblemNodeNotReady, "not every replica is a voter in step", func(node api.Node) bool {
		return isUnreadyWithoutCause(node) && findings.isVoter[node.ID]
	})
	addNodes(warnings, api.ProblemNodeNotReady, "not ready, but no group has a voter there", func(node api.Node) bool {
		return isUnreadyWithoutCause(node) && !findings.isVoter[node.ID]
	})
	isFilling := func(node api.Node) bool {
		return node.SecondsUntilDiskFull > 0 && node.SecondsUntilDiskFull < diskWarningTime.Seconds()
	}
	soonestSeconds := diskWarningTime.Seconds()
	for _, node := range status.Nodes {
		if isFilling(node) {
			soonestSeconds = min(soonestSeconds, node.SecondsUntilDiskFull)
		}
	}
	addNodes(warnings, api.ProblemDiskFilling, "disks are filling, and the first is full in "+formatSeconds(soonestSeconds), isFilling)
	addNodes(warnings, api.ProblemNodeQuarantined, "quarantined, so other nodes are preferred as leaders for a minute or more after a start or failure", func(node api.Node) bool { return node.IsQuarantined })
	addNodes(warnings, api.ProblemNodeDrained, "drained", func(node api.Node) bool { return node.State == controller.NodeDrained })
	addNodes(warnings, api.ProblemMoving, "decommissioning", func(node api.Node) bool { return node.State == controller.NodeDecommissioning })
	addGroups(warnings, api.ProblemMoving, "replicas are moving", findings.moving)
	addGroups(warnings, api.ProblemRackMajority, "one rack holds a majority", findings.rackMajority)
	*warnings = append(*warnings, describeSingleReplicaTopics(c.catalog, len(nodes))...)
	*warnings = append(*warnings, describeRackNames(status.Nodes)...)
	*warnings = append(*warnings, c.describeNodeSetup(nodes)...)
	if c.catalog.Settings.Maintenance {
		*warnings = append(*warnings, api.Problem{Kind: api.ProblemMaintenance, Message: "maintenance is on: rebalancing and the replacement of dead nodes are suspended"})
	}
	status.ClusterVersion = c.catalog.ClusterVersion
	if status.ClusterVersion < version.NewestCluster {
		*warnings = append(*warnings, api.Problem{
			Kind:    api.ProblemUpgradeNotFinalized,
			Message: "the upgrade is not finalized, so new formats and settings are off; run pacelog cluster finalize-upgrade",
		})
	}
	status.IsHealthy = len(status.Problems) == 0
	return status
}

// recoveryAdvice matches the end of a node's report of a gap, and captures the topic.
var recoveryAdvice = regexp.MustCompile("`pacelog group recover (.+):[0-9]+`$")

// isCausedByRestore reports whether a node's problem is a gap that the running restore has yet to fill.
func (c *clusterState) isCausedByRestore(problem string) bool {
	match := recoveryAdvice.FindStringSubmatch(problem)
	if match == nil {
		return false
	}
	topic := c.catalog.Topics[match[1]]
	return topic != nil && c.catalog.GetRestoringBackup(topic.Groups[0]) != ""
}

func describeCatchUp(node api.Node, groups []string) api.Problem {
	message := fmt.Sprintf("node %d is not in step in %s", node.ID, formatGroups(groups))
	if progress := node.CatchUp; progress.RemainingBytes > 0 {
		message += fmt.Sprintf(": %s left at %s/s", formatBytes(progress.RemainingBytes), formatBytes(progress.BytesPerSecond))
		if progress.EstimatedSeconds > 0 {
			message += ", about " + formatSeconds(progress.EstimatedSeconds)
		}
	}
	return api.Problem{Kind: api.ProblemCatchingUp, Message: message, Nodes: []ids.Node{node.ID}, GroupCount: len(groups), Groups: limitGroups(groups)}
}
