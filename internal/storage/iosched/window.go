package iosched

import (
	"math"
	"slices"
	"time"
)

const (
	// overrunShare is the part of Budget.Disk by which jobs may overrun the start of the next WAL write.
	overrunShare = 0.5
	// ambientShare is the part of the ambient delay that jobs may add to it.
	ambientShare = 0.8
	// handoffShare is that of the waits for processors. Below 1, jobs could never show a higher bandwidth than the model has.
	handoffShare = 1.2
	// jobTimeFactor times the overrun is the device time from which submitters derive the size of their jobs.
	jobTimeFactor = 1.5
	// initialWindowBytes may be in progress on a device that has been idle.
	initialWindowBytes = 192 << 10
	// pressureFactor times the square of a class's pressure is the multiple of the WAL's device time that it may add.
	pressureFactor = 4
	// maxUnsaturatedFactor bounds that multiple until appends wait for admission. A longer window lengthens the next WAL write
	// and so itself, and this one already gives the class most of the device.
	maxUnsaturatedFactor = 1.25
	// minOperationBytes keeps small operations from exhausting a limit on their number.
	minOperationBytes = 64 << 10
)

// getOverrunTime returns how long a WAL write may wait behind jobs.
func (s *Scheduler) getOverrunTime() time.Duration {
	return scaleDuration(s.budget.Disk, overrunShare*s.GetLatencyFactor())
}

// getRoomTime returns the device time that a job of class may take if it starts now. The window reaches to the start of the
// next WAL write, so the device stays busy although that write finds it nearly empty. During a write it is only the overrun,
// because the write's sync is a separate request that would wait behind the jobs.
func (s *Scheduler) getRoomTime(now time.Duration, class Class) time.Duration {
	window := s.getOverrunTime() + s.getForeignWindow()
	if !s.wal.isWriting {
		window += max(s.getNextWALTime()-now, 0)
	} else if now-s.wal.startTime > s.wal.meanTime+s.getOverrunTime()+stallFactor*s.getForeignDelay() {
		window = 0 // a write that also creates files has several more syncs
	}
	// The WAL's bytes are the input of a class under pressure, so it must keep up with them.
	if pressure := s.queues[class].pressure; class == Flush || s.load.IsSaturated() {
		factor := pressureFactor * pressure * pressure
		if !s.load.IsSaturated() {
			factor = min(factor, maxUnsaturatedFactor)
		}
		window += scaleDuration(max(s.wal.meanTime, s.budget.Disk), factor)
	}
	return window - s.queuedTime + s.getHeadProgress(now)
}

// getForeignWindow widens the window, because a job that waits for a processor does not occupy the device, and a foreign writer
// must not take all of it.
func (s *Scheduler) getForeignWindow() time.Duration {
	return max(scaleDuration(s.getForeignDelay(), ambientShare), scaleDuration(s.getHandoffDelay(), handoffShare))
}

// getHeadProgress returns the device time that the oldest job in the window has probably had. Only a completion proves more.
func (s *Scheduler) getHeadProgress(now time.Duration) time.Duration {
	index := slices.IndexFunc(s.runningJobs, func(job *runningJob) bool { return job.isQueued })
	if index < 0 || s.wal.isWriting && s.wal.startTime <= s.runningJobs[index].startTime {
		return 0
	}
	return min(now-s.model.progressTime, s.runningJobs[index].estimatedTime)
}

// hasRoom reports whether the next job of class fits into the window. An empty window takes a job of any size after each WAL
// write, and beside one that has stalled, which guarantees progress however slow the device is.
func (s *Scheduler) hasRoom(now time.Duration, class Class) bool {
	if s.queuedCount == 0 && (!s.wal.isWriting || now-s.wal.startTime > s.budget.Target+s.wal.meanTime) {
		return true
	}
	job := s.queues[class].jobs[0]
	return s.estimateTime(job) <= s.getRoomTime(now, class) && s.queuedBytes+int64(job.EstimatedBytes) <= s.getProvenBytes()
}

// getProvenBytes bounds the bytes in progress by the recent throughput, in case the device has slowed since the costs were
// learned or a throttle's budget is about to end. From idleness, it grows with each completion.
func (s *Scheduler) getProvenBytes() int64 {
	longestWindow := max(s.getBusyWALPeriod(), s.wal.meanTime) + s.getOverrunTime()
	return initialWindowBytes + int64(s.recentRate*(2*(longestWindow+s.getHandoffDelay())+s.getForeignWindow()).Seconds())
}

// getRatePeriod returns the time constant of recentRate, which covers several WAL writes.
func (s *Scheduler) getRatePeriod() time.Duration {
	return 2 * (s.load.Budget.Target + s.wal.meanTime + s.getForeignDelay())
}

// releaseOvertakenJobs removes the jobs from the window that should have completed, and that a later WAL write has overtaken.
// They are not in the WAL's queue: they compute, wait for a throttle on reads, or hang.
func (s *Scheduler) releaseOvertakenJobs(now time.Duration) {
	for _, job := range s.runningJobs {
		if job.isQueued && job.startTime < s.wal.finishedStartTime && now > job.expiryTime {
			s.releaseWindow(job)
			if job.class.isAwaited() {
				s.yieldEndTime = now + yieldDuration // weights do not divide what it waits for
			}
		}
	}
}

func (s *Scheduler) releaseWindow(job *runningJob) {
	if job.isQueued {
		job.isQueued = false
		s.queuedCount, s.queuedTime, s.queuedBytes = s.queuedCount-1, s.queuedTime-job.estimatedTime, s.queuedBytes-job.estimatedBytes
	}
}

// GetWindowBytes returns the size of a job of class that delays the WAL by about its budget.
func (s *Scheduler) GetWindowBytes(class Class) int64 {
	if s.queues[class].isUnpaced {
		return math.MaxInt32
	}
	rate := s.model.device.BytesPerSecond
	if s.throttle.limit > 0 && classProperties[class].direction == write {
		rate = min(rate, s.throttle.getRate())
	}
	return min(int64(rate*(scaleDuration(s.getOverrunTime(), jobTimeFactor)+s.getForeignDelay()).Seconds()), s.getProvenBytes())
}

// GetMaxOperationBytes is the limit for vfs.NewSplitFS, and may be called from any goroutine. A block or a step of a
// compaction can exceed the window of a slow disk several times.
func (s *Scheduler) GetMaxOperationBytes() int { return int(s.maxOperationBytes.Load()) }

func (s *Scheduler) updateMaxOperationBytes() {
	var byteCount int64
	// On a saturated device, each operation would wait for a long WAL write.
	if !s.load.IsSaturated() && s.queues[Flush].pressure < maxYieldingPressure {
		byteCount = max(int64(s.model.device.BytesPerSecond*jobTimeFactor*s.getOverrunTime().Seconds()), minOperationBytes)
	}
	s.maxOperationBytes.Store(byteCount)
}
