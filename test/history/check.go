package history

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	maxViolationsPerKind = 3 // in one partition
	noOffset             = -1
	never                = time.Duration(math.MaxInt64)
)

// Result says what was checked, and what was wrong.
type Result struct {
	Violations []Violation
	// Appends by outcome, and repeated acknowledgements.
	AcknowledgedCount, RefusedCount, UnknownCount, RetryCount int
	// UnreadCount is the acknowledged appends that compaction or retention removed before any read.
	UnreadCount                                        int
	LinearizableReadCount, OtherReadCount, RecordCount int
}

// Err joins the violations.
func (r *Result) Err() error {
	errs := make([]error, len(r.Violations))
	for index, violation := range r.Violations {
		errs[index] = violation
	}
	return errors.Join(errs...)
}

func (r *Result) String() string {
	return fmt.Sprintf("%d violations; appends: %d acknowledged (%d removed unread), %d acknowledged again, %d refused, %d unknown; reads: %d linearizable, %d others, with %d records",
		len(r.Violations), r.AcknowledgedCount, r.UnreadCount, r.RetryCount, r.RefusedCount, r.UnknownCount, r.LinearizableReadCount, r.OtherReadCount, r.RecordCount)
}

// Check checks every partition.
func (h *History) Check() *Result {
	results := make([]Result, len(h.Partitions))
	var checks errgroup.Group
	checks.SetLimit(runtime.GOMAXPROCS(0))
	for index, partition := range h.Partitions {
		checks.Go(func() error {
			c := checker{Partition: partition, history: h, index: index, result: &results[index], violationCounts: map[Kind]int{}}
			c.checkPartition()
			return nil
		})
	}
	_ = checks.Wait() // no check returns an error
	total := &Result{}
	for _, result := range results {
		total.Violations = append(total.Violations, result.Violations...)
		total.AcknowledgedCount += result.AcknowledgedCount
		total.RefusedCount += result.RefusedCount
		total.UnknownCount += result.UnknownCount
		total.RetryCount += result.RetryCount
		total.UnreadCount += result.UnreadCount
		total.LinearizableReadCount += result.LinearizableReadCount
		total.OtherReadCount += result.OtherReadCount
		total.RecordCount += result.RecordCount
	}
	return total
}

// placement is where an append is in the log, and when a client first learned that.
type placement struct {
	offset    int64
	knownTime time.Duration
	wasRead   bool
}

// checker rebuilds the one log that all answers must agree on, and compares each answer with it.
type checker struct {
	*Partition
	history         *History
	index           int
	result          *Result
	violationCounts map[Kind]int

	placements []placement // by append
	log        []RecordID  // by offset; foreignRecord where no answer names a record
	// successors holds, by offset, the next offset that has the same key or an unknown one.
	successors []int64
}

func (c *checker) report(kind Kind, format string, arguments ...any) {
	if c.violationCounts[kind]++; c.violationCounts[kind] <= maxViolationsPerKind {
		c.result.Violations = append(c.result.Violations, Violation{kind, c.index, fmt.Sprintf(format, arguments...)})
	}
}

func (c *checker) checkPartition() {
	for _, message := range c.FatalErrors {
		c.report(FatalError, "%s", message)
	}
	c.placeAppends()
	c.checkLogStarts()
	c.checkAppends()
	c.findSuccessors()
	for index := range c.Reads {
		c.checkRead(&c.Reads[index])
	}
	c.checkAppliedIndexes()
	// Offsets that contradict each other have been reported, and have no linearization.
	if c.violationCounts[Lost]+c.violationCounts[Diverged]+c.violationCounts[Duplicated]+c.violationCounts[HalfApplied] == 0 {
		c.checkLinearizability()
	}
}

