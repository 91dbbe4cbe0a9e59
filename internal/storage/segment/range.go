package segment

import (
	"fmt"
	"slices"
)

// Range is the offsets [Start, End). A log start, or a bound below a compaction point, may be inside a batch.
type Range struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

func (r Range) format() string { return fmt.Sprintf("[%d, %d)", r.Start, r.End) }

func (r Range) isEmpty() bool { return r.End <= r.Start }

func (r Range) intersect(other Range) Range {
	return Range{max(r.Start, other.Start), min(r.End, other.End)}
}

func (r Range) overlaps(other Range) bool { return !r.intersect(other).isEmpty() }

// prorate returns the share of total, which is spread over r, that falls into part.
func (r Range) prorate(total int64, part Range) int64 {
	part = r.intersect(part)
	switch {
	case part.isEmpty():
		return 0
	case part == r:
		return total
	}
	return int64(float64(total) * float64(part.End-part.Start) / float64(r.End-r.Start))
}

// Subtract returns the parts of r outside excluded, which is sorted by Start.
func (r Range) Subtract(excluded []Range) []Range {
	var parts []Range
	for _, other := range excluded {
		if !r.overlaps(other) {
			continue
		}
		if r.Start < other.Start {
			parts = append(parts, Range{r.Start, other.Start})
		}
		r.Start = other.End
	}
	if !r.isEmpty() {
		parts = append(parts, r)
	}
	return parts
}

// SubtractRanges returns the parts of ranges that are not in removed. Both are sorted.
func SubtractRanges(ranges, removed []Range) []Range {
	var remaining []Range
	for _, current := range ranges {
		remaining = append(remaining, current.Subtract(removed)...)
	}
	return remaining
}

// appendMerged adds next, which starts at or after the end of ranges.
func appendMerged(ranges []Range, next Range) []Range {
	if next.isEmpty() {
		return ranges
	}
	if last := len(ranges) - 1; last >= 0 && ranges[last].End == next.Start {
		ranges[last].End = next.End
		return ranges
	}
	return append(ranges, next)
}

// insertSorted adds a range that overlaps none of ranges.
func insertSorted(ranges []Range, added Range) []Range {
	index := len(ranges)
	for index > 0 && ranges[index-1].Start > added.Start {
		index--
	}
	return slices.Insert(ranges, index, added)
}
