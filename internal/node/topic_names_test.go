package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/rpc"
	"pacelog/internal/replica"
)

func (m *testMember) confirmTopicNames(t *testing.T, offsetsGroup ids.Group) (isConfirmed bool) {
	require.NoError(t, m.cluster.awaitError(t, func(done func(error)) {
		m.node.ConfirmTopicNames(offsetsGroup, func(result bool) { isConfirmed = result; done(nil) })
	}))
	return isConfirmed
}

func (m *testMember) createOffsetsTopic(t *testing.T, groupCount, replicaCount int) {
	m.executeCommand(t, controller.Command{CreateTopic: &controller.CreateTopic{
		Name: controller.OffsetsTopic, IsInternal: true, GroupCount: groupCount, ReplicaCount: replicaCount,
	}})
}

func TestNameStaysReservedWhileACoordinatorIsCutOff(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, coordinator, _ := s.getMetadataRoles()
	leader.createOffsetsTopic(t, 3, 1)
	s.runFor(3 * time.Second)
	var offsetsGroup ids.Group
	for _, id := range leader.node.GetCatalog().Topics[controller.OffsetsTopic].Groups {
		if leader.node.GetGroupView(id).Leader == coordinator.id {
			offsetsGroup = id
		}
	}
	s.isBlocked = func(a, _ *testMember) bool { return a == coordinator }
	s.runFor(3 * time.Second)
	require.ErrorIs(t, s.awaitError(t, func(done func(error)) { leader.node.Execute(topicDeletion, time.Minute, done) }), ErrOutcomeUnknown)
	require.NotNil(t, leader.node.GetCatalog().CheckNameIsFree("topic"))
	require.True(t, coordinator.confirmTopicNames(t, offsetsGroup))

	s.isBlocked = nil
	s.waitUntil("the name is free", func() bool { return leader.node.GetCatalog().CheckNameIsFree("topic") == nil })
	require.Nil(t, coordinator.node.GetCatalog().Topics["topic"])
}

func TestTopicNamesNeedAMajorityWithoutANewerCatalog(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, coordinator, other := s.getMetadataRoles()
	leader.createOffsetsTopic(t, 1, 3)
	s.runFor(3 * time.Second)
	offsetsGroup := leader.node.GetCatalog().Topics[controller.OffsetsTopic].Groups[0]
	s.cutPower(other)
	require.True(t, coordinator.confirmTopicNames(t, offsetsGroup))

	*accessField[uint64](&coordinator.node.metadata, "reader.generation")++ // stops the reader
	leader.createTopic(t, "newer", 1, 1)
	require.False(t, coordinator.confirmTopicNames(t, offsetsGroup))
	s.cutPower(leader)
	require.False(t, coordinator.confirmTopicNames(t, offsetsGroup))
}

// createReplicatedOffsetsGroup returns a group of the offsets topic with a replica on each node.
func (s *scenario) createReplicatedOffsetsGroup() ids.Group {
	s.leader.createOffsetsTopic(s.t, 1, 3)
	s.runFor(3 * time.Second)
	return s.leader.node.GetCatalog().Topics[controller.OffsetsTopic].Groups[0]
}

func TestVoterThatLostACopiedCatalogConfirmsNoTopicNames(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	offsetsGroup := s.createReplicatedOffsetsGroup()
	leader, cut, other := s.cutMetadataLink()
	leader.recreateTopic(t)
	s.runFor(time.Second)
	s.cutPower(s.members...)
	s.start(cut)
	s.runFor(3 * time.Second)
	// The second voter claims the old catalog, as one does that was stopped before the deletion.
	oldVersion := cut.node.metadata.GetCatalogVersion()
	s.start(other)
	other.node.HandleCalls("node.catalog-version", func(_ []byte, reply func([]byte)) {
		reply(rpc.EncodeJSON(map[string]replica.Version{"stored": oldVersion, "published": oldVersion}))
	})
	*accessField[uint64](&cut.node.metadata, "reader.generation")++ // stops the reader
	s.waitUntil("the voters are connected", func() bool { return cut.node.IsNodeAlive(other.id) })
	require.False(t, cut.confirmTopicNames(t, offsetsGroup))
	require.Equal(t, oldVersion, cut.node.metadata.GetCatalogVersion())
}
