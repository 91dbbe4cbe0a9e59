// Package iosched paces all disk work of a node other than the WAL, so that the WAL goes first.
//
// Reads and writes each have a byte rate, learned from the duration of WAL writes, and a window that
// follows from the rate. Classes share both by weight, and each has a guaranteed minimum.
package iosched

import (
	"math"
	"time"

	"pacelog/internal/load"
	"pacelog/internal/loop"
	"pacelog/internal/storage/vfs"
)

const (
	defaultLatencyTarget = 50 * time.Millisecond
	// maxRunningJobs bounds the goroutines that block on the disk.
	maxRunningJobs = 32
	// maxSyncBytes bounds the charge for a sync. That charge follows the rate and counts as throughput, so
	// syncs that overlap would otherwise raise the rate without limit.
	maxSyncBytes = 256 << 10
	// maxYieldingPressure is the pressure from which a class no longer yields, because admission would slow appends.
	maxYieldingPressure = load.BacklogThreshold
	never               = time.Duration(math.MaxInt64)
)

// Status is a snapshot for reports and for the leadership policy.
type Status struct {
	UsageByClass [ClassCount]vfs.Usage `json:"usage_by_class"`
	WALUsage     vfs.Usage             `json:"wal_usage"`
	// The current limits. The write limit includes the WAL.
	ReadBytesPerSecond  float64 `json:"read_limit_bytes_per_second"`
	WriteBytesPerSecond float64 `json:"write_limit_bytes_per_second"`
	// WALBaseline is the duration of a slow WAL write under light background load.
	WALBaseline time.Duration `json:"wal_baseline_ns"`
	// WALSpacing is the least time from the start of one WAL write to the next.
	WALSpacing time.Duration `json:"wal_spacing_ns"`
	// StallCount counts the control intervals in which background work delayed the WAL beyond its budget.
	StallCount int64 `json:"stall_count"`
}

// Scheduler belongs to the loop.
type Scheduler struct {
	loop     loop.Loop
	queues   [ClassCount]classQueue
	limiters [directionCount]limiter
	detector stallDetector
	ambient  ambientController
	spacing  walSpacing
	status   Status

	load load.Load

	virtualTime  float64 // of the job that started last
	runningCount int
	yieldEndTime time.Duration // until when deferrable classes get only their guaranteed rate
	wakeupTime   time.Duration // of the earliest pending timer, or never

	walStartTime         time.Duration // of the running WAL write, or 0
	finishedWALStartTime time.Duration // of the previous one
	intervalStart        time.Duration
	longestWALWrite      time.Duration // in the current control interval
}

// New returns an idle scheduler.
func New(eventLoop loop.Loop) *Scheduler {
	s := &Scheduler{loop: eventLoop, wakeupTime: never, intervalStart: eventLoop.Now()}
	s.ObserveLoad(load.Load{Budget: load.DivideTarget(defaultLatencyTarget)})
	s.limiters[read].rateController = newRateController(minReadGrowth)
	s.limiters[write].rateController = newRateController(minWriteGrowth)
	return s
}

// SubmitJob queues job. Jobs of one class start in order, and several may run at once.
func (s *Scheduler) SubmitJob(job Job) {
	queue := &s.queues[job.Class]
	if len(queue.jobs) == 0 {
		// An idle class saves no share, and waits for the limiters before it uses its guarantee.
		queue.virtualTime = max(queue.virtualTime, s.virtualTime)
		wait := time.Duration((1 - queue.pressure) * (1 - queue.pressure) * float64(controlInterval))
		queue.guaranteedTime = max(queue.guaranteedTime, s.loop.Now()+wait)
	}
	queue.jobs = append(queue.jobs, job)
	s.dispatchJobs()
}

// GetWALDelay returns how long the next WAL write should wait. It is 0 unless the disk has stalled
// or serves a backfill.
func (s *Scheduler) GetWALDelay() time.Duration { return s.spacing.getDelay(s.loop.Now()) }

// ObserveWALStart is called when a WAL write starts. One runs at a time.
func (s *Scheduler) ObserveWALStart() {
	s.walStartTime = s.loop.Now()
	var minPeriod time.Duration
	if backfill := &s.queues[BackfillWrite]; !backfill.isUnpaced && len(backfill.jobs)+backfill.runningCount > 0 {
		// Each WAL write is padded to vfs.Alignment, so fewer of them leave more bytes to the backfill.
		minPeriod = s.detector.getDelayBudget() / 4
	}
	if s.queues[BackfillRead].runningCount > 0 {
		// Back-to-back WAL writes would fill a single queue, and each small read of a job would wait for one of them.
		minPeriod = max(minPeriod, 2*min(s.detector.serviceTime, s.detector.getDelayBudget()))
	}
	s.spacing.recordStart(s.walStartTime, minPeriod)
}

