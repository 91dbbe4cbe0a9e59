package segment

import (
	"math"
	"slices"

	"pacelog/internal/storage/vfs"
)

// Coverage is an immutable description of what a store holds. Ranges are sorted and merged. The sizes of
// a file that is only partly in use are prorated; see extent.countRawBytes.
type Coverage struct {
	Written          []Range // readable now
	Durable          []Range // the part of Written that survives a power loss
	StoredBytes      int64
	RawBytes         int64 // uncompressed size of the batches held
	UncompactedBytes int64 // the part of RawBytes that no compaction has processed
	CompactedThrough int64 // below this offset, all content is durably compacted to at least this point
	PurgedThrough    int64 // below this offset, no tombstone remains
	MaxAppendTime    int64 // of the files in use, without caps or floors
	// MaxPassPoint is the highest point of a compaction pass, on any replica, that has produced some of the content.
	// Unlike GetCompactionPoint, it omits the ranges of EncodeEmptyBlock.
	MaxPassPoint int64
	// MaxProgress is the furthest that a local pass has got, even if the store has lost an earlier range since.
	MaxProgress        Progress
	DamageCount        int64 // ranges dropped since Open because they failed verification
	LastDamage         Damage
	HasSuspendedRanges bool // see RetrySuspendedRange
	HasSkippedFiles    bool // see ReleaseSkippedFiles
	HasReloadableFiles bool // see ReloadFile
	// HungRanges are suspended because a read did not return, or for their replacement. No error has shown that they are damaged.
	HungRanges []Range
	// PartialExtents are the remainders of the files whose first records a compaction has replaced, and which still hold them.
	PartialExtents []Range
	// RecordedLogStart is the latest argument of RecordLogStart that the store knows of, or 0.
	RecordedLogStart int64
	// EndDigest is the log's running digest at the end of Written, or 0 if that is unknown.
	EndDigest  uint64
	References References

	// snapshots runs from the start of compacted content to its compaction point, merged where they
	// overlap. A readable prefix cannot end inside one.
	snapshots []Range
}

// Damage is a range that failed verification in the file at Path.
type Damage struct {
	Path string
	Range
}

// GetReadableEnd returns the offset up to which reads are correct, when the replica holds everything
// below heldEnd: compacted content is readable only once everything through its compaction point is held.
func (c *Coverage) GetReadableEnd(heldEnd int64) int64 {
	for _, snapshot := range c.snapshots {
		if snapshot.Start < heldEnd && heldEnd < snapshot.End {
			return snapshot.Start
		}
	}
	return heldEnd
}

// HasUncompactedOffset reports that the store holds offset, and that neither a compaction nor an abandoned range covers it.
func (c *Coverage) HasUncompactedOffset(offset int64) bool {
	containsOffset := func(current Range) bool { return current.Start <= offset && offset < current.End }
	return slices.ContainsFunc(c.Written, containsOffset) && !slices.ContainsFunc(c.snapshots, containsOffset)
}

// GetCompactionPoint returns the highest compaction point of any content, or 0.
func (c *Coverage) GetCompactionPoint() int64 {
	if len(c.snapshots) == 0 {
		return 0
	}
	return c.snapshots[len(c.snapshots)-1].End
}

// GetCoverage is one atomic load. The pointer changes whenever the coverage does.
func (s *Store) GetCoverage() *Coverage { return s.coverage.Load() }

