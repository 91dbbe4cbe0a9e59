package reads

import (
	"slices"

	"pacelog/internal/storage/segment"
)

// maxAbortedRangeCount bounds groupState.abortedRanges.
const maxAbortedRangeCount = 16

// KafkaJS and kafka-go advance only with a record, so they repeat a fetch that has reached maxAbortedSkipTime from the same
// offset. The replica remembers what such a read has passed, and the repetition continues from there.

// addAbortedRange records that offsets hold only aborted batches. It evicts the oldest range.
func (s *groupState) addAbortedRange(offsets segment.Range) {
	s.abortedRanges = slices.DeleteFunc(s.abortedRanges, func(known segment.Range) bool {
		if known.End < offsets.Start || known.Start > offsets.End {
			return false
		}
		offsets = segment.Range{Start: min(offsets.Start, known.Start), End: max(offsets.End, known.End)}
		return true
	})
	if len(s.abortedRanges) == maxAbortedRangeCount {
		s.abortedRanges = slices.Delete(s.abortedRanges, 0, 1)
	}
	s.abortedRanges = append(s.abortedRanges, offsets)
}

// skipAbortedRange returns the end of the recorded range that contains offset, or else offset.
func (s *groupState) skipAbortedRange(offset int64) int64 {
	for _, known := range s.abortedRanges {
		if known.Start <= offset && offset < known.End {
			return known.End
		}
	}
	return offset
}
