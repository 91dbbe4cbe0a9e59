package walwriter

import (
	"time"

	"pacelog/internal/node/process"
	"pacelog/internal/storage/wal"
)

// walTargetSeconds of writes are kept, so a disk that sustains the rate replays them in under half that.
const walTargetSeconds = 4

// fullDiskFileCount bounds the target on a full disk, where the WAL must fit the files that it has. Otherwise it stays
// full, and refuses the checkpoints that announce the deletions.
const fullDiskFileCount = 4

// rebaseTargetFactor times the cost of a new base for each replica is the lowest target. A round of bases that copy batches could
// otherwise advance the log by the whole target, and make the next round due; see journal/many-busy-groups.md.
const rebaseTargetFactor = 3

// rebaseFadeTime is the time constant with which that target falls. Each sync lowers the cost, so a target that followed it
// would make further syncs due until every replica had synced, and the appends would get little of the disk meanwhile.
const rebaseFadeTime = 2 * time.Minute

// targetFadeTime is how long the target falls after a deferral.
const targetFadeTime = 10 * time.Second

// busyPeriod is the time over which GetBusyShare is averaged.
const busyPeriod = 400 * time.Millisecond

// GetTargetBytes returns how far behind the end of the WAL a base may lie. Large producer tables
// stretch it, so that bases stay a small part of what is written.
func (w *Writer) GetTargetBytes() int64 {
	target := w.Limits.WALTargetBytes
	switch {
	case w.IsRetaining():
		target = w.getDeferredTargetBytes()
	case w.CatchUp.IsReceiving() && !w.isDiskFull: // a full disk cannot add the files that this takes
		target += target / 2 // fewer segment syncs leave more disk time to the backfill
	case w.GetTickCount() > uint64(walTargetSeconds*time.Second/process.TickInterval): // until then the rate is unknown
		target = min(max(int64(w.getPositionRate())*walTargetSeconds, target/4), target)
	}
	target = max(target, w.getSecondBytes(), w.getFadingTargetBytes())
	if w.isDiskFull {
		return min(target, fullDiskFileCount*w.getFullDiskFileBytes()) + 2*w.baseBytes
	}
	return max(target, rebaseTargetFactor*w.fadingRebaseBytes) + 4*(w.baseBytes+w.stalledBytes)
}

// getFullDiskFileBytes is the size of a file, scaled down for a log that was created on a full disk with fewer files. One
// file does not count, because it is partly released.
func (w *Writer) getFullDiskFileBytes() int64 {
	const usualCount = wal.DefaultFileCount - 1
	return w.Limits.WALGeometry.FileBytes * int64(usualCount-w.missingFileCount) / usualCount
}

// getDeferredTargetBytes takes most of the memory for unsynced batches. All that a deferred flush costs is a base and a few
// small writes per replica and target.
func (w *Writer) getDeferredTargetBytes() int64 {
	return max(w.Limits.WALTargetBytes*3/2, w.GetUnsyncedTargetBytes()/4*3)
}

// getFadingTargetBytes lowers the target gradually after a deferral, or all replicas would write a base and sync at once.
func (w *Writer) getFadingTargetBytes() int64 {
	if w.deferredLiveBytes == 0 {
		return 0
	}
	return int64(float64(w.deferredLiveBytes) * (1 - (w.Now()-w.deferralTime).Seconds()/targetFadeTime.Seconds()))
}

// getSecondBytes returns a second of writes, as far as memory allows. Every replica syncs its segments once per target,
// and more often than that would limit a fast node.
func (w *Writer) getSecondBytes() int64 {
	return min(int64(w.getPositionRate()), w.Limits.MaxWALTargetBytes)
}

// GetBacklogScale returns by how much a fast node may exceed the Limits of its backlog, which would otherwise be shorter
// than the time that a flush takes. A deferred flush has a slow disk.
func (w *Writer) GetBacklogScale() float64 {
	if w.IsRetaining() || w.isDiskFull {
		return 1
	}
	return max(1, float64(w.peakSecondBytes)/float64(w.Limits.WALTargetBytes))
}

// GetPressure returns how close a lagging flush is to stopping appends, from 0 to 1.
func (w *Writer) GetPressure() float64 {
	excess := w.GetLiveBytes() - max(w.GetTargetBytes(), w.allowedBytes)
	room := w.Limits.WALLimitBytes - w.Limits.WALTargetBytes
	memoryPressure := float64(w.unsyncedBytes-w.GetUnsyncedTargetBytes()) / float64(w.ScaleLimit(room))
	if w.IsRetaining() {
		room -= w.Limits.WALTargetBytes / 2 // the larger target must not raise the limit
	}
	return min(1, max(0, float64(excess)/float64(room)/w.GetBacklogScale(), memoryPressure))
}

