package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/load"
	"pacelog/internal/loop"
	"pacelog/internal/node/process"
)

// The returning node has a fast disk, so it asks for the gaps of all groups at once.
func TestStartOfACatchUpOnSlowDisksKeepsTheLatencyTarget(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	const groupCount, batchBytes, bytesPerSecond, window = 96, 4000, 6_400_000, 5 * time.Second
	c := newTestCluster()
	c.memoryBytes = 512 << 20
	c.wrapLoop = func(m *testMember) loop.Loop { return m.newTimedDiskLoop(30<<20, 4*time.Millisecond) }
	s := newScenarioOn(t, c)
	groups := s.createTopicWithConfig("loaded", groupCount, nil)
	s.cutPower(s.third)
	s.runFor(3 * time.Second)
	takeP99 := s.startEvenLoad(groups, batchBytes, bytesPerSecond)
	s.runFor(3 * window)
	takeP99()

	s.wrapLoop = nil
	s.start(s.third)
	var pressure float64
	for range window / process.TickInterval {
		s.runFor(process.TickInterval)
		pressure = max(pressure, s.leader.node.flusher.GetFlushPressure(), s.second.node.flusher.GetFlushPressure())
	}
	require.LessOrEqual(t, takeP99(), 50*time.Millisecond)
	require.Less(t, pressure, load.BacklogThreshold, "the sources' backlog slows admission")
	s.waitUntil("the node is in step", func() bool { return s.third.node.status.BuildReport(nil).IsReady })
}
