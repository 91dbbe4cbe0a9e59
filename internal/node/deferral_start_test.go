package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFlushIsNotDeferredAtAQuarterOfTheBandwidth(t *testing.T) {
	t.Parallel()
	s := newScenarioWithTimedDisks(t, 10<<20)
	s.startOpenLoop(&openLoop{
		groups: s.createTopicWithConfig("steady", 10, nil), bytesPerSecond: 2.5 * (1 << 20), batchBytes: 8000, randomBytes: 8000,
		maxPendingBytes: 1 << 20, timeout: time.Minute,
	})
	for range 80 {
		s.runFor(100 * time.Millisecond)
		require.True(t, s.hasFinishedDeferredFlush())
	}
}