// ObserveWALDone is called when that write has finished after duration.
func (s *Scheduler) ObserveWALDone(usage vfs.Usage, duration time.Duration) {
	s.finishedWALStartTime, s.walStartTime = s.walStartTime, 0
	s.status.WALUsage.Add(usage)
	s.detector.recordWrite(duration)
	s.longestWALWrite = max(s.longestWALWrite, duration)
	s.limiters[write].walBytes += usage.WrittenBytes
	s.limiters[write].chargeBytes(s.loop.Now(), usage.WrittenBytes)
	s.dispatchJobs()
}

// ObserveWALCompression takes the bytes that compression removed from a WAL write. They are input of the flush too.
func (s *Scheduler) ObserveWALCompression(savedBytes int) {
	s.limiters[write].savedBytes += int64(savedBytes)
}

// ObserveLoad is called in each tick. Deferrable classes yield while appends wait for admission.
func (s *Scheduler) ObserveLoad(current load.Load) {
	s.load, s.detector.budget = current, current.GetDiskBudget()
	if current.IsSaturated() {
		s.yieldEndTime = s.loop.Now() + controlInterval
	}
}

// SetPressure tells how close a class's backlog is to refusing appends, from 0 to 1.
func (s *Scheduler) SetPressure(class Class, pressure float64) {
	s.queues[class].pressure = min(max(pressure, 0), 1)
}

// GetLatencyTarget returns the target that the WAL is held to, which redundancy raises.
func (s *Scheduler) GetLatencyTarget() time.Duration { return s.detector.budget.Target }

// DisablePacing makes the jobs of class start at once. It serves the comparisons of catchup.Options.
func (s *Scheduler) DisablePacing(class Class) { s.queues[class].isUnpaced = true }

// GetWindowBytes returns how many bytes may be in progress in the direction of class. A larger job
// runs alone and delays the WAL by more than the budget.
func (s *Scheduler) GetWindowBytes(class Class) int64 {
	if s.queues[class].isUnpaced {
		return math.MaxInt32
	}
	return s.limiters[classProperties[class].direction].getWindowBytes(s.detector.getDelayBudget())
}

// GetSyncBytes returns the charge for one sync: the bytes that could be written in its time. A job that
// syncs adds it to EstimatedBytes.
func (s *Scheduler) GetSyncBytes() int {
	syncTime := min(s.detector.serviceTime, s.detector.getDelayBudget()/2)
	return min(int(s.limiters[write].rate*syncTime.Seconds()), maxSyncBytes)
}

// GetStatus returns the current figures.
func (s *Scheduler) GetStatus() Status {
	status := s.status
	status.ReadBytesPerSecond, status.WriteBytesPerSecond = s.limiters[read].getTotalRate(), s.limiters[write].getTotalRate()
	status.WALBaseline, status.WALSpacing = s.detector.getUsualDuration(), s.spacing.period
	return status
}

// isStarved reports that work which a replica or a client waits for is queued behind a rate near its floor.
// The other classes have pressure for that case, or no deadline.
func (s *Scheduler) isStarved() bool {
	for _, class := range [...]Class{BackfillRead, BackfillWrite, ColdRead} {
		queue := &s.queues[class]
		if len(queue.jobs)+queue.runningCount > 0 && s.limiters[classProperties[class].direction].isNearFloor() {
			return true
		}
	}
	return false
}

func (s *Scheduler) updateAllowance(now, elapsed, longestWALWrite time.Duration) {
	s.ambient.recordStarvation(elapsed, s.isStarved())
	s.ambient.recordDelay(now, longestWALWrite, s.detector.budget.Stall)
	for index := range s.limiters {
		s.limiters[index].extraRate, s.limiters[index].extraWindowBytes = s.ambient.getAllowance(now)
	}
}

func (s *Scheduler) finishInterval(now time.Duration) {
	var samples [directionCount]rateSample
	for index := range s.limiters {
		samples[index] = s.limiters[index].finishInterval(now - s.intervalStart)
	}
	for class := range ClassCount {
		if len(s.queues[class].jobs) > 0 {
			samples[classProperties[class].direction].hasBacklog = true
		}
	}
	longestWALWrite := s.longestWALWrite
	s.intervalStart, s.longestWALWrite = now, 0
	s.updateAllowance(now, samples[write].duration, longestWALWrite)
	samples[write].flushPressure = s.queues[Flush].pressure
	isLightLoad := true
	for index, sample := range samples {
		if s.limiters[index].isLoaded(sample) {
			isLightLoad = false
		}
	}
	result := s.detector.classifyInterval(now, longestWALWrite, isLightLoad)
	if result.stall > 0 {
		s.status.StallCount++
	}
	s.spacing.adjustPeriod(samples[write].duration, result, s.load.Budget.Disk/2)
	for index, sample := range samples {
		sample.verdict, sample.growthFactor = result, s.load.GetDiskFactor()
		s.limiters[index].updateRate(now, sample)
	}
}
