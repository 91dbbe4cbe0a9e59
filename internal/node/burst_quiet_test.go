package node

import (
	"fmt"
	"testing"
	"time"

	"pacelog/internal/expectedtest"
	"pacelog/internal/loop"
)

// At the start of a burst, every group has had little traffic, so all of them pass the queue; see journal/burst-drain.md.
func TestQuietProducerKeepsTwiceTheLatencyTargetAtTheStartOfABurst(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	const maxLatency = 100 * time.Millisecond
	c := newTestCluster()
	c.memoryBytes = 512 << 20
	c.wrapLoop = func(m *testMember) loop.Loop { return m.newTimedDiskLoop(12<<20, 7*time.Millisecond) }
	s := newScenarioOn(t, c)
	busyGroups, quietGroups := s.createTopicWithConfig("busy", 300, nil), s.createTopicWithConfig("quiet", 6, nil)
	busy := s.startProducerFleet(busyGroups, 600, 2200)
	s.runFor(time.Second)
	quiet := s.startProducerFleet(quietGroups, 6, 200)
	busy.recordsPerSecond = 22_000
	s.runFor(2 * time.Second)
	var err error
	if p99 := quiet.getLatency(0.99); p99 > maxLatency {
		err = fmt.Errorf("the quiet producers' p99 is %v, which exceeds %v", p99, maxLatency)
	}
	expectedtest.RequireFailure(t, err, "which exceeds")
}
