package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs/memfs"
)

func (s *scenario) applyCatalogCommand(command controller.Command) {
	s.t.Helper()
	s.awaitCall(func(done func(error)) { s.leader.node.Execute(command, time.Minute, done) })
	s.runFor(2 * time.Second)
}

// loseCatalogCommand recovers the metadata group from the only node that has missed command.
func (s *scenario) loseCatalogCommand(command controller.Command) {
	s.t.Helper()
	s.cutPower(s.third)
	s.runFor(5 * time.Second)
	s.applyCatalogCommand(command)
	s.cutPower(s.leader, s.second)
	s.start(s.third)
	s.runFor(5 * time.Second)
	s.recoverGroups(s.third, ids.MetadataGroup)
	s.start(s.leader, s.second)
	s.runFor(30 * time.Second)
}

func newSettingCommand(topic, name, value string) controller.Command {
	return controller.Command{AlterTopic: &controller.AlterTopic{Name: topic, SetConfig: map[string]string{name: value}}}
}

func TestTopicThatReportsCompactRequiresKeysAfterALostPolicyChange(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.applyCatalogCommand(newSettingCommand("topic", "cleanup.policy", "compact"))
	s.loseCatalogCommand(newSettingCommand("topic", "cleanup.policy", "delete"))
	for _, m := range s.members {
		require.True(t, m.node.GetGroupConfig(m.node.GetCatalog().Topics["topic"], testGroup).Compact)
		require.False(t, m.getGroup().Config.Compact, "records that were written under the lost policy stay")
	}
	var refusal error
	s.awaitCall(func(done func(error)) {
		s.findLeader().node.CompactGroup(testGroup, 0, func(err error) { refusal = err; done(nil) })
	})
	require.ErrorContains(t, refusal, "set it again")
	s.applyCatalogCommand(newSettingCommand("topic", "cleanup.policy", "compact"))
	s.awaitCall(func(done func(error)) { s.findLeader().node.CompactGroup(testGroup, 0, done) })
}

func TestReplacedConfigurationEndsALostSetting(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.loseCatalogCommand(newSettingCommand("topic", "retention.ms", "-1"))
	require.EqualValues(t, -1, s.findLeader().getGroup().Config.RetentionMillis)
	s.applyCatalogCommand(controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", ReplaceConfig: true}})
	require.Equal(t, s.leader.node.GetCatalog().Topics["topic"].Config, *s.findLeader().getGroup().Config)
}

func TestAdoptedTopicKeepsASettingThatALaterRecoveryLoses(t *testing.T) {
	t.Parallel()
	const adoptedGroup = testGroup + 1
	s := newScenario(t)
	creation := controller.CreateTopic{Name: "adopted", GroupCount: 1, ReplicaCount: 3}
	s.loseCatalogCommand(controller.Command{CreateTopic: new(creation)})
	creation.Config = map[string]string{"retention.ms": "1000"}
	s.applyCatalogCommand(controller.Command{AdoptTopic: &controller.AdoptTopic{
		CreateTopic: creation, Groups: []controller.AdoptedGroup{{ID: adoptedGroup, Voters: []ids.Node{1, 2, 3}}},
	}})
	require.EqualValues(t, 1000, s.leader.node.groups.FindGroup(adoptedGroup).Config.RetentionMillis)
	s.loseCatalogCommand(newSettingCommand("adopted", "retention.ms", "-1"))
	require.EqualValues(t, 1000, s.leader.node.GetCatalog().Topics["adopted"].Config.RetentionMillis)
	require.EqualValues(t, -1, s.leader.node.groups.FindGroup(adoptedGroup).Config.RetentionMillis)
}

func TestNoGroupIsPlacedOnLostIncarnations(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPower(s.leader, s.second)
	s.leader.fs, s.second.fs = memfs.New(11), memfs.New(12)
	s.start(s.leader, s.second)
	s.runFor(5 * time.Second)
	s.recoverGroups(s.third, ids.MetadataGroup)
	creation := controller.Command{CreateTopic: &controller.CreateTopic{Name: "new", GroupCount: 1, ReplicaCount: 3}}
	s.waitUntil("the topic exists", func() bool {
		s.third.node.Execute(creation, time.Second, func(error) {})
		return s.third.node.GetCatalog().Topics["new"] != nil
	})
	id := s.third.node.GetCatalog().Topics["new"].Groups[0]
	s.waitUntil("its group has a leader", func() bool { return s.third.node.GetGroupView(id).Leader != ids.NoNode })
}
