package admin

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/catchup"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/version"
)

// testState is a healthy cluster with topic "t", whose views and reports a test then changes.
type testState struct {
	*clusterState
	views map[ids.Group]*controller.GroupView
}

func newTestState(t testing.TB, nodeCount, groupCount int) *testState {
	var seeds []controller.Node
	s := &testState{
		clusterState: &clusterState{now: time.Unix(1e9, 0), isAlive: map[ids.Node]bool{}, reports: map[ids.Node]*node.Report{}},
		views:        map[ids.Group]*controller.GroupView{},
	}
	for id := range ids.Node(nodeCount) {
		seeds = append(seeds, controller.Node{ID: id + 1, Rack: fmt.Sprint("rack-", id%3), Incarnation: 7})
		s.isAlive[id+1], s.reports[id+1] = true, &node.Report{ID: id + 1, Incarnation: 7, IsReady: true}
	}
	s.getView = func(id ids.Group) controller.GroupView { return *s.views[id] }
	var err error
	s.catalog, err = controller.NewCatalog().Apply(controller.PlanBootstrap(seeds, controller.ChooseInitialVoters(seeds), version.NewestCluster))
	require.NoError(t, err)
	s.runCommand(t, controller.Command{CreateTopic: &controller.CreateTopic{
		Name: "t", GroupCount: groupCount, ReplicaCount: 3, Config: map[string]string{controller.CompactionRetainBytesSetting: "1000"},
	}})
	for id, group := range s.catalog.Groups {
		leader := group.Voters[0]
		s.views[id] = &controller.GroupView{Leader: leader, Term: 1, Voters: group.Voters, InStep: slices.Clone(group.Voters)}
		replica := node.ReplicaReport{Group: id, Role: leaderRole, Leader: leader, StoredBytes: 100}
		for _, voter := range group.Voters {
			replica.Members = append(replica.Members, node.MemberReport{Node: voter, Incarnation: 7, IsVoter: true, IsInStep: true, MatchIndex: 9})
		}
		s.reports[leader].Replicas = append(s.reports[leader].Replicas, replica)
	}
	return s
}

func (s *testState) runCommand(t testing.TB, command controller.Command) {
	records, refusal := controller.Plan(s.catalog, controller.View{
		GetDowntime: func(ids.Node) time.Duration { return 0 }, NewRandom: func() uint64 { return 1 },
		GetGroup: func(ids.Group) controller.GroupView { return controller.GroupView{} },
	}, command)
	require.Nil(t, refusal)
	var err error
	s.catalog, err = s.catalog.Apply(records)
	require.NoError(t, err)
}

func (s *testState) stopNode(id ids.Node) {
	s.isAlive[id] = false
	delete(s.reports, id)
}

func getKinds(problems []api.Problem) []api.ProblemKind {
	var kinds []api.ProblemKind
	for _, problem := range problems {
		kinds = append(kinds, problem.Kind)
	}
	return kinds
}

func TestStatusListsTheWorstProblemFirst(t *testing.T) {
	s := newTestState(t, 3, 1)
	require.True(t, s.buildStatus().IsHealthy)

	s.views[2].InStep = []ids.Node{1, 2}
	s.reports[3].CatchUp = catchup.Status{GroupCount: 1, RemainingBytes: 30 << 20, BytesPerSecond: 10 << 20, EstimatedSeconds: 3}
	s.reports[1].DiskFreeBytes, s.reports[1].DiskGrowthRate = 3600, 1
	status := s.buildStatus()
	require.False(t, status.IsHealthy)
	require.Equal(t, "node 3 is not in step in 1 group (t:0): 30 MiB left at 10 MiB/s, about 3s", status.Problems[0].Message)
	require.Contains(t, status.Warnings[0].Message, "full in 1h0m0s")

	s.stopNode(3)
	require.Equal(t, []api.ProblemKind{api.ProblemAtRisk, api.ProblemNodeDown}, getKinds(s.buildStatus().Problems))
	s.stopNode(2)
	status = s.buildStatus()
	require.Equal(t, "no leader: 2 groups (metadata, t:0)", status.Problems[0].Message, "a view's leader without a live majority does not count")
	require.Equal(t, ids.NoNode, status.MetadataLeader)
}

func TestStatusHasOneLineForAllOverloadedNodes(t *testing.T) {
	s := newTestState(t, 3, 1)
	for _, report := range s.reports {
		report.IsOverloaded, report.Health, report.Problems = true, "delay 80ms", []string{"overloaded: delay 80ms"}
	}
	problems := s.buildStatus().Problems
	require.Len(t, problems, 1)
	require.Equal(t, "overloaded: 3 nodes (1, 2, 3); node 1 has delay 80ms", problems[0].Message)
}

