// Package iosched divides the time of a node's disk between the WAL and all other work.
//
// A model (model.go) predicts each operation's device time from costs that it learns from completed ones. Jobs fill the
// time until the next WAL write (window.go), whose period follows from the cost of a sync (wal.go). Classes share that time
// by weight (dispatch.go). Late commits bound it (allowance.go), and appends
// give up latency only to work that lags (latency_demand.go).
// Behind a token bucket, writes also stay below its rate (throttle.go). See journal/device-time.md.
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
	// maxSyncBytes bounds GetSyncBytes, because the syncs of a fast device overlap.
	maxSyncBytes = 256 << 10
	// maxYieldingPressure is the pressure from which a class no longer yields, because admission would slow appends.
	maxYieldingPressure = load.BacklogThreshold
	// yieldDuration is how long deferrable classes yield after appends have waited for admission, or an awaited job was late.
	yieldDuration = 100 * time.Millisecond
	// loopDelayAverageCount is the number of ticks over which their delay is averaged.
	loopDelayAverageCount = 32
	activityTimeout       = time.Second
	// The least shares with which a backfill starts.
	backfillStartAllowance    = 0.6
	backfillStartLatencyShare = 0.4
	never                     = time.Duration(math.MaxInt64)
)

// Status is a snapshot for reports.
type Status struct {
	UsageByClass [ClassCount]vfs.Usage `json:"usage_by_class"`
	WALUsage     vfs.Usage             `json:"wal_usage"`
	// The measured bandwidth. A throttle lowers that of writes, which includes the WAL.
	ReadBytesPerSecond  float64 `json:"read_limit_bytes_per_second"`
	WriteBytesPerSecond float64 `json:"write_limit_bytes_per_second"`
	// WALBaseline is the duration of a WAL write without background work.
	WALBaseline time.Duration `json:"wal_baseline_ns"`
	// WALSpacing is the least time from the start of one WAL write to the next.
	WALSpacing time.Duration `json:"wal_spacing_ns"`
	// StallCount counts the stalls of the WAL that lowered the rate of writes.
	StallCount int64 `json:"stall_count"`
	// LatencyShare and Allowance are the parts of the latency target and of the device's time that late commits have left.
	LatencyShare float64 `json:"latency_share"`
	Allowance    float64 `json:"allowance"`
}

// Scheduler belongs to the loop.
type Scheduler struct {
	loop           loop.Loop
	queues         [ClassCount]classQueue
	model          model
	throttle       throttle
	wal            walState
	shared         sharedLateness
	wasBackfilling bool
	lateness       lateness
	latency        latencyShare
	demand         latencyDemand
	allowance      allowance
	status         Status

	load              load.Load
	meanLoopDelay     time.Duration
	budget            load.Budget // the disk's
	maxOperationBytes atomic.Int64

	runningJobs       []*runningJob // in the order of their starts
	runningCount      int           // of runningJobs that are not overdue
	pendingWriteCount int           // of the waiting and running jobs of classes that write
	// The running jobs that count in the window.
	queuedCount int
	queuedBytes int64
	queuedTime  time.Duration
	// recentRate is the moving average of the completed bytes per second, as of clockTime.
	recentRate float64
	clockTime  time.Duration

	virtualTime  float64       // of the job that started last
	yieldEndTime time.Duration // until when deferrable classes yield
	wakeupTime   time.Duration // of the earliest pending timer, or never
}

// New returns an idle scheduler.
func New(eventLoop loop.Loop) *Scheduler {
	s := &Scheduler{loop: eventLoop, model: model{device: initialDevice}, wakeupTime: never, clockTime: eventLoop.Now()}
	s.latency.share, s.demand.maxShare, s.allowance.share = initialLatencyShare, initialLatencyShare, 1
	s.updateWeights()
	s.ObserveLoad(load.Load{Budget: load.DivideTarget(defaultLatencyTarget)})
	return s
}