// CanSaveEntries reports whether the WAL has room for more data.
func (w *Writer) CanSaveEntries() bool {
	return w.GetQueuedBytes() < w.Limits.WALQueueBytes && w.writeError == nil && !w.isFull
}

// SampleRates runs first in each tick.
func (w *Writer) SampleRates() {
	if w.IsDue(time.Second, 0) {
		w.byteRate.Update(w.Now(), w.position)
	}
	if w.IsRetaining() {
		w.deferralTime, w.deferredLiveBytes = w.Now(), min(w.GetLiveBytes(), w.getDeferredTargetBytes())
	}
	w.recentRate.UpdateOverSecond(w.Now(), w.position)
	w.busyRate.UpdateOverPeriods(w.Now(), int64(w.busyTime), busyPeriod, busyPeriod)
	w.omitted.uncountedRate.UpdateOverSecond(w.Now(), w.omitted.uncounted)
}

// IsNodeStateDue reports that nodePin keeps too much of the log.
func (w *Writer) IsNodeStateDue() bool {
	isOld := w.position-w.nodePin.Position > w.GetTargetBytes()/2 || w.nodePin.Position < w.GetErasurePosition()
	return isOld && w.nodePin.Sequence <= w.syncedSequence
}

// UpdateLimits lets the next write release everything before oldestPin, and decides whether the log is full.
func (w *Writer) UpdateLimits(oldestPin Pin, unsyncedBytes int64, isDiskFull bool) {
	w.oldestPin, w.unsyncedBytes, w.isDiskFull = oldestPin, unsyncedBytes, isDiskFull
	w.allowedBytes = max(w.GetTargetBytes(), min(w.allowedBytes, w.GetLiveBytes()))
	w.peakSecondBytes = max(w.getSecondBytes(), min(w.peakSecondBytes, w.GetLiveBytes()))
	// On a full disk the WAL cannot grow, and needs room left for the records that release its files.
	isOutOfFiles := isDiskFull && w.freeBytes-int64(w.GetQueuedBytes()) < 2*w.getFullDiskFileBytes()
	w.isFull = w.GetPressure() >= 1 || isOutOfFiles
}

// SetRebaseBytes takes what the copies and syncs cost that a new base for each replica needs.
func (w *Writer) SetRebaseBytes(byteCount int64) {
	remainingShare := max(0, 1-(w.Now()-w.rebaseTime).Seconds()/rebaseFadeTime.Seconds())
	w.fadingRebaseBytes = max(byteCount, int64(float64(w.fadingRebaseBytes)*remainingShare))
	w.rebaseBytes, w.rebaseTime = byteCount, w.Now()
}

// MoveNodePin precedes a RecordNodeState.
func (w *Writer) MoveNodePin() { w.nodePin = w.GetOpenPin() }

func (w *Writer) AddBaseBytes(byteCount int64) { w.baseBytes += byteCount }

// AddStalledBytes counts entries that every base repeats for lack of a quorum. They stretch the target, or each
// such base would make the next one due.
func (w *Writer) AddStalledBytes(byteCount int64) { w.stalledBytes += byteCount }

// GetSteadyRate returns the bytes per second over about two seconds.
func (w *Writer) GetSteadyRate() float64 { return w.byteRate.PerSecond }

// GetRate returns the bytes per second, with entries counted as uncompressed.
func (w *Writer) GetRate() float64 { return w.getPositionRate() + w.omitted.uncountedRate.PerSecond }

// GetBusyShare returns the share of the recent time in which a write was at the disk.
func (w *Writer) GetBusyShare() float64 { return w.busyRate.PerSecond / float64(time.Second) }

func (w *Writer) getPositionRate() float64 { return max(w.byteRate.PerSecond, w.recentRate.PerSecond) }

func (w *Writer) GetLiveBytes() int64 { return w.position - w.oldestPin.Position }

// GetQueuedBytes counts entries as uncompressed, because they take that much memory.
func (w *Writer) GetQueuedBytes() int {
	return len(w.open.Buffer) + w.omitted.open + int(w.partBytes.Load()) + len(w.writing) + w.omitted.writing
}

func (w *Writer) GetOpenBytes() int { return len(w.open.Buffer) }

func (w *Writer) GetWritingBytes() int { return len(w.writing) }
