package iosched

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/load"
	"pacelog/internal/storage/vfs"
)

func TestModelLearnsTheCostsOfAQueue(t *testing.T) {
	t.Parallel()
	for _, expected := range []load.Device{
		{BytesPerSecond: 4 * mebibyte, SyncTime: 300 * time.Microsecond},
		{BytesPerSecond: 12 * mebibyte, SyncTime: 4 * time.Millisecond},
		{BytesPerSecond: 100 * mebibyte, SyncTime: time.Millisecond},
		{BytesPerSecond: 2000 * mebibyte, SyncTime: 200 * time.Microsecond},
	} {
		node := newTestNode(newQueueDevice(expected.BytesPerSecond, expected.SyncTime), getConstant(expected.BytesPerSecond/8))
		node.clock.RunFor(time.Second)
		node.saturateClass(BackfillWrite)
		node.clock.RunFor(10 * time.Second)
		learned := node.scheduler.GetDevice()
		require.InEpsilon(t, expected.BytesPerSecond, learned.BytesPerSecond, 0.1, "%+v", learned)
		require.InDelta(t, expected.SyncTime, learned.SyncTime+learned.RequestTime, float64(200*time.Microsecond), "%+v", learned)
	}
}

func TestFastDeviceRunsAtItsBandwidthInTheFirstHalfSecond(t *testing.T) {
	t.Parallel()
	// Each operation takes 300 microseconds, in parallel with the others.
	queue := newQueueDevice(3000*mebibyte, 0)
	parallel := func(now time.Duration, usage vfs.Usage) time.Duration {
		return queue(now, usage) + 300*time.Microsecond
	}
	node := newTestNode(parallel, getConstant(5*mebibyte))
	node.saturateClass(BackfillWrite)
	node.clock.RunFor(time.Second / 2)
	require.Greater(t, 2*node.getBytes(BackfillWrite), 2.5e9)
}

func TestIdleDeviceThatHasSlowedGetsASmallWindow(t *testing.T) {
	t.Parallel()
	node := newTestNode(newQueueDevice(20*mebibyte, time.Millisecond), getConstant(mebibyte))
	require.True(t, node.scheduler.RestoreCosts(Costs{Device: load.Device{BytesPerSecond: 2000 * mebibyte, SyncTime: 100 * time.Microsecond}}))
	node.saturateClass(BackfillWrite)
	node.clock.RunFor(2 * time.Second)
	require.Less(t, node.getLatencyQuantile(1), defaultLatencyTarget)
	require.InEpsilon(t, 20*mebibyte, node.scheduler.GetDevice().BytesPerSecond, 0.2)
}

func TestRememberedThrottleIsNotDiscoveredAgain(t *testing.T) {
	t.Parallel()
	runProcess := func(costs Costs) *testNode {
		node := newTestNode(newThrottledDevice(getConstant(100*mebibyte)), getConstant(15*mebibyte))
		require.True(t, node.scheduler.RestoreCosts(costs))
		node.saturateClass(BackfillWrite)
		node.clock.RunFor(4 * time.Second)
		return node
	}
	first := runProcess(Costs{Device: initialDevice})
	require.Greater(t, first.getLatencyQuantile(1), defaultLatencyTarget)
	second := runProcess(first.scheduler.GetCosts())
	require.Less(t, second.getLatencyQuantile(1), defaultLatencyTarget/5)
	require.Greater(t, second.getBytes(BackfillWrite)/4, 75.0*mebibyte)
}

func TestLateCommitsLowerBackfillToItsGuaranteedShare(t *testing.T) {
	t.Parallel()
	measure := func(commits load.CommitCounts) (mebibytesPerSecond float64, p99 time.Duration) {
		node := newTestNode(newQueueDevice(32*mebibyte, 2*time.Millisecond), getConstant(8*mebibyte))
		var runTick func()
		runTick = func() {
			node.scheduler.ObserveLoad(load.Load{Budget: load.DivideTarget(defaultLatencyTarget), Commits: commits})
			node.clock.After(25*time.Millisecond, runTick)
		}
		runTick()
		node.saturateClass(BackfillRead)
		return node.measureSteadyState(BackfillRead)
	}
	promptRate, promptP99 := measure(load.CommitCounts{Total: 100})
	lateRate, lateP99 := measure(load.CommitCounts{Total: 100, Late: 100})
	t.Logf("%.1f MiB/s at %v, and with late commits %.1f MiB/s at %v", promptRate, promptP99, lateRate, lateP99)
	require.Greater(t, promptRate, 0.75*24)
	require.Less(t, lateP99, promptP99*2/3)
	require.InEpsilon(t, guaranteedShare*32, lateRate, 0.15)
}

func TestUrgentClassDoesNotWaitForItsEarlierLowWeight(t *testing.T) {
	t.Parallel()
	node := newTestNode(newQueueDevice(4*mebibyte, time.Millisecond), getConstant(mebibyte))
	node.saturateClass(Compaction)
	node.clock.RunFor(time.Second)
	node.scheduler.SetPressure(DeferredWrite, 1)
	node.saturateClass(DeferredWrite)
	node.scheduler.SetPressure(Compaction, 1)
	startBytes := node.getBytes(Compaction)
	node.clock.RunFor(time.Second)
	require.Greater(t, node.getBytes(Compaction)-startBytes, 1.0*mebibyte)
}

func TestSeparateSyncOfAWALWriteDoesNotWaitForAWholeWindow(t *testing.T) {
	t.Parallel()
	node := newTestNode(newQueueDevice(32*mebibyte, 2*time.Millisecond), getConstant(8*mebibyte))
	node.hasSeparateSyncs = true
	node.saturateClass(BackfillWrite)
	rate, p99 := node.measureSteadyState(BackfillWrite)
	t.Logf("%.1f MiB/s, p99 %v", rate, p99)
	require.Greater(t, rate, 18.0)
	require.Less(t, p99, 30*time.Millisecond)
}
