package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/loop"
)

// The ideal queue writes each record once, at the disk's full rate.
func TestBurstOfManyProducersDrainsWithinOneAndAHalfIdealTimes(t *testing.T) {
	t.Parallel()
	const (
		diskBytesPerSecond, recordBytes = 1 << 20, fleetValueBytes + 70
		burstRate, baseRate             = 1800, 180
		burstSeconds                    = 12
	)
	c := newTestCluster()
	c.memoryBytes = 128 << 20 // the WAL reaches its target during the backlog, so the flush competes with it
	c.wrapLoop = func(m *testMember) loop.Loop { return m.newTimedDiskLoop(diskBytesPerSecond, 14*time.Millisecond) }
	s := newScenarioOn(t, c)
	groups := s.createTopicWithConfig("burst", 54, nil)
	burstStart := s.scheduler.Now()
	fleet := s.startProducerFleet(groups, 180, burstRate)
	s.runFor(burstSeconds * time.Second)
	fleet.recordsPerSecond = baseRate
	s.waitUntil("the backlog has drained", func() bool { return fleet.pendingCount < baseRate/2 })

	idealSeconds := float64(burstSeconds*(burstRate-baseRate)*recordBytes) / (diskBytesPerSecond - baseRate*recordBytes)
	ratio := (s.scheduler.Now() - burstStart).Seconds() / idealSeconds
	require.Less(t, ratio, 1.5)
}
