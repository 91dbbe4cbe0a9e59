package main

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

// groupChecker reconstructs one group's log from all acknowledgements and reads, which must agree.
type groupChecker struct {
	*verdict
	group        Group
	topic        topicSpec
	appends      []Append
	reads        []Read
	records      map[int64]Record
	offsets      map[string]int64 // By record ID.
	successors   map[int64]int64  // Offset of the next record with the same key.
	acknowledged timeline         // End offset of the acknowledged appends.
}

// checkGroup returns the offsets of the group's records, by record ID.
func checkGroup(v *verdict, history *History, group Group) map[string]int64 {
	c := &groupChecker{verdict: v, group: group, topic: getTopic(group.Topic),
		records: map[int64]Record{}, offsets: map[string]int64{}, successors: map[int64]int64{}}
	for _, attempt := range history.Appends {
		// A request names its topic, so one of unknown outcome may still reach a later topic of that name.
		isDelayed := attempt.Topic == group.Topic && attempt.Generation < group.Generation && attempt.Outcome == outcomeUnknown
		if attempt.Group == group || isDelayed {
			c.appends = append(c.appends, attempt)
		}
	}
	for _, read := range history.Reads {
		if read.Group == group {
			c.reads = append(c.reads, read)
		}
	}
	c.reconstructLog()
	c.checkAppends()
	c.checkAppendOrder()
	c.checkLabels()
	for _, read := range c.reads {
		c.checkCoverage(read)
	}
	c.checkLookups(history.Lookups)
	c.checkFinalScans()
	c.checkRetentionByAge()
	c.checkRetentionBySize()
	for _, name := range history.ConsumerGroups {
		c.checkConsumerGroup(name)
	}
	return c.offsets
}

func (c *groupChecker) addRecord(promise, client string, interval Interval, record Record) {
	known, exists := c.records[record.Offset]
	c.require(promise, !exists || known.ID == record.ID, "%v offset %d: %s %v saw %s, another client saw %s",
		c.group, record.Offset, client, interval, record.ID, known.ID)
	offset, isStored := c.offsets[record.ID]
	c.require(promiseAtMostOnce, !isStored || offset == record.Offset, "%v: %s is at offsets %d and %d (%s %v)",
		c.group, record.ID, offset, record.Offset, client, interval)
	if !exists {
		c.records[record.Offset] = record
	}
	c.offsets[record.ID] = record.Offset
}

func (c *groupChecker) reconstructLog() {
	for _, read := range c.reads {
		for _, record := range read.Records {
			c.addRecord(promiseSameOrder, read.Client, read.Interval, record)
		}
	}
	var samples []sample
	for _, attempt := range c.appends {
		if attempt.Outcome != outcomeAcknowledged || attempt.Offset < 0 {
			continue
		}
		for i, record := range attempt.Records {
			record.Offset = attempt.Offset + int64(i)
			c.addRecord(promiseDurable, attempt.Client, attempt.Interval, record)
		}
		samples = append(samples, sample{attempt.End, attempt.Offset + int64(len(attempt.Records))})
	}
	c.acknowledged = buildTimeline(samples)
	latest := map[string]int64{}
	for _, offset := range slices.Sorted(maps.Keys(c.records)) {
		key := c.records[offset].Key
		if previous, exists := latest[key]; exists {
			c.successors[previous] = offset
		}
		latest[key] = offset
	}
}

