package iosched

import (
	"math"
	"slices"
	"time"

	"pacelog/internal/load"
	"pacelog/internal/storage/vfs"
)

const (
	// maxRunningJobs bounds the goroutines that block on the disk. One class may have maxClassJobs of them, so that reads
	// which wait for a throttle leave some to the flush.
	maxRunningJobs = 48
	maxClassJobs   = 16
	// guaranteedRate is the bytes per second that a class gets while it yields, or while the WAL alone exceeds a throttle.
	guaranteedRate = 256 << 10
	// expiryFactor times a job's predicted latency is when it should have completed.
	expiryFactor = 2
)

// runningJob is a paced job between its start and its completion.
type runningJob struct {
	class                 Class
	estimatedBytes        int64
	estimatedTime         time.Duration
	operation             operation
	startTime, expiryTime time.Duration
	isQueued              bool          // it counts in the window
	overdueTime           time.Duration // 0 while it counts as running
}

func (s *Scheduler) dispatchJobs() {
	now := s.loop.Now()
	s.advanceClock(now)
	s.releaseOvertakenJobs(now)
	for s.runningCount < maxRunningJobs {
		class, wakeupTime := s.selectClass(now)
		if class == ClassCount {
			s.scheduleWakeup(now, wakeupTime)
			return
		}
		s.startJob(now, s.queues[class].popJob())
	}
}

// advanceClock precedes each change of the queues.
func (s *Scheduler) advanceClock(now time.Duration) {
	if now > s.clockTime {
		s.recentRate *= math.Exp(-float64(now-s.clockTime) / float64(s.getRatePeriod()))
		s.throttle.advanceClock(now, now-s.clockTime, s.pendingWriteCount > 0)
		s.clockTime = now
	}
}

// selectClass returns the class whose job starts now. Otherwise it returns ClassCount, and when to try again if no
// operation starts or completes before. The class whose turn it is keeps it, or small jobs would keep a large one out.
func (s *Scheduler) selectClass(now time.Duration) (selected Class, wakeupTime time.Duration) {
	selected, wakeupTime = ClassCount, never
	for class := range ClassCount {
		queue := &s.queues[class]
		switch {
		case len(queue.jobs) == 0:
		case queue.isUnpaced:
			return class, never
		case queue.runningCount >= maxClassJobs:
		case s.getReadyTime(now, class) > now:
			wakeupTime = min(wakeupTime, s.getReadyTime(now, class))
		case selected == ClassCount || queue.virtualTime < s.queues[selected].virtualTime:
			selected = class
		}
	}
	if selected != ClassCount && !s.hasRoom(now, selected) {
		selected = ClassCount
	}
	return selected, wakeupTime
}

