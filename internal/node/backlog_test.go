package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/loop"
)

// The backlog is several times what the node commits within the clients' timeout.
func TestLongBacklogWaitsInTheClientsAndDrainsInOrder(t *testing.T) {
	t.Parallel()
	t.Run("with default settings", func(t *testing.T) { checkBacklogOrder(t, false, 11500*time.Millisecond) })
	t.Run("without deferral, which drains more slowly", func(t *testing.T) { checkBacklogOrder(t, true, 17*time.Second) })
}

func checkBacklogOrder(t *testing.T, isDeferralDisabled bool, maxLatency time.Duration) {
	t.Parallel()
	const diskRate, burstDuration = 1 << 20, 6 * time.Second
	c := newTestCluster()
	c.memoryBytes = 512 << 20
	c.wrapLoop = func(m *testMember) loop.Loop { return m.newTimedDiskLoop(diskRate, time.Millisecond) }
	s := newScenarioOn(t, c)
	groups := s.createTopicWithConfig("burst", 90, nil)
	for _, m := range s.members {
		m.node.process.Config.Experiments.DisableDeferral = isDeferralDisabled
	}
	fleet := s.startProducerFleet(groups, 150, 2000)
	s.runFor(burstDuration)
	fleet.recordsPerSecond = 100
	s.waitUntil("the backlog has drained", func() bool { return fleet.pendingCount < 20 })

	// Without the order by age, these are 12.3 and 18.2 s.
	require.Less(t, fleet.getLatency(0.999), maxLatency)
	require.Positive(t, fleet.refusalCount)
	require.Less(t, fleet.refusalCount, len(fleet.latencies)*7/4)
}
