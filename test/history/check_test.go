package history

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// buildHistory returns a correct history. Append n has one record, runs from 10n to 10n+2 and is followed by
// a linearizable read of it. The last append has two records and an unknown outcome, and the last read is a
// follower's, of the whole log.
func buildHistory(acknowledgedCount int) (*History, *Partition) {
	p := &Partition{LogEnd: int64(acknowledgedCount) + 2}
	var records []Record
	for id := range acknowledgedCount {
		start, offset := time.Duration(10*id), int64(id)
		records = append(records, Record{offset, RecordID{int32(id), 0}})
		p.Appends = append(p.Appends, Append{CallTime: start, ReturnTime: start + 2, Offset: offset, RecordCount: 1, Outcome: Acknowledged})
		p.Reads = append(p.Reads, Read{
			CallTime: start + 4, ReturnTime: start + 6, IsLinearizable: true, Records: []Record{records[id]},
			StartOffset: offset, NextOffset: offset + 1, LogEnd: offset + 1, AppliedIndex: uint64(id + 2),
		})
	}
	end, last := time.Duration(10*acknowledgedCount), int32(acknowledgedCount)
	p.Appends = append(p.Appends, Append{CallTime: end, RecordCount: 2, Outcome: Unknown})
	records = append(records, Record{p.LogEnd - 2, RecordID{last, 0}}, Record{p.LogEnd - 1, RecordID{last, 1}})
	p.Reads = append(p.Reads, Read{CallTime: end + 4, ReturnTime: end + 6, Records: records, NextOffset: p.LogEnd, LogEnd: p.LogEnd})
	return &History{Partitions: []*Partition{p}}, p
}

func listKinds(h *History) (kinds []Kind) {
	for _, violation := range h.Check().Violations {
		kinds = append(kinds, violation.Kind)
	}
	return kinds
}

