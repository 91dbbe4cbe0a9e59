package catchup

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/load"
)

func TestJitterDoesNotHoldTheWindowAtItsMinimum(t *testing.T) {
	const targetDelay, linkBytesPerSecond = 4 * time.Millisecond, 100 << 20
	random := rand.New(rand.NewPCG(1, 2))
	w := window{bytes: initialWindowBytes, maxBytes: 32 << 20, usedBytes: 1}
	var estimator delayEstimator
	var totalBytes float64
	const tickCount = 2000
	for range tickCount {
		queue := time.Duration(max(0, w.bytes-1<<20) / linkBytesPerSecond * float64(time.Second))
		jitter := time.Duration(random.ExpFloat64() * float64(7*time.Millisecond))
		w.wasFull = true
		estimator.updateJitter(queue+jitter, 0, targetDelay, w.isSmall())
		w.adjustSize(estimator.getOwnDelay(queue+jitter, targetDelay), targetDelay)
		totalBytes += w.bytes
	}
	require.InDelta(t, 1<<20, totalBytes/tickCount, 512<<10, "the path holds 1 MiB, and each further MiB is a queue of 10 ms")
}

func TestUsualDelayDoesNotCountAsThatOfATransfer(t *testing.T) {
	const budget = 4 * time.Millisecond
	// getJitter takes the round trip of each second before a transfer.
	getJitter := func(roundTripMillis ...time.Duration) time.Duration {
		var estimator delayEstimator
		for _, millis := range roundTripMillis {
			for range usualPeriodTickCount {
				estimator.updateJitter(0, millis*time.Millisecond, budget, true)
			}
		}
		estimator.updateJitter(0, estimator.baseRoundTrip, budget, false)
		return estimator.jitter
	}
	require.InDelta(t, 11*time.Millisecond, getJitter(24, 25, 30, 28, 10), float64(time.Millisecond)/10, "the baseline is low by chance")
	require.Zero(t, getJitter(10, 200, 200, 10, 10), "an outage")
	require.Zero(t, getJitter(12, 12, 12, 12, 10), "a drift within the budget")
}

func TestSendWindowKeepsWhatItsLinkSendsWithinTheJitter(t *testing.T) {
	const tickInterval, clientBytesPerSecond, jitter = 25 * time.Millisecond, 100e6, 15 * time.Millisecond
	p, current, now := newPacer(0), load.Load{Budget: load.DivideTarget(50 * time.Millisecond)}, time.Second
	p.sendWindow.maxBytes, p.sendWindow.usedBytes, p.egressRate.PerSecond = 32<<20, 1, clientBytesPerSecond
	p.recordRoundTrip(now, 2, time.Millisecond)
	p.delays.jitter, p.delays.meanDelay = jitter, jitter
	for range time.Second / tickInterval {
		now, current.ClientBytes = now+tickInterval, current.ClientBytes+int64(clientBytesPerSecond*tickInterval.Seconds())
		p.recordRoundTrip(now, 2, 100*time.Millisecond) // whatever the window's size
		p.adjustLimits(now, current, 1, 0, 0, false)
	}
	require.InEpsilon(t, clientBytesPerSecond*jitter.Seconds(), p.sendWindow.getBytes(), 0.05)
}