// computeCoverage requires the mutex.
func (s *Store) computeCoverage() *Coverage {
	coverage := &Coverage{DamageCount: s.damageCount, LastDamage: s.lastDamage, References: s.computeReferences()}
	through := marks{math.MaxInt64, math.MaxInt64}
	var previousEnd int64
	for index := range s.extents {
		current := &s.extents[index]
		written := current.file.written
		coverage.Written = appendMerged(coverage.Written, current.Range)
		coverage.Durable = appendMerged(coverage.Durable, current.intersect(current.file.durable.Range))
		coverage.StoredBytes += current.prorate(vfs.AlignUp(written.getStoredBytes()), current.Range)
		coverage.RawBytes += current.countRawBytes(current.Range)
		if current.Start > written.Start {
			coverage.PartialExtents = append(coverage.PartialExtents, current.Range)
		}
		coverage.MaxAppendTime = max(coverage.MaxAppendTime, written.appendTime)
		if last := len(coverage.snapshots) - 1; written.compactionPoint == 0 {
			coverage.UncompactedBytes += current.countRawBytes(Range{current.cleanPoint, current.End})
		} else if last >= 0 && current.Start < coverage.snapshots[last].End {
			coverage.snapshots[last].End = max(coverage.snapshots[last].End, written.compactionPoint)
		} else {
			coverage.snapshots = append(coverage.snapshots, Range{current.Start, written.compactionPoint})
		}
		if isAbandoned := written.rawBytes == 0 && written.compactionPoint == written.End; !isAbandoned {
			coverage.MaxPassPoint = max(coverage.MaxPassPoint, written.compactionPoint)
		}
		coverage.MaxProgress = Progress{
			max(coverage.MaxProgress.CleanPoint, current.cleanPoint), max(coverage.MaxProgress.PurgedPoint, current.purgedPoint),
		}
		established := current.marks
		if index > 0 && current.Start > previousEnd {
			established = marks{} // nothing is known about the records that will fill a gap
		}
		through.cleanPoint = min(through.cleanPoint, max(established.cleanPoint, previousEnd))
		through.purgedPoint = min(through.purgedPoint, max(established.purgedPoint, previousEnd))
		previousEnd, coverage.EndDigest = current.End, UnknownDigest
		if current.End == written.End {
			coverage.EndDigest = uint64(written.digestAfter)
		}
	}
	coverage.CompactedThrough = min(through.cleanPoint, previousEnd)
	coverage.PurgedThrough = min(through.purgedPoint, previousEnd)
	return coverage
}

// Estimate describes the contiguous part of a range that a store could send, from its start.
type Estimate struct {
	End          int64 // equals the range's start if nothing is held there
	StoredBytes  int64
	RawBytes     int64
	CompactedEnd int64 // offsets below it would be sent as snapshot records
}

// EstimateRange reads nothing from disk.
func (s *Store) EstimateRange(requested Range) Estimate {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	estimate := Estimate{End: requested.Start, CompactedEnd: requested.Start}
	for index := s.findExtent(requested.Start); index < len(s.extents) && estimate.End < requested.End; index++ {
		current := &s.extents[index]
		if current.Start > estimate.End {
			break
		}
		estimate.End = min(current.End, requested.End)
		estimate.StoredBytes += current.prorate(current.file.written.blockBytes, requested)
		estimate.RawBytes += current.countRawBytes(requested)
		if current.file.written.compactionPoint != 0 {
			estimate.CompactedEnd = estimate.End
		}
	}
	return estimate
}

// FindSplitOffset returns an offset near the middle of requested at which a block starts, or 0 if the middle is not held.
// It reads nothing from disk, so the result may lie as far away as a bound of its file.
func (s *Store) FindSplitOffset(requested Range) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	middle := requested.Start + (requested.End-requested.Start)/2
	holder := s.getExtentAt(middle)
	if holder == nil {
		return 0
	}
	bounds := holder.Range
	if written := holder.file.written; written.spans != nil {
		bounds = bounds.intersect(written.getSpanRange(written.findSpan(middle)))
	}
	if middle-bounds.Start < bounds.End-middle {
		return bounds.Start
	}
	return bounds.End
}

// EstimateAppendTime returns about when offset was appended, in Unix milliseconds, or 0 if it is not held.
func (s *Store) EstimateAppendTime(offset int64) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	holder := s.getExtentAt(offset)
	if holder == nil {
		return 0
	}
	written := holder.file.written
	laterOffsets := Range{written.Start + 1, written.End}
	return written.firstAppendTime + laterOffsets.prorate(written.appendTime-written.firstAppendTime, Range{written.Start, offset + 1})
}
