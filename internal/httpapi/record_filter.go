package httpapi

import (
	"bytes"
	"math"

	"pacelog/internal/batch"
)

// recordFilter selects records one by one, because a log's timestamps need not ascend.
type recordFilter struct {
	key                        []byte // nil matches every record
	minTimestamp, maxTimestamp int64  // inclusive
}

func (p *parameters) getRecordFilter() recordFilter {
	filter := recordFilter{p.getKey(), p.getInteger("since_ms", math.MinInt64, 0, math.MaxInt64), math.MaxInt64}
	if p.values.Has("until_ms") {
		filter.maxTimestamp = p.getInteger("until_ms", 0, max(0, filter.minTimestamp), math.MaxInt64) - 1
	}
	return filter
}

func (f *recordFilter) matchesAll() bool {
	return f.key == nil && f.minTimestamp == math.MinInt64 && f.maxTimestamp == math.MaxInt64
}

func (f *recordFilter) matchesRecord(record *batch.Record) bool {
	hasKey := f.key == nil || record.Key != nil && bytes.Equal(record.Key, f.key)
	return hasKey && record.Timestamp >= f.minTimestamp && record.Timestamp <= f.maxTimestamp
}