func TestStatusIsUnhealthyWithoutANodesReport(t *testing.T) {
	s := newTestState(t, 3, 1)
	delete(s.reports, 2)
	require.Equal(t, []api.ProblemKind{api.ProblemNodeDown}, getKinds(s.buildStatus().Problems))
}

func TestGroupWithMissingVotersIsAtRisk(t *testing.T) {
	for name, view := range map[string]controller.GroupView{
		"recovered":  {Leader: 1, Voters: []ids.Node{1}, Learners: []ids.Node{2, 3}, InStep: []ids.Node{1}},
		"wiped disk": {Leader: 1, Voters: []ids.Node{1, 2, 3}, Learners: []ids.Node{3}, InStep: []ids.Node{1, 2, 3}},
	} {
		s := newTestState(t, 3, 1)
		s.views[2] = &view
		require.Equal(t, 1, s.buildStatus().AtRiskGroupCount, name)
	}
}

func TestLateConsumers(t *testing.T) {
	s := newTestState(t, 3, 1)
	leader := s.getLeaderReports()[2]
	leader.Position, leader.UncompactedBytes = node.Position{CompactionPoint: 100, LogEnd: 200}, 1000
	warnings := s.findLateConsumers(committedOffsets{"a-passed": {2: 99}, "b-late": {2: 110}, "current": {2: 150}, "deleted-topic": {9: 0}})
	require.Len(t, warnings, 2)
	require.Contains(t, warnings[0].Message, `has passed consumer group "a-passed"`)
	require.Contains(t, warnings[1].Message, `is about to pass consumer group "b-late"`)
}

func TestSafeToStopRules(t *testing.T) {
	for name, test := range map[string]struct {
		change                           func(s *testState, members []node.MemberReport)
		isSafe                           bool
		majorityCount, completeCopyCount int
	}{
		"healthy":                 {func(*testState, []node.MemberReport) {}, true, 0, 0},
		"another has a gap":       {func(_ *testState, m []node.MemberReport) { m[1].HasGap, m[1].IsInStep = true, false }, false, 1, 0},
		"another does not follow": {func(_ *testState, m []node.MemberReport) { m[1].IsInStep = false }, false, 1, 0},
		"another never answered": {func(_ *testState, m []node.MemberReport) {
			m[1].HasGap, m[1].IsInStep, m[1].MatchIndex = true, false, 0
		}, false, 1, 0},
		"another was wiped": {func(_ *testState, m []node.MemberReport) { m[1].Incarnation = 8 }, false, 1, 0},
		"both others have gaps": {func(_ *testState, m []node.MemberReport) {
			m[1].HasGap, m[1].IsInStep, m[2].HasGap, m[2].IsInStep = true, false, true, false
		}, false, 1, 1},
		"another is down":           {func(s *testState, m []node.MemberReport) { s.stopNode(m[1].Node) }, false, 1, 0},
		"the leader did not answer": {func(s *testState, m []node.MemberReport) { s.stopNode(m[0].Node) }, false, 0, 0},
		"the membership is joint":   {func(s *testState, _ []node.MemberReport) { s.views[2].IsChanging = true }, false, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestState(t, 3, 1)
			members := s.getLeaderReports()[2].Members
			test.change(s, members)
			result := s.checkSafeToStop([]ids.Node{members[0].Node}, []ids.Group{2})
			require.Equal(t, test.isSafe, result.IsSafe, result.Reasons)
			require.Equal(t, test.majorityCount, result.LosingMajorityCount)
			require.Equal(t, test.completeCopyCount, result.LosingCompleteCopyCount)
		})
	}
}

func TestDecommissionNamesTheStall(t *testing.T) {
	s := newTestState(t, 4, 8) // nodes 1 and 4 share a rack
	s.runCommand(t, controller.Command{SetNodeState: &controller.SetNodeState{Nodes: []ids.Node{1}, State: controller.NodeDecommissioning}})
	groups := s.getGroupsOn([]ids.Node{1})
	progress := s.measureDecommission(1, groups)
	require.Empty(t, progress.StallReasons)
	require.Equal(t, int64(100*len(groups)), progress.RemainingBytes)
	s.stopNode(4)
	require.Contains(t, s.measureDecommission(1, groups).StallReasons[0], "no live node in a suitable rack")
}

func BenchmarkStatus20000Groups(b *testing.B) {
	s := newTestState(b, 200, 20_000)
	s.stopNode(1)
	for b.Loop() {
		require.False(b, s.buildStatus().IsHealthy)
	}
}
