package replica

import (
	"bytes"
	"slices"
	"sort"

	"pacelog/internal/batch"
	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/wal"
	"pacelog/internal/wire"
)

// recentBatches is the committed batches in memory, in offset order. A batch stays until it is durable in
// a segment, so its size is bounded by the WAL's. It also serves tailing consumers.
type recentBatches struct {
	batches []recentBatch
	ranges  []segment.Range // what batches covers; a checkpoint leaves a hole
	bytes   int
	// batches[:flushedCount] have been handed to the store.
	flushedCount   int
	unflushedBytes int
	optionalBytes  int
	totalBytes     int64 // ever added
	totalRecords   int64
}

// recentBatch repeats the offsets of its header, which is unlikely to be in the CPU's cache.
type recentBatch struct {
	segment.Batch
	start, end int64
	isOptional bool // see diskless.go
}

func (b *recentBatches) add(added segment.Batch) {
	start, end := added.Data.GetBaseOffset(), added.Data.GetNextOffset()
	if count := len(b.ranges); count > 0 && b.ranges[count-1].End == start {
		b.ranges[count-1].End = end
	} else {
		b.ranges = append(b.ranges, segment.Range{Start: start, End: end})
	}
	b.batches = append(b.batches, recentBatch{Batch: added, start: start, end: end})
	b.bytes += len(added.Data)
	b.unflushedBytes += len(added.Data)
	b.totalBytes += int64(len(added.Data))
	b.totalRecords += end - start
}

// isCovered reports whether the part of the batch from logStart on lies within ranges, or need not be stored.
func (b *recentBatch) isCovered(ranges []segment.Range, logStart int64) bool {
	return b.isOptional || findRangeEnd(ranges, max(b.start, logStart)) >= b.end
}

func (b *recentBatches) encodeUnsynced(w *wire.Writer, durable []segment.Range, logStart int64) {
	for _, current := range b.batches {
		if !current.isCovered(durable, logStart) {
			w.PutBool(true)
			w.PutInt(current.AppendTime)
			w.PutUint(current.DigestBefore)
			w.PutBytes(current.Data)
		}
	}
	w.PutBool(false)
}

func (b *recentBatches) decode(r *wire.Reader) {
	for r.GetBool() {
		decoded := segment.Batch{AppendTime: r.GetInt(), DigestBefore: r.GetUint(), Data: r.GetBytes()}
		if len(decoded.Data) < batch.HeaderBytes {
			r.Fail()
			return
		}
		b.add(decoded)
	}
}

// GetRecentBytes returns the size of the committed batches in memory.
func (r *Replica) GetRecentBytes() int { return r.recent.bytes }

// GetUnflushedBytes returns the size of the batches that TakeUnflushed has not passed.
func (r *Replica) GetUnflushedBytes() int { return r.recent.unflushedBytes }

// GetAppliedBytes returns the size of all batches applied since the process started.
func (r *Replica) GetAppliedBytes() int64 { return r.recent.totalBytes }

// GetAppliedRecordCount returns the number of records applied since the process started.
func (r *Replica) GetAppliedRecordCount() int64 { return r.recent.totalRecords }

// CountUnsyncedBytes returns the size of the batches that only the WAL keeps durable. It stops counting above limit.
func (r *Replica) CountUnsyncedBytes(limit int) int {
	size := 0
	for _, current := range slices.Backward(r.recent.batches) {
		if !current.isCovered(r.localCoverage.coverage.Durable, r.state.LogStart) {
			if size += len(current.Data); size > limit {
				break
			}
		}
	}
	return size
}

// IsSyncedBelow reports whether every batch in memory that starts below offset is durable in the store.
func (r *Replica) IsSyncedBelow(offset int64) bool {
	return !slices.ContainsFunc(r.recent.batches, func(current recentBatch) bool {
		return current.start < offset && !current.isCovered(r.localCoverage.coverage.Durable, r.state.LogStart)
	})
}

// SkipWritten passes the next batches that the store holds already, so that they do not count as unflushed.
func (r *Replica) SkipWritten() {
	b := &r.recent
	for ; b.flushedCount < len(b.batches) && b.batches[b.flushedCount].isCovered(r.localCoverage.coverage.Written, r.state.LogStart); b.flushedCount++ {
		b.unflushedBytes -= len(b.batches[b.flushedCount].Data)
	}
}

// TakeUnflushed returns about maxBytes of the next batches that the store lacks, for the caller to write. It stops
// at a batch that was saved after the WAL write maxSequence.
func (r *Replica) TakeUnflushed(maxBytes int, maxSequence uint64) []segment.Batch {
	b := &r.recent
	var taken []segment.Batch
	if count := len(b.batches) - b.flushedCount; count > 0 {
		meanBytes := b.unflushedBytes / count
		taken = slices.Grow(taken, min(count, maxBytes/meanBytes+1))
	}
	for size := 0; b.flushedCount < len(b.batches) && size < maxBytes; b.flushedCount++ {
		current := &b.batches[b.flushedCount]
		if current.Location.Sequence > maxSequence {
			break
		}
		b.unflushedBytes -= len(current.Data)
		if !current.isCovered(r.localCoverage.coverage.Written, r.state.LogStart) {
			taken = append(taken, current.Batch)
			size += len(current.Data)
		}
		current.Columnar = nil // the cache's budget does not count it
	}
	return taken
}

