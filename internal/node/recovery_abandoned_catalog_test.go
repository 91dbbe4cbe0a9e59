package node

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/rpc"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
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

// recoverMetadataTwice recovers the metadata group on two nodes that never run at the same time. It leaves abandoned
// stopped, with the only replica of testGroup, and the other nodes running.
func (s *scenario) recoverMetadataTwice(changeAbandoned, changeSurviving func(m *testMember)) (abandoned, survivor *testMember) {
	s.setReplicaCount(1)
	abandoned = s.findLeader()
	survivor, wiped := s.members[abandoned.id%3], s.members[(abandoned.id+1)%3]
	s.cutPower(s.members...)
	wiped.fs = memfs.New(2)
	recoverOn := func(m *testMember) {
		s.runFor(time.Minute)
		s.start(m)
		s.runFor(5 * time.Second)
		s.recoverWithKnownTerm(m, RecoveryRequest{Group: ids.MetadataGroup})
	}
	recoverOn(abandoned)
	changeAbandoned(abandoned)
	s.runFor(time.Second)
	generation := abandoned.node.metadata.GetCatalogVersion().Generation
	s.cutPower(abandoned)
	recoverOn(survivor)
	require.Equal(s.t, generation, survivor.node.metadata.GetCatalogVersion().Generation)
	changeSurviving(survivor)
	s.start(wiped)
	s.runFor(10 * time.Second)
	return abandoned, survivor
}

