package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureQueueDelay runs for duration, and returns the longest wait for admission at the first leader.
func (m *model) measureQueueDelay(duration time.Duration) (longest time.Duration) {
	// queuedBytes includes the part of the next batch that has not arrived yet.
	batchInterval := time.Duration(float64(m.batchBytes) / m.offeredRate * float64(time.Second))
	for range duration / modelTick {
		m.RunFor(modelTick)
		longest = max(longest, m.getQueueDelay(m.leaders[0])-batchInterval)
	}
	return longest
}

func newOpenLoop(capacity, offeredRate float64, batchBytes int) *model {
	m := newModel(hardware{bytesPerSecond: capacity, roundTrip: 3 * ms}, 1, batchBytes)
	m.offeredRate = offeredRate
	return m
}

func TestLatencyAloneThrottlesNoLoad(t *testing.T) {
	for name, disturb := range map[string]func(*model){
		"stalls in every slice": func(m *model) { m.periodicStall = 60 * ms },
		"added delay":           func(m *model) { m.roundTrip += 80 * ms },
	} {
		t.Run(name, func(t *testing.T) {
			m := newOpenLoop(50e6, 7.5e6, recordBytes)
			m.RunFor(5 * time.Second)
			disturb(m)
			require.Zero(t, m.measureQueueDelay(20*time.Second))
		})
	}
}

func TestLargeBatchesGetTheCapacity(t *testing.T) {
	const capacity = 20e6
	m := newOpenLoop(capacity, 5000e6, 1_000_000)
	m.RunFor(5 * time.Second)
	rate, _ := m.measure(10 * time.Second)
	require.Greater(t, rate, 0.9*capacity)
}

func TestLoadFromIdleBecomesNoBacklog(t *testing.T) {
	for _, size := range []int{recordBytes, 100_000, 1_000_000} {
		m := newOpenLoop(1000e6, 300e6, size)
		require.Less(t, m.measureQueueDelay(2*time.Second), m.leaders[0].budget.Queue, "batches of %d bytes", size)
	}
}

func TestJitterDoesNotKeepABacklogThrottled(t *testing.T) {
	m := newOpenLoop(100e6, 16.5e6, recordBytes)
	m.jitter = 4 * ms
	m.RunFor(10 * time.Second)
	m.leaders[0].queuedBytes += 8e6
	m.RunFor(3 * time.Second)
	require.Zero(t, m.measureQueueDelay(10*time.Second))
}

func TestQueueEndsSoonAfterAnOverload(t *testing.T) {
	const capacity = 6e6
	for _, factor := range []float64{3, 10} {
		m := newOpenLoop(capacity, factor*capacity, 4000)
		m.RunFor(20 * time.Second)
		rate, _ := m.measure(time.Minute)
		require.Greater(t, rate, 0.9*capacity)
		// Appends that have waited for more than a second have been refused.
		m.offeredRate, m.leaders[0].queuedBytes = capacity/2, capacity
		m.RunFor(5 * time.Second)
		require.Zero(t, m.measureQueueDelay(5*time.Second))
	}
}

func TestRateReturnsSoonAfterALongStall(t *testing.T) {
	m := newOpenLoop(1000e6, 100e6, 10_000)
	m.RunFor(2 * time.Second)
	m.stallEnd = 30 * time.Second
	m.RunFor(28 * time.Second)
	m.leaders[0].queuedBytes = m.offeredRate // older appends have been refused
	m.RunFor(2 * time.Second)
	require.Zero(t, m.measureQueueDelay(time.Second))
}
