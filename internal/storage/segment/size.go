package segment

import (
	"math"

	"pacelog/internal/storage/vfs"
)

// countRawBytes returns the uncompressed size of what falls into both the extent and part. With the file's index in
// memory, it errs by at most one span at each end. Without, records of mixed sizes can make it err by the whole file.
func (e *extent) countRawBytes(part Range) (rawBytes int64) {
	written := e.file.written
	if part = e.intersect(part); written.spans == nil || part == written.Range || part.isEmpty() {
		return written.prorate(written.rawBytes, part)
	}
	for index := written.findSpan(part.Start); index < len(written.spans); index++ {
		rawBytes += written.getSpanRange(index).prorate(written.spans[index].rawBytes, part)
	}
	return rawBytes
}

// isPartlyUncompacted reports that Coverage.UncompactedBytes counts some of written, but not all.
func (e *extent) isPartlyUncompacted(written *layout) bool {
	uncompacted := e.intersect(Range{e.cleanPoint, e.End})
	return written.compactionPoint == 0 && !uncompacted.isEmpty() && uncompacted != written.Range
}

// needsIndexForSize keeps the index of a file that the compaction point divides. It requires the mutex.
func (s *Store) needsIndexForSize(file *segmentFile) bool {
	last := s.getExtentAt(file.written.End - 1)
	return last != nil && last.file == file && last.isPartlyUncompacted(file.written)
}

// loadIndexesForSize follows a change of the compaction point. A failure is left to the next read or scrub of the file.
func (s *Store) loadIndexesForSize(usage *vfs.Usage) {
	for _, v := range s.listViews(allOffsets, math.MaxInt) {
		if v.layout.spans == nil && v.End == v.layout.End && v.isPartlyUncompacted(v.layout) && s.loadIndex(&v, usage) == nil {
			s.update(func() {})
		}
	}
}
