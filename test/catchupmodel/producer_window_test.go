package catchupmodel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The commits take less than the target, but the busiest producer's records first wait for one of its five batches in flight.
func TestCatchUpHoldsTheLatencyTargetOfAProducerThatWaitsForAnswers(t *testing.T) {
	t.Parallel()
	measured := startCluster(t, newScenario(setQueueDisk(15*mebibyte, 3*time.Millisecond), func(s *scenario) {
		s.groupCount, s.keyCount, s.producerCount, s.skew, s.isIdempotent = 6, 60, 60, 1.1, true
		s.liveBytesPerSecond, s.batchRecordCount, s.backlogBytes, s.absence = 2.5e6, 1, 80e6, 6*time.Second
		s.oneWayDelay, s.replayCount = 1500*time.Microsecond, 1
	}), 1).measureCatchUp()
	t.Logf("in step after %v at a p99 of %v", measured.inStepTime, measured.worstP99)
	require.Less(t, measured.worstP99, 45*time.Millisecond, "in virtual time, which has no noise")
	require.Less(t, measured.inStepTime, 15*time.Second)
}
