package main

import (
	"slices"
	"testing"
	"time"
)

var (
	plainGroup     = Group{Topic: consumerGroupTopic}
	agedGroup      = Group{Topic: "aged"}
	compactedGroup = Group{Topic: "state"}
)

// Indexes into the reads of buildValidHistory.
const (
	plainScan = iota
	memberRead
	leaderRead
	localRead
	compactedScan
	agedScan
)

func buildValidHistory() *History {
	plain := []Record{{Offset: 0, ID: "a"}, {Offset: 1, ID: "b"}, {Offset: 2, ID: "c"}, {Offset: 3, ID: "d"}}
	keyed := []Record{{Offset: 0, ID: "e", Key: "k"}, {Offset: 1, ID: "f", Key: "unique"}, {Offset: 2, ID: "g", Key: "k", IsTombstone: true}}
	late := Interval{20, 21}
	start := time.Unix(0, 0)
	return &History{
		ConsumerGroups: []string{franzConsumerGroup},
		Appends: []Append{
			{Group: plainGroup, Interval: Interval{1, 2}, Client: "p", IsOrdered: true, Records: slices.Clone(plain[:1]), Outcome: outcomeAcknowledged},
			{Group: plainGroup, Interval: Interval{3, 4}, Records: slices.Clone(plain[1:3]), Outcome: outcomeUnknown, Offset: -1},
			{Group: plainGroup, Interval: Interval{5, 6}, Client: "p", IsOrdered: true, Sequence: 1, Records: slices.Clone(plain[3:]), Outcome: outcomeAcknowledged, Offset: 3},
			{Group: compactedGroup, Interval: Interval{1, 2}, Records: slices.Clone(keyed), Outcome: outcomeAcknowledged},
			{Group: agedGroup, Interval: Interval{1, 2}, Records: []Record{{ID: "h"}}, Outcome: outcomeAcknowledged},
		},
		Reads: []Read{
			plainScan:     {Group: plainGroup, Interval: late, IsFinal: true, Node: 2, Next: 4, LogEnd: 4, Records: slices.Clone(plain)},
			memberRead:    {Group: plainGroup, Interval: late, Client: franzConsumerGroup, Next: 4, LogEnd: -1, Records: slices.Clone(plain)},
			leaderRead:    {Group: plainGroup, Interval: late, IsLinearizable: true, Node: 1, IsLeader: true, Term: 1, AppliedIndex: 5, LogEnd: 4},
			localRead:     {Group: plainGroup, Interval: late, Node: 3, Term: 1, AppliedIndex: 2, LogEnd: 1},
			compactedScan: {Group: compactedGroup, Interval: late, IsFinal: true, Node: 1, Next: 3, LogEnd: 3, CompactionPoint: 3, Records: slices.Clone(keyed[1:])},
			agedScan:      {Group: agedGroup, Interval: Interval{20, 16 * time.Second}, IsFinal: true, Node: 1, From: 1, Next: 1, LogStart: 1, LogEnd: 1},
		},
		Lookups: []Lookup{{compactedGroup, late, "k", nil}, {compactedGroup, late, "unique", new(keyed[1])}},
		OffsetOperations: []OffsetOperation{
			{Interval{1, 2}, "g", true, true, 7}, {Interval{3, 4}, "g", true, true, 8}, {Interval{5, 6}, "g", false, true, 8},
		},
		Assertions: []Assertion{{Promise: promiseNamedProducer, Expected: "fenced_epoch", Actual: "fenced_epoch"}},
		LeaderChanges: []LeaderChange{
			{Group: "events:0", Term: 2, Leader: 1, Reason: "leader unreachable", Time: start},
			{Group: "events:0", Term: 3, Leader: 2, Reason: "balance", Time: start.Add(time.Minute)},
		},
	}
}

func TestValidHistoryPasses(t *testing.T) {
	if violations := checkHistory(buildValidHistory()).violations; len(violations) > 0 {
		t.Fatalf("unexpected violations: %v", violations)
	}
}

