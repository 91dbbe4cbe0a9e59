package iosched

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/load"
	"pacelog/internal/storage/vfs"
)

func getStep(before, after float64, stepTime time.Duration) func(time.Duration) float64 {
	return func(now time.Duration) float64 {
		if now < stepTime {
			return before
		}
		return after
	}
}

func (n *testNode) setRedundancy(redundancy load.Redundancy) {
	n.scheduler.ObserveLoad(load.Load{Budget: load.DivideTarget(defaultLatencyTarget), Redundancy: redundancy})
}

// All times here are virtual, so the results are the same on any machine.
func TestPacingUsesSpareBandwidthWithinTheLatencyTarget(t *testing.T) {
	// An unknown throttle shows itself only by stalls, which must end within discoveryTime. Other devices get no such time.
	const duration, discoveryTime = 20 * time.Second, 3 * time.Second
	live := getConstant(15 * mebibyte)
	throttle := getConstant(100 * mebibyte)
	tests := []struct {
		name                  string
		disk                  device
		live                  func(time.Duration) float64
		class                 Class
		minMebibytesPerSecond float64
		maxP99, maxP999       time.Duration
	}{
		{"queue", newQueueDevice(100*mebibyte, time.Millisecond), live, BackfillWrite, 68, 20 * time.Millisecond, 25 * time.Millisecond},
		{"queue with reads", newQueueDevice(100*mebibyte, time.Millisecond), live, BackfillRead, 64, 20 * time.Millisecond, 25 * time.Millisecond},
		{"slow queue", newQueueDevice(20*mebibyte, 4*time.Millisecond), getConstant(3 * mebibyte), BackfillWrite, 7, 25 * time.Millisecond, 40 * time.Millisecond},
		{"SSD", newQueueDevice(2000*mebibyte, 200*time.Microsecond), live, BackfillWrite, 1400, 15 * time.Millisecond, 20 * time.Millisecond},
		{"throttle", newThrottledDevice(throttle), live, BackfillWrite, 78, 12 * time.Millisecond, 40 * time.Millisecond},
		{"slow throttle", newThrottledDevice(getConstant(20 * mebibyte)), getConstant(3 * mebibyte), BackfillWrite, 15, 20 * time.Millisecond, 40 * time.Millisecond},
		{"throttle with tripling traffic", newThrottledDevice(throttle), getStep(15*mebibyte, 45*mebibyte, duration/2), BackfillWrite, 62, 12 * time.Millisecond, 40 * time.Millisecond},
		{"throttle that halves", newThrottledDevice(getStep(100*mebibyte, 50*mebibyte, duration/2)), live, BackfillWrite, 52, 35 * time.Millisecond, throttleSlice},
		{"throttle on operations", newOperationThrottledDevice(1000), live, BackfillWrite, 100, 25 * time.Millisecond, 50 * time.Millisecond},
		{"throttle with noise", addNoise(newThrottledDevice(throttle), 20*time.Millisecond, 300*time.Millisecond), live, BackfillWrite, 70, 35 * time.Millisecond, 45 * time.Millisecond},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			node := newTestNode(test.disk, test.live)
			node.saturateClass(test.class)
			node.clock.RunFor(discoveryTime)
			if strings.Contains(test.name, "throttle") {
				require.Less(t, node.getLatencyQuantile(1), 5*throttleSlice/4)
				node.latencies = nil
			}
			node.clock.RunFor(duration - discoveryTime)
			rate := node.getBytes(test.class) / duration.Seconds() / mebibyte
			p99, p999 := node.getLatencyQuantile(0.99), node.getLatencyQuantile(0.999)
			t.Logf("%.1f MiB/s, p99 %v, p99.9 %v, maximum %v", rate, p99, p999, node.getLatencyQuantile(1))
			require.GreaterOrEqual(t, rate, test.minMebibytesPerSecond)
			require.LessOrEqual(t, p99, test.maxP99)
			require.LessOrEqual(t, p999, test.maxP999)
		})
	}
}

