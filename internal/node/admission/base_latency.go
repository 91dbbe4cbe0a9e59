package admission

import "time"

// probePeriod is how often a node with waiting appends lets its window drain, which costs about one commit latency.
const probePeriod = 2 * time.Second

// baseLatency is the commit latency without a queue: the lowest since the last probe. Leaders share their disks, so
// they probe together, at multiples of probePeriod on the wall clock.
type baseLatency struct {
	value, latest time.Duration
	periodNumber  int64
	// candidate is the lowest latency of this period. It replaces value with the first commit from adoptionTime on.
	candidate              time.Duration
	probeEnd, adoptionTime time.Duration
}

func (b *baseLatency) startProbeIfDue(now time.Duration, wallTime time.Time, hasQueue bool) {
	periodNumber := wallTime.UnixNano() / int64(probePeriod)
	if periodNumber == b.periodNumber {
		return
	}
	b.periodNumber = periodNumber
	if now < b.adoptionTime {
		return
	}
	// A probe that ended before the window had drained would take the queue for the base, and so lengthen it.
	b.candidate, b.adoptionTime = b.latest, now+2*b.latest
	if hasQueue {
		b.probeEnd = now + b.latest
	}
}

func (b *baseLatency) isProbing(now time.Duration) bool { return now < b.probeEnd }

func (b *baseLatency) recordCommit(now, latency time.Duration) {
	b.latest, b.candidate = latency, min(b.candidate, latency)
	b.probeEnd = min(b.probeEnd, now+2*latency) // the latency at its start may have been that of a long stall
	if now >= b.adoptionTime || b.candidate < b.value {
		b.value = b.candidate
	}
}

// raiseValue is for a latency that no queue can explain. The next lower one corrects it.
func (b *baseLatency) raiseValue(latency time.Duration) { b.value, b.candidate = latency, latency }
