package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/load"
)

// throttledDisk commits at once until it has used the bytes of its time slice, as a block I/O cgroup does.
type throttledDisk struct {
	window
	now                   time.Duration
	sliceBytes, usedBytes int
	admissionTimes        []time.Duration
}

const testBatchBytes = 32 << 10

func newThrottledDisk(bytesPerSecond int) *throttledDisk {
	d := &throttledDisk{window: newWindow(), sliceBytes: bytesPerSecond / int(time.Second/sampleInterval)}
	d.budget = load.DivideTarget(50 * time.Millisecond)
	return d
}

// runFlood returns the bytes per second and the longest latency of a queue that never empties.
func (d *throttledDisk) runFlood(duration time.Duration) (rate float64, maxLatency time.Duration) {
	for end := d.now + duration; d.now < end; d.now += time.Millisecond {
		if d.now%sampleInterval == 0 {
			d.usedBytes = 0
		}
		for len(d.admissionTimes) > 0 && d.usedBytes < d.sliceBytes {
			latency := d.now - d.admissionTimes[0]
			d.recordCommit(d.now, testBatchBytes, latency)
			d.addBytes(d.now, -testBatchBytes)
			d.admissionTimes, d.usedBytes = d.admissionTimes[1:], d.usedBytes+testBatchBytes
			rate, maxLatency = rate+testBatchBytes/duration.Seconds(), max(maxLatency, latency)
		}
		d.advancePhases(d.now, time.Unix(0, int64(d.now)), true)
		for {
			if hasRoom, _ := d.requestRoom(d.now, testBatchBytes); !hasRoom {
				break
			}
			d.pacer.spendTokens(testBatchBytes)
			d.drain.recordAdmission(testBatchBytes, true)
			d.addBytes(d.now, testBatchBytes)
			d.admissionTimes = append(d.admissionTimes, d.now)
		}
	}
	return rate, maxLatency
}

func TestLoadFromIdleHasNoSlowStart(t *testing.T) {
	rate, _ := newThrottledDisk(2e9).runFlood(sampleInterval)
	require.Greater(t, rate, 500e6, "the mean of the first 100 ms")
}

func TestKernelThrottleIsFullyUsedWithShortStalls(t *testing.T) {
	for _, capacity := range []int{20e6, 100e6} {
		d := newThrottledDisk(capacity)
		d.runFlood(time.Second)
		rate, maxLatency := d.runFlood(10 * time.Second)
		require.Greater(t, rate, 0.95*float64(capacity))
		require.Less(t, maxLatency, d.budget.Target)
	}
}

func TestRateReturnsSoonAfterASlowPeriod(t *testing.T) {
	d := newThrottledDisk(1e6)
	d.runFlood(10 * time.Second)
	d.sliceBytes *= 100
	d.runFlood(time.Second)
	rate, _ := d.runFlood(time.Second)
	require.Greater(t, rate, 90e6)
}

func TestBacklogAloneDecidesItsRate(t *testing.T) {
	d := newThrottledDisk(100e6)
	for _, earlierBacklog := range []float64{1, load.BacklogThreshold + 0.02} {
		d.pacer.adjustToBacklog(earlierBacklog)
		d.runFlood(5 * time.Second)
		d.pacer.adjustToBacklog((load.BacklogThreshold + 1) / 2)
		rate, _ := d.runFlood(2 * time.Second)
		require.InEpsilon(t, midpointRate, rate, 0.15)
	}
}
