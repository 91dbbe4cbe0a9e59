package iosched

import (
	"math"
	"slices"
	"time"

	"pacelog/internal/storage/vfs"
)

func (s *Scheduler) dispatchJobs() {
	now := s.loop.Now()
	// A stall ends the interval early, or the next slice of a throttle would stall as well.
	if elapsed := now - s.intervalStart; elapsed >= controlInterval || (elapsed >= minInterval && s.longestWALWrite > s.controller.detector.getThreshold()) {
		s.controller.duty.adjustLevel(elapsed, s.isBackfillRunning())
		s.finishInterval(now)
	}
	for s.runningCount < maxRunningJobs {
		class, startTime := s.selectClass(now)
		if startTime > now {
			s.scheduleWakeup(now, startTime)
			return
		}
		s.startJob(now, s.queues[class].popJob())
	}
}

// selectClass returns the class whose job can start first and when, or never if only a completion can
// change that.
func (s *Scheduler) selectClass(now time.Duration) (selected Class, startTime time.Duration) {
	startTime = never
	nextByDirection := [directionCount]Class{ClassCount, ClassCount}
	for class := range ClassCount {
		queue := &s.queues[class]
		if len(queue.jobs) == 0 {
			continue
		}
		if queue.isUnpaced {
			return class, now
		}
		if class != Flush && queue.pressure < maxYieldingPressure && s.controller.ambient.isProbing(now) {
			startTime = min(startTime, s.controller.ambient.probeStart+probeDuration)
			continue
		}
		if guaranteedTime := s.getGuaranteedTime(now, class); guaranteedTime < startTime {
			selected, startTime = class, guaranteedTime
		}
		// Weights protect neither queued appends nor backfill reads: compaction does not wait for the read limiter.
		if class.isDeferrable() && (now < s.yieldEndTime || s.isDiskNeededByBackfill()) && queue.pressure < maxYieldingPressure {
			continue
		}
		if class.isBackfill() && now < s.controller.duty.resumeTime && queue.pressure < maxYieldingPressure {
			if s.controller.duty.resumeTime < startTime {
				selected, startTime = class, s.controller.duty.resumeTime
			}
			continue
		}
		next := &nextByDirection[classProperties[class].direction]
		if *next == ClassCount || queue.virtualTime < s.queues[*next].virtualTime {
			*next = class
		}
	}
	// Nothing is added behind a late WAL write, except a lagging flush, unless writes are late without jobs too.
	isWALLate := s.walStartTime != 0 && s.controller.isWALLate(now-s.walStartTime)
	for index, class := range nextByDirection {
		if class == ClassCount || (isWALLate && (class != Flush || s.queues[Flush].pressure == 0)) {
			continue
		}
		own, rival := direction(index), nextByDirection[directionCount-1-direction(index)]
		if !s.hasRoom(class, s.getRivalShare(own)) || (rival != ClassCount && s.isOwedWindow(now, rival, class)) {
			continue
		}
		if class == Flush && s.limiters[own].isOwedWALShare(now-s.intervalStart) {
			return class, now
		}
		if s.limiters[own].getReadyTime() < startTime {
			selected, startTime = class, s.limiters[own].getReadyTime()
		}
	}
	return selected, startTime
}

// getGuaranteedTime returns when the next job of class may start regardless of the limiters, or never.
func (s *Scheduler) getGuaranteedTime(now time.Duration, class Class) time.Duration {
	queue := &s.queues[class]
	switch {
	case !queue.hasGuaranteedSlot():
		return never
	case now < s.backfillEndTime && queue.pressure < maxYieldingPressure &&
		!s.hasRoom(class, s.getRivalShare(classProperties[class].direction)):
		return queue.guaranteedTime + backfillTimeout // backfill keeps the window full, so the job waits for a vacancy
	}
	return queue.guaranteedTime
}

// isOwedWindow reports that class is ahead of rival, which has the other direction, and that nothing but
// rival's direction keeps it from starting. Without this, small jobs would keep a large one out for good.
func (s *Scheduler) isOwedWindow(now time.Duration, class, rival Class) bool {
	return s.queues[class].virtualTime < s.queues[rival].virtualTime &&
		s.limiters[classProperties[class].direction].getReadyTime() <= now && s.hasRoom(class, 0)
}

