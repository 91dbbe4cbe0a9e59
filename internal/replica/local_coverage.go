package replica

import (
	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
)

// localCoverage is what a replica holds of its committed log. Gaps are never stored: they are what neither
// memory nor the store covers, so a damaged segment becomes a gap by leaving the coverage.
type localCoverage struct {
	coverage *segment.Coverage // empty until the store is open
	gaps     []segment.Range
	isStale  bool

	// The applied point before the checkpoint that opened the first gap.
	indexBeforeGap  uint64
	offsetBeforeGap int64
}

func (r *Replica) noteCheckpointInstall() {
	if h := &r.localCoverage; r.consensus != nil && len(h.gaps) == 0 {
		h.indexBeforeGap, h.offsetBeforeGap = r.consensus.GetCommitIndex(), r.state.NextOffset
	}
	r.localCoverage.isStale = true
}

// NeedsRefresh reports whether the gaps may have changed for another reason than the store.
func (r *Replica) NeedsRefresh() bool { return r.localCoverage.isStale }

// RefreshGaps recomputes the gaps from the store's coverage, which is nil while the store is not open.
func (r *Replica) RefreshGaps(coverage *segment.Coverage) {
	h := &r.localCoverage
	if coverage != nil && coverage != h.coverage {
		h.coverage, h.isStale = coverage, true
	}
	if !h.isStale {
		return
	}
	h.isStale = false
	notInMemory := segment.SubtractRanges([]segment.Range{{Start: r.state.LogStart, End: r.state.NextOffset}}, r.recent.ranges)
	h.gaps = segment.SubtractRanges(notInMemory, h.coverage.Written)
	r.trimTermStarts()
	hasDurableRecords := len(segment.SubtractRanges(notInMemory, h.coverage.Durable)) == 0
	r.consensus.SetStatus(raft.Status{
		IsComplete:       hasDurableRecords && r.evicted.IsComplete() && !r.HasSkippedBatches(),
		CompactedThrough: max(h.coverage.CompactedThrough, r.state.LogStart),
		LogStart:         r.state.LogStart,
	})
}

// GetCoverage returns the store's coverage as of the last RefreshGaps.
func (r *Replica) GetCoverage() *segment.Coverage { return r.localCoverage.coverage }

// GetRemovalEnd returns the offset below which compaction may have removed records from this replica. The segments can be
// ahead of State.CompactionPoint: after a restart, a backfill, a recovery, or the restore of a backup that overlapped a pass.
func (r *Replica) GetRemovalEnd() int64 {
	return max(r.state.CompactionPoint, r.localCoverage.coverage.MaxPassPoint)
}

// GetGaps returns the committed ranges that the replica lacks, as of the last RefreshGaps.
func (r *Replica) GetGaps() []segment.Range { return r.localCoverage.gaps }

// GetDurableEnd returns the end of the range from the log start that is durable in segments.
func (r *Replica) GetDurableEnd() int64 {
	return findRangeEnd(r.localCoverage.coverage.Durable, r.state.LogStart)
}

// GetStoredEnd returns how far the store can be read from offset: not across a gap, and not into compacted
// content whose superseding records the replica lacks.
func (r *Replica) GetStoredEnd(offset int64) int64 {
	return min(r.getReadableEnd(offset), findRangeEnd(r.localCoverage.coverage.Written, offset))
}

// GetWrittenEnd is GetStoredEnd including that compacted content. It is for a reader that goes on to the leader's log end
// through other replicas, or fails, and so never takes the content for a complete state.
func (r *Replica) GetWrittenEnd(offset int64) int64 {
	return findRangeEnd(r.localCoverage.coverage.Written, offset)
}

func (r *Replica) getReadableEnd(offset int64) int64 {
	heldEnd := r.state.NextOffset
	for _, gap := range r.localCoverage.gaps {
		if gap.End > offset {
			heldEnd = gap.Start
			break
		}
	}
	return r.localCoverage.coverage.GetReadableEnd(heldEnd)
}

// GetAppliedPoint returns the end of the readable, gap-free prefix. With a gap, the index is a lower bound.
func (r *Replica) GetAppliedPoint() (index uint64, offset int64) {
	h := &r.localCoverage
	offset = max(r.state.LogStart, r.getReadableEnd(r.state.LogStart))
	switch {
	case offset == r.state.NextOffset:
		return r.consensus.GetCommitIndex(), offset
	case offset >= h.offsetBeforeGap:
		return h.indexBeforeGap, offset
	}
	return 0, offset
}