// getReadyTime returns when a throttle, the WAL, the allowance and waiting appends let the next job of class start.
func (s *Scheduler) getReadyTime(now time.Duration, class Class) (readyTime time.Duration) {
	queue := &s.queues[class]
	if classProperties[class].direction == write && s.throttle.limit > 0 && s.load.Redundancy != load.Unused {
		// The WAL alone can exceed the throttle's rate, so each class has a share that does not wait for the bucket.
		rate := guaranteedRate + pressureFactor*queue.pressure*queue.pressure*s.throttle.limit
		readyTime = min(s.throttle.getReadyTime(), queue.startTime+getTransferTime(queue.startedBytes, rate))
	}
	if queue.pressure < maxYieldingPressure {
		readyTime = max(readyTime, s.wal.reservedUntil)
	}
	if s.needsAllowance(class) {
		readyTime = max(readyTime, s.allowance.readyTime)
	}
	if class.isDeferrable() && now < s.yieldEndTime && queue.pressure < maxYieldingPressure {
		readyTime = max(readyTime, min(queue.startTime+getTransferTime(queue.startedBytes, guaranteedRate), s.yieldEndTime))
	}
	return readyTime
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

// getNominalTime returns the device time of job if its submitter's estimate is exact.
func (s *Scheduler) getNominalTime(job Job) time.Duration {
	return s.model.device.GetTime(float64(job.EstimatedBytes), 1, 0)
}

func (s *Scheduler) estimateTime(job Job) time.Duration {
	return scaleDuration(s.getNominalTime(job), s.queues[job.Class].getEstimateFactor())
}

func (s *Scheduler) startJob(now time.Duration, job Job) {
	queue := &s.queues[job.Class]
	running := &runningJob{
		class: job.Class, estimatedBytes: int64(job.EstimatedBytes), estimatedTime: s.estimateTime(job),
		startTime: now, isQueued: true,
	}
	s.model.startOperation(now, &running.operation)
	s.queuedCount, s.queuedTime, s.queuedBytes = s.queuedCount+1, s.queuedTime+running.estimatedTime, s.queuedBytes+running.estimatedBytes
	running.expiryTime = now + expiryFactor*(s.queuedTime+s.wal.meanTime)
	s.runningJobs = append(s.runningJobs, running)
	s.runningCount++
	queue.runningCount++
	queue.startTime, queue.startedBytes = now, running.estimatedBytes
	s.virtualTime = max(s.virtualTime, queue.virtualTime)
	s.chargeClass(job.Class, running.estimatedTime)
	if classProperties[job.Class].direction == write {
		s.throttle.chargeBytes(running.estimatedBytes)
	}
	var usage vfs.Usage
	s.loop.Go(func() { usage = job.Run() }, func() {
		s.settleJob(job, running, usage)
		job.Done()
		s.dispatchJobs()
	})
}

// settleJob replaces the estimates that startJob charged by the measured usage.
func (s *Scheduler) settleJob(job Job, running *runningJob, usage vfs.Usage) {
	now := s.loop.Now()
	s.advanceClock(now)
	s.runningJobs = slices.DeleteFunc(s.runningJobs, func(other *runningJob) bool { return other == running })
	s.releaseWindow(running)
	if running.overdueTime == 0 {
		s.releaseSlot(running)
	}
	usedTime := getWork(usage).getTime(s.model.device)
	s.queues[job.Class].recordEstimate(s.getNominalTime(job), usedTime)
	s.chargeClass(job.Class, usedTime-running.estimatedTime)
	s.throttle.chargeBytes(usage.WrittenBytes)
	if classProperties[job.Class].direction == write {
		s.pendingWriteCount--
		s.throttle.chargeBytes(-running.estimatedBytes)
	}
	s.status.UsageByClass[job.Class].Add(usage)
	s.recordCompletion(now, &running.operation, usage)
}

func (s *Scheduler) releaseSlot(job *runningJob) {
	s.queues[job.class].runningCount--
	s.runningCount--
}

// recordCompletion passes any completed operation to the measurements, and returns the delay that the model does not explain.
func (s *Scheduler) recordCompletion(now time.Duration, finished *operation, usage vfs.Usage) time.Duration {
	s.recentRate += float64(usage.ReadBytes+usage.WrittenBytes) / s.getRatePeriod().Seconds()
	s.throttle.recordWrite(usage.WrittenBytes)
	previousRate := s.model.device.BytesPerSecond
	delay := s.model.finishOperation(now, finished, getWork(usage), s.getForeignDelay())
	if s.model.device.BytesPerSecond < previousRate/maxProbeFactor {
		s.throttle.forgetLimit() // the device itself has slowed, which looked like stalls
	}
	return delay
}

func (s *Scheduler) chargeClass(class Class, deviceTime time.Duration) {
	s.queues[class].virtualTime += float64(deviceTime) / s.queues[class].weight
	if s.needsAllowance(class) {
		s.allowance.chargeTime(s.clockTime, deviceTime)
	}
}

// updateWeights also reprices what each class has used in advance. Otherwise one job at a low weight could keep
// its class waiting long after it has become urgent.
func (s *Scheduler) updateWeights() {
	flushWeight := Flush.getWeight(s.queues[Flush].pressure, 0)
	var weights [ClassCount]float64
	for class := range ClassCount {
		weights[class] = class.getWeight(s.queues[class].pressure, flushWeight)
	}
	weights[ColdRead] = max(weights[ColdRead], s.getMinColdReadWeight(&weights))
	for class, weight := range weights {
		queue := &s.queues[class]
		if lead := queue.virtualTime - s.virtualTime; lead > 0 {
			queue.virtualTime = s.virtualTime + lead*queue.weight/weight
		}
		queue.weight = weight
	}
}
