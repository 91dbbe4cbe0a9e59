package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/transport"
)

// cutMetadataLink breaks the link between the metadata leader and cut.
func (s *scenario) cutMetadataLink() (leader, cut, other *testMember) {
	leader, cut, other = s.getMetadataRoles()
	s.isBlocked = func(a, b *testMember) bool { return a == cut && b == leader }
	s.runFor(2 * time.Second)
	return leader, cut, other
}

func TestNodeWithoutALinkToTheLeaderGetsAConfirmedCatalog(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, cut, _ := s.cutMetadataLink()
	newID := leader.recreateTopic(t)
	require.True(t, cut.confirmTopics(t, false).IsCatalogConfirmed)
	require.NotNil(t, cut.node.GetCatalog().GetTopicByID(newID))
	require.NotZero(t, cut.createTopic(t, "other", 1, 3))
}

func TestCommandThatTheLocalCatalogLacksHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	_, cut, other := s.cutMetadataLink()
	other.refuseCatalogTransfers()
	creation := controller.Command{CreateTopic: &controller.CreateTopic{Name: "other", GroupCount: 1, ReplicaCount: 3}}
	require.ErrorIs(t, cut.tryCommand(t, creation), ErrOutcomeUnknown)
}

func TestCatalogStopsBeingCurrentBehindAPeer(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, cut, _ := s.cutMetadataLink()
	s.droppedLanes = []transport.Lane{transport.Bulk}
	leader.createTopic(t, "other", 1, 3)
	s.runFor(3 * time.Second)
	require.False(t, cut.node.GetCatalogStatus().IsCurrent)
	s.droppedLanes = nil
	s.runFor(time.Second)
	require.True(t, cut.node.GetCatalogStatus().IsCurrent)
}

func TestReplicaThatAPeersCatalogDeletedStaysDeletedAfterARestart(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, cut, _ := s.cutMetadataLink()
	leader.recreateTopic(t)
	leader.createTopic(t, "unreplicated", 3, 1)
	s.runFor(time.Second)
	s.isBlocked = func(a, _ *testMember) bool { return a == cut }
	localGroups := cut.node.GetCatalog().ListNodeGroups(cut.id)
	for range 1000 { // releases the WAL file in which the replica was removed
		s.appendRandomValue(slices.Max(localGroups), "key", s.scheduler.Now().String())
	}
	s.cutPower(cut)
	s.start(cut)
	s.runFor(5 * time.Second)
	require.NotNil(t, cut.node.GetCatalog().Groups[testGroup])
	require.Nil(t, cut.getGroup())
}

func TestStartingNodeLearnsOfARevocationWithoutAMetadataLeader(t *testing.T) {
	t.Parallel()
	for _, isWiped := range []bool{false, true} {
		s := newScenario(t)
		leader, restarted, _ := s.getMetadataRoles()
		leader.createOperator(t)
		s.runFor(time.Second)
		s.cutPower(restarted)
		leader.executeCommand(t, controller.Command{DeleteUser: &controller.DeleteUser{Name: "operator"}})
		s.cutPower(leader)
		if isWiped {
			restarted.fs = memfs.New(1)
		}
		s.isBlocked = func(a, _ *testMember) bool { return a == restarted }
		s.start(restarted)
		s.runFor(10 * time.Second)
		require.False(t, restarted.node.GetCatalogStatus().AreUsersCurrent, "isWiped=%v", isWiped)

		s.isBlocked, s.droppedLanes = nil, []transport.Lane{transport.Live} // no leader can replicate
		s.runFor(10 * time.Second)
		require.False(t, restarted.node.GetCatalogStatus().AreUsersCurrent, "isWiped=%v", isWiped)
		require.NotEmpty(t, restarted.node.GetCatalog().Nodes)
		require.Nil(t, restarted.node.GetCatalog().GetUser("operator"))
	}
}

func TestGroupConfirmsNoOutdatedGroupCount(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, stale, other := s.getMetadataRoles()
	topicID := leader.createTopic(t, "unreplicated", 3, 1)
	s.runFor(time.Second)
	other.refuseCatalogTransfers()
	s.cutMetadataLink()
	other.executeCommand(t, controller.Command{AlterTopic: &controller.AlterTopic{Name: "unreplicated", GroupCount: 6}})
	s.cutPower(leader, other)
	s.runFor(3 * time.Second)
	require.Len(t, stale.node.GetCatalog().Topics["unreplicated"].Groups, 3)
	require.False(t, stale.confirmTopics(t, true, "unreplicated").ConfirmedIDs[topicID])
}

func TestResetAfterARecoveryFromAnAbsentSurvivorKeepsARevocation(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, survivor, other := s.getMetadataRoles()
	leader.createOperator(t)
	s.runFor(time.Second)
	s.cutPower(survivor)
	leader.executeCommand(t, controller.Command{DeleteUser: &controller.DeleteUser{Name: "operator"}})
	s.cutPower(leader, other)
	s.start(survivor)
	s.runFor(5 * time.Second)
	s.recoverGroups(survivor, ids.MetadataGroup)
	s.waitUntil("logins are admitted", func() bool { return survivor.node.GetCatalogStatus().AreUsersCurrent })
	require.NotNil(t, survivor.node.GetCatalog().GetUser("operator"), "the policy keep accepts this")
	survivor.executeCommand(t, credentialReset)
	require.Nil(t, survivor.node.GetCatalog().GetUser("operator"))
}

func TestStartingNodeAdmitsNoLoginUntilALeaderConfirmsIt(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPower(s.members...)
	s.start(s.leader)
	s.runFor(5 * time.Second)
	require.False(t, s.leader.node.GetCatalogStatus().AreUsersCurrent)
	for _, stopped := range []*testMember{s.second, s.third} {
		s.leader.loop.Post(func() { s.leader.handler.HandleRefusal(stopped.id) })
	}
	s.runFor(time.Minute)
	require.False(t, s.leader.node.GetCatalogStatus().AreUsersCurrent)
	require.True(t, s.leader.node.IsMetadataDown(), "status and recovery are available")

	s.start(s.second)
	require.True(t, s.scheduler.RunUntil(func() bool { return s.leader.node.GetCatalogStatus().AreUsersCurrent }, 10*time.Second))
	s.cutPower(s.second)
	s.runFor(time.Minute)
	require.True(t, s.leader.node.GetCatalogStatus().AreUsersCurrent, "a running node admits logins during an outage")
}
