package iosched

import "time"

const (
	// backfillTimeout is how long after its latest job a backfill counts as running. A source's reads pause while
	// the receiver's disk is busy.
	backfillTimeout = time.Second
	// minOperationBytes keeps small operations from exhausting a limit on their number.
	minOperationBytes = 64 << 10
	// backfillSyncDivisor is the inverse of the share of the device's time that WAL syncs should take.
	backfillSyncDivisor = 4
)

func (c Class) isBackfill() bool { return c == BackfillRead || c == BackfillWrite }

// NoteBackfill reports that a replica of a local group is being backfilled.
func (s *Scheduler) NoteBackfill() { s.backfillEndTime = s.loop.Now() + backfillTimeout }

func (s *Scheduler) isBackfillRunning() bool { return s.loop.Now() < s.backfillEndTime }

func (s *Scheduler) isDeviceSlow() bool {
	return s.controller.detector.serviceTime > s.controller.budget.Disk/backfillSyncDivisor
}

// isDiskNeededByBackfill includes a backfill's pauses only on a slow device, where other work would outlast them.
func (s *Scheduler) isDiskNeededByBackfill() bool {
	return s.queues[BackfillRead].hasPacedJobs() || s.queues[BackfillWrite].hasPacedJobs() ||
		s.isBackfillRunning() && s.isDeviceSlow()
}

// getBackfillWALPeriod returns the least time between the starts of WAL writes that the backfill jobs ask for.
func (s *Scheduler) getBackfillWALPeriod() (period time.Duration) {
	isWriting := s.queues[BackfillWrite].hasPacedJobs()
	if isWriting || s.queues[BackfillRead].hasPacedJobs() {
		// Back-to-back syncs would fill a single queue. Waiting for the next write costs an append no more than waiting
		// behind a job does.
		factor := s.load.GetDiskFactor()
		period = time.Duration(min(factor*backfillSyncDivisor*float64(s.controller.detector.serviceTime),
			(factor+0.5)*float64(s.load.Budget.Disk)))
	}
	if isWriting {
		// Each WAL write is padded to vfs.Alignment, so fewer of them leave more bytes to the backfill.
		period = max(period, s.controller.budget.Disk/4)
	}
	return period
}

// GetMaxOperationBytes is the limit for vfs.NewSplitFS, and may be called from any goroutine. A block or a step of a
// compaction can exceed the window of a slow disk several times.
func (s *Scheduler) GetMaxOperationBytes() int { return int(s.maxOperationBytes.Load()) }

func (s *Scheduler) updateMaxOperationBytes() {
	var byteCount int64
	// Behind a throttle the device is fast. On a saturated one, each operation would wait for a long WAL write.
	isCompacting := s.queues[Compaction].hasPacedJobs() &&
		max(s.queues[Compaction].pressure, s.queues[Flush].pressure) < maxYieldingPressure
	if s.isDeviceSlow() && !s.load.IsSaturated() && (isCompacting || s.isBackfillRunning()) {
		byteCount = max(max(s.GetWindowBytes(BackfillRead), s.GetWindowBytes(BackfillWrite))*2/3, minOperationBytes)
	}
	s.maxOperationBytes.Store(byteCount)
}