func TestUnpacedClassStallsTheWAL(t *testing.T) {
	node := newTestNode(newThrottledDevice(getConstant(100*mebibyte)), getConstant(15*mebibyte))
	node.scheduler.DisablePacing(BackfillWrite)
	node.saturateClass(BackfillWrite)
	node.clock.RunFor(5 * time.Second)
	require.Greater(t, node.getLatencyQuantile(0.99), 50*time.Millisecond)
}

func TestWALAloneStaysBelowAThrottleOnOperations(t *testing.T) {
	node := newTestNode(newOperationThrottledDevice(1000), getConstant(15*mebibyte))
	node.clock.RunFor(time.Second)
	node.latencies = nil
	node.clock.RunFor(time.Minute)
	require.Less(t, node.getLatencyQuantile(0.99), defaultLatencyTarget/2)
}

func TestRateReachesTheDeviceLimitWithinTwoSeconds(t *testing.T) {
	node := newTestNode(newThrottledDevice(getConstant(100*mebibyte)), getConstant(15*mebibyte))
	node.saturateClass(BackfillWrite)
	node.clock.RunFor(2 * time.Second)
	require.InEpsilon(t, 100*mebibyte, node.scheduler.GetStatus().WriteBytesPerSecond, 0.15)
}

func TestLowerLatencyTargetShortensTheQueue(t *testing.T) {
	getP99 := func(target time.Duration) time.Duration {
		node := newTestNode(newQueueDevice(100*mebibyte, time.Millisecond), getConstant(15*mebibyte))
		node.scheduler.ObserveLoad(load.Load{Budget: load.DivideTarget(target)})
		node.saturateClass(BackfillWrite)
		node.clock.RunFor(10 * time.Second)
		return node.getLatencyQuantile(0.99)
	}
	require.Less(t, getP99(15*time.Millisecond), min(15*time.Millisecond, getP99(50*time.Millisecond)*2/3))
}

func TestClassesShareByWeightAndPressure(t *testing.T) {
	getRatio := func(pressure float64) float64 {
		node := newTestNode(newQueueDevice(100*mebibyte, time.Millisecond), getConstant(mebibyte))
		node.scheduler.SetPressure(Deletion, pressure)
		node.saturateClass(BackfillWrite)
		node.saturateClass(Deletion)
		node.clock.RunFor(10 * time.Second)
		return node.getBytes(Deletion) / node.getBytes(BackfillWrite)
	}
	require.InEpsilon(t, 2.0/16, getRatio(0), 0.2)
	require.InEpsilon(t, maxWeight/16, getRatio(1), 0.2)
}

func TestEveryClassProgressesWhileTheWALIsAlwaysSlow(t *testing.T) {
	const duration = 20 * time.Second
	const liveBytesPerSecond = 10 * mebibyte
	slowSyncs := func(now time.Duration, usage vfs.Usage) time.Duration {
		return now + time.Millisecond + time.Duration(usage.SyncCount)*80*time.Millisecond
	}
	node := newTestNode(slowSyncs, getConstant(liveBytesPerSecond))
	node.scheduler.SetPressure(Flush, 0.6)
	for class := range ClassCount {
		node.saturateClass(class)
	}
	node.clock.RunFor(duration)
	for class := range ClassCount {
		require.Greater(t, node.getBytes(class)/duration.Seconds(), 0.9*guaranteedRate, class)
	}
	require.Greater(t, node.getBytes(Flush)/duration.Seconds(), float64(liveBytesPerSecond))
}

