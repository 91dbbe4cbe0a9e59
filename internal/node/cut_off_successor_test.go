package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs/memfs"
)

func TestBalancingSkipsANodeThatReachesNoQuorum(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	for id := ids.Node(4); id <= 5; id++ {
		s.members = append(s.members, &testMember{cluster: s.testCluster, id: id, fs: memfs.New(1)})
		s.start(s.members[id-1])
		s.waitUntil("the node has joined", func() bool { return s.members[id-1].node.GetCatalogStatus().IsCurrent })
	}
	s.runFor(3 * time.Second)
	s.leader.createTopic(t, "wide", 10, 5)
	s.runFor(5 * time.Second)
	cutOff, linked := s.members[0], s.members[4]
	s.isBlocked = func(a, b *testMember) bool { return a == cutOff && b != linked }
	s.runFor(10 * time.Second)
	require.True(t, cutOff.node.health.GetHealth().IsInElectionBackoff)
	var ledGroups []ids.Group
	for _, id := range linked.node.GetCatalog().Topics["wide"].Groups {
		if linked.node.groups.FindGroup(id).IsEstablishedLeader() {
			ledGroups = append(ledGroups, id)
		}
	}
	require.Greater(t, len(ledGroups), 1)
	for end := s.scheduler.Now() + 3*time.Minute; s.scheduler.Now() < end; s.runFor(100 * time.Millisecond) {
		for _, id := range ledGroups {
			require.True(t, linked.node.groups.FindGroup(id).CanPropose(), "group %d at %v", id, s.scheduler.Now())
		}
	}
	s.isBlocked = nil
	s.waitUntil("the node leads again", func() bool { return cutOff.node.health.GetHealth().LeaderCount > 0 })
}
