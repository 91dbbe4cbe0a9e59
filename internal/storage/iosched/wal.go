package iosched

import (
	"time"

	"pacelog/internal/storage/vfs"
)

const (
	// The parts of the device's time that WAL syncs may take while jobs run: if only routine work does, if a replica or a client
	// waits for a read, and if the node itself catches up or has laggingPressure.
	routineSyncShare = 0.4
	awaitedSyncShare = 0.18
	laggingSyncShare = 0.1
	laggingPressure  = 0.08
	// maxPeriodShare of the latency target bounds the period, because the node does not see the commits that it delays as a follower.
	maxPeriodShare = 0.33
	// Late commits shorten the period only until syncs take maxSyncShare, or it is minPeriodShare of the target. Beyond that, they
	// would gain little and take the disk from all other work.
	maxSyncShare   = 0.3
	minPeriodShare = 0.2
	// minJobShare of a sync's time is left to jobs after each write, even if the writes alone miss the latency target.
	minJobShare = 0.125
	// walAverageCount is the number of writes over which their time is averaged.
	walAverageCount = 8
	// ambientStep is the relative change of the ambient delay per WAL write.
	ambientStep = 0.05
	// foreignDelaySlope makes all of the ambient delay count from 1.5 times Budget.Disk.
	foreignDelaySlope = 3
	// handoffCount is how often an operation waits for a processor: once for its thread, and once for the loop.
	handoffCount = 2
	// stallFactor times the ambient delay is rare unless the device has stalled.
	stallFactor = 4
)

// walState is what the scheduler knows of the WAL, which has one write at a time.
type walState struct {
	isWriting bool
	operation operation
	startTime time.Duration // of the latest write
	// finishedStartTime and endTime are those of the latest write that has completed.
	finishedStartTime, endTime time.Duration
	// meanTime is the device time of a write.
	meanTime time.Duration
	// ambientDelay is the median delay of a write that this node's I/O does not explain: waits for a processor, or for other programs' I/O.
	ambientDelay time.Duration
	// reservedUntil is how long jobs without pressure wait for the next write to start.
	reservedUntil time.Duration
	// heldTime is the period that preceded the latest write, if jobs were running.
	heldTime time.Duration
}

// getForeignDelay returns the part of the ambient delay that surely arises outside the device. Up to Budget.Disk it may be an
// error of the model, which a larger window would confirm, unless the loop's timers are late too.
func (s *Scheduler) getForeignDelay() time.Duration {
	inferred := min(foreignDelaySlope*max(s.wal.ambientDelay-s.load.Budget.Disk, 0), s.wal.ambientDelay)
	return max(inferred, s.getHandoffDelay())
}

// getHandoffDelay returns how long an operation waits for processors, by the delay of the loop's timers.
func (s *Scheduler) getHandoffDelay() time.Duration {
	return handoffCount * s.meanLoopDelay
}

// GetWALDelay returns how long the next WAL write should wait. The completion of a job can shorten that, because the WAL
// never waits for an idle device.
func (s *Scheduler) GetWALDelay() time.Duration {
	return max(s.wal.startTime+s.getWALPeriod()-s.loop.Now(), 0)
}

func (s *Scheduler) getWALPeriod() time.Duration {
	period := s.throttle.getWALPeriod(s.loop.Now(), s.load.Budget.Disk/2)
	if s.queuedCount > 0 {
		period = max(period, s.getNextWALTime()-s.wal.startTime)
	}
	return period
}

// getNextWALTime returns when the next WAL write may start while jobs fill the device.
func (s *Scheduler) getNextWALTime() time.Duration {
	// However late appends are, jobs have the device to themselves after each write.
	syncTime := s.model.device.SyncTime
	guaranteedTime := max(min(syncTime, scaleDuration(s.budget.Disk, overrunShare)), scaleDuration(syncTime, minJobShare))
	return max(s.wal.startTime+s.getBusyWALPeriod(), s.wal.endTime+guaranteedTime)
}