func (c *groupChecker) checkAppends() {
	keepsAll := !c.topic.isCompacted && !c.topic.isTruncated
	sent, mayBeWritten := map[string]Record{}, map[string]bool{}
	for _, attempt := range c.appends {
		first, isFirstStored := c.offsets[attempt.Records[0].ID]
		for i, record := range attempt.Records {
			sent[record.ID] = record
			mayBeWritten[record.ID] = mayBeWritten[record.ID] || attempt.Outcome != outcomeUnwritten
			offset, isStored := c.offsets[record.ID]
			if keepsAll && attempt.Outcome == outcomeAcknowledged {
				c.require(promiseDurable, isStored, "%v: %s was acknowledged at %v and never read", c.group, record.ID, attempt.End)
			}
			if keepsAll && i > 0 {
				c.require(promiseAtomic, isStored == isFirstStored && (!isStored || offset == first+int64(i)),
					"%v: %s is not stored together with %s", c.group, record.ID, attempt.Records[0].ID)
			}
		}
	}
	for id, isPossible := range mayBeWritten {
		if offset, isStored := c.offsets[id]; !isPossible {
			c.require(promiseUnwritten, !isStored, "%v: every attempt of %s was refused, but it is at offset %d", c.group, id, offset)
		}
	}
	for _, read := range c.reads {
		for _, record := range read.Records {
			expected := sent[record.ID]
			expected.Offset = record.Offset
			c.require(promiseIntact, record == expected, "%v: %s %v received %+v, expected %+v", c.group, read.Client, read.Interval, record, expected)
		}
	}
}

// checkAppendOrder requires sequence order within a producer, and real-time order between all appends.
func (c *groupChecker) checkAppendOrder() {
	attempts := slices.SortedFunc(slices.Values(c.appends), func(a, b Append) int {
		return cmp.Or(cmp.Compare(a.Client, b.Client), cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.Start, b.Start))
	})
	lastOffsets, isChecked := map[string]int64{}, map[string]bool{}
	for _, attempt := range attempts {
		id := attempt.Records[0].ID
		offset, isStored := c.offsets[id]
		if !isStored || isChecked[id] {
			continue
		}
		isChecked[id] = true
		minimum := c.acknowledged.getMaxBefore(attempt.Start)
		if attempt.IsOrdered {
			minimum = max(minimum, lastOffsets[attempt.Client])
			lastOffsets[attempt.Client] = offset
		}
		c.require(promiseAppendOrder, offset >= minimum, "%v: %s is at offset %d, expected at least %d", c.group, id, offset, minimum)
	}
}

func (c *groupChecker) checkLabels() {
	samples := slices.Clone(c.acknowledged)
	for _, read := range c.reads {
		if read.IsLinearizable {
			samples = append(samples, sample{read.End, read.LogEnd})
		}
	}
	visible := buildTimeline(samples)
	leaders, logEnds := map[int64]int{}, map[int64]int64{}
	for _, read := range c.reads {
		if read.IsOutOfRange {
			end := visible.getMaxBefore(read.Start)
			c.require(promiseLinearizable, read.From > end, "%v: %s %v got out of range for offset %d, with the log end at %d",
				c.group, read.Client, read.Interval, read.From, end)
			continue
		}
		if read.LogEnd < 0 {
			continue
		}
		if read.IsLinearizable {
			end := visible.getMaxBefore(read.Start)
			c.require(promiseLinearizable, read.LogEnd >= end, "%v: %s %v got log end %d from node %d, expected at least %d",
				c.group, read.Client, read.Interval, read.LogEnd, read.Node, end)
		} else {
			c.require(promiseLabelled, read.Node > 0 && read.LogEnd >= read.MinLogEnd && (len(read.Records) == 0 || read.Next <= read.LogEnd),
				"%v: %s %v: node %d returned [%d, %d) with log end %d, for a minimum of %d",
				c.group, read.Client, read.Interval, read.Node, read.From, read.Next, read.LogEnd, read.MinLogEnd)
		}
		if read.IsLeader {
			leaders[read.Term] = cmp.Or(leaders[read.Term], read.Node)
			c.require(promiseOneLeader, leaders[read.Term] == read.Node, "%v term %d: nodes %d and %d lead", c.group, read.Term, leaders[read.Term], read.Node)
		}
		if read.IsLeader && read.IsLinearizable {
			logEnds[read.AppliedIndex] = max(logEnds[read.AppliedIndex], read.LogEnd)
		}
	}
	// An applied index is a lower bound: a replica that reports it holds what a leader held at that index.
	// A local read on a leader that backfills reports a lower bound too, so the reference is a linearizable read.
	for _, read := range c.reads {
		if end, exists := logEnds[read.AppliedIndex]; exists && read.AppliedIndex > 0 && !read.IsLinearizable {
			c.require(promiseLabelled, read.LogEnd >= end, "%v: node %d %v reports applied index %d with log end %d; a leader had %d",
				c.group, read.Node, read.Interval, read.AppliedIndex, read.LogEnd, end)
		}
	}
}

