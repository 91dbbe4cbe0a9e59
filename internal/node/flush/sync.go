package flush

import (
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
)

// maxSyncCount bounds the replicas that write their batches for a sync at the same time.
const maxSyncCount = 16

// copyPressureFactor times the node's pressure is the multiple of the disk's budget that copies may take in addition.
const copyPressureFactor = 8

func (q *Flusher) hasSyncSlot() bool {
	return q.syncCount-q.writtenCount < q.scaleFlushSlots(maxSyncCount) && q.writtenCount < 2*maxBatchStoreCount
}

// admitBase keeps the bases of many replicas from forming one payload. The oldest pin that found no room goes
// first afterwards: replicas with large uncommitted tails could otherwise fill every write, and the WAL would only
// grow.
func (q *Flusher) admitBase(g *group.Group) bool {
	if q.Now() < q.blockedPinExpiry && g.Pin.Sequence > q.blockedPinSequence {
		return false
	}
	hasRoom := q.WAL.GetOpenBytes() < 2*q.Limits.WALQueueBytes
	q.blockedPinSequence, q.blockedPinExpiry = g.Pin.Sequence, 0
	if !hasRoom {
		q.blockedPinExpiry = q.Now() + 4*process.TickInterval
	}
	return hasRoom
}

// hasRoomForCopy spreads the copies of many quiet replicas over several ticks. Their pins become old at about the same
// time, and appends would wait for one long WAL write. The limit is half of the WAL's bytes plus the disk's budget.
func (q *Flusher) hasRoomForCopy() bool {
	diskBytes := q.Load.Device.BytesPerSecond * q.Load.Budget.Disk.Seconds() * (1 + copyPressureFactor*q.Health.GetHealth().Pressure)
	return float64(q.copiedBytes) <= diskBytes+q.WAL.GetRate()*process.TickInterval.Seconds()/2 || q.Disk.IsFull()
}

// copyForward releases the replica's earlier WAL records by a base that contains its unsynced batches.
func (q *Flusher) copyForward(g *group.Group) {
	openBytes := q.WAL.GetOpenBytes()
	g.TrimRecent(g.GetState().NextOffset)
	g.DetachRecent()
	g.SaveBase()
	q.copiedBytes += q.WAL.GetOpenBytes() - openBytes
}

// SyncEverything makes all committed batches durable in the store soon, and then releases the WAL.
func (q *Flusher) SyncEverything(g *group.Group) {
	f := getState(g)
	if f.needsSync || f.isSyncQueued || g.IsClosed || !q.Stores.HasOpenStore(g) || q.Now() < f.retryTime ||
		!q.admitBase(g) {
		return
	}
	if !q.hasSyncSlot() {
		f.isSyncQueued, q.syncWaiting = true, append(q.syncWaiting, g)
		g.CountQueuedSync()
		return
	}
	if len(f.writes) == 0 {
		// The store may have dropped a range that is still in memory.
		g.RewindFlush()
		g.SkipWritten()
		f.takenOffset = 0
	}
	g.SaveSyncBase()
	if q.isDeferred(g) {
		f.baseSequence = q.WAL.GetOpenSequence()
		q.WAL.AfterSync(func() { q.ScheduleFlush(g) })
	}
	f.needsSync, f.syncOffset, f.syncingBytes = true, g.GetState().NextOffset, g.GetAppliedBytes()
	f.isSnapshotDue = false
	q.syncCount++
	q.FlushEverything(g)
}

// IsSyncQueued reports that the replica waits for a slot, which will activate it. It needs no other work for its batches or its pin.
func (q *Flusher) IsSyncQueued(g *group.Group) bool { return getState(g).isSyncQueued }

// RequestNamedSnapshot starts one sync at the next tick, unless the named producers are saved. A backfill makes records
// durable without a sync of the flush, and a recovery from them needs their producers.
func (q *Flusher) RequestNamedSnapshot(g *group.Group) { getState(g).isSnapshotDue = true }

// StartSyncs gives the free slots to the replicas that have waited longest, and starts a batch that is due.
func (q *Flusher) StartSyncs() {
	for q.hasSyncSlot() && len(q.syncWaiting) > 0 {
		g := q.syncWaiting[0]
		q.syncWaiting, getState(g).isSyncQueued = q.syncWaiting[1:], false
		g.Activate()
		q.SyncEverything(g)
	}
	q.startSyncBatch()
}

// EndSync frees the replica's slot, unless its store is being synced. It also follows the closing of each replica.
func (q *Flusher) EndSync(g *group.Group) {
	if f := getState(g); f.needsSync && !f.isSyncing {
		f.needsSync = false
		q.syncCount--
	}
	if q.IsStopped() {
		q.startSyncBatch() // no tick will, and the waiting syncs keep their stores open
	}
}

func (q *Flusher) syncIfWritten(g *group.Group) {
	f := getState(g)
	if !f.needsSync || f.isSyncing || (f.takenOffset < f.syncOffset && g.GetUnflushedBytes() > 0) {
		return
	}
	if len(f.writes) > 0 && f.writes[0].startOffset < f.syncOffset {
		return
	}
	f.isSyncing = true
	q.writtenCount++
	q.SyncStore(g, func(err error) { q.finishSync(g, err) })
}

func (q *Flusher) finishSync(g *group.Group, err error) {
	f := getState(g)
	f.isSyncing = false
	q.writtenCount--
	q.EndSync(g)
	if err != nil {
		q.restartFlush(g, "sync", err)
	} else if !g.IsClosed {
		f.syncTime, f.syncedBytes = q.Now(), f.syncingBytes
		g.TrimRecent(f.cachedOffset)
		g.ActivateSyncBase()
	}
}