func (c *checker) placeAppends() {
	c.log = slices.Repeat([]RecordID{foreignRecord}, int(c.LogEnd))
	c.placements = slices.Repeat([]placement{{offset: noOffset, knownTime: never}}, len(c.Appends))
	for id, sent := range c.Appends {
		if sent.Outcome == Acknowledged {
			c.placeAppend(int32(id), sent.Offset, sent.ReturnTime, "its acknowledgement")
		}
	}
	for _, retry := range c.Retries {
		c.placeAppend(retry.Append, retry.Offset, never, "the answer to a retry")
	}
	c.result.RetryCount = len(c.Retries)
	for index := range c.Reads {
		read := &c.Reads[index]
		for _, record := range read.Records {
			if record.Append < 0 || int(record.Append) >= len(c.Appends) || record.Index >= int32(c.Appends[record.Append].RecordCount) {
				c.report(Corrupted, "%v has a record at offset %d that was never sent", read, record.Offset)
				continue
			}
			c.placeAppend(record.Append, record.Offset-int64(record.Index), read.ReturnTime, read)
			c.placements[record.Append].wasRead = true
		}
	}
}

// placeAppend enters all records of an append into the log, since any one of them implies the others.
func (c *checker) placeAppend(id int32, offset int64, knownTime time.Duration, source any) {
	placed, sent := &c.placements[id], &c.Appends[id]
	placed.knownTime = min(placed.knownTime, knownTime)
	if placed.offset != noOffset {
		if placed.offset != offset {
			c.report(Duplicated, "append %d is at offset %d, and at %d according to %v", id, placed.offset, offset, source)
		}
		return
	}
	placed.offset = offset
	if end := offset + int64(sent.RecordCount); offset < 0 || end > c.LogEnd {
		kind := Diverged
		if sent.Outcome == Acknowledged {
			kind = Lost
		} else if offset < c.LogEnd {
			kind = HalfApplied
		}
		c.report(kind, "append %d is at [%d, %d) according to %v at %v, but the final log ends at %d", id, offset, end, source, knownTime, c.LogEnd)
		return
	}
	for index := range int32(sent.RecordCount) {
		slot := &c.log[offset+int64(index)]
		if *slot == foreignRecord {
			*slot = RecordID{id, index}
			continue
		}
		kind := Diverged
		if c.Appends[slot.Append].Outcome == Acknowledged {
			kind = Lost
		}
		c.report(kind, "offset %d holds append %d, known at %v, and append %d according to %v at %v",
			offset+int64(index), slot.Append, c.placements[slot.Append].knownTime, id, source, knownTime)
	}
}

func (c *checker) checkAppends() {
	lastOffsets := map[int32]int64{}
	unplacedRecordCount := 0
	for id, sent := range c.Appends {
		placed := c.placements[id]
		switch sent.Outcome {
		case Acknowledged:
			if c.result.AcknowledgedCount++; !placed.wasRead {
				c.checkUnread(id)
			}
		case Refused:
			if c.result.RefusedCount++; placed.offset != noOffset {
				c.report(RefusedWritten, "append %d of producer %d is at offset %d", id, sent.Producer, placed.offset)
			}
		case Unknown:
			if c.result.UnknownCount++; placed.offset == noOffset {
				unplacedRecordCount += int(sent.RecordCount)
			}
		}
		if placed.offset != noOffset {
			if last, ok := lastOffsets[sent.Producer]; ok && last > placed.offset {
				c.report(Reordered, "append %d of producer %d is at offset %d, before its previous one at %d", id, sent.Producer, placed.offset, last)
			}
			lastOffsets[sent.Producer] = placed.offset
		}
	}
	for offset, id := range c.log {
		if id == foreignRecord {
			if unplacedRecordCount--; unplacedRecordCount < 0 {
				c.report(Gap, "no append accounts for offset %d", offset)
			}
		}
	}
}

func (c *checker) checkUnread(id int) {
	c.result.UnreadCount++
	if sent := c.Appends[id]; sent.Offset+int64(sent.RecordCount) > c.LogStart && !c.mayBeCompacted(sent.Offset) {
		c.report(Lost, "no read returned append %d, acknowledged at %v with offset %d", id, sent.ReturnTime, sent.Offset)
	}
}

func (c *checker) mayBeCompacted(offset int64) bool {
	return c.history.IsCompacted && offset < c.CompactionPoint
}

func (c *checker) findSuccessors() {
	c.successors = make([]int64, len(c.log))
	nextOffsets := slices.Repeat([]int64{math.MaxInt64}, sharedKeyCount)
	for offset := len(c.log) - 1; offset >= 0; offset-- {
		c.successors[offset] = math.MaxInt64
		if c.log[offset] == foreignRecord {
			c.successors[offset] = int64(offset)
			for key := range nextOffsets {
				nextOffsets[key] = int64(offset)
			}
		} else if key, isShared := c.log[offset].getSharedKey(); isShared {
			c.successors[offset], nextOffsets[key] = nextOffsets[key], int64(offset)
		}
	}
}

