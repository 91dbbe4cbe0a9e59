package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newSteadyLoad() *model {
	m := newOpenLoop(50e6, 7.5e6, recordBytes)
	m.RunFor(5 * time.Second)
	return m
}

func (m *model) repeatStall(duration, interval time.Duration) {
	m.stallEnd = m.Now() + duration
	m.After(interval, func() { m.repeatStall(duration, interval) })
}

func TestAppendsWaitNoLongerThanAnAddedLatency(t *testing.T) {
	const addedLatency = 200 * ms
	for name, disturb := range map[string]func(*model){
		"added delay": func(m *model) { m.roundTrip += addedLatency },
		"stalls":      func(m *model) { m.repeatStall(addedLatency, time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newSteadyLoad()
			disturb(m)
			require.Zero(t, m.measureQueueDelay(20*time.Second))
		})
	}
}

func TestSuddenlySlowDiskKeepsNoLongQueue(t *testing.T) {
	m := newSteadyLoad()
	m.bytesPerSecond, m.stallEnd = 4e6, m.Now()+200*ms
	m.RunFor(2 * probePeriod)
	_, p99 := m.measure(10 * time.Second)
	require.Less(t, p99, 100*ms)
}

func TestLargeBatchesGetTheCapacityOfAFastDisk(t *testing.T) {
	const capacity = 1000e6
	m := newOpenLoop(capacity, 5000e6, 1_000_000)
	m.RunFor(5 * time.Second)
	rate, _ := m.measure(10 * time.Second)
	require.Greater(t, rate, 0.9*capacity)
}

func TestLoadFromIdleIsNotThrottled(t *testing.T) {
	var queueDelay time.Duration
	for _, size := range []int{recordBytes, 100_000, 1_000_000} {
		queueDelay = max(queueDelay, newOpenLoop(1000e6, 300e6, size).measureQueueDelay(2*time.Second))
	}
	require.Zero(t, queueDelay)
}
