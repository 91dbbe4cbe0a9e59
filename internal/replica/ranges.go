package replica

import (
	"sort"

	"pacelog/internal/storage/segment"
)

// findRangeEnd returns the end of the range that contains offset, or offset if none does. ranges is sorted.
func findRangeEnd(ranges []segment.Range, offset int64) int64 {
	i := sort.Search(len(ranges), func(i int) bool { return ranges[i].End > offset })
	if i < len(ranges) && ranges[i].Start <= offset {
		return ranges[i].End
	}
	return offset
}