// GetUnflushedSequence returns the WAL write of the batch at which TakeUnflushed continues, or 0.
func (r *Replica) GetUnflushedSequence() uint64 {
	if b := &r.recent; b.flushedCount < len(b.batches) {
		return b.batches[b.flushedCount].Location.Sequence
	}
	return 0
}

// getBatchLocation relies on a batch being the end of its entry's data.
func getBatchLocation(entry *raft.Entry) wal.Location { return wal.Location(entry.Saved) }

// HandleLateSave implements raft.StateMachine.
func (r *Replica) HandleLateSave(entry *raft.Entry) {
	data := GetBatch(entry)
	if data == nil {
		return
	}
	if batches := r.recent.getFrom(data.GetBaseOffset()); len(batches) > 0 && batches[0].start == data.GetBaseOffset() {
		batches[0].Location = getBatchLocation(entry)
	}
}

// RewindFlush makes TakeUnflushed offer every batch that the store lacks again, after a failed write.
func (r *Replica) RewindFlush() { r.recent.flushedCount, r.recent.unflushedBytes = 0, r.recent.bytes }

// TrimRecent drops the oldest batches below offset that are durable in segments, which opens no gap.
func (r *Replica) TrimRecent(offset int64) { r.dropCovered(offset, r.localCoverage.coverage.Durable) }

// TrimRecentBytes is TrimRecent for the oldest batches that fit in maxBytes.
func (r *Replica) TrimRecentBytes(maxBytes int) {
	var offset int64
	for _, current := range r.recent.batches {
		if maxBytes -= len(current.Data); maxBytes < 0 {
			break
		}
		offset = current.end
	}
	r.TrimRecent(offset)
}

// DropSyncedBatches is TrimRecent for a replay, which knows from the WAL that the store holds all below offset.
func (r *Replica) DropSyncedBatches(offset int64) {
	r.dropCovered(offset, []segment.Range{{End: offset}})
	r.localCoverage.isStale = true
}

func (r *Replica) dropCovered(offset int64, durable []segment.Range) {
	b := &r.recent
	count := 0
	for ; count < len(b.batches); count++ {
		current := &b.batches[count]
		if current.start >= offset || current.isOptional || !current.isCovered(durable, r.state.LogStart) {
			break
		}
		b.bytes -= len(current.Data)
		if count >= b.flushedCount {
			b.unflushedBytes -= len(current.Data)
		}
	}
	if count == 0 {
		return
	}
	b.ranges = segment.SubtractRanges(b.ranges, []segment.Range{{End: b.batches[count-1].end}})
	clear(b.batches[:count])
	if b.batches, b.flushedCount = b.batches[count:], max(0, b.flushedCount-count); len(b.batches) == 0 {
		b.batches = nil
	}
}

// DetachRecent copies the batches in memory, so that a quiet group's few batches do not keep alive the
// large network buffers in which they arrived.
func (r *Replica) DetachRecent() {
	r.recent.batches = slices.Clone(r.recent.batches)
	for i := range r.recent.batches {
		r.recent.batches[i].Data = bytes.Clone(r.recent.batches[i].Data)
	}
}

func (b *recentBatches) getFrom(offset int64) []recentBatch {
	if count := len(b.batches); count == 0 || b.batches[count-1].end <= offset {
		return nil // where most tailing consumers are
	}
	return b.batches[sort.Search(len(b.batches), func(i int) bool { return b.batches[i].end > offset }):]
}

// GetRecentAppendTime returns when the first batch in memory at or after offset was appended, or 0.
func (r *Replica) GetRecentAppendTime(offset int64) int64 {
	if batches := r.recent.getFrom(offset); len(batches) > 0 {
		return batches[0].AppendTime
	}
	return 0
}

// VisitRecent calls visit for consecutive batches in memory, from the one that contains offset, until it
// returns false.
func (r *Replica) VisitRecent(offset int64, visit func(batch.Batch) bool) {
	r.VisitRecentRanges(offset, func(data batch.Batch, _ segment.Range) bool { return visit(data) })
}

// VisitRecentRanges is VisitRecent with the offsets of each batch, whose header is unlikely to be in the CPU's cache.
func (r *Replica) VisitRecentRanges(offset int64, visit func(batch.Batch, segment.Range) bool) {
	batches := r.recent.getFrom(offset)
	for index := range batches {
		current := &batches[index]
		if current.start > offset || !visit(current.Data, segment.Range{Start: current.start, End: current.end}) {
			return
		}
		offset = current.end
	}
}

// GetRecentStart returns the first offset of the batches in memory that reach the log end.
func (r *Replica) GetRecentStart() int64 {
	if count := len(r.recent.ranges); count > 0 && r.recent.ranges[count-1].End == r.state.NextOffset {
		return r.recent.ranges[count-1].Start
	}
	return r.state.NextOffset
}

// VisitRetained is VisitRecent for the batches that are in the store, or will be.
func (r *Replica) VisitRetained(offset int64, visit func(*segment.Batch) bool) {
	batches := r.recent.getFrom(offset)
	for index := range batches {
		if current := &batches[index]; current.start > offset || current.isOptional || !visit(&current.Batch) {
			return
		}
		offset = batches[index].end
	}
}
