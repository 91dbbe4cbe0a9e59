package flush

import (
	"slices"
	"time"

	"pacelog/internal/memory"
	"pacelog/internal/node/group"
	"pacelog/internal/node/stores"
	"pacelog/internal/replica"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

const (
	// maxEncodeCount bounds the compressions that run at once, and maxWriteCount those of one replica
	// that are not yet written.
	maxEncodeCount = 4
	maxWriteCount  = 6
	// minMergedWriteRate is the segmentWrites per second from which a job for each may be too slow.
	minMergedWriteRate = 50
	// flushQueueSeconds of WAL writes that wait for their segments are a full backlog.
	flushQueueSeconds = 2
	// cacheRetention is how long batches stay in memory for tailing consumers, as far as Limits.CachedBytes allows.
	cacheRetention = 250 * time.Millisecond
)

// segmentWrite is about Limits.FlushBytes of batches. Several are compressed in parallel and written in order.
type segmentWrite struct {
	blocks           []segment.Block
	isEncoded        bool
	startOffset      int64
	rawBytes         int
	hasReferences    bool
	retainedFiles    []int // that the references may name
	predatesDeferral bool
}

// groupState moves one replica's committed batches from memory to its store: compress, write, sync, and
// then release the WAL.
type groupState struct {
	writes       []*segmentWrite
	isQueued     bool
	isSyncQueued bool
	isRequested  bool
	isWriting    bool
	isSyncing    bool
	// Everything below targetOffset is written even if it is less than FlushBytes. takenOffset is how far
	// writes have been formed.
	targetOffset int64
	takenOffset  int64
	// needsSync asks for a sync once everything below syncOffset is written.
	needsSync  bool
	syncOffset int64
	retryTime  time.Duration
	syncTime   time.Duration
	isSynced   bool // no sync had anything to do at the last TickFlush
	// reservedSyncTime is the latest that isAgedSyncDue has assigned to the replica.
	reservedSyncTime time.Duration
	// The replica's applied bytes when the current sync began, and when the last successful one did.
	syncingBytes, syncedBytes int64
	// usesReferences describes the last write. baseSequence is the WAL write that a deferred sync waits for.
	usesReferences bool
	baseSequence   uint64
	isInBatch      bool // a running batch of syncs has the store

	// snapshotVersion is that of the saved producers. Writes wait during a sync with isSavingSnapshot, which would
	// otherwise make later appends durable too.
	snapshotVersion  replica.SnapshotVersion
	snapshotEnd      int64 // the log end at which they were saved
	isSavingSnapshot bool
	isSnapshotDue    bool
	removedEnd       int64 // of the snapshot version at the previous tick

	cachedOffset, markOffset int64
	markTime                 time.Duration
	// The log end and the maximum lag at the last call of WAL.RequestErasure.
	erasureOffset, erasureLagMillis int64
}

// ResetFlushBacklog precedes the calls of TickFlush for all active replicas, which add up queuedBytes and unsynced.
func (q *Flusher) ResetFlushBacklog() {
	idle := q.Groups.GetIdleTotals()
	candidateBytes := idle.UnsyncedBytes - idle.SyncQueuedBytes
	q.queuedBytes, q.unsynced = 0, unsyncedMemory{
		totalBytes: idle.UnsyncedBytes, candidateBytes: candidateBytes, quietBytes: candidateBytes, rebaseBytes: idle.RebaseBytes,
		candidates: q.unsynced.candidates[:0],
	}
	q.copiedBytes = 0
	locator := q.WAL.GetLocator()
	q.hasRetainedFiles.Store(q.WAL.IsRetaining() && len(locator.GetFiles().Numbers) > 0)
}

func (q *Flusher) TickFlush(g *group.Group) {
	f := getState(g)
	now := q.Now()
	if now-f.markTime >= cacheRetention {
		f.cachedOffset, f.markOffset, f.markTime = f.markOffset, g.GetState().NextOffset, now
		g.TrimRecent(f.cachedOffset)
	}
	if !f.usesReferences {
		q.queuedBytes += max(0, g.GetUnflushedBytes()-g.GetOptionalBytes()-q.Limits.FlushBytes)
	}
	for _, queued := range f.writes {
		if !queued.hasReferences {
			q.queuedBytes += queued.rawBytes
		}
	}
	snapshotVersion := f.getNeededSnapshot(g.GetNamedSnapshotVersion())
	wasSynced := f.isSynced // at the previous visit, which is long ago on a replica that was idle
	if f.isSynced = g.GetRecentBytes() == 0 && f.snapshotVersion == snapshotVersion; f.isSynced || wasSynced {
		f.syncTime = now
	}
	f.isSnapshotDue = (f.isSnapshotDue || f.removedEnd != snapshotVersion.RemovedEnd) && f.snapshotVersion != snapshotVersion
	f.removedEnd = snapshotVersion.RemovedEnd
	isPinOld, maxCopyBytes := g.IsPinOld(), q.Limits.CopyBytes
	if hasErasureDeadline(g) {
		maxCopyBytes = 0 // a copy in a later WAL file could be retained beyond the deadline
		q.requestErasure(g)
	}
	switch {
	case f.needsSync:
		q.ScheduleFlush(g)
	case isPinOld && g.CountUnsyncedBytes(maxCopyBytes) <= maxCopyBytes:
		if g.Pin.Sequence <= q.WAL.GetSyncedSequence() && q.hasRoomForCopy() && q.admitBase(g) {
			q.copyForward(g)
		}
	case isPinOld || f.isSnapshotDue || q.isAgedSyncDue(g):
		q.SyncEverything(g)
	}
	q.countUnsyncedMemory(g)
}

// GetFlushPressure returns the batches that wait for a segment write, as a share of flushQueueSeconds of
// the WAL's rate. It rises sooner and more smoothly than the WAL's size, which falls only with the last sync.
func (q *Flusher) GetFlushPressure() float64 {
	limit := min(max(q.WAL.GetRate()*flushQueueSeconds, float64(q.Limits.WALTargetBytes/2)),
		float64(q.Limits.WALLimitBytes/2)*q.WAL.GetBacklogScale())
	return min(1, float64(q.queuedBytes)/limit)
}

// scaleFlushSlots gives a lagging or deferred flush up to four times the slots. Each step of a job waits for a turn of the
// loop, so on a busy node the slots would limit the flush before the disk or the processors do.
func (q *Flusher) scaleFlushSlots(count int) int {
	if q.WAL.IsRetaining() {
		return 4 * count
	}
	return count + int(float64(count)*min(10*q.Health.GetHealth().Pressure, 3))
}

// FlushEverything writes all committed batches to the store soon.
func (q *Flusher) FlushEverything(g *group.Group) {
	getState(g).targetOffset = g.GetState().NextOffset
	q.ScheduleFlush(g)
}

func (q *Flusher) hasWriteToEncode(g *group.Group) bool {
	if q.isDeferred(g) {
		return q.hasReferencesToEncode(g)
	}
	f, unflushedBytes := getState(g), g.GetUnflushedBytes()
	return (unflushedBytes >= q.Limits.FlushBytes || (unflushedBytes > 0 && f.takenOffset < f.targetOffset)) &&
		len(f.writes) < q.scaleFlushSlots(maxWriteCount)
}

// ScheduleFlush starts whatever the replica's flush can do next.
func (q *Flusher) ScheduleFlush(g *group.Group) {
	f := getState(g)
	if g.IsClosed || !q.Stores.HasOpenStore(g) || q.Now() < f.retryTime {
		return
	}
	if !f.isQueued && q.hasWriteToEncode(g) {
		f.isQueued = true
		q.waiting = append(q.waiting, g)
		q.startEncodes()
	}
	q.startNextWrite(g)
	q.syncIfWritten(g)
}

func (q *Flusher) startEncodes() {
	for q.encodeCount < q.scaleFlushSlots(maxEncodeCount) && len(q.waiting) > 0 {
		g := q.waiting[0]
		q.waiting = q.waiting[1:]
		if !g.IsClosed && q.hasWriteToEncode(g) {
			q.encodeWrite(g)
		}
		getState(g).isQueued = !g.IsClosed && q.hasWriteToEncode(g)
		if getState(g).isQueued {
			q.waiting = append(q.waiting, g)
		}
	}
}

func (q *Flusher) encodeWrite(g *group.Group) {
	f := getState(g)
	locator := q.WAL.GetLocator()
	batches := q.takeBatches(g, &locator)
	if len(batches) == 0 {
		return
	}
	added := &segmentWrite{startOffset: batches[0].Data.GetBaseOffset(), hasReferences: f.usesReferences}
	added.predatesDeferral = !q.hasRetainedFiles.Load()
	if added.hasReferences {
		added.retainedFiles = locator.GetFiles().Numbers
	}
	for _, taken := range batches {
		added.rawBytes += len(taken.Data)
	}
	f.writes, f.takenOffset = append(f.writes, added), batches[len(batches)-1].Data.GetNextOffset()
	q.encodeCount++
	var blocks []segment.Block
	q.Loop.Go(func() {
		if added.hasReferences {
			blocks = q.Limits.Segments.EncodeReferences(batches, &locator)
		} else {
			memory.WaitForCollector(added.rawBytes / len(batches)) // a large batch outgrows the pooled buffers
			blocks = q.Limits.Segments.PrepareBlocks(batches, !q.Config.Experiments.DisableCompression)
		}
	}, func() {
		added.blocks, added.isEncoded = blocks, true
		q.output.addWrite(added)
		q.encodeCount--
		q.ScheduleFlush(g)
		q.startEncodes()
	})
}

func (p *segmentWrite) countEncodedBytes() (size int64) {
	for _, block := range p.blocks {
		size += int64(block.GetEncodedBytes())
	}
	return size
}

// mergeWrites joins the first writes as far as one job takes them whole. Each job waits for a turn of the
// loop, so single writes would limit a hot group's rate.
func (f *groupState) mergeWrites(maxBytes int64) {
	first := f.writes[0]
	for len(f.writes) > 1 && f.writes[1].isEncoded && !f.writes[1].hasReferences &&
		first.countEncodedBytes()+f.writes[1].countEncodedBytes() <= maxBytes {
		first.blocks, first.rawBytes = append(first.blocks, f.writes[1].blocks...), first.rawBytes+f.writes[1].rawBytes
		f.writes = slices.Delete(f.writes, 1, 2)
	}
}

func (q *Flusher) startNextWrite(g *group.Group) {
	f := getState(g)
	if f.isWriting || f.isSavingSnapshot || len(f.writes) == 0 || !f.writes[0].isEncoded {
		return
	}
	f.isWriting = true
	scheduler := q.Stores.GetScheduler(g, iosched.Flush)
	windowBytes := scheduler.GetWindowBytes(iosched.Flush)
	if q.WAL.GetRate() > float64(minMergedWriteRate*q.Limits.FlushBytes) {
		f.mergeWrites(windowBytes)
	}
	// On a slow disk, a whole segmentWrite would delay the WAL for too long.
	first, count, size := f.writes[0], 0, 0
	for _, block := range first.blocks {
		if count > 0 && int64(size+block.GetEncodedBytes()) > windowBytes {
			break
		}
		count, size = count+1, size+block.GetEncodedBytes()
	}
	blocks, isSkippable, isSkipped := first.blocks[:count], first.isWorthDeferring(), false
	job := q.Stores.NewStoreJob(g, iosched.Flush, size, func(store *segment.Store) (vfs.Usage, error) {
		if isSkipped = isSkippable && q.hasRetainedFiles.Load(); isSkipped {
			return vfs.Usage{}, nil
		}
		return store.Write(blocks)
	}, func(err error) {
		f.isWriting = false
		first.blocks = first.blocks[count:]
		if len(f.writes) > 0 && (len(first.blocks) == 0 || err != nil) {
			f.writes[0] = nil
			f.writes = f.writes[1:]
		}
		if err != nil {
			q.restartFlush(g, "write", err)
		} else if isSkipped {
			rewindFlush(g)
			g.SkipWritten()
		}
		q.ScheduleFlush(g)
	})
	startJob(scheduler, q.isDeferred(g) && first.isSmallBesideTheWAL(), job)
}

// restartFlush writes everything that the store lacks again, after a delay. Memory and the WAL still hold it.
func (q *Flusher) restartFlush(g *group.Group, operation string, err error) {
	q.Stores.NoteStoreError(g, operation, err)
	rewindFlush(g)
	getState(g).retryTime = q.Now() + stores.StoreRetryDelay
	q.EndSync(g)
}

// rewindFlush discards the writes that have not started, so that their batches are taken again.
func rewindFlush(g *group.Group) {
	f := getState(g)
	g.RewindFlush()
	f.takenOffset, f.writes = 0, f.writes[:min(len(f.writes), 1)]
	if !f.isWriting {
		f.writes = nil
	}
}
