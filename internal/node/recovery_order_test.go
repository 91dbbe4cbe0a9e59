package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Two nodes that never run at the same time recover a group empty. The catalog's majority has seen both recoveries.
func TestLaterRecoveryOutlastsOneThatNoLiveNodeSaw(t *testing.T) {
	t.Parallel()
	for earlierCount := range 3 {
		s := newScenario(t)
		s.setReplicaCount(1)
		for range earlierCount {
			s.recoverAndFence(s.findLeader(), testGroup)
			s.runFor(time.Second)
		}
		lost := s.findLeader()
		first, second := s.members[lost.id%3], s.members[(lost.id+1)%3]
		s.cutPower(lost)
		s.runFor(5 * time.Second)
		// The first recovery is cut off once the catalog has it.
		s.isBlocked = func(a, _ *testMember) bool { return a == first && a.getGroup() != nil }
		request := RecoveryRequest{Group: testGroup, StartsEmpty: true}
		require.NoError(t, s.runRecovery(first, request))
		s.appendKeys("abandoned")
		directory := first.getDisplacedPath()
		s.cutPower(first, second)
		s.isBlocked = nil
		s.start(second, lost)
		s.runFor(5 * time.Second)
		require.Nil(t, s.findLeader())
		require.NoError(t, s.runRecovery(second, request))
		s.appendKeys("later")
		s.start(first)
		s.runFor(30 * time.Second)
		require.Equal(t, []string{"later"}, readValues(t, s.findLeader().node, Local, s.awaitCall))
		require.Equal(t, []string{"abandoned"}, readDisplacedKeys(t, first, directory))
	}
}
