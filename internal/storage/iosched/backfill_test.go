package iosched

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs"
)

func TestCompactionYieldsToBackfillWritesButProgresses(t *testing.T) {
	const duration = 20 * time.Second
	node := newTestNode(newQueueDevice(100*mebibyte, time.Millisecond), getConstant(mebibyte))
	node.saturateClass(BackfillWrite)
	node.saturateClass(Compaction)
	node.clock.RunFor(duration)
	require.InEpsilon(t, guaranteedRate, node.getBytes(Compaction)/duration.Seconds(), 0.3)
}

func TestOperationsAreSplitOnlyOnASlowDeviceWithBulkWork(t *testing.T) {
	getLimit := func(disk device, class Class) int {
		node := newTestNode(disk, getConstant(mebibyte))
		node.saturateClass(class)
		node.clock.RunFor(5 * time.Second)
		return node.scheduler.GetMaxOperationBytes()
	}
	newSlowDisk := func() device { return newQueueDevice(20*mebibyte, 4*time.Millisecond) }
	for _, class := range []Class{BackfillRead, Compaction} {
		require.InDelta(t, 96<<10, getLimit(newSlowDisk(), class), 32<<10, class)
		require.Zero(t, getLimit(newThrottledDevice(getConstant(20*mebibyte)), class), class)
	}
	require.Zero(t, getLimit(newSlowDisk(), Flush))
}

func TestUnpacedJobsWaitDuringABackfillUntilTheFlushLags(t *testing.T) {
	countStartedJobs := func(prepare func(*Scheduler)) (startedCount int) {
		node := newTestNode(newQueueDevice(20*mebibyte, 4*time.Millisecond), getConstant(mebibyte))
		prepare(node.scheduler)
		for range 10 {
			node.scheduler.StartUnpacedJob(Job{Class: Flush, EstimatedBytes: mebibyte, Done: func() {}, Run: func() vfs.Usage {
				startedCount++
				return vfs.Usage{WrittenBytes: mebibyte}
			}})
		}
		node.clock.RunFor(time.Millisecond)
		return startedCount
	}
	require.Equal(t, 10, countStartedJobs(func(*Scheduler) {}))
	require.Equal(t, 1, countStartedJobs((*Scheduler).NoteBackfill))
	require.Equal(t, 10, countStartedJobs(func(s *Scheduler) { s.NoteBackfill(); s.SetPressure(Flush, maxYieldingPressure) }))
}
