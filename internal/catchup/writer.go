package catchup

import (
	"errors"
	"slices"
	"time"

	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// maxWriteBytes is the largest job. Each waits for a turn of the loop, which would limit a fast disk.
const maxWriteBytes = 4 << 20

// writer is the received blocks of one group on their way to its store. One write runs at a time, so that segments are
// written in offset order. Syncs run beside the writes.
type writer struct {
	unwritten []segment.Block // includes those of the running job
	isWriting bool
	// unsyncedBytes were written after the last request for a sync.
	unsyncedBytes int64
	isSyncing     bool
	retryTime     time.Duration // before which no stream opens
}

func (w *writer) isIdle() bool {
	return !w.isWriting && len(w.unwritten) == 0 && w.unsyncedBytes == 0 && !w.isSyncing
}

// writeBlocks starts the next write of b, or the sync that follows its last one.
func (r *receiver) writeBlocks(b *backfill) {
	if b.isWriting || b.isIdle() {
		return
	}
	replica := r.host.GetReplica(b.group)
	if replica == nil {
		r.discardBlocks(b)
		b.unsyncedBytes = 0
		return
	}
	if len(b.unwritten) > 0 {
		r.submitWrite(b, replica)
	} else if b.stream == nil {
		r.startSync(b, replica)
	}
}

func (r *receiver) startSync(b *backfill, replica Replica) {
	if b.unsyncedBytes == 0 || b.isSyncing {
		return
	}
	b.unsyncedBytes, b.isSyncing = 0, true
	replica.SyncStore(func(err error) {
		b.isSyncing = false
		r.finishWrite(b, err)
	})
}

// syncStreams syncs the stores of all running streams together, so that a crash repeats about half of the cap at most.
func (r *receiver) syncStreams() {
	var totalBytes int64
	for _, b := range r.running {
		totalBytes += b.unsyncedBytes
	}
	if totalBytes < r.window.maxBytes/2 {
		return
	}
	for _, b := range r.running {
		if replica := r.host.GetReplica(b.group); replica != nil {
			r.startSync(b, replica)
		}
	}
}

func (r *receiver) submitWrite(b *backfill, replica Replica) {
	maxJobBytes := min(b.disk.GetWindowBytes(iosched.BackfillWrite)/int64(min(max(len(r.running), 1), 2)), maxWriteBytes)
	var count int
	var bytes int64
	for count < len(b.unwritten) && (count == 0 || bytes+int64(len(b.unwritten[count].Encoded)) <= max(maxJobBytes, minChunkBytes)) {
		bytes += int64(len(b.unwritten[count].Encoded))
		count++
	}
	store, blocks := replica.AcquireStore(), slices.Clone(b.unwritten[:count])
	b.isWriting = true
	var err error
	b.disk.SubmitJob(iosched.Job{
		Class:          iosched.BackfillWrite,
		EstimatedBytes: int(bytes),
		Run: func() (usage vfs.Usage) {
			usage, err = store.Write(blocks)
			return usage
		},
		Done: func() {
			replica.ReleaseStore()
			b.isWriting = false
			b.unwritten = slices.Delete(b.unwritten, 0, count)
			r.countUnwrittenBytes(b, -bytes)
			b.unsyncedBytes += bytes
			r.syncStreams()
			if err != nil {
				r.discardBlocks(b)
			}
			r.finishWrite(b, err)
		},
	})
}

// finishWrite follows a write or a sync. After a failed sync, the blocks that it lost are a gap again.
func (r *receiver) finishWrite(b *backfill, err error) {
	if err != nil {
		r.logger.Warn("backfill write failed", "group", b.group, "error", err)
		b.retryTime = r.loop.Now() + retryDelay
	}
	if errors.Is(err, segment.ErrDigestMismatch) {
		r.recordSourceSpeed(b.lastSource, 0, retryDelay) // so that another source is tried
	}
	r.writeBlocks(b)
	if err != nil || b.isIdle() {
		r.refreshBackfill(b)
		r.startStreams()
	} else {
		r.sendRequests()
	}
}

func (r *receiver) discardBlocks(b *backfill) {
	r.countUnwrittenBytes(b, -getEncodedBytes(b.unwritten))
	b.unwritten = nil
}