// checkCoverage requires each offset in [From, Next) to be returned in order, unless compaction may remove it.
func (c *groupChecker) checkCoverage(read Read) {
	records := read.Records
	for offset := read.From; offset < read.Next; offset++ {
		if len(records) > 0 && records[0].Offset == offset {
			records = records[1:]
			continue
		}
		record, isKnown := c.records[offset]
		if !c.topic.isCompacted || read.CompactionPoint >= 0 && offset >= read.CompactionPoint {
			c.require(promiseNoGaps, false, "%v: %s %v got [%d, %d) from node %d without offset %d (compaction point %d)",
				c.group, read.Client, read.Interval, read.From, read.Next, read.Node, offset, read.CompactionPoint)
			return
		}
		successor, isReplaced := c.successors[offset]
		isRemovable := isReplaced && (read.LogEnd < 0 || successor < read.LogEnd) || record.IsTombstone && c.topic.purgesTombstones
		c.require(promiseCompaction, !isKnown || isRemovable, "%v: %s %v got no %+v from node %d (next offset of the key %d, log end %d)",
			c.group, read.Client, read.Interval, record, read.Node, successor, read.LogEnd)
	}
	c.require(promiseNoGaps, len(records) == 0, "%v: %s %v got %d records out of order or outside [%d, %d)",
		c.group, read.Client, read.Interval, len(records), read.From, read.Next)
}

// checkFinalScans requires every replica to reach the end of the log, and to hold no deleted value.
func (c *groupChecker) checkFinalScans() {
	starts, ends, latest := map[int]int64{}, map[int]int64{}, map[int]map[string]Record{}
	for _, read := range c.reads {
		if !read.IsFinal {
			continue
		}
		if latest[read.Node] == nil {
			starts[read.Node], latest[read.Node] = read.From, map[string]Record{}
		}
		ends[read.Node] = read.Next
		for _, record := range read.Records {
			latest[read.Node][record.Key] = record
		}
	}
	c.require(promiseDurable, len(ends) > 0, "%v: no replica was scanned", c.group)
	expectedEnd := c.acknowledged.getMaxBefore(time.Duration(math.MaxInt64))
	for node, end := range ends {
		c.require(promiseDurable, end >= expectedEnd && (starts[node] == 0 || c.topic.isTruncated),
			"%v: node %d holds [%d, %d), but the log end %d was acknowledged", c.group, node, starts[node], end, expectedEnd)
		if !c.topic.isCompacted {
			continue
		}
		for _, record := range latest[node] {
			successor, isReplaced := c.successors[record.Offset]
			c.require(promiseTombstones, !isReplaced || record.IsTombstone, "%v: node %d ends with %+v, which offset %d replaced", c.group, node, record, successor)
		}
	}
}

func (c *groupChecker) checkConsumerGroup(name string) {
	if c.group.Topic != consumerGroupTopic {
		return
	}
	isDelivered := map[int64]bool{}
	for _, read := range c.reads {
		if read.Client == name {
			for _, record := range read.Records {
				isDelivered[record.Offset] = true
			}
		}
	}
	for offset := range c.acknowledged.getMaxBefore(time.Duration(math.MaxInt64)) {
		c.require(promiseDelivery, isDelivered[offset], "%v: %s never received offset %d", c.group, name, offset)
	}
}
