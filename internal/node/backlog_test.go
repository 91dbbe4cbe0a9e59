package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The backlog is several times what the node commits within the clients' timeout.
func TestLongBacklogWaitsInTheClientsAndDrainsInOrder(t *testing.T) {
	t.Parallel()
	t.Run("with default settings", func(t *testing.T) { checkBacklogOrder(t, false) })
	t.Run("without deferral, which drains more slowly", func(t *testing.T) { checkBacklogOrder(t, true) })
}

func checkBacklogOrder(t *testing.T, isDeferralDisabled bool) {
	t.Parallel()
	const diskRate, burstDuration = 1 << 20, 6 * time.Second
	c := newTestCluster()
	c.memoryBytes = 512 << 20
	s := newScenarioOn(t, c)
	groups := s.createTopicWithConfig("burst", 90, nil)
	s.emulateDisks(diskRate, time.Millisecond)
	for _, m := range s.members {
		m.node.process.Config.Experiments.DisableDeferral = isDeferralDisabled
	}
	fleet := s.startProducerFleet(groups, 150, 2000)
	s.runFor(burstDuration)
	fleet.recordsPerSecond = 100
	drainStart := s.scheduler.Now()
	s.waitUntil("the backlog has drained", func() bool { return fleet.pendingCount < 20 })

	// In one first-in first-out queue, the burst's last record would wait longest, for about the time of the drain.
	require.Less(t, fleet.getLatency(0.999), (s.scheduler.Now()-drainStart)*6/5)
	require.Positive(t, fleet.refusalCount)
	require.Less(t, fleet.refusalCount, len(fleet.latencies)*7/4)
}
