package admission

import (
	"slices"
	"time"
)

const (
	// probePeriod is how often a node with waiting appends lets its window drain, which costs up to one commit latency.
	probePeriod = 2 * time.Second
	// basePeriodCount probes must agree on a rise. A queue that is taken for the base lengthens itself.
	basePeriodCount = 5
)

// baseLatency is the commit latency without a queue: the lowest of the recent periods. Leaders share their disks, so
// they probe together, at multiples of probePeriod on the wall clock.
type baseLatency struct {
	lowest       [basePeriodCount]time.Duration // of the periods with a commit, newest first
	latest       time.Duration
	periodNumber int64
	hasCommit    bool // in this period
	probeEnd     time.Duration
}

func (b *baseLatency) getValue() time.Duration { return slices.Min(b.lowest[:]) }

func (b *baseLatency) startProbeIfDue(now time.Duration, wallTime time.Time, hasQueue bool) {
	periodNumber := wallTime.UnixNano() / int64(probePeriod)
	if periodNumber == b.periodNumber {
		return
	}
	b.periodNumber, b.hasCommit = periodNumber, false
	if hasQueue {
		b.probeEnd = now + min(b.latest, probePeriod/2)
	}
}

func (b *baseLatency) isProbing(now time.Duration) bool { return now < b.probeEnd }

func (b *baseLatency) recordCommit(latency time.Duration) {
	switch {
	case b.latest == 0:
		for index := range b.lowest {
			b.lowest[index] = latency
		}
	case !b.hasCommit:
		copy(b.lowest[1:], b.lowest[:])
		b.lowest[0] = latency
	}
	b.lowest[0] = min(b.lowest[0], latency)
	b.latest, b.hasCommit = max(latency, 1), true
}
