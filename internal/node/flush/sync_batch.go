package flush

import (
	"slices"
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/node/stores"
	"pacelog/internal/replica"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

const (
	// maxBatchStoreCount bounds the threads that one batch blocks, and the size of the file system's journal commit.
	maxBatchStoreCount = 32
	// maxRunningBatchCount lets the other stores go on while a batch hangs in one file.
	maxRunningBatchCount = 4
	// Batches that are not full start this many times the device's sync time apart, and at most maxBatchInterval. One
	// takes two to eight flushes.
	batchIntervalFactor = 150
	maxBatchInterval    = 400 * time.Millisecond
	// The WAL grows by at most its target divided by batchIntervalDivisor between batches.
	batchIntervalDivisor = 12
)

// syncBatches lets the stores of many replicas share their syncs; see journal/shared-syncs.md.
type syncBatches struct {
	waiting      []storeSync
	runningCount int
	startTime    time.Duration // of the latest
}

// storeSync is one call of SyncStore.
type storeSync struct {
	group *group.Group
	store *segment.Store
	done  func(error)
}

// snapshotSave is the producers that a batch saves for one replica.
type snapshotSave struct {
	group     *group.Group
	version   replica.SnapshotVersion
	endOffset int64
}

// getNeededSnapshot returns the saved version if current differs from it only by removed batches that it already has.
// Retention removes some every second, but passes the end of a snapshot only once per turnover of the log.
func (f *groupState) getNeededSnapshot(current replica.SnapshotVersion) replica.SnapshotVersion {
	if current.Generation == f.snapshotVersion.Generation && current.RemovedEnd <= f.snapshotEnd {
		current.RemovedEnd = f.snapshotVersion.RemovedEnd
	}
	return current
}

// SyncStore makes durable what has been written to the replica's open store. It then calls done, also if the replica
// was closed.
func (q *Flusher) SyncStore(g *group.Group, done func(error)) {
	q.batches.waiting = append(q.batches.waiting, storeSync{g, q.Stores.AcquireStore(g), done})
	q.startSyncBatch()
}

// getBatchInterval returns how long a batch that is not full waits after the start of the previous one.
func getBatchInterval(syncTime time.Duration, walTargetBytes int64, walBytesPerSecond float64) time.Duration {
	walSeconds := float64(walTargetBytes) / batchIntervalDivisor / max(walBytesPerSecond, 1)
	return min(batchIntervalFactor*syncTime, time.Duration(min(walSeconds, maxBatchInterval.Seconds())*float64(time.Second)))
}

func (q *Flusher) isBatchDue() bool {
	b := &q.batches
	if len(b.waiting) == 0 || q.IsStopped() {
		return len(b.waiting) > 0
	}
	interval := getBatchInterval(q.Load.Device.SyncTime, q.Limits.WALTargetBytes, q.WAL.GetSteadyRate())
	if b.runningCount > 0 {
		interval = maxBatchInterval
	}
	return b.runningCount < maxRunningBatchCount && (len(b.waiting) >= maxBatchStoreCount || q.Now()-b.startTime >= interval)
}

// takeBatch removes the next members from the waiting syncs. A store is in one running batch at a time.
func (b *syncBatches) takeBatch() (members []storeSync) {
	var distinct []*segment.Store
	b.waiting = slices.DeleteFunc(b.waiting, func(waiting storeSync) bool {
		if f := getState(waiting.group); !f.isInBatch && len(distinct) < maxBatchStoreCount {
			f.isInBatch, distinct = true, append(distinct, waiting.store)
		} else if !slices.Contains(distinct, waiting.store) {
			return false
		}
		members = append(members, waiting)
		return true
	})
	return members
}

// encodeSnapshots returns the changed producers of the members whose flush is being synced.
func encodeSnapshots(members []storeSync) (saves []snapshotSave, files []vfs.SmallFile, byteCount int) {
	for _, member := range members {
		g, f := member.group, getState(member.group)
		version := g.GetNamedSnapshotVersion()
		if f.isSyncing && !f.isSavingSnapshot && !g.IsClosed && f.getNeededSnapshot(version) != f.snapshotVersion {
			file := stores.GetNamedSnapshotFile(member.store.GetDirectory(), g.EncodeNamedSnapshot())
			f.isSavingSnapshot, byteCount = true, byteCount+vfs.AlignUp(len(file.Content))
			saves, files = append(saves, snapshotSave{g, version, g.GetState().NextOffset}), append(files, file)
		}
	}
	return saves, files, byteCount
}

func (q *Flusher) startSyncBatch() {
	if !q.isBatchDue() {
		return
	}
	// Only the stores of one disk can share a sync.
	for members := q.batches.takeBatch(); len(members) > 0; {
		scheduler := q.Stores.GetScheduler(members[0].group, iosched.Flush)
		var sharing []storeSync
		var distinct []*segment.Store
		members = slices.DeleteFunc(members, func(member storeSync) bool {
			if q.Stores.GetScheduler(member.group, iosched.Flush) != scheduler {
				return false
			}
			if sharing = append(sharing, member); !slices.Contains(distinct, member.store) {
				distinct = append(distinct, member.store)
			}
			return true
		})
		q.syncStores(scheduler, sharing, distinct)
	}
}

func (q *Flusher) syncStores(scheduler *iosched.Scheduler, members []storeSync, distinct []*segment.Store) {
	q.batches.runningCount++
	q.batches.startTime = q.Now()
	saves, files, snapshotBytes := encodeSnapshots(members)
	var snapshotErrs, errs []error
	startJob(scheduler, q.WAL.IsRetaining(), iosched.Job{
		Class:          iosched.Flush,
		EstimatedBytes: scheduler.GetSyncBytes() + snapshotBytes + 2*vfs.Alignment*len(distinct),
		Run: func() (usage vfs.Usage) {
			// A full disk must release its WAL even if a snapshot does not fit.
			snapshotErrs = vfs.WriteSmallFiles(distinct[0].GetFS(), files)
			if usage, errs = segment.SyncStores(distinct); len(files) > 0 {
				usage.Add(vfs.Usage{WrittenBytes: int64(snapshotBytes), SyncCount: 2})
			}
			return usage
		},
		Done: func() {
			for index, save := range saves {
				q.finishSnapshotSave(save, snapshotErrs[index])
			}
			for _, member := range members {
				q.finishStoreSync(member, errs[slices.Index(distinct, member.store)])
			}
			q.batches.runningCount--
			for _, member := range members {
				getState(member.group).isInBatch = false
			}
			for _, save := range saves {
				q.ScheduleFlush(save.group)
			}
			q.StartSyncs()
		},
	})
}

func (q *Flusher) finishSnapshotSave(save snapshotSave, err error) {
	f := getState(save.group)
	if f.isSavingSnapshot = false; err == nil {
		f.snapshotVersion, f.snapshotEnd = save.version, save.endOffset
	} else if !vfs.IsOutOfSpace(err) {
		q.Logger.Warn("could not save the named producers; the next sync retries", "group", save.group.ID, "error", err)
	}
}

func (q *Flusher) finishStoreSync(member storeSync, err error) {
	if !member.group.IsClosed {
		q.Stores.RefreshFromStore(member.group)
	}
	member.done(err)
	q.Stores.ReleaseStore(member.group)
}