func TestJobsOfOneClassStartInOrder(t *testing.T) {
	node := newTestNode(newQueueDevice(100*mebibyte, time.Millisecond), getConstant(mebibyte))
	var expected, started []int
	for index := range 100 {
		expected = append(expected, index)
		node.scheduler.SubmitJob(Job{Class: Deletion, EstimatedBytes: index * 4096, Done: func() {}, Run: func() vfs.Usage {
			started = append(started, index)
			return vfs.Usage{SyncCount: 1}
		}})
	}
	node.clock.RunFor(time.Second)
	require.Equal(t, expected, started)
	require.EqualValues(t, 100, node.scheduler.GetStatus().UsageByClass[Deletion].SyncCount)
}

func TestRedundantNodeTradesLatencyForBandwidthUntilItIsNeeded(t *testing.T) {
	const duration = 5 * time.Second
	node := newTestNode(newQueueDevice(100*mebibyte, time.Millisecond), getConstant(15*mebibyte))
	node.setRedundancy(load.Redundant)
	node.saturateClass(BackfillWrite)
	node.clock.RunFor(duration)
	require.Greater(t, node.getBytes(BackfillWrite)/duration.Seconds(), 70.0*mebibyte)
	require.Greater(t, node.getLatencyQuantile(0.99), 30*time.Millisecond)
	node.setRedundancy(load.Needed)
	node.clock.RunFor(time.Second)
	node.latencies = nil
	node.clock.RunFor(duration)
	require.Less(t, node.getLatencyQuantile(0.99), 25*time.Millisecond)
}

func TestReadsAndWritesShareOneQueueByWeight(t *testing.T) {
	node := newTestNode(newQueueDevice(100*mebibyte, time.Millisecond), getConstant(15*mebibyte))
	node.saturateClass(Flush)
	node.clock.RunFor(2 * time.Second)
	flushedBytes := node.getBytes(Flush)
	node.saturateClass(BackfillRead)
	node.clock.RunFor(10 * time.Second)
	require.InEpsilon(t, 0.5, node.getBytes(BackfillRead)/(node.getBytes(Flush)-flushedBytes), 0.3)
	require.Less(t, node.getLatencyQuantile(0.99), 25*time.Millisecond)
}

func TestRateFollowsALimitThatFallsTenfold(t *testing.T) {
	node := newTestNode(newThrottledDevice(getStep(200*mebibyte, 20*mebibyte, 5*time.Second)), getConstant(3*mebibyte))
	node.saturateClass(BackfillWrite)
	node.clock.RunFor(10 * time.Second)
	node.latencies = nil
	node.clock.RunFor(20 * time.Second)
	require.Less(t, node.getLatencyQuantile(0.99), 30*time.Millisecond)
}

func TestUnusedWALLetsWritesSaturateAThrottleUntilItIsNeeded(t *testing.T) {
	const duration = 5 * time.Second
	node := newTestNode(newThrottledDevice(getConstant(100*mebibyte)), getConstant(mebibyte))
	node.setRedundancy(load.Unused)
	node.saturateClass(BackfillWrite)
	node.clock.RunFor(duration)
	require.Greater(t, node.getBytes(BackfillWrite)/duration.Seconds(), 96.0*mebibyte)
	require.Less(t, node.scheduler.GetStatus().WriteBytesPerSecond, 130.0*mebibyte, "a higher rate would only cause bursts")
	node.setRedundancy(load.Needed)
	node.clock.RunFor(throttleSlice)
	node.latencies = nil
	writtenBytes := node.getBytes(BackfillWrite)
	node.clock.RunFor(duration)
	require.Less(t, node.getLatencyQuantile(0.99), 30*time.Millisecond)
	require.Greater(t, (node.getBytes(BackfillWrite)-writtenBytes)/duration.Seconds(), 80.0*mebibyte)
}

