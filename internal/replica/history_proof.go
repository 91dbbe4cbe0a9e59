package replica

import (
	"maps"
	"math"
	"slices"

	"pacelog/internal/raft"
)

// A record of another copy belongs to a log only with one of these proofs:
//   - Both logs descend from the same recoveries, and that copy shows the record as committed.
//   - Both logs descend from the same recoveries, and are prefixes of the log of one leader through the record's index.
//   - That copy shows the record as committed, and both logs have a term that ends after it.
//
// The absence of a fork is no proof for a log that has skipped entries, because those may have started terms.

// LogPosition is the offset after the entries through Index.
type LogPosition struct {
	Index     uint64
	EndOffset int64
}

// maxBatchEndCount bounds History.BatchEnds. Later batches are shared only up to the end of a term or of the log.
const maxBatchEndCount = 4096

func appendBatchEnd(positions []LogPosition, entry *raft.Entry) []LogPosition {
	if data := GetBatch(entry); data != nil && len(positions) < maxBatchEndCount {
		return append(positions, LogPosition{entry.Index, data.GetNextOffset()})
	}
	return positions
}

// LimitCommitOffset returns the proven part of the commitOffset that the copy reports.
func (h *History) LimitCommitOffset(commitOffset int64) int64 {
	if h.HasSkipped && len(h.BatchEnds) > 0 {
		commitOffset = min(commitOffset, h.BatchEnds[0].EndOffset)
	}
	return min(commitOffset, h.EndOffset)
}

// FindSharedEnd returns the offset below which the records of other, which is committed up to otherCommitOffset,
// provably belong to this log too.
func (h *History) FindSharedEnd(other *History, otherCommitOffset int64) int64 {
	end := other.LimitCommitOffset(otherCommitOffset)
	if h.sharesLineage(other) {
		end = max(end, h.FindMatchEnd(other))
	} else {
		end = min(end, h.findCommonTermEnd(other))
	}
	return min(end, h.FindConflictOffset(other))
}

// FindPossibleEnd is FindSharedEnd with the committed records of other that damage has left without a proof or a disproof.
func (h *History) FindPossibleEnd(other *History, otherCommitOffset int64) int64 {
	sharedEnd := h.FindSharedEnd(other, otherCommitOffset)
	if !h.HasSkipped && !other.HasSkipped || other.getGeneration() > h.getGeneration() {
		return sharedEnd
	}
	end := min(other.LimitCommitOffset(otherCommitOffset), h.FindConflictOffset(other))
	for _, start := range h.Terms {
		if raft.GetGeneration(start.Term) > other.getGeneration() {
			end = min(end, start.Offset)
		}
	}
	return max(sharedEnd, end)
}

// MayHaveOtherEntries reports whether other may have committed, through otherCommitIndex, an entry that does not
// belong to this log. Unlike FindSharedEnd, it also covers the entries without records.
func (h *History) MayHaveOtherEntries(other *History, otherCommitIndex uint64) bool {
	committed := *other
	committed.LastIndex = otherCommitIndex
	return !h.sharesLineage(other) || h.FindConflictOffset(&committed) != math.MaxInt64
}

func (h *History) getLastTerm() uint64 {
	last, _ := h.findTermAt(h.LastIndex)
	return last.Term
}

func (h *History) getGeneration() uint64 { return raft.GetGeneration(h.getLastTerm()) }

// sharesLineage reports whether the two logs descend from the same recoveries, unless FindConflictOffset shows otherwise.
// Before cluster version 5, two recoveries could reach one generation, so a log that has skipped entries needs a common term.
func (h *History) sharesLineage(other *History) bool {
	generation := h.getGeneration()
	if generation != other.getGeneration() || generation == 0 || !h.HasSkipped && !other.HasSkipped {
		return generation == other.getGeneration()
	}
	otherIndexes := other.listLastIndexes()
	for _, term := range slices.Sorted(maps.Keys(h.listLastIndexes())) {
		if _, isCommon := otherIndexes[term]; isCommon && raft.GetGeneration(term) == generation {
			return true
		}
	}
	return false
}

