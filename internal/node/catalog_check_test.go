package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs/memfs"
)

func (c *testCluster) getMetadataRoles() (leader, follower, otherFollower *testMember) {
	index := int(c.members[0].node.GetGroupView(ids.MetadataGroup).Leader - 1)
	return c.members[index], c.members[(index+1)%3], c.members[(index+2)%3]
}

func (m *testMember) executeCommand(t *testing.T, command controller.Command) {
	require.NoError(t, m.cluster.awaitError(t, func(done func(error)) { m.node.Execute(command, time.Minute, done) }))
}

func (m *testMember) createTopic(t *testing.T, name string, groupCount, replicaCount int) [16]byte {
	m.executeCommand(t, controller.Command{CreateTopic: &controller.CreateTopic{Name: name, GroupCount: groupCount, ReplicaCount: replicaCount}})
	return m.node.GetCatalog().Topics[name].ID
}

func (m *testMember) recreateTopic(t *testing.T) [16]byte {
	m.executeCommand(t, controller.Command{DeleteTopic: &controller.DeleteTopic{Name: "topic"}})
	return m.createTopic(t, "topic", 1, 3)
}

func (m *testMember) confirmTopics(t *testing.T, isUrgent bool, names ...string) (result TopicConfirmation) {
	var topics []*controller.Topic
	for _, name := range names {
		topics = append(topics, m.node.GetCatalog().Topics[name])
	}
	require.NoError(t, m.cluster.awaitError(t, func(done func(error)) {
		m.node.ConfirmTopics(topics, isUrgent, func(confirmation TopicConfirmation) { result = confirmation; done(nil) })
	}))
	return result
}

// requireConfirmedID checks the ID that a client would get, which is zero for an unconfirmed topic.
func (m *testMember) requireConfirmedID(t *testing.T, name string, expectedID [16]byte) {
	for _, isUrgent := range []bool{true, false} {
		var id [16]byte
		confirmation := m.confirmTopics(t, isUrgent, name)
		if topic := m.node.GetCatalog().Topics[name]; confirmation.IsConfirmed(topic) {
			id = topic.ID
		}
		require.Equal(t, expectedID, id, "node %d, isUrgent=%v", m.id, isUrgent)
	}
}

func TestCatalogCheckWaitsForWhatTheLeaderHasCommitted(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	leader, lagging, _ := c.getMetadataRoles()
	c.scheduler.RunFor(time.Second)
	*accessField[uint64](&lagging.node.metadata, "reader.generation")++ // stops the reader
	newID := leader.recreateTopic(t)
	require.True(t, lagging.confirmTopics(t, false, "topic").IsCatalogBehind)
	lagging.requireConfirmedID(t, "topic", [16]byte{})

	lagging.loop.After(100*time.Millisecond, lagging.node.metadata.RestartCatalog)
	require.True(t, lagging.confirmTopics(t, false).IsCatalogConfirmed)
	require.Equal(t, newID, lagging.node.GetCatalog().Topics["topic"].ID)
}

func TestStartingNodeConfirmsNoDeletedTopicBeforeItHearsTheMetadataLeader(t *testing.T) {
	t.Parallel()
	for _, canCopyCatalog := range []bool{true, false} {
		c := startTestCluster(t)
		c.scheduler.RunFor(time.Second)
		leader, restarted, peer := c.getMetadataRoles()
		restarted.loop.Kill()
		restarted.fs.PowerCycle()
		c.scheduler.RunFor(time.Second)
		expectedID := leader.recreateTopic(t)
		if !canCopyCatalog {
			peer.refuseCatalogTransfers()
			expectedID = [16]byte{}
		}
		c.isBlocked = func(a, b *testMember) bool { return a == restarted && b == leader }
		require.NoError(t, restarted.open())
		c.scheduler.RunFor(time.Second)
		restarted.requireConfirmedID(t, "topic", expectedID)
	}
}

func TestPartitionOfTwoNodesConfirmsNoDeletedTopic(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	added := &testMember{cluster: c, id: 4, fs: memfs.New(1)}
	c.members = append(c.members, added)
	require.NoError(t, added.open())
	require.True(t, c.scheduler.RunUntil(func() bool { return added.node.GetCatalogStatus().IsCurrent }, time.Minute))
	leader, follower, _ := c.getMetadataRoles()
	minority := []*testMember{follower, added}
	c.isBlocked = func(a, b *testMember) bool { return slices.Contains(minority, a) != slices.Contains(minority, b) }
	c.scheduler.RunFor(3 * time.Second)
	newID := leader.recreateTopic(t)
	for _, member := range minority {
		require.False(t, member.node.IsIsolated())
		member.requireConfirmedID(t, "topic", [16]byte{})
	}
	c.isBlocked = nil
	for _, member := range minority {
		require.True(t, member.confirmTopics(t, false, "topic").IsCatalogConfirmed)
		member.requireConfirmedID(t, "topic", newID)
	}
}

func TestDeposedLeaderConfirmsNoDeletedTopic(t *testing.T) {
	t.Parallel()
	for name, group := range map[string]ids.Group{"metadata group": ids.MetadataGroup, "topic's group": testGroup} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t)
			c.scheduler.RunFor(time.Second)
			deposed := c.members[c.members[0].node.GetGroupView(group).Leader-1]
			c.isBlocked = func(a, _ *testMember) bool { return a == deposed }
			deposed.loop.Pause()
			c.scheduler.RunFor(3 * time.Second)
			c.members[deposed.id%3].recreateTopic(t)
			deposed.loop.Resume()
			require.NotZero(t, deposed.node.groups.FindGroup(group).GetLeaderTerm())
			deposed.requireConfirmedID(t, "topic", [16]byte{})
		})
	}
}

func TestGroupsConfirmTheirTopicWhileTheMetadataGroupIsDown(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	leader, survivor, other := c.getMetadataRoles()
	expectedID := survivor.createTopic(t, "unreplicated", 3, 1)
	c.scheduler.RunFor(time.Second)
	leader.loop.Kill()
	other.loop.Kill()

	startTime := survivor.loop.Now()
	require.True(t, survivor.confirmTopics(t, true, "unreplicated").ConfirmedIDs[expectedID])
	require.Less(t, survivor.loop.Now()-startTime, 20*time.Millisecond, "silent leaders delayed an urgent check")

	c.scheduler.RunFor(3 * time.Second)
	startTime = survivor.loop.Now()
	survivor.requireConfirmedID(t, "unreplicated", expectedID)
	require.Equal(t, map[[16]byte]bool{expectedID: true}, survivor.confirmTopics(t, false, "topic", "unreplicated").ConfirmedIDs)
	require.Less(t, survivor.loop.Now()-startTime, 30*time.Millisecond, "a topic without a leader delayed another")
}

func TestKnownTopicIsConfirmedWithoutTheMetadataLeader(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	for _, m := range s.members {
		confirmation := m.confirmTopics(t, false, "topic")
		require.True(t, confirmation.IsConfirmed(m.node.GetCatalog().Topics["topic"]), "node %d", m.id)
		require.False(t, confirmation.IsCatalogConfirmed, "node %d", m.id)
	}
}

// refuseCatalogTransfers leaves a peer without a link to the metadata leader with its old catalog, as release 0.3.0 does.
func (m *testMember) refuseCatalogTransfers() {
	m.node.HandleCalls("node.catalog-version", func(_ []byte, reply func([]byte)) { reply([]byte("{}")) })
}