func TestCheckFindsEachViolation(t *testing.T) {
	const count = 30
	omit := func(scan *Read, offset int) { scan.Records = slices.Delete(scan.Records, offset, offset+1) }
	compact := func(h *History, p *Partition) { h.IsCompacted, p.CompactionPoint = true, 20 }
	retain := func(h *History, p *Partition) { h.HasRetention, h.MinRetainedRecordCount, p.LogStart = true, 10, 5 }
	for _, test := range []struct {
		name     string
		expected Kind // empty if the history stays correct
		change   func(h *History, p *Partition, scan *Read)
	}{
		{"no change", "", func(*History, *Partition, *Read) {}},
		{"replica lacks a record", Lost, func(_ *History, _ *Partition, scan *Read) { omit(scan, 3) }},
		{"log ends before an acknowledged record", Lost, func(_ *History, p *Partition, _ *Read) {
			p.Appends = append(p.Appends, Append{Offset: p.LogEnd, RecordCount: 1, Outcome: Acknowledged})
		}},
		{"offset acknowledged twice", Lost, func(_ *History, p *Partition, _ *Read) {
			p.Appends = append(p.Appends, Append{Producer: 1, Offset: 3, RecordCount: 1, Outcome: Acknowledged})
		}},
		{"record never read", Lost, func(_ *History, p *Partition, _ *Read) { p.Reads = p.Reads[1:count] }},
		{"log start without retention", Lost, func(_ *History, p *Partition, _ *Read) { p.LogStart = 1 }},
		{"retention", "", func(h *History, p *Partition, scan *Read) {
			h.HasRetention, p.LogStart, p.Reads[0], scan.StartOffset = true, 1, Read{IsOutOfRange: true}, 1
			omit(scan, 0)
		}},
		{"retention by size", "", func(h *History, p *Partition, _ *Read) {
			retain(h, p)
			p.Reads[11].HasLogStart, p.Reads[11].LogStart = true, 2
		}},
		{"retention too early", Lost, func(h *History, p *Partition, _ *Read) {
			retain(h, p)
			p.Reads[10].HasLogStart, p.Reads[10].LogStart = true, 2
		}},
		{"retention too far", Lost, func(h *History, p *Partition, _ *Read) { retain(h, p); p.LogStart = p.LogEnd - 9 }},
		{"log start goes back", NotLinearizable, func(h *History, p *Partition, _ *Read) {
			retain(h, p)
			p.Reads[20].HasLogStart, p.Reads[20].LogStart, p.Reads[22].HasLogStart = true, 2, true
		}},
		{"offset refused before its deletion", OutOfRange, func(h *History, p *Partition, _ *Read) {
			retain(h, p)
			p.Reads[3].IsOutOfRange, p.Reads[5].HasLogStart = true, true
		}},
		{"follower's log end inside a batch", HalfApplied, func(_ *History, p *Partition, scan *Read) {
			p.Reads = append(p.Reads, Read{CallTime: scan.CallTime, ReturnTime: scan.ReturnTime, LogEnd: count + 1})
		}},
		{"leader hides a follower's log end", NotLinearizable, func(_ *History, p *Partition, scan *Read) {
			p.Reads = append(p.Reads, Read{CallTime: scan.CallTime - 4, ReturnTime: scan.CallTime - 3, LogEnd: p.LogEnd},
				Read{CallTime: scan.CallTime - 2, ReturnTime: scan.CallTime - 1, IsLinearizable: true, LogEnd: count})
		}},
		{"compaction", "", func(h *History, p *Partition, scan *Read) { compact(h, p); omit(scan, 4) }},
		{"compaction that the label hides", WrongLabel, func(h *History, p *Partition, scan *Read) { compact(h, p); omit(scan, 4); scan.IsLabelled = true }},
		{"compaction of a unique key", Lost, func(h *History, p *Partition, scan *Read) { compact(h, p); omit(scan, uniqueKeyPeriod) }},
		{"compaction for a record past the compaction point", Lost, func(h *History, p *Partition, scan *Read) { compact(h, p); omit(scan, 10) }},
		{"compaction for a record past the label", Lost, func(h *History, p *Partition, _ *Read) { compact(h, p); p.Reads[1].Records = nil }},
		{"replicas differ", Diverged, func(_ *History, p *Partition, scan *Read) {
			p.Appends = append(p.Appends, Append{Producer: 1, RecordCount: 1, Outcome: Unknown})
			scan.Records[count+1].RecordID = RecordID{count + 1, 0}
		}},
		{"offset without an append", Gap, func(_ *History, p *Partition, _ *Read) { p.LogEnd++ }},
		{"read out of order", Reordered, func(_ *History, _ *Partition, scan *Read) { slices.Reverse(scan.Records) }},
		{"producer out of order", Reordered, func(_ *History, p *Partition, _ *Read) { p.Appends[1].Offset, p.Appends[2].Offset = 2, 1 }},
		{"foreign record", Corrupted, func(_ *History, _ *Partition, scan *Read) { scan.Records[3].RecordID = foreignRecord }},
		{"stale follower read", "", func(_ *History, p *Partition, _ *Read) {
			p.Reads[3].CallTime, p.Reads[3].ReturnTime, p.Reads[3].IsLinearizable = 90, 91, false
		}},
		{"log end inside a batch", NotLinearizable, func(_ *History, p *Partition, scan *Read) {
			p.Reads = append(p.Reads, Read{CallTime: scan.CallTime, ReturnTime: scan.ReturnTime, IsLinearizable: true, LogEnd: count + 1})
		}},
		{"leader hides what a follower served", NotLinearizable, func(_ *History, p *Partition, scan *Read) {
			p.Reads = append(p.Reads, Read{CallTime: scan.ReturnTime + 1, ReturnTime: scan.ReturnTime + 2, IsLinearizable: true, LogEnd: count})
		}},
		{"records past the label", WrongLabel, func(_ *History, _ *Partition, scan *Read) { scan.LogEnd-- }},
		{"applied index too high", WrongLabel, func(_ *History, p *Partition, _ *Read) { p.Reads[3].IsLinearizable, p.Reads[3].AppliedIndex = false, 9 }},
		{"valid offset refused", OutOfRange, func(_ *History, p *Partition, _ *Read) { p.Reads[3].IsOutOfRange = true }},
		{"record written twice", Duplicated, func(_ *History, _ *Partition, scan *Read) { scan.Records[4].Append = 3 }},
		{"retry gets another offset", Duplicated, func(_ *History, p *Partition, _ *Read) { p.Retries = []Retry{{Append: 3}} }},
		{"half of a batch", HalfApplied, func(_ *History, _ *Partition, scan *Read) { omit(scan, count+1) }},
		{"refused append in the log", RefusedWritten, func(_ *History, p *Partition, _ *Read) { p.Appends[count].Outcome = Refused }},
		{"refused attempt in the log", RefusedWritten, func(_ *History, p *Partition, scan *Read) { p.Appends[count].CallTime = scan.ReturnTime + 1 }},
		{"fatal error", FatalError, func(_ *History, p *Partition, _ *Read) { p.FatalErrors = []string{"OUT_OF_ORDER_SEQUENCE_NUMBER"} }},
	} {
		t.Run(test.name, func(t *testing.T) {
			h, p := buildHistory(count)
			if test.change(h, p, &p.Reads[count]); test.expected == "" {
				require.NoError(t, h.Check().Err())
			} else {
				require.Contains(t, listKinds(h), test.expected)
			}
		})
	}
}

func TestCheckFindsAStaleReadAtEveryPosition(t *testing.T) {
	const count = 3 * windowOperationCount / 2
	for index := range count - 1 {
		h, p := buildHistory(count)
		// The read starts just after the next append was acknowledged, which may be in the next window.
		p.Reads[index].CallTime, p.Reads[index].ReturnTime = p.Appends[index+1].ReturnTime+1, p.Appends[index+1].ReturnTime+2
		require.Equal(t, []Kind{NotLinearizable}, listKinds(h), "read %d", index)
		p.Reads[index].CallTime -= 2
		require.Empty(t, listKinds(h), "read %d, concurrent with the next append", index)
	}
}

func TestIdentifyRecordRejectsEveryChange(t *testing.T) {
	const partition, size = 3, 50
	id := RecordID{41, 2}
	key, value := id.buildKey(), id.buildValue(partition, size)
	require.Equal(t, id, identifyRecord(key, value, partition, size))
	require.Equal(t, foreignRecord, identifyRecord(key, value, partition+1, size))
	require.Equal(t, foreignRecord, identifyRecord([]byte("key-0"), value, partition, size))
	for index := range value {
		changed := slices.Clone(value)
		changed[index] ^= 1
		require.Equal(t, foreignRecord, identifyRecord(key, changed, partition, size), "byte %d", index)
	}
}
