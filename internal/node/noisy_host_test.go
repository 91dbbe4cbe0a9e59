package node

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/loop"
)

// A smaller window removes none of the delay of a loop that its host starves, and the disks are mostly idle.
func TestDelaysOfTheHostDoNotThrottleGoodput(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, seconds, meanBatchDelay = 12e6, 8, 60 * time.Millisecond
	c := newTestCluster()
	c.memoryBytes = 512 << 20
	c.wrapLoop = func(m *testMember) loop.Loop { return m.newTimedDiskLoop(20<<20, time.Millisecond) }
	s := newScenarioOn(t, c)
	groups, random := s.createTopicWithConfig("noisy", 30, nil), rand.New(rand.NewPCG(1, 2))
	for _, m := range s.members {
		m.loop.GetBatchDelay = func() time.Duration { return time.Duration((1 + random.ExpFloat64()) * float64(meanBatchDelay) / 2) }
	}
	load := s.startOpenLoop(&openLoop{
		groups: groups, bytesPerSecond: bytesPerSecond, batchBytes: 4000, randomBytes: 600, maxPendingBytes: 12 << 20, timeout: time.Minute,
	})
	s.runFor(seconds * time.Second)
	require.Greater(t, load.acknowledgedBytes, int(0.9*bytesPerSecond*seconds))
}

// A commit takes several batches of the leader's loop, and so far longer than the usual bound of the allowance.
func TestLoopThatIsBehindItsSocketsAdmitsWhatItReads(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, seconds, meanBatchDelay = 4e6, 12, 200 * time.Millisecond
	c := newTestCluster()
	c.memoryBytes = 512 << 20
	c.wrapLoop = func(m *testMember) loop.Loop { return m.newTimedDiskLoop(200<<20, time.Millisecond) }
	s := newScenarioOn(t, c)
	groups, random := s.createTopicWithConfig("starved", 30, nil), rand.New(rand.NewPCG(1, 2))
	for _, m := range s.members {
		m.loop.GetBatchDelay = func() time.Duration { return time.Duration((0.5 + random.Float64()) * float64(meanBatchDelay)) }
		m.loop.InputDelay = 3 * meanBatchDelay
	}
	load := s.startOpenLoop(&openLoop{
		groups: groups, bytesPerSecond: bytesPerSecond, batchBytes: 4000, randomBytes: 600, maxPendingBytes: 12 << 20, timeout: time.Minute,
	})
	s.runFor(seconds * time.Second)
	require.Greater(t, load.acknowledgedBytes, int(0.85*bytesPerSecond*seconds))
}
