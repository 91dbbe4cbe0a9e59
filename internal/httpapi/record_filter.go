package httpapi

import (
	"bytes"
	"hash/crc32"
	"math"
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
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

func (f *recordFilter) matchesRecord(record *batch.Record) bool {
	hasKey := f.key == nil || record.Key != nil && bytes.Equal(record.Key, f.key)
	return hasKey && record.Timestamp >= f.minTimestamp && record.Timestamp <= f.maxTimestamp
}

// listKeyPartitions returns where the default partitioners of Kafka and librdkafka have put key, oldest first.
func listKeyPartitions(topic *controller.Topic, key []byte) (indexes []int) {
	for _, groupCount := range slices.Concat(topic.PreviousGroupCounts, []int{len(topic.Groups)}) {
		for _, index := range []int{mapKey(key, groupCount), int(crc32.ChecksumIEEE(key)) % groupCount} {
			if !slices.Contains(indexes, index) {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes
}
