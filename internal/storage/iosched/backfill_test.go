package iosched

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/load"
	"pacelog/internal/storage/vfs"
)

func TestCompactionYieldsToBackfillWritesButProgresses(t *testing.T) {
	const duration = 20 * time.Second
	node := newTestNode(newQueueDevice(100*mebibyte, time.Millisecond), getConstant(mebibyte))
	node.saturateClass(BackfillWrite)
	node.saturateClass(Compaction)
	node.clock.RunFor(duration)
	require.Greater(t, node.getBytes(Compaction)/duration.Seconds(), float64(guaranteedRate))
	require.Less(t, node.getBytes(Compaction), node.getBytes(BackfillWrite)/25)
}

func TestCompactionUsesASlowDiskThatABackfillLeavesIdle(t *testing.T) {
	const duration = 20 * time.Second
	node := newTestNode(newQueueDevice(100*mebibyte, 3*time.Millisecond), getConstant(mebibyte))
	node.saturateClass(Compaction)
	for range 2 * duration / time.Second {
		node.submitJob(BackfillRead, vfs.Usage{ReadBytes: 128 << 10}, func() {})
		node.clock.RunFor(time.Second / 2)
	}
	require.Greater(t, node.getBytes(Compaction)/duration.Seconds(), 60.0*mebibyte)
}

func TestOperationsAreSplitByTheirDeviceTimeUntilTheFlushLags(t *testing.T) {
	getLimit := func(disk device, flushPressure float64) int {
		node := newTestNode(disk, getConstant(mebibyte))
		node.saturateClass(BackfillRead)
		node.clock.RunFor(5 * time.Second)
		node.scheduler.SetPressure(Flush, flushPressure)
		node.setRedundancy(load.Needed)
		return node.scheduler.GetMaxOperationBytes()
	}
	require.InDelta(t, 128<<10, getLimit(newQueueDevice(20*mebibyte, 4*time.Millisecond), 0), 16<<10)
	require.Greater(t, getLimit(newThrottledDevice(getConstant(20*mebibyte)), 0), mebibyte)
	require.Zero(t, getLimit(newQueueDevice(20*mebibyte, 4*time.Millisecond), maxYieldingPressure))
}

func TestUnpacedJobsWaitUntilAppendsQueueOrTheFlushLags(t *testing.T) {
	countStartedJobs := func(prepare func(*Scheduler)) (startedCount int) {
		node := newTestNode(newQueueDevice(20*mebibyte, 4*time.Millisecond), getConstant(mebibyte))
		prepare(node.scheduler)
		for range 10 {
			node.scheduler.StartUnpacedJob(Job{Class: Flush, EstimatedBytes: mebibyte, Done: func() {}, Run: func() vfs.Usage {
				startedCount++
				node.doneTime = time.Second
				return vfs.Usage{WrittenBytes: mebibyte}
			}})
		}
		node.clock.RunFor(10 * time.Millisecond)
		return startedCount
	}
	require.Equal(t, 1, countStartedJobs(func(*Scheduler) {}))
	require.Equal(t, 10, countStartedJobs(func(s *Scheduler) { s.ObserveLoad(load.Load{Budget: s.budget, QueueDelay: time.Second}) }))
	require.Equal(t, 10, countStartedJobs(func(s *Scheduler) { s.SetPressure(Flush, maxYieldingPressure) }))
}