// SubmitJob queues job. Jobs of one class start in order, and several may run at once.
func (s *Scheduler) SubmitJob(job Job) {
	s.advanceClock(s.loop.Now())
	queue := &s.queues[job.Class]
	if len(queue.jobs) == 0 {
		queue.virtualTime = max(queue.virtualTime, s.virtualTime) // an idle class saves no share
	}
	if classProperties[job.Class].direction == write {
		s.pendingWriteCount++
	}
	job.submitTime = s.loop.Now()
	queue.jobs = append(queue.jobs, job)
	s.dispatchJobs()
}

// ObserveLoad is called in each tick. Deferrable classes yield while appends wait for admission.
func (s *Scheduler) ObserveLoad(current load.Load) {
	now := s.loop.Now()
	isBackfilling := s.IsClassActive(BackfillRead) || s.IsClassActive(BackfillWrite)
	if isBackfilling && !s.wasBackfilling {
		// What the load's own late commits have taken from the shares says nothing about the backfill.
		s.allowance.share, s.latency.share = max(s.allowance.share, backfillStartAllowance), max(s.latency.share, backfillStartLatencyShare)
	}
	s.wasBackfilling = isBackfilling
	excess, hasCommits := s.shared.combineExcess(now, s.lateness.getExcess(now, current.Commits, isBackfilling, s.getLatencyShare()), current.Commits.Total)
	s.demand.adjustMaxShare(min(now-s.latency.tickTime, maxObservedTime), s.hasDemand(now))
	s.latency.observeLateness(now, excess, hasCommits)
	s.allowance.observeLateness(now, excess)
	s.load, s.budget = current, current.GetDiskBudget()
	if current.Redundancy != load.Needed && s.throttle.limit > 0 && !s.throttle.isConfirmed {
		// A guess spares appends the stalls that would confirm it, but every group has a quorum without this node. On a busy
		// host most guesses are wrong, and each would hold the catch-up for over a second.
		s.throttle.forgetLimit()
	}
	s.meanLoopDelay += (min(current.LoopDelay, current.Budget.Target) - s.meanLoopDelay) / loopDelayAverageCount
	if current.IsSaturated() {
		s.yieldEndTime = now + yieldDuration
	}
	s.updateWeights()
	s.updateMaxOperationBytes()
	s.dispatchJobs()
}

// SetPressure tells how close a class's backlog is to refusing appends, from 0 to 1.
func (s *Scheduler) SetPressure(class Class, pressure float64) {
	if pressure = min(max(pressure, 0), 1); pressure != s.queues[class].pressure {
		s.queues[class].pressure = pressure
		s.updateWeights()
	}
}

// IsClassActive reports that a job of class has started within activityTimeout.
func (s *Scheduler) IsClassActive(class Class) bool {
	startTime := s.queues[class].startTime
	return startTime > 0 && s.loop.Now()-startTime < activityTimeout
}

// GetLatencyTarget returns the target that the WAL is held to, which redundancy raises.
func (s *Scheduler) GetLatencyTarget() time.Duration { return s.budget.Target }

// DisablePacing makes the jobs of class start at once. It serves the comparisons of catchup.Options.
func (s *Scheduler) DisablePacing(class Class) { s.queues[class].isUnpaced = true }

// GetDevice returns the measured costs. A confirmed throttle limits the bandwidth.
func (s *Scheduler) GetDevice() load.Device {
	device := s.model.device
	if s.throttle.isConfirmed {
		device.BytesPerSecond = min(device.BytesPerSecond, max(s.throttle.limit, s.throttle.getRate()))
	}
	return device
}

// GetSyncBytes returns the bytes that could be written in the time of one sync. A job that syncs adds it to EstimatedBytes.
func (s *Scheduler) GetSyncBytes() int {
	return min(int(s.GetDevice().BytesPerSecond*s.model.device.SyncTime.Seconds()), maxSyncBytes)
}

// GetStatus returns the current figures.
func (s *Scheduler) GetStatus() Status {
	status := s.status
	status.ReadBytesPerSecond, status.WriteBytesPerSecond = s.model.device.BytesPerSecond, s.GetDevice().BytesPerSecond
	status.WALBaseline, status.WALSpacing, status.StallCount = s.wal.meanTime+s.wal.ambientDelay, s.getWALPeriod(), s.throttle.cutCount
	status.LatencyShare, status.Allowance = s.getLatencyShare(), s.allowance.share
	return status
}
