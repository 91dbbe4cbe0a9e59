package catchup

import (
	"errors"
	"slices"
	"time"

	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// maxUnsyncedBytes bounds what one group repeats after a power loss.
const maxUnsyncedBytes = 8 << 20

// writer is the received blocks of one group on their way to its store. One job runs at a time, so
// that segments are written in offset order.
type writer struct {
	unwritten     []segment.Block // includes those of the running job
	unsyncedBytes int64
	isWriting     bool
	retryTime     time.Duration // before which no stream opens
}

func (w *writer) isIdle() bool { return !w.isWriting && len(w.unwritten) == 0 && w.unsyncedBytes == 0 }

// writeBlocks starts the next write of b. It syncs when the stream has ended, and often enough that all
// groups together lose at most half of the cap in a power loss.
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
	streamCount := int64(max(len(r.running), 1))
	maxJobBytes := min(r.disk.GetWindowBytes(iosched.BackfillWrite)/min(streamCount, 2), maxChunkBytes)
	var count int
	var bytes int64
	for count < len(b.unwritten) && (count == 0 || bytes+int64(len(b.unwritten[count].Encoded)) <= max(maxJobBytes, minChunkBytes)) {
		bytes += int64(len(b.unwritten[count].Encoded))
		count++
	}
	needsSync := (b.stream == nil && count == len(b.unwritten)) ||
		b.unsyncedBytes+bytes >= min(r.window.maxBytes/2/min(streamCount, maxStreamCount), maxUnsyncedBytes)
	if count == 0 && !needsSync {
		return
	}
	store, blocks := replica.AcquireStore(), slices.Clone(b.unwritten[:count])
	b.isWriting = true
	estimatedBytes := int(bytes)
	if needsSync {
		estimatedBytes += r.disk.GetSyncBytes()
	}
	var err error
	r.disk.SubmitJob(iosched.Job{
		Class:          iosched.BackfillWrite,
		EstimatedBytes: estimatedBytes,
		Run: func() (usage vfs.Usage) {
			usage, err = storeBlocks(store, blocks, needsSync)
			return usage
		},
		Done: func() {
			replica.ReleaseStore()
			b.isWriting = false
			b.unwritten = slices.Delete(b.unwritten, 0, count)
			r.unwrittenBytes -= bytes
			if b.unsyncedBytes += bytes; needsSync {
				b.unsyncedBytes = 0
			}
			r.finishWrite(b, err)
		},
	})
}

func storeBlocks(store *segment.Store, blocks []segment.Block, needsSync bool) (usage vfs.Usage, err error) {
	if len(blocks) > 0 {
		usage, err = store.Write(blocks)
	}
	if err != nil || !needsSync {
		return usage, err
	}
	syncUsage, err := store.Sync()
	usage.Add(syncUsage)
	return usage, err
}

func (r *receiver) finishWrite(b *backfill, err error) {
	if err != nil {
		r.logger.Warn("backfill write failed", "group", b.group, "error", err)
		r.discardBlocks(b)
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
	r.unwrittenBytes -= getEncodedBytes(b.unwritten)
	b.unwritten = nil
}
