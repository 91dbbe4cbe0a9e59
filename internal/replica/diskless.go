package replica

import (
	"slices"

	"pacelog/internal/storage/segment"
)

// A batch that has committed without a diskless leader is optional there: it serves reads from memory, but is
// written neither to the WAL nor to the store, and may be dropped. See raft.Group.SetDiskless.

// markIfOptional follows the application of the batch at index.
func (r *Replica) markIfOptional(index uint64) {
	if r.consensus == nil || !r.consensus.IsCopyOptional(index) {
		return
	}
	last := &r.recent.batches[len(r.recent.batches)-1]
	last.isOptional = true
	r.localCoverage.isStale = r.localCoverage.isStale || r.recent.optionalBytes == 0
	r.recent.optionalBytes += len(last.Data)
	r.bypass.skippedEnd = last.end
}

// GetOptionalBytes returns the size of the optional batches in memory.
func (r *Replica) GetOptionalBytes() int { return r.recent.optionalBytes }

// DropOptionalBatches turns the oldest optional batches below offset into a gap, until at most maxBytes remain.
func (r *Replica) DropOptionalBatches(offset int64, maxBytes int) {
	b := &r.recent
	if b.optionalBytes <= maxBytes {
		return
	}
	start := slices.IndexFunc(b.batches, func(current recentBatch) bool { return current.isOptional })
	end := start
	for ; b.optionalBytes > maxBytes && b.batches[end].isOptional && b.batches[end].start < offset; end++ {
		size := len(b.batches[end].Data)
		b.bytes -= size
		b.optionalBytes -= size
		if end >= b.flushedCount {
			b.unflushedBytes -= size
		}
	}
	if end == start {
		return
	}
	b.ranges = segment.SubtractRanges(b.ranges, []segment.Range{{Start: b.batches[start].start, End: b.batches[end-1].end}})
	b.flushedCount -= max(0, min(end, b.flushedCount)-start)
	b.batches = slices.Delete(b.batches, start, end)
	r.localCoverage.isStale = true
}

// KeepOptionalBatches makes all optional batches ordinary ones. The caller then syncs them to the store.
func (r *Replica) KeepOptionalBatches() {
	r.recent.optionalBytes = 0
	for i := range r.recent.batches {
		r.recent.batches[i].isOptional = false
	}
}