func TestAlteredHistoryFails(t *testing.T) {
	cases := []struct {
		name, promise string
		alter         func(h *History)
	}{
		{"replica lacks the last record", promiseDurable, func(h *History) { h.Reads[plainScan].Next = 3 }},
		{"acknowledged record is replaced", promiseDurable, func(h *History) { h.Appends[2].Records[0].ID = "lost" }},
		{"replicas differ", promiseSameOrder, func(h *History) { h.Reads[plainScan].Records[1].ID = "other" }},
		{"read skips an offset", promiseNoGaps, func(h *History) { h.Reads[plainScan].Records = h.Reads[plainScan].Records[1:] }},
		{"compaction point is stale", promiseNoGaps, func(h *History) { h.Reads[compactedScan].CompactionPoint = 0 }},
		{"value is corrupt", promiseIntact, func(h *History) { h.Reads[plainScan].Records[0].IsCorrupt = true }},
		{"leader read is stale", promiseLinearizable, func(h *History) { h.Reads[leaderRead].LogEnd = 3 }},
		{"valid offset is out of range", promiseLinearizable, func(h *History) { h.Reads[leaderRead].IsOutOfRange = true }},
		{"applied index is too high", promiseLabelled, func(h *History) { h.Reads[localRead].AppliedIndex = 5 }},
		{"min_offset is ignored", promiseLabelled, func(h *History) { h.Reads[localRead].MinLogEnd = 2 }},
		{"retry is written twice", promiseAtMostOnce, func(h *History) { h.Reads[plainScan].Records[1].ID = "a" }},
		{"retry is written to a second group", promiseAtMostOnce, func(h *History) { h.Reads[compactedScan].Records[0].ID = "a" }},
		{"record of a deleted topic returns", promiseIntact, func(h *History) { h.Reads[plainScan].Generation = 1 }},
		{"append goes to a deleted topic", promiseDurable, func(h *History) { h.Appends[2].Generation = 1 }},
		{"batch is half written", promiseAtomic, func(h *History) { h.Appends[1].Records[1].ID = "missing" }},
		{"refused append is written", promiseUnwritten, func(h *History) { h.Appends[1].Outcome = outcomeUnwritten }},
		{"producer is reordered", promiseAppendOrder, func(h *History) { h.Appends[0].Sequence = 2 }},
		{"compaction drops a latest record", promiseCompaction, func(h *History) { h.Reads[compactedScan].Records = h.Reads[compactedScan].Records[1:] }},
		{"tombstone is purged early", promiseCompaction, func(h *History) { h.Reads[compactedScan].Records = h.Reads[compactedScan].Records[:1] }},
		{"deleted value returns", promiseTombstones, func(h *History) { h.Reads[compactedScan].Records = h.Appends[3].Records[:2] }},
		{"lookup returns a deleted value", promiseLookup, func(h *History) { h.Lookups[0].Record = &h.Appends[3].Records[0] }},
		{"lookup misses a key", promiseLookup, func(h *History) { h.Lookups[1].Record = nil }},
		{"committed offset is lost", promiseOffsets, func(h *History) { h.OffsetOperations[2].Value = 7 }},
		{"consumer group misses records", promiseDelivery, func(h *History) { h.Reads[memberRead].Client = "other" }},
		{"term has two leaders", promiseOneLeader, func(h *History) { h.Reads[localRead].IsLeader = true }},
		{"election has no fault", promiseOneMinute, func(h *History) {
			h.LeaderChanges[1] = LeaderChange{Group: "events:0", Term: 3, Leader: 1, Reason: "leader unreachable", Time: time.Unix(30, 0)}
		}},
		{"transfer is early", promiseOneMinute, func(h *History) { h.LeaderChanges[1].Time = time.Unix(30, 0) }},
		{"record is deleted before retention.ms", promiseRetentionAge, func(h *History) { h.Reads[agedScan].End = 14 * time.Second }},
		{"log is below retention.bytes", promiseRetentionSize, func(h *History) { h.Reads[agedScan].Topic = truncatedTopic }},
		{"fenced producer is accepted", promiseNamedProducer, func(h *History) { h.Assertions[0].Actual = "" }},
	}
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			history := buildValidHistory()
			testCase.alter(history)
			if violations := checkHistory(history).violations; len(violations[testCase.promise]) == 0 {
				t.Fatalf("expected a violation of %q, got %v", testCase.promise, violations)
			}
		})
	}
}