// getRivalShare returns the part of the window that the other direction takes. That is none once a WAL
// write has overtaken its jobs, which shows that they wait in a queue of their own.
func (s *Scheduler) getRivalShare(own direction) float64 {
	rival := directionCount - 1 - own
	if s.limiters[rival].startTime < s.finishedWALStartTime {
		return 0
	}
	return s.getWindowShare(rival, 0)
}

// hasRoom admits a job of any size into an empty window.
func (s *Scheduler) hasRoom(class Class, rivalShare float64) bool {
	own := classProperties[class].direction
	return (s.limiters[own].runningBytes == 0 && rivalShare == 0) ||
		s.getWindowShare(own, getEstimatedCost(s.queues[class].jobs[0]))+rivalShare <= 1
}

// getWindowShare returns the part of a direction's window that its running jobs and addedBytes take.
func (s *Scheduler) getWindowShare(of direction, addedBytes int64) float64 {
	return float64(s.limiters[of].runningBytes+addedBytes) / float64(max(s.controller.getWindowBytes(of), 1))
}

func (s *Scheduler) scheduleWakeup(now, wakeupTime time.Duration) {
	if wakeupTime >= s.wakeupTime {
		return
	}
	s.wakeupTime = wakeupTime
	s.loop.After(wakeupTime-now, func() {
		if s.wakeupTime == wakeupTime {
			s.wakeupTime = never
			s.dispatchJobs()
		}
	})
}

func (s *Scheduler) startJob(now time.Duration, job Job) {
	queue, limiter := &s.queues[job.Class], &s.limiters[classProperties[job.Class].direction]
	if job.Class.isBackfill() {
		s.NoteBackfill()
	}
	estimate := getEstimatedCost(job)
	s.virtualTime = max(s.virtualTime, queue.virtualTime)
	s.chargeClass(job.Class, estimate)
	queue.guaranteedTime = now + getTransferTime(estimate, s.getGuaranteedRate(job.Class))
	queue.runningCount++
	s.runningCount++
	limiter.runningBytes, limiter.startTime = limiter.runningBytes+estimate, now
	limiter.chargeBytes(now, estimate)
	running := &runningJob{class: job.Class, estimatedCost: estimate, startTime: now}
	s.runningJobs = append(s.runningJobs, running)
	var usage vfs.Usage
	s.loop.Go(func() { usage = job.Run() }, func() {
		s.runningJobs = slices.DeleteFunc(s.runningJobs, func(other *runningJob) bool { return other == running })
		if running.overdueTime == 0 {
			s.releaseWindow(running)
		}
		if job.Class.isBackfill() && !s.controller.ambient.isDominant {
			s.controller.duty.recordJob(running.startTime, s.loop.Now())
		}
		s.settleJob(job, usage)
		job.Done()
		s.dispatchJobs()
	})
}

// settleJob replaces the estimate that startJob charged by the measured usage.
func (s *Scheduler) settleJob(job Job, usage vfs.Usage) {
	s.status.UsageByClass[job.Class].Add(usage)
	costs, estimate := getCosts(usage, int64(s.GetSyncBytes())), getEstimatedCost(job)
	own := classProperties[job.Class].direction
	costs[own] = max(costs[own], minJobCost)
	s.chargeClass(job.Class, costs[read]+costs[write]-estimate)
	for index, cost := range costs {
		limiter := &s.limiters[index]
		limiter.completedBytes += cost
		if direction(index) == own {
			cost -= estimate
		}
		limiter.chargeBytes(s.loop.Now(), cost)
	}
}

func (s *Scheduler) chargeClass(class Class, cost int64) {
	queue := &s.queues[class]
	queue.virtualTime += float64(cost) / (classProperties[class].weight * math.Pow(maxPressureWeight, queue.pressure))
}

// getGuaranteedRate lets a class under pressure keep up with the WAL, whose bytes are its input.
func (s *Scheduler) getGuaranteedRate(class Class) float64 {
	pressure := s.queues[class].pressure
	inputRate := s.controller.rates[write].meanWALThroughput
	if class == Flush {
		inputRate = max(inputRate, initialRate/4) // a full WAL has no throughput until the flush releases it
	}
	return guaranteedRate + 4*pressure*pressure*inputRate
}
