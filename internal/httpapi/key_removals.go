package httpapi

import (
	"math"
	"slices"
	"sort"
	"time"

	"pacelog/internal/batch"
)

const (
	// noRemovalTime is below every timestamp.
	noRemovalTime = math.MinInt64
	// maxTimeSpanCount bounds removalTimes.spans.
	maxTimeSpanCount = 256
)

// removalTimes bounds the timestamps of the records that retention or a purge has removed, and that an index lacks. Each
// counts as no later than the next batch.
type removalTimes struct {
	spans      []timeSpan // consecutive
	spanLength int64      // the least offset count of each span but the last
	removedEnd int64      // follows the last such record
	// isTailUnseen is set while no batch follows such a record. The last span then has the time at which it was missed.
	isTailUnseen bool
}

type timeSpan struct {
	start, end         int64
	maxTimestampMillis int64
}

// addHole takes offsets that a read has passed without a record. Below removalPoint, one may have been the last of its key.
func (r *removalTimes) addHole(start, end, removalPoint int64) {
	if start >= min(end, removalPoint) {
		return
	}
	r.noteRemoval(min(end, removalPoint))
	if r.isTailUnseen {
		r.spans = r.spans[:len(r.spans)-1]
	}
	r.spans, r.isTailUnseen = append(r.spans, timeSpan{start, end, time.Now().UnixMilli()}), true
}

func (r *removalTimes) addBatch(stored batch.Batch, removalPoint int64) {
	added := timeSpan{stored.GetBaseOffset(), stored.GetNextOffset(), stored.GetMaxTimestamp()}
	if stored.GetRecordCount() == 0 {
		r.addHole(added.start, added.end, removalPoint)
		return
	}
	if r.isTailUnseen {
		r.spans, r.isTailUnseen = r.spans[:len(r.spans)-1], false
	}
	if count := len(r.spans); count > 0 && r.spans[count-1].end-r.spans[count-1].start < r.spanLength {
		r.spans[count-1] = joinSpans(r.spans[count-1], added)
	} else if r.spans = append(r.spans, added); count == maxTimeSpanCount {
		r.joinShortSpans()
	}
	if added.start < removalPoint && int64(stored.GetRecordCount()) < stored.GetOffsetCount() {
		r.addHole(added.start, added.end, removalPoint) // The batch may have lost its latest records.
	}
}

func joinSpans(first, second timeSpan) timeSpan {
	return timeSpan{first.start, second.end, max(first.maxTimestampMillis, second.maxTimestampMillis)}
}

// joinShortSpans leaves at most about half of maxTimeSpanCount.
func (r *removalTimes) joinShortSpans() {
	r.spanLength = (r.spans[len(r.spans)-1].end-r.spans[0].start)/(maxTimeSpanCount/2) + 1
	joined := r.spans[:1]
	for _, span := range r.spans[1:] {
		if last := &joined[len(joined)-1]; last.end-last.start < r.spanLength {
			*last = joinSpans(*last, span)
		} else {
			joined = append(joined, span)
		}
	}
	r.spans = joined
}

// noteRemoval takes the offset after a removed record.
func (r *removalTimes) noteRemoval(end int64) {
	r.removedEnd = max(r.removedEnd, end)
	r.spans = slices.Delete(r.spans, 0, max(0, r.findSpan(r.removedEnd)))
}

// findSpan returns the index of the first span that ends after offset, or else of the last one, or -1.
func (r *removalTimes) findSpan(offset int64) int {
	return min(sort.Search(len(r.spans), func(index int) bool { return r.spans[index].end > offset }), len(r.spans)-1)
}

// getMaxTimestamp covers the removed records, and also the one at offset, which may be noKeyOffset.
func (r *removalTimes) getMaxTimestamp(offset int64) int64 {
	end := max(r.removedEnd, offset+1)
	if end == 0 {
		return noRemovalTime
	}
	if index := r.findSpan(end); index >= 0 && r.spans[index].end >= end {
		return r.spans[index].maxTimestampMillis
	}
	return time.Now().UnixMilli()
}
