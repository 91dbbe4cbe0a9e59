package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/storage/vfs/memfs"
)

func (s *scenario) executeOn(m *testMember, command controller.Command) {
	s.t.Helper()
	s.awaitCall(func(done func(error)) { m.node.Execute(command, time.Minute, done) })
}

func (s *scenario) setRetentionOn(m *testMember, retentionMillis string) {
	s.t.Helper()
	s.executeOn(m, controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", SetConfig: map[string]string{"retention.ms": retentionMillis}}})
}

// advanceCatalogOffset appends recordCount records that affect no group.
func (s *scenario) advanceCatalogOffset(m *testMember, recordCount int) {
	for index := range recordCount {
		s.executeOn(m, controller.Command{AlterSettings: &controller.AlterSettings{Set: map[string]string{"dead.node.timeout": fmt.Sprint(index+1, "h")}}})
	}
}

// recoverMetadataOnSoleReplica returns the only running node, which has the only replica of testGroup.
func (s *scenario) recoverMetadataOnSoleReplica() *testMember {
	s.setReplicaCount(1)
	holder := s.findLeader()
	s.cutPower(s.members...)
	s.start(holder)
	s.runFor(5 * time.Second)
	s.recoverGroups(holder, ids.MetadataGroup)
	s.runFor(5 * time.Second)
	return holder
}

// The abandoned node has set a longer retention after a recovery of its own, and holds the group's only replica.
func TestSettingsOfAnAbandonedCatalogReachNoOtherNode(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.setRetentionOn(s.leader, "3600000")
	s.setReplicaCount(1)
	abandoned := s.findLeader()
	survivor, other := s.members[abandoned.id%3], s.members[(abandoned.id+1)%3]
	s.cutPower(s.members...)
	for _, m := range []*testMember{abandoned, survivor} {
		s.start(m)
		s.runFor(5 * time.Second)
		if s.recoverAndFence(m, ids.MetadataGroup); m == abandoned {
			s.setRetentionOn(m, "-1")
			s.executeOn(m, controller.Command{CreateTopic: &controller.CreateTopic{Name: "abandoned", GroupCount: 1, ReplicaCount: 1}})
			s.cutPower(m)
		}
	}
	s.advanceCatalogOffset(survivor, 30)
	s.executeOn(survivor, controller.Command{CreateTopic: &controller.CreateTopic{Name: "later", GroupCount: 1, ReplicaCount: 1}})
	s.start(other)
	s.runFor(10 * time.Second)
	s.start(abandoned)
	for range 10_000 {
		if s.runFor(time.Millisecond); abandoned.getGroup().Config != nil {
			require.EqualValues(t, -1, abandoned.getGroup().Config.RetentionMillis)
		}
	}
	require.Equal(t, abandoned.node.GetCatalog().Topics["abandoned"].Groups, survivor.node.GetCatalog().Topics["later"].Groups)
	require.Equal(t, []ids.Node{abandoned.id}, abandoned.node.GetLiveNodes(), "the two topics share a group ID")
	require.Nil(t, abandoned.node.GetCatalog().Topics["later"])
	for _, m := range []*testMember{survivor, other} {
		require.NotContains(t, m.node.GetLiveNodes(), abandoned.id)
		require.Nil(t, m.node.GetCatalog().Topics["abandoned"])
		require.EqualValues(t, 3600000, m.node.GetCatalog().Topics["topic"].Config.RetentionMillis)
	}
}

func newScenarioWithRecoveredMetadata(t *testing.T) *scenario {
	s := newScenario(t)
	s.cutPower(s.second, s.third)
	s.runFor(5 * time.Second)
	s.recoverGroups(s.leader, ids.MetadataGroup)
	s.start(s.second, s.third)
	s.requireConvergence()
	s.runFor(5 * time.Second)
	return s
}

func (s *scenario) startNextGeneration() {
	metadata := s.leader.node.groups.FindGroup(ids.MetadataGroup)
	metadata.AbstainThrough(raft.GetFirstTerm(raft.GetGeneration(metadata.GetTerm()) + 1))
	s.runFor(10 * time.Second)
}

func TestUnstoredRetentionChangeIsNotTakenForAnAbandonedCatalog(t *testing.T) {
	t.Parallel()
	s := newScenarioWithRecoveredMetadata(t)
	s.setReplicaCount(1)
	leader := s.findLeader()
	s.setRetentionOn(leader, "-1")
	s.cutPower(leader)
	s.runFor(10 * time.Second)
	s.leader = s.members[leader.id%3]
	require.ErrorContains(t, s.alterTopicSetting("retention.ms", "3600000"), "has not stored them")
	s.start(leader)
	s.runFor(10 * time.Second)
	require.EqualValues(t, 3600000, leader.getGroup().Config.RetentionMillis)
}

// A demoted voter is removed, and added again as a learner.
func TestDemotionOfAMetadataVoterStartsNoGeneration(t *testing.T) {
	t.Parallel()
	s := newScenarioWithRecoveredMetadata(t)
	added := &testMember{cluster: s.testCluster, id: 4, fs: memfs.New(1)}
	s.members = append(s.members, added)
	s.start(added)
	s.runFor(10 * time.Second)
	generation := s.leader.node.metadata.GetCatalogVersion().Generation
	voter := s.third.node.groups.FindGroup(ids.MetadataGroup)
	require.True(t, voter.IsVoter())

	s.executeOn(s.leader, controller.Command{SetNodeState: &controller.SetNodeState{Nodes: []ids.Node{s.third.id}, State: controller.NodeDecommissioning}})
	s.waitUntil("the voter is removed", func() bool { return voter.IsClosed })
	s.runFor(10 * time.Second)
	require.Equal(t, generation, s.leader.node.metadata.GetCatalogVersion().Generation)
}

func TestOutdatedCatalogDoesNotTakeTheNextGeneration(t *testing.T) {
	t.Parallel()
	s := newScenarioWithRecoveredMetadata(t)
	s.third.loop.GetDoneDelay = func() time.Duration { return 20 * time.Millisecond } // its reader follows the commit index late
	s.isBlocked = func(a, _ *testMember) bool { return a == s.third }
	s.runFor(5 * time.Second)
	s.advanceCatalogOffset(s.leader, 3)
	previous := s.leader.node.metadata.GetCatalogVersion()
	s.startNextGeneration()
	s.isBlocked = nil
	getVersion := s.third.node.metadata.GetCatalogVersion
	require.True(t, s.scheduler.RunUntil(func() bool { return getVersion().Generation > previous.Generation }, time.Minute))
	require.GreaterOrEqual(t, getVersion().Number, previous.Number, "it would replace a peer's copy of the previous generation")
}
