package iosched

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/load"
	"pacelog/internal/storage/vfs"
)

func TestLaggingFlushStarvesNoClass(t *testing.T) {
	for _, class := range []Class{BackfillRead, BackfillWrite, ColdRead, Deletion} {
		node := newTestNode(newQueueDevice(24*mebibyte, time.Millisecond), getConstant(8*mebibyte))
		node.scheduler.SetPressure(Flush, 1)
		node.saturateClass(Flush)
		var doneTime, maxWait time.Duration
		var startJob func()
		startJob = func() {
			doneTime = node.clock.Now()
			node.submitJob(class, vfs.Usage{ReadBytes: 384 << 10}, startJob)
		}
		startJob()
		for range 3000 {
			node.setRedundancy(load.Needed)
			node.clock.RunFor(10 * time.Millisecond)
			maxWait = max(maxWait, node.clock.Now()-doneTime)
		}
		require.Less(t, maxWait, 2*time.Second, class)
	}
}

func TestReadsWaitBrieflyAndLeaveMostOfACongestedDisk(t *testing.T) {
	for name, urgentClasses := range map[string][]Class{
		"a lagging flush":     {Flush},
		"an erasure deadline": {Flush, Compaction, DeferredRead, DeferredWrite},
	} {
		t.Run(name, func(t *testing.T) {
			// runReaders returns the longest wait of a read, and the bytes of the urgent classes.
			runReaders := func(readerCount int) (maxWait time.Duration, urgentBytes float64) {
				node := newTestNode(newQueueDevice(24*mebibyte, time.Millisecond), getConstant(8*mebibyte))
				for _, class := range urgentClasses {
					node.scheduler.SetPressure(class, 1)
					node.saturateClass(class)
				}
				var startRead func()
				startRead = func() {
					startTime := node.clock.Now()
					node.submitJob(ColdRead, vfs.Usage{ReadBytes: 384 << 10}, func() {
						maxWait = max(maxWait, node.clock.Now()-startTime)
						startRead()
					})
				}
				for range readerCount {
					startRead()
				}
				for range 3000 {
					node.setRedundancy(load.Needed)
					node.clock.RunFor(10 * time.Millisecond)
				}
				for _, class := range urgentClasses {
					urgentBytes += node.getBytes(class)
				}
				return maxWait, urgentBytes
			}
			_, bytesWithoutReads := runReaders(0)
			maxWait, urgentBytes := runReaders(12)
			t.Logf("longest wait %v, urgent work %.2f", maxWait, urgentBytes/bytesWithoutReads)
			require.Positive(t, maxWait)
			require.Less(t, maxWait, 2*time.Second)
			_, urgentBytes = runReaders(100)
			require.Greater(t, urgentBytes, 0.7*bytesWithoutReads)
		})
	}
}
