package replica

import (
	"sort"

	"pacelog/internal/storage/segment"
	"pacelog/internal/wire"
)

// findRangeEnd returns the end of the range that contains offset, or offset if none does. ranges is sorted.
func findRangeEnd(ranges []segment.Range, offset int64) int64 {
	i := sort.Search(len(ranges), func(i int) bool { return ranges[i].End > offset })
	if i < len(ranges) && ranges[i].Start <= offset {
		return ranges[i].End
	}
	return offset
}

func encodeRanges(w *wire.Writer, ranges []segment.Range) {
	w.PutCount(len(ranges))
	for _, offsets := range ranges {
		w.PutInt(offsets.Start)
		w.PutInt(offsets.End)
	}
}

func decodeRanges(r *wire.Reader) (ranges []segment.Range) {
	for count := r.GetCount(); count > 0 && r.Err == nil; count-- {
		ranges = append(ranges, segment.Range{Start: r.GetInt(), End: r.GetInt()})
	}
	return ranges
}