func TestCompactionReadsYieldToBackfillReadsUntilItsDebtGrows(t *testing.T) {
	const duration = 5 * time.Second
	readThrottle := newTokenBucketDevice(getConstant(100*mebibyte), func(usage vfs.Usage) float64 { return float64(usage.ReadBytes) })
	disk := newQueueDevice(2000*mebibyte, 200*time.Microsecond)
	node := newTestNode(disk, getConstant(mebibyte))
	var submitRead func(class Class)
	submitRead = func(class Class) {
		usage := vfs.Usage{ReadBytes: 256 << 10}
		node.scheduler.SubmitJob(Job{Class: class, EstimatedBytes: 256 << 10, Done: func() { submitRead(class) }, Run: func() vfs.Usage {
			node.doneTime = readThrottle(node.clock.Now(), usage)
			return usage
		}})
	}
	submitRead(Compaction)
	submitRead(Compaction)
	submitRead(BackfillRead)
	node.clock.RunFor(duration)
	require.Greater(t, node.getBytes(BackfillRead)/duration.Seconds(), 60.0*mebibyte)
	compactedBytes := node.getBytes(Compaction)
	node.scheduler.SetPressure(Compaction, 0.3)
	node.clock.RunFor(duration)
	require.Greater(t, (node.getBytes(Compaction)-compactedBytes)/duration.Seconds(), 20.0*mebibyte)
}

func TestOverlappingSyncsDoNotRaiseTheRateWithoutLimit(t *testing.T) {
	node := newTestNode(newQueueDevice(100*mebibyte, time.Millisecond), getConstant(mebibyte))
	var submitSync func()
	submitSync = func() {
		node.scheduler.SubmitJob(Job{
			Class: BackfillWrite, EstimatedBytes: node.scheduler.GetSyncBytes(),
			Run:  func() vfs.Usage { return vfs.Usage{SyncCount: 1} },
			Done: func() { node.scheduler.loop.After(8*time.Millisecond, submitSync) },
		})
	}
	for range 8 {
		submitSync()
	}
	node.clock.RunFor(20 * time.Second)
	require.Less(t, node.scheduler.GetStatus().WriteBytesPerSecond/mebibyte, 500.0)
}

func TestCompactionYieldsToQueuedAppendsUntilItsDebtGrows(t *testing.T) {
	node := newTestNode(newQueueDevice(100*mebibyte, time.Millisecond), getConstant(mebibyte))
	node.saturateClass(Compaction)
	measureRate := func(queueDelay time.Duration) float64 {
		const duration, tickInterval = 5 * time.Second, 25 * time.Millisecond
		startBytes := node.getBytes(Compaction)
		for range duration / tickInterval {
			node.scheduler.ObserveLoad(load.Load{Budget: load.DivideTarget(defaultLatencyTarget), QueueDelay: queueDelay})
			node.clock.RunFor(tickInterval)
		}
		return (node.getBytes(Compaction) - startBytes) / duration.Seconds()
	}
	require.InEpsilon(t, guaranteedRate, measureRate(time.Second), 0.3)
	require.Greater(t, measureRate(0), 40.0*mebibyte)
	node.scheduler.SetPressure(Compaction, load.BacklogThreshold)
	require.Greater(t, measureRate(time.Second), 40.0*mebibyte)
}

func TestWALSyncsTakeASmallShareOfABusyDevice(t *testing.T) {
	const duration = 5 * time.Second
	getSyncShare := func(syncTime time.Duration, classes ...Class) float64 {
		node := newTestNode(newQueueDevice(100*mebibyte, syncTime), getConstant(mebibyte))
		for _, class := range classes {
			node.saturateClass(class)
		}
		node.clock.RunFor(duration)
		return float64(node.scheduler.GetStatus().WALUsage.SyncCount) * syncTime.Seconds() / duration.Seconds()
	}
	require.Less(t, getSyncShare(time.Millisecond, BackfillWrite), 0.11)
	require.Less(t, getSyncShare(time.Millisecond, BackfillRead), 0.19)
	require.Greater(t, getSyncShare(time.Millisecond, Scrub), 0.19, "routine work must not cost as much latency")
	require.Less(t, getSyncShare(4*time.Millisecond, BackfillRead), 0.27)
	require.Greater(t, getSyncShare(4*time.Millisecond), 0.95, "the WAL must not wait for an idle device")
}