// FindConflictOffset returns the first offset from which the two logs are known to differ, or math.MaxInt64.
func (h *History) FindConflictOffset(other *History) int64 {
	if !h.HasSkipped && !other.HasSkipped && h.getGeneration() == other.getGeneration() {
		if offset, isForked := h.FindFork(other); isForked {
			return offset
		}
	}
	offset := min(h.findTermInversion(other), other.findTermInversion(h))
	for _, own := range h.Terms { // A disk that was rolled back can vote twice in one term.
		if index := slices.IndexFunc(other.Terms, func(term Term) bool {
			return term.Term == own.Term && own.ElectionTime != 0 && term.ElectionTime != 0 &&
				(term.Index != own.Index || term.Leader != own.Leader || term.ElectionTime != own.ElectionTime)
		}); index >= 0 {
			return min(offset, own.Offset, other.Terms[index].Offset)
		}
	}
	return offset
}

// findTermInversion returns an offset below which the logs may be equal, if this one has committed a later term at an index than
// other has at that index or after it. Otherwise it returns math.MaxInt64.
func (h *History) findTermInversion(other *History) int64 {
	offset, otherIndexes, generation := int64(math.MaxInt64), other.listLastIndexes(), h.getGeneration()
	// A recovery from a damaged WAL leaves inexact starts in the earlier generations.
	if len(h.BatchEnds) == 0 || len(other.BatchEnds) == 0 || other.getGeneration() != generation {
		return offset
	}
	starts := h.Terms
	if count := len(h.SkippedRanges); count > 0 && h.SkippedRanges[count-1].End == h.EndOffset {
		starts = starts[:max(0, len(starts)-1)] // the term of segments that are ahead of their WAL has no real index
	}
	for _, later := range starts {
		if raft.GetGeneration(later.Term) != generation || later.Index > h.BatchEnds[0].Index {
			continue
		}
		for _, earlier := range other.Terms {
			if lastIndex := min(otherIndexes[earlier.Term], other.BatchEnds[0].Index); raft.GetGeneration(earlier.Term) == generation &&
				earlier.Term < later.Term && lastIndex >= max(earlier.Index, later.Index) {
				offset = min(offset, earlier.Offset, later.Offset)
			}
		}
	}
	return offset
}

// listLastIndexes returns for each known term an index through which its leader had this log.
func (h *History) listLastIndexes() map[uint64]uint64 {
	if h.HasSkipped {
		return h.LastIndexes
	}
	lastIndexes, lastIndex := map[uint64]uint64{}, h.LastIndex
	for _, start := range slices.Backward(h.Terms) {
		lastIndexes[start.Term], lastIndex = lastIndex, max(start.Index, 1)-1
	}
	return lastIndexes
}

// FindMatchEnd returns the offset below which other is a prefix of the log of a leader that this log has too. It ignores commits.
func (h *History) FindMatchEnd(other *History) (end int64) {
	var matchIndex uint64
	indexes, otherIndexes := h.listLastIndexes(), other.listLastIndexes()
	for _, term := range slices.Sorted(maps.Keys(indexes)) {
		// The terms of earlier generations may have inexact starts, and 0 is an unknown term.
		if term != 0 && raft.GetGeneration(term) == h.getGeneration() {
			matchIndex = max(matchIndex, min(indexes[term], otherIndexes[term]))
		}
	}
	if matchIndex >= other.LastIndex {
		return other.EndOffset
	}
	if h.getLastTerm() == other.getLastTerm() { // segments that are ahead of their WAL have offsets without indexes
		end = h.EndOffset
	}
	for _, start := range other.Terms {
		if matchIndex > 0 && start.Index <= matchIndex+1 {
			end = max(end, start.Offset)
		}
	}
	for _, position := range other.BatchEnds {
		if matchIndex > 0 && position.Index <= matchIndex {
			end = max(end, position.EndOffset)
		}
	}
	return min(end, other.EndOffset)
}

// findCommonTermEnd returns the highest offset that one term reaches in both logs.
func (h *History) findCommonTermEnd(other *History) (end int64) {
	ends, otherEnds := h.listTermEnds(), other.listTermEnds()
	for _, start := range h.Terms {
		end = max(end, min(ends[start.Term], otherEnds[start.Term]))
	}
	return end
}

func (h *History) listTermEnds() map[uint64]int64 {
	ends, end := map[uint64]int64{}, h.EndOffset
	for _, start := range slices.Backward(h.Terms) {
		ends[start.Term], end = end, start.Offset
	}
	return ends
}
