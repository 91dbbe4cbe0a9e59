package admission

import (
	"slices"
	"time"
)

const (
	// probePeriod is how often a node with waiting appends lets its window drain, which costs up to one commit latency.
	probePeriod = 2 * time.Second
	// basePeriodCount probes must agree on a rise. A queue that is taken for the base lengthens itself.
	basePeriodCount = 3
)

// baseLatency is the commit latency without a queue: the lowest of the recent periods. Leaders share their disks, so
// they probe together, at multiples of probePeriod on the wall clock.
type baseLatency struct {
	lowest               [basePeriodCount]time.Duration // of the periods with a commit, newest first
	latest               time.Duration
	periodNumber         int64
	hasCommit            bool // in this period
	probeStart, probeEnd time.Duration
	needsSample          bool // no append that was admitted since probeStart has committed
}

func (b *baseLatency) getValue() time.Duration { return slices.Min(b.lowest[:]) }

// startProbeIfDue leaves the base as it is while allowance explains the latency. A probe would only cost throughput.
func (b *baseLatency) startProbeIfDue(now time.Duration, wallTime time.Time, hasQueue bool, allowance time.Duration) {
	periodNumber := wallTime.UnixNano() / int64(probePeriod)
	if periodNumber == b.periodNumber {
		return
	}
	if b.periodNumber = periodNumber; allowance > b.getValue() && b.latest < b.getValue()+allowance {
		return
	}
	b.hasCommit = false
	// A full window takes at least 1.5 times the base, unless the pipeline has room.
	if hasQueue && b.latest > b.getValue()*5/4 {
		b.probeStart, b.probeEnd, b.needsSample = now, now+min(b.latest, probePeriod/2), true
	}
}

// allowsAppend lets a probe admit maxBytes. If only larger appends wait, the first of them follows it alone.
func (b *baseLatency) allowsAppend(now time.Duration, inflightBytes, size, maxBytes int) bool {
	if now < b.probeEnd {
		return inflightBytes+size <= maxBytes
	}
	return !b.needsSample || inflightBytes < maxBytes
}

// recordCommit ignores up to tolerance of a rise, because background I/O takes the disk that a probe leaves idle.
func (b *baseLatency) recordCommit(now, latency, unqueuedLatency, tolerance time.Duration) {
	b.needsSample = b.needsSample && now-latency < b.probeStart
	sample := max(min(unqueuedLatency, b.getValue()), unqueuedLatency-tolerance)
	switch {
	case b.latest == 0:
		for index := range b.lowest {
			b.lowest[index] = latency
		}
	case !b.hasCommit:
		copy(b.lowest[1:], b.lowest[:])
		b.lowest[0] = sample
	default:
		b.lowest[0] = min(b.lowest[0], sample)
	}
	b.latest, b.hasCommit = max(latency, 1), true
}
