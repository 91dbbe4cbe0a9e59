package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/load"
)

const (
	ms = time.Millisecond
	// The sizes include an append's overhead.
	recordBytes, batchBytes, largeBatchBytes = 1600, 32 << 10, 900 << 10
)

func newThrottledDisk(bytesPerSecond float64) *model {
	return newModel(hardware{bytesPerSecond: bytesPerSecond, isThrottled: true}, 1, batchBytes)
}

func TestLoadFromIdleHasNoSlowStart(t *testing.T) {
	rate, _ := newThrottledDisk(2e9).measure(sampleInterval)
	require.Greater(t, rate, 1e9, "the mean of the first 100 ms")
}

func TestKernelThrottleIsFullyUsedWithShortStalls(t *testing.T) {
	for _, capacity := range []float64{20e6, 100e6} {
		m := newThrottledDisk(capacity)
		m.RunFor(time.Second)
		rate, _ := m.measure(10 * time.Second)
		require.Greater(t, rate, 0.95*capacity)
		require.Less(t, m.latencies[len(m.latencies)-1], 50*ms)
	}
}

func TestRateReturnsSoonAfterASlowPeriod(t *testing.T) {
	m := newThrottledDisk(100e6)
	m.bytesPerSecond /= 100
	m.RunFor(10 * time.Second)
	m.bytesPerSecond *= 100
	m.RunFor(time.Second)
	rate, _ := m.measure(time.Second)
	require.Greater(t, rate, 90e6)
}

func TestBacklogAloneDecidesItsRate(t *testing.T) {
	m := newThrottledDisk(100e6)
	for _, earlierBacklog := range []float64{1, load.BacklogThreshold + 0.02} {
		m.leaders[0].pacer.adjustToBacklog(earlierBacklog)
		m.RunFor(5 * time.Second)
		m.leaders[0].pacer.adjustToBacklog((load.BacklogThreshold + 1) / 2)
		rate, _ := m.measure(2 * time.Second)
		require.InEpsilon(t, midpointRate, rate, 0.15)
	}
}

// The load fits each pipeline, but none can commit within Budget.Commit on average.
func TestBacklogOfAColdStartDrains(t *testing.T) {
	for name, h := range map[string]hardware{
		"long turns":      {bytesPerSecond: 50e6, turnCount: 4, turnOverhead: 2 * ms, roundTrip: 3 * ms, jitter: 3 * ms},
		"jitter":          {bytesPerSecond: 45e6, turnCount: 4, turnOverhead: ms / 2, roundTrip: 3 * ms, jitter: 10 * ms},
		"random stalls":   {bytesPerSecond: 55e6, turnCount: 4, turnOverhead: ms / 10, meanStall: 30 * ms},
		"periodic stalls": {bytesPerSecond: 80e6, turnCount: 4, turnOverhead: ms / 10, periodicStall: 40 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(h, 1, recordBytes)
			m.offeredRate = 20_000 * recordBytes
			m.leaders[0].queuedBytes = m.offeredRate
			m.RunFor(15 * time.Second)
			require.Less(t, m.getQueueDelay(m.leaders[0]), 100*ms)
		})
	}
}

func TestOverloadKeepsTheQueueShort(t *testing.T) {
	for name, test := range map[string]struct {
		hardware
		batchBytes int
		maxP99     time.Duration
	}{
		"processor": {
			hardware{bytesPerSecond: 20e6, turnCount: 4, turnOverhead: ms / 5, meanStall: 5 * ms, hasOneCore: true},
			recordBytes, 50 * ms,
		},
		"link": {hardware{bytesPerSecond: 20e6, roundTrip: ms}, batchBytes, 60 * ms},
		// One batch of each leader takes two time slices. That steady queue must not become the base latency.
		"large batches": {hardware{bytesPerSecond: 20e6, isThrottled: true, roundTrip: 8 * ms}, largeBatchBytes, 210 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(test.hardware, 3, test.batchBytes)
			m.RunFor(15 * time.Second)
			rate, p99 := m.measure(10 * time.Second)
			require.Greater(t, rate, 0.9*test.bytesPerSecond)
			require.Less(t, p99, test.maxP99)
		})
	}
}

func TestLargeBatchLeavesRoomForQuietAppends(t *testing.T) {
	w := newWindow()
	w.drain.recordAdmission(largeBatchBytes, true)
	w.addBytes(0, largeBatchBytes)
	require.True(t, w.hasOvertakingRoom())
}

func TestStarvedLeaderKeepsTheWindowOfItsFairRate(t *testing.T) {
	t.Parallel()
	w := newWindow()
	w.budget, w.fairRate, w.drain.rate = load.DivideTarget(50*time.Millisecond), 14e6, 14e6
	expectedLimit := w.getLimit()
	w.drain.rate = 200e3
	require.Equal(t, expectedLimit, w.getLimit())
}
