package flush

import (
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
	"pacelog/internal/node/stores"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

const maxSyncCount = 16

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

// SyncEverything makes all committed batches durable in the store soon, and then releases the WAL.
func (q *Flusher) SyncEverything(g *group.Group) {
	f := getState(g)
	if f.needsSync || f.isSyncQueued || g.IsClosed || !q.Stores.HasOpenStore(g) || q.Now() < f.retryTime ||
		!q.admitBase(g) {
		return
	}
	if q.syncCount >= q.scaleFlushSlots(maxSyncCount) {
		f.isSyncQueued, q.syncWaiting = true, append(q.syncWaiting, g)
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

// RequestNamedSnapshot starts one sync at the next tick, unless the named producers are saved. A backfill makes records
// durable without a sync of the flush, and a recovery from them needs their producers.
func (q *Flusher) RequestNamedSnapshot(g *group.Group) { getState(g).isSnapshotDue = true }

// StartSyncs gives the free slots to the replicas that have waited longest.
func (q *Flusher) StartSyncs() {
	for q.syncCount < q.scaleFlushSlots(maxSyncCount) && len(q.syncWaiting) > 0 {
		g := q.syncWaiting[0]
		q.syncWaiting, getState(g).isSyncQueued = q.syncWaiting[1:], false
		q.SyncEverything(g)
	}
}

func (q *Flusher) EndSync(g *group.Group) {
	if f := getState(g); f.needsSync && !f.isSyncing {
		f.needsSync = false
		q.syncCount--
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
	var snapshot []byte
	var snapshotErr error
	snapshotVersion := g.GetNamedSnapshotVersion()
	if f.isSavingSnapshot = snapshotVersion != f.snapshotVersion; f.isSavingSnapshot {
		snapshot = g.EncodeNamedSnapshot()
	}
	q.runJob(g, q.isDeferred(g), q.Scheduler.GetSyncBytes()+len(snapshot), func(store *segment.Store) (usage vfs.Usage, err error) {
		if snapshot != nil { // A full disk must release its WAL even if the snapshot does not fit.
			usage, snapshotErr = stores.WriteNamedSnapshot(store.GetFS(), store.GetDirectory(), snapshot)
		}
		syncUsage, err := store.Sync()
		usage.Add(syncUsage)
		return usage, err
	}, func(err error) {
		f.isSyncing, f.isSavingSnapshot = false, false
		if snapshotErr == nil {
			f.snapshotVersion = snapshotVersion
		} else if !vfs.IsOutOfSpace(snapshotErr) {
			q.Logger.Warn("could not save the named producers; the next sync retries", "group", g.ID, "error", snapshotErr)
		}
		q.EndSync(g)
		if err != nil {
			q.restartFlush(g, "sync", err)
		} else if !g.IsClosed {
			f.syncTime, f.syncedBytes = q.Now(), f.syncingBytes
			g.TrimRecent(f.cachedOffset)
			g.ActivateSyncBase()
		}
		if snapshot != nil {
			q.ScheduleFlush(g)
		}
		q.StartSyncs()
	})
}
