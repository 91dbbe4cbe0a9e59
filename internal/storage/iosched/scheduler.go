// Package iosched paces all disk work of a node other than the WAL, so that the WAL goes first.
//
// Reads and writes each have a byte rate, learned from the duration of WAL writes, and a window that
// follows from the rate. Classes share both by weight, and each has a guaranteed minimum.
package iosched

import (
	"math"
	"sync/atomic"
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
	loop       loop.Loop
	queues     [ClassCount]classQueue
	limiters   [directionCount]limiter
	controller controller
	status     Status

	load              load.Load
	backfillEndTime   time.Duration
	maxOperationBytes atomic.Int64

	virtualTime  float64 // of the job that started last
	runningCount int     // of runningJobs that are not overdue
	runningJobs  []*runningJob
	yieldEndTime time.Duration // until when deferrable classes yield to queued appends
	wakeupTime   time.Duration // of the earliest pending timer, or never

	walStartTime         time.Duration // of the running WAL write, or 0
	finishedWALStartTime time.Duration // of the previous one
	intervalStart        time.Duration
	longestWALWrite      time.Duration // in the current control interval
}

// New returns an idle scheduler.
func New(eventLoop loop.Loop) *Scheduler {
	s := &Scheduler{loop: eventLoop, controller: newController(), wakeupTime: never, intervalStart: eventLoop.Now()}
	s.ObserveLoad(load.Load{Budget: load.DivideTarget(defaultLatencyTarget)})
	for index := range s.limiters {
		s.limiters[index].limit = &s.controller.rates[index]
	}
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
func (s *Scheduler) GetWALDelay() time.Duration { return s.controller.spacing.getDelay(s.loop.Now()) }

// ObserveWALStart is called when a WAL write starts. One runs at a time.
func (s *Scheduler) ObserveWALStart() {
	s.walStartTime = s.loop.Now()
	s.controller.spacing.recordStart(s.walStartTime, s.getBackfillWALPeriod())
}

// ObserveWALDone is called when that write has finished after duration.
func (s *Scheduler) ObserveWALDone(usage vfs.Usage, duration time.Duration) {
	s.finishedWALStartTime, s.walStartTime = s.walStartTime, 0
	s.releaseOverdueReads()
	s.status.WALUsage.Add(usage)
	s.controller.detector.recordWrite(duration)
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
	s.load = current
	s.controller.observeLoad(current)
	if current.IsSaturated() {
		s.yieldEndTime = s.loop.Now() + controlInterval
	}
}

// SetPressure tells how close a class's backlog is to refusing appends, from 0 to 1.
func (s *Scheduler) SetPressure(class Class, pressure float64) {
	s.queues[class].pressure = min(max(pressure, 0), 1)
}

// GetLatencyTarget returns the target that the WAL is held to, which redundancy raises.
func (s *Scheduler) GetLatencyTarget() time.Duration { return s.controller.budget.Target }

// DisablePacing makes the jobs of class start at once. It serves the comparisons of catchup.Options.
func (s *Scheduler) DisablePacing(class Class) { s.queues[class].isUnpaced = true }

// GetWindowBytes returns how many bytes may be in progress in the direction of class. A larger job
// runs alone and delays the WAL by more than the budget.
func (s *Scheduler) GetWindowBytes(class Class) int64 {
	if s.queues[class].isUnpaced {
		return math.MaxInt32
	}
	return s.controller.getWindowBytes(classProperties[class].direction)
}

// GetSyncBytes returns the charge for one sync: the bytes that could be written in its time. A job that
// syncs adds it to EstimatedBytes.
func (s *Scheduler) GetSyncBytes() int {
	syncTime := min(s.controller.detector.serviceTime, s.controller.budget.Disk/2)
	return min(int(s.controller.rates[write].rate*syncTime.Seconds()), maxSyncBytes)
}

// GetStatus returns the current figures.
func (s *Scheduler) GetStatus() Status {
	status, c := s.status, &s.controller
	status.ReadBytesPerSecond, status.WriteBytesPerSecond = c.rates[read].rate, c.rates[write].rate
	status.WALBaseline, status.WALSpacing, status.StallCount = c.detector.getUsualDuration(), c.spacing.period, c.stallCount
	return status
}

func (s *Scheduler) finishInterval(now time.Duration) {
	measured := interval{longestWALWrite: s.longestWALWrite}
	for index := range s.limiters {
		measured.samples[index] = s.limiters[index].finishInterval(now - s.intervalStart)
	}
	for class := range ClassCount {
		queue, sample := &s.queues[class], &measured.samples[classProperties[class].direction]
		sample.hasBacklog = sample.hasBacklog || len(queue.jobs) > 0
		sample.isAwaited = sample.isAwaited || class.isAwaited() && queue.hasPacedJobs()
	}
	measured.samples[write].flushPressure = s.queues[Flush].pressure
	s.intervalStart, s.longestWALWrite = now, 0
	s.controller.adjustLimits(now, measured)
	s.limiters[write].forgiveDebt(now)
	s.updateMaxOperationBytes()
}
