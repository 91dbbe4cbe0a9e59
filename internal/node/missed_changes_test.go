package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeMayHaveMissedChangesUntilItsCatalogHasCaughtUp(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, isolated, _ := s.getMetadataRoles()
	require.False(t, isolated.node.GetCatalogStatus().MayHaveMissedChanges)
	s.isBlocked = func(a, _ *testMember) bool { return a == isolated }
	s.runFor(3 * time.Second)
	leader.createTopic(t, "other", 1, 1)
	require.False(t, leader.node.GetCatalogStatus().MayHaveMissedChanges)
	require.True(t, isolated.node.GetCatalogStatus().MayHaveMissedChanges)
	s.isBlocked = nil
	require.True(t, s.scheduler.RunUntil(func() bool { return !isolated.node.GetCatalogStatus().MayHaveMissedChanges }, 5*time.Second))
	require.NotNil(t, isolated.node.GetCatalog().Topics["other"])
}

func TestNodeWithoutALinkToTheLeaderMissesNoChanges(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	_, cut, _ := s.cutMetadataLink()
	s.runFor(3 * time.Second)
	require.False(t, cut.node.GetCatalogStatus().MayHaveMissedChanges)
}

func TestResumedNodeMayHaveMissedChangesUntilItsCatalogHasCaughtUp(t *testing.T) {
	t.Parallel()
	for _, isLeaderPaused := range []bool{false, true} {
		s := newScenario(t)
		running, paused, _ := s.getMetadataRoles()
		if isLeaderPaused {
			running, paused = paused, running
		}
		paused.loop.Pause()
		s.runFor(5 * time.Second)
		running.createTopic(t, "other", 1, 1)
		paused.loop.Resume()
		require.True(t, paused.node.GetCatalogStatus().MayHaveMissedChanges, "isLeaderPaused=%v", isLeaderPaused)
		require.True(t, s.scheduler.RunUntil(func() bool { return !paused.node.GetCatalogStatus().MayHaveMissedChanges }, 5*time.Second))
		require.NotNil(t, paused.node.GetCatalog().Topics["other"], "isLeaderPaused=%v", isLeaderPaused)
		require.False(t, s.scheduler.RunUntil(func() bool { return paused.node.GetCatalogStatus().MayHaveMissedChanges }, 10*time.Second), "an idle node is not paused")
	}
}