func (c *checker) checkRead(read *Read) {
	if read.IsOutOfRange {
		return
	}
	if c.result.RecordCount += len(read.Records); read.IsLinearizable {
		c.result.LinearizableReadCount++
	} else {
		c.result.OtherReadCount++
	}
	if read.LogEnd > c.LogEnd || read.NextOffset > max(read.LogEnd, read.StartOffset) {
		c.report(WrongLabel, "%v passes its own log end or the final one, %d", read, c.LogEnd)
		return
	}
	c.checkLogEnd(read)
	offset := read.StartOffset
	for _, record := range read.Records {
		if record.Offset < offset || record.Offset >= read.NextOffset {
			c.report(Reordered, "%v has offset %d after %d", read, record.Offset, offset-1)
			return
		}
		c.checkOmitted(read, offset, record.Offset)
		offset = record.Offset + 1
	}
	c.checkOmitted(read, offset, read.NextOffset)
}

// checkLogEnd treats a follower's label as a read of the append before it. The check of linearizability then
// rejects a leader that later reports less than a follower did.
func (c *checker) checkLogEnd(read *Read) {
	if read.IsLinearizable || read.LogEnd <= 0 || c.log[read.LogEnd-1] == foreignRecord {
		return
	}
	last := c.log[read.LogEnd-1]
	if last.Index+1 < int32(c.Appends[last.Append].RecordCount) {
		c.report(HalfApplied, "%v ends inside append %d", read, last.Append)
	}
	c.placements[last.Append].knownTime = min(c.placements[last.Append].knownTime, read.ReturnTime)
}

// checkOmitted accepts a missing record only if compaction replaced it within what the read claims to reflect.
func (c *checker) checkOmitted(read *Read, startOffset, endOffset int64) {
	for offset := startOffset; offset < endOffset; offset++ {
		if c.mayBeCompacted(offset) && c.successors[offset] < min(read.LogEnd, c.CompactionPoint) {
			if read.IsLabelled && offset >= read.CompactionPoint {
				c.report(WrongLabel, "%v lacks offset %d, but gives the compaction point as %d", read, offset, read.CompactionPoint)
			}
			continue
		}
		kind, id := Gap, c.log[offset]
		if id != foreignRecord && c.Appends[id.Append].Outcome == Acknowledged {
			kind = Lost
		} else if id != foreignRecord && c.Appends[id.Append].RecordCount > 1 {
			kind = HalfApplied
		}
		c.report(kind, "%v lacks offset %d (record %d of append %d); the final log starts at %d and is compacted to %d",
			read, offset, id.Index, id.Append, c.LogStart, c.CompactionPoint)
	}
}

// checkAppliedIndexes requires that a read reflects everything up to its applied index. A leader's label
// gives the exact log end of an index. A replica with a gap may reflect more than its index says.
func (c *checker) checkAppliedIndexes() {
	var exact []*Read
	for index := range c.Reads {
		if read := &c.Reads[index]; read.AppliedIndex != 0 && read.IsLinearizable {
			exact = append(exact, read)
		}
	}
	slices.SortFunc(exact, func(a, b *Read) int {
		return cmp.Or(cmp.Compare(a.AppliedIndex, b.AppliedIndex), cmp.Compare(a.LogEnd, b.LogEnd))
	})
	furthest := slices.Clone(exact) // furthest[i] has the highest log end of exact[:i+1]
	for index := 1; index < len(furthest); index++ {
		if furthest[index-1].LogEnd > furthest[index].LogEnd {
			furthest[index] = furthest[index-1]
		}
	}
	for index := range c.Reads {
		read := &c.Reads[index]
		coveredCount := sort.Search(len(exact), func(index int) bool { return exact[index].AppliedIndex > read.AppliedIndex })
		for _, covered := range furthest[max(0, coveredCount-1):coveredCount] {
			if covered.LogEnd > read.LogEnd {
				c.report(WrongLabel, "%v has applied index %d, but %v has %d", read, read.AppliedIndex, covered, covered.AppliedIndex)
			}
		}
	}
}
