package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/load"
)

// simulateReplay returns the queue that the response of each tick causes on a link, beside round trips of 1 ms.
func simulateReplay(bytesPerSecond float64, tickCount int) (p pacer, queueDelays []time.Duration) {
	const tickInterval, roundTrip = 25 * time.Millisecond, time.Millisecond
	p = newPacer(0)
	var now time.Duration
	for tick := -replayIdleTickCount; tick < tickCount; tick++ {
		var queueDelay time.Duration
		if now += tickInterval; tick >= 0 {
			queueDelay = time.Duration(float64(p.takeReplayBytes(now)) / bytesPerSecond * float64(time.Second))
			queueDelays = append(queueDelays, queueDelay)
		}
		p.recordRoundTrip(now, 2, roundTrip+queueDelay)
		p.adjustLimits(now, load.Load{Budget: load.DivideTarget(50 * time.Millisecond)}, 1, 0, 0, false)
	}
	return p, queueDelays
}

func TestFirstResponsesOfAReplayFitASlowLink(t *testing.T) {
	_, queueDelays := simulateReplay(10e6, 40)
	for _, queueDelay := range queueDelays {
		require.Less(t, queueDelay, 10*time.Millisecond)
	}
}

func TestReplayReachesOneSpanWithinASecondOnAFastLink(t *testing.T) {
	p, _ := simulateReplay(1e9, 40)
	require.Greater(t, p.replay.bytes, float64(spanReplayBytes))
}

func TestQueueOfAReplayDoesNotBecomeTheBaseRoundTrip(t *testing.T) {
	_, queueDelays := simulateReplay(50e6, 2000)
	require.Less(t, queueDelays[len(queueDelays)-1], 10*time.Millisecond)
}

func TestPastThroughputDoesNotSizeTheFirstResponses(t *testing.T) {
	limit := newPacer(0).replay
	limit.raiseToThroughput(1e9, 4*time.Millisecond, false)
	require.EqualValues(t, minReplayBytes, limit.bytes)
}