func TestVersionsOfAnAbandonedCatalogOutrankNoLaterChange(t *testing.T) {
	t.Parallel()
	runAtEachVersion(t, func(t *testing.T, s *scenario) {
		var addedID ids.Group
		abandoned, survivor := s.recoverMetadataTwice(func(m *testMember) {
			s.advanceCatalogOffset(m, 30)
			s.setRetentionOn(m, "3600000")
			s.executeOn(m, controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", GroupCount: 2}})
			addedID = m.node.GetCatalog().Topics["topic"].Groups[1]
			m.getGroup().ProposePlacement(replica.Placement{Version: m.node.metadata.GetCatalogVersion(), Voters: []ids.Node{m.id}})
		}, func(*testMember) {})
		s.start(abandoned)
		s.runFor(10 * time.Second)

		s.setRetentionOn(survivor, "-1")
		require.EqualValues(t, -1, abandoned.getGroup().Config.RetentionMillis)
		generation := survivor.node.metadata.GetCatalogVersion().Generation
		require.True(t, survivor.node.GetCatalog().IsForgotten(addedID, generation))
		require.True(t, abandoned.getGroup().GetState().GroupCount.IsBefore(replica.Version{Generation: generation, Number: 1}))
		s.leader = survivor
		s.setReplicaCount(3)
	})
}

func TestGroupsOfAnAbandonedCatalogAreForgottenWithoutACommand(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	var id ids.Group
	abandoned, survivor := s.recoverMetadataTwice(func(m *testMember) {
		s.executeOn(m, controller.Command{CreateTopic: &controller.CreateTopic{Name: "abandoned", GroupCount: 1, ReplicaCount: 1}})
		id = m.node.GetCatalog().Topics["abandoned"].Groups[0]
	}, func(*testMember) {})
	s.start(abandoned)
	s.runFor(10 * time.Second)
	generation := survivor.node.metadata.GetCatalogVersion().Generation
	require.True(t, survivor.node.GetCatalog().IsForgotten(id, generation))

	s.cutPower(s.members...)
	s.start(s.members...)
	s.runFor(10 * time.Second)
	require.Equal(t, generation, abandoned.node.metadata.GetCatalogVersion().Generation, "the generation advances only once")
}

func TestRetentionOfAnAbandonedCatalogSurvivesALongerCatalog(t *testing.T) {
	t.Parallel()
	runAtEachVersion(t, func(t *testing.T, s *scenario) {
		s.setRetentionOn(s.leader, "3600000")
		abandoned, survivor := s.recoverMetadataTwice(
			func(m *testMember) { s.setRetentionOn(m, "-1") },
			func(m *testMember) { s.advanceCatalogOffset(m, 30) })
		s.start(abandoned)
		for range 10_000 {
			if s.runFor(time.Millisecond); abandoned.getGroup().Config != nil {
				require.EqualValues(t, -1, abandoned.getGroup().Config.RetentionMillis)
			}
		}
		require.EqualValues(t, 3600000, abandoned.node.GetCatalog().Topics["topic"].Config.RetentionMillis)
		s.setRetentionOn(survivor, "3600000")
		require.EqualValues(t, 3600000, abandoned.getGroup().Config.RetentionMillis)
	})
}

func TestNodeWithoutAMetadataLeaderCopiesNoAbandonedCatalog(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	abandoned, survivor := s.recoverMetadataTwice(func(m *testMember) {
		s.advanceCatalogOffset(m, 30)
		s.setRetentionOn(m, "3600000")
	}, func(*testMember) {})
	s.cutPower(survivor, s.members[survivor.id%3])
	s.start(survivor, abandoned)
	s.runFor(10 * time.Second)
	require.NotEqualValues(t, 3600000, survivor.node.GetCatalog().Topics["topic"].Config.RetentionMillis)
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

// No replica of the abandoned catalog returns, so only the group's log shows it.
func TestSettingsChangeReplacesAVersionThatNoCatalogHas(t *testing.T) {
	t.Parallel()
	s := newScenarioWithRecoveredMetadata(t)
	leader := s.findLeader()
	stored := replica.Settings{
		Version: leader.node.metadata.GetCatalogVersion(),
		Data:    string(rpc.EncodeJSON(group.StoredSettings{DeletionSettings: leader.getGroup().ReloadDeletionSettings()})),
	}
	stored.Version.Number += 1000
	leader.getGroup().ProposeSettings(stored)
	s.runFor(time.Second)

	command := controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", SetConfig: map[string]string{"retention.ms": "-1"}}}
	require.ErrorContains(t, s.awaitError(t, func(done func(error)) { leader.node.Execute(command, time.Minute, done) }), "repeat the command")
	s.executeOn(leader, command)
	require.EqualValues(t, -1, s.findLeader().getGroup().Config.RetentionMillis)
}

// The second recovery starts from a replica that has missed the change of generation, and so reaches the same one.
func TestRecoveryOutranksAGenerationThatAnElectionStarted(t *testing.T) {
	t.Parallel()
	s := newScenarioWithRecoveredMetadata(t)
	s.cutPower(s.third)
	s.startNextGeneration()
	s.advanceCatalogOffset(s.leader, 30)
	s.setRetentionOn(s.leader, "3600000")
	s.cutPower(s.leader, s.second)
	s.start(s.third)
	s.runFor(5 * time.Second)
	s.recoverWithKnownTerm(s.third, RecoveryRequest{Group: ids.MetadataGroup})
	s.start(s.leader, s.second)
	s.runFor(10 * time.Second)
	s.setRetentionOn(s.third, "-1")
	require.EqualValues(t, -1, s.findLeader().getGroup().Config.RetentionMillis)
}

// storeAbandonedRetention gives the group's log the retention.ms=-1 of an abandoned catalog with catalogVersion.
func (s *scenario) storeAbandonedRetention(catalogVersion replica.Version) {
	g := s.findLeader().getGroup()
	stored := group.StoredSettings{DeletionSettings: g.ReloadDeletionSettings()}
	stored.Config.RetentionMillis = -1
	g.ProposeSettings(replica.Settings{Version: catalogVersion, Data: string(rpc.EncodeJSON(stored))})
}

// No replica of the abandoned catalog returns, and its version in the group's log is one that the surviving catalog has had.
func TestRetentionOfAnUndetectedAbandonedCatalogSurvives(t *testing.T) {
	t.Parallel()
	s := newScenarioWithRecoveredMetadata(t)
	requireRetention := func(expectedMillis int64) {
		t.Helper()
		require.Equal(t, expectedMillis, s.findLeader().getGroup().Config.RetentionMillis)
	}
	leader := s.findLeader()
	s.storeAbandonedRetention(leader.node.metadata.GetCatalogVersion())
	s.advanceCatalogOffset(leader, 1)
	s.runFor(time.Second)
	requireRetention(-1)

	s.executeOn(leader, controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", ReplicaCount: 1}})
	s.runFor(time.Minute)
	requireRetention(-1)
	s.executeOn(leader, controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", GroupCount: 2}})
	s.cutPower(s.members...)
	s.start(s.members...)
	s.runFor(10 * time.Second)
	requireRetention(-1)

	s.setRetentionOn(leader, "3600000")
	requireRetention(3600000)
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

// The surviving catalog has replaced the topic's record since the abandoned version, so it does not show the config at that version.
func TestRetentionOfAnAbandonedCatalogSurvivesALaterTopicRecord(t *testing.T) {
	t.Parallel()
	s := newScenarioWithRecoveredMetadata(t)
	catalogVersion := s.leader.node.metadata.GetCatalogVersion()
	s.setReplicaCount(1)
	leader := s.findLeader()
	s.storeAbandonedRetention(catalogVersion)
	s.runFor(time.Second)
	var err error
	if retentionMillis := leader.getGroup().Config.RetentionMillis; retentionMillis != -1 {
		err = fmt.Errorf("the group deletes by retention.ms=%d", retentionMillis)
	}
	expectedtest.RequireFailure(t, err, "the group deletes by")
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

	s.cutPower(s.third)
	s.start(s.third)
	require.Zero(t, s.third.node.replicas.GetMinMetadataTerm(), "the learner may copy a peer's catalog of this generation")
}

// Release 0.3.0 does not say which settings a command names, so the group keeps the value that deletes less.
func TestShorterRetentionFromThePreviousReleaseAppliesAfterASecondGeneration(t *testing.T) {
	t.Parallel()
	s := newScenarioWithRecoveredMetadata(t)
	s.setRetentionOn(s.leader, "3600000")
	s.startNextGeneration()

	leader := s.findLeader()
	settings := leader.getGroup().ReloadDeletionSettings()
	settings.Config.RetentionMillis = 5000
	var err error
	if leader.getGroup().BuildStoredSettings(settings, leader.node.metadata.GetCatalogVersion().Generation, nil).Lost != nil {
		err = errors.New("the previous retention.ms stays in effect")
	}
	expectedtest.RequireFailure(t, err, "stays in effect")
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