// getBusyWALPeriod returns the time from the start of one WAL write to the next while jobs fill the device. An append waits
// for at most that period, the jobs that overrun it, and the write.
func (s *Scheduler) getBusyWALPeriod() time.Duration {
	syncTime := s.model.device.SyncTime + s.model.device.RequestTime
	maxPeriod := min(scaleDuration(s.budget.Target, s.getLatencyShare())-s.getOverrunTime()-s.wal.meanTime,
		scaleDuration(s.load.Budget.Target, maxPeriodShare*s.load.GetDiskFactor()))
	maxPeriod = max(maxPeriod, min(scaleDuration(syncTime, 1/maxSyncShare), scaleDuration(s.budget.Target, minPeriodShare)))
	return min(scaleDuration(syncTime, s.load.GetDiskFactor()/s.getSyncShare()), maxPeriod)
}

// getSyncShare spends the appends' latency on fewer syncs only as far as other work needs the time.
func (s *Scheduler) getSyncShare() float64 {
	share := routineSyncShare
	for class := range ClassCount {
		switch queue := &s.queues[class]; {
		case len(queue.jobs)+queue.runningCount == 0:
		case queue.pressure >= laggingPressure || s.load.IsSaturated() || class == BackfillWrite:
			return laggingSyncShare
		case class.isAwaited():
			share = awaitedSyncShare
		}
	}
	return share
}

// hasUrgentWork reports an active class that does not wait for reservedUntil.
func (s *Scheduler) hasUrgentWork() bool {
	for class := range ClassCount {
		if s.queues[class].pressure >= maxYieldingPressure && s.IsClassActive(class) {
			return true
		}
	}
	return false
}

// ObserveWALStart is called when a WAL write starts.
func (s *Scheduler) ObserveWALStart() {
	now := s.loop.Now()
	s.wal.heldTime = min(s.getWALPeriod(), now-s.wal.startTime)
	s.wal.isWriting, s.wal.startTime, s.wal.reservedUntil = true, now, 0
	s.wal.operation = operation{isWAL: true}
	s.model.startOperation(now, &s.wal.operation)
}

// ObserveWALDone is called when that write has finished.
func (s *Scheduler) ObserveWALDone(usage vfs.Usage) {
	now, w := s.loop.Now(), &s.wal
	s.advanceClock(now)
	w.isWriting, w.finishedStartTime, w.endTime = false, w.startTime, now
	s.latency.observeWrite(now, w.heldTime+now-w.startTime-stallFactor*s.getForeignDelay(), s.budget.Target, w.heldTime > 0, s.wasBackfilling)
	w.meanTime += (getWork(usage).getTime(s.model.device) - w.meanTime) / walAverageCount
	s.status.WALUsage.Add(usage)
	s.throttle.chargeBytes(usage.WrittenBytes)
	delay := min(s.recordCompletion(now, &w.operation, usage), now-w.startTime)
	// The appends that arrived while this write waited for a long job must not wait for another one. An urgent class would
	// fill the window that the others leave, cause the next such wait, and so keep them out for good.
	waitTime := w.operation.completed.getTime(s.model.device) - getWork(usage).getTime(s.model.device)
	if waitTime > s.budget.Stall/2+stallFactor*s.getForeignDelay() && !s.load.IsSaturated() && !s.hasUrgentWork() {
		w.reservedUntil = now + s.load.Budget.Disk/4
	}
	if delay > s.budget.Disk+stallFactor*w.ambientDelay {
		s.throttle.observeStall(now, delay, delay > s.budget.Stall+stallFactor*w.ambientDelay && s.pendingWriteCount > 0)
	}
	step := scaleDuration(w.ambientDelay+s.budget.Disk/8, ambientStep)
	if delay < w.ambientDelay {
		step = -step
	}
	w.ambientDelay = min(max(w.ambientDelay+step, 0), 2*s.budget.Target)
	s.releaseOverdueReads()
	s.dispatchJobs()
}
