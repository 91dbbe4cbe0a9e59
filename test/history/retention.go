package history

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// checkLogStarts judges each log start and each out-of-range answer at its own time. By the end of a long
// run, retention has deleted nearly every offset, so the final log start would excuse them all.
func (c *checker) checkLogStarts() {
	final := &Read{CallTime: never, ReturnTime: never, LogStart: c.LogStart, LogEnd: c.LogEnd}
	c.checkRetention(final)
	lowest := []*Read{final}
	for index := range c.Reads {
		if read := &c.Reads[index]; read.HasLogStart {
			if c.checkRetention(read); read.IsLinearizable {
				lowest = append(lowest, read)
			}
		}
	}
	slices.SortFunc(lowest, func(a, b *Read) int { return cmp.Compare(a.CallTime, b.CallTime) })
	callTimes := make([]time.Duration, len(lowest))
	for index, read := range slices.Backward(lowest) { // lowest[i] gets the lowest log start of lowest[i:]
		if callTimes[index] = read.CallTime; index+1 < len(lowest) && lowest[index+1].LogStart < read.LogStart {
			lowest[index] = lowest[index+1]
		}
	}
	for index := range c.Reads {
		read := &c.Reads[index]
		later := lowest[sort.Search(len(lowest), func(index int) bool { return callTimes[index] > read.ReturnTime })]
		if read.IsOutOfRange && read.StartOffset >= later.LogStart {
			c.report(OutOfRange, "%v was refused, but the log started at %d for %v", read, later.LogStart, later)
		} else if read.LogStart > later.LogStart {
			c.report(NotLinearizable, "%v has log start %d, but %v has %d", read, read.LogStart, later, later.LogStart)
		}
	}
}

// checkRetention requires that enough records after the read's log start had been sent when it returned.
func (c *checker) checkRetention(read *Read) {
	if read.LogStart <= 0 {
		return
	}
	if !c.history.HasRetention {
		c.report(Lost, "%v has log start %d, but the topic has no retention", read, read.LogStart)
		return
	}
	last := read.LogStart + c.history.MinRetainedRecordCount - 1
	if last >= c.LogEnd || last >= 0 && c.log[last] != foreignRecord && c.Appends[c.log[last].Append].CallTime > read.ReturnTime {
		c.report(Lost, "%v has log start %d, which retains fewer than %d records", read, read.LogStart, c.history.MinRetainedRecordCount)
	}
}
