package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleFollowersWithRecentAppendsAreActivatedAtOnceWhenTheirLeaderFails(t *testing.T) {
	t.Parallel()
	s := newScenarioWithMemory(t, 512<<20)
	s.createTopicWithConfig("many", 2400, nil)
	s.runFor(3 * time.Second)
	survivor := s.leader.node
	link := &survivor.peers.EnsurePeer(s.third.id).Link
	for _, g := range survivor.groups.ListGroups() {
		g.ByteRate.PerSecond = 1000
	}
	require.Less(t, len(survivor.groups.ListActiveGroups()), 100)

	survivor.activity.DeactivateReplicas() // as if a tick had just ended
	link.IsAlive = false
	survivor.activity.ActivateReplicas()
	followerCount := 0
	for _, g := range survivor.groups.ListGroups() {
		if g.LedTerm == 0 && g.UsesLink(link) {
			followerCount++
			require.False(t, g.IsIdle(), "group %d", g.ID)
		}
	}
	require.Greater(t, followerCount, 700)
}
