package iosched

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"

	"pacelog/internal/storage/vfs"
)

// addSchedulingDelay delays each completion by an exponentially distributed time, as a wait for a processor does.
func addSchedulingDelay(inner device, getMeanSeconds func(time.Duration) float64) device {
	random := rand.New(rand.NewPCG(3, 4))
	return func(now time.Duration, usage vfs.Usage) time.Duration {
		return inner(now, usage) + time.Duration(random.ExpFloat64()*getMeanSeconds(now)*float64(time.Second))
	}
}

// measureSteadyState returns the MiB/s of class and the append p99 over two minutes, after 10 s of warmup.
func (n *testNode) measureSteadyState(class Class) (rate float64, p99 time.Duration) {
	const duration = 2 * time.Minute
	n.clock.RunFor(10 * time.Second)
	n.latencies = nil
	startBytes := n.getBytes(class)
	n.clock.RunFor(duration)
	return (n.getBytes(class) - startBytes) / duration.Seconds() / mebibyte, n.getLatencyQuantile(0.99)
}

func TestDelayFromOtherProgramsDoesNotStarveBackgroundWork(t *testing.T) {
	newDisk := func() device { return newQueueDevice(100*mebibyte, time.Millisecond) }
	addDelay := func(disk device) device { return addSchedulingDelay(disk, getConstant(0.02)) }
	tests := []struct {
		name                  string
		newDevice             func() device
		class                 Class
		minMebibytesPerSecond float64
		maxP99Ratio           float64 // to the p99 without background work
	}{
		{"busy processors, receiver", func() device { return addDelay(newDisk()) }, BackfillWrite, 10, 1.2},
		{"busy processors, source", func() device { return addDelay(newDisk()) }, BackfillRead, 10, 1.2},
		{"busy processors, cold reads", func() device { return addDelay(newDisk()) }, ColdRead, 10, 1.2},
		{"most WAL writes late", func() device { return addSchedulingDelay(newDisk(), getConstant(0.06)) }, BackfillWrite, 5, 1.2},
		{"shared disk", func() device { return addNoise(newDisk(), 40*time.Millisecond, 50*time.Millisecond) }, BackfillWrite, 35, 1.7},
		{"slow syncs", func() device { return newQueueDevice(100*mebibyte, 40*time.Millisecond) }, BackfillRead, 8, 1.2},
		{"slow throttle", func() device { return addDelay(newThrottledDevice(getConstant(5 * mebibyte))) }, BackfillWrite, 3.5, 3.3},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			_, idleP99 := newTestNode(test.newDevice(), getConstant(mebibyte)).measureSteadyState(test.class)
			node := newTestNode(test.newDevice(), getConstant(mebibyte))
			node.saturateClass(test.class)
			rate, p99 := node.measureSteadyState(test.class)
			t.Logf("%.1f MiB/s, p99 %v, without background work %v", rate, p99, idleP99)
			require.GreaterOrEqual(t, rate, test.minMebibytesPerSecond)
			require.LessOrEqual(t, p99.Seconds()/idleP99.Seconds(), test.maxP99Ratio)
		})
	}
}

func TestProbesDoNotAccumulateDelayOnANearlySaturatedDisk(t *testing.T) {
	node := newTestNode(newQueueDevice(20*mebibyte, 4*time.Millisecond), getConstant(18*mebibyte))
	node.saturateClass(BackfillRead)
	_, p99 := node.measureSteadyState(BackfillRead)
	require.Less(t, p99, 250*time.Millisecond)
}

func TestLatencyTargetHoldsAgainAfterTheAmbientDelayEnds(t *testing.T) {
	meanDelaySeconds := 0.02
	disk := addSchedulingDelay(newQueueDevice(20*mebibyte, 4*time.Millisecond), func(time.Duration) float64 { return meanDelaySeconds })
	node := newTestNode(disk, getConstant(3*mebibyte))
	node.saturateClass(BackfillWrite)
	node.clock.RunFor(30 * time.Second)
	meanDelaySeconds = 0
	_, p99 := node.measureSteadyState(BackfillWrite)
	require.Less(t, p99, 25*time.Millisecond)
}

func TestBackfillAddsLittleToTheDelayOfASharedOrThrottledDisk(t *testing.T) {
	for name, test := range map[string]struct {
		newDevice   func() device
		maxP99Ratio float64 // to the p99 without background work
	}{
		"shared disk": {func() device {
			return addNoise(newQueueDevice(100*mebibyte, time.Millisecond), 40*time.Millisecond, 50*time.Millisecond)
		}, 1.2},
		"slow throttle": {func() device {
			return addSchedulingDelay(newThrottledDevice(getConstant(5*mebibyte)), getConstant(0.02))
		}, 2.5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, idleP99 := newTestNode(test.newDevice(), getConstant(mebibyte)).measureSteadyState(BackfillWrite)
			node := newTestNode(test.newDevice(), getConstant(mebibyte))
			node.saturateClass(BackfillWrite)
			var err error
			if _, p99 := node.measureSteadyState(BackfillWrite); p99.Seconds() > test.maxP99Ratio*idleP99.Seconds() {
				err = fmt.Errorf("the backfill raises the p99 from %v to %v", idleP99, p99)
			}
			expectedtest.RequireFailure(t, err, "raises the p99")
		})
	}
}
