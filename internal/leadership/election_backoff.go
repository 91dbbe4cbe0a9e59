package leadership

import "time"

const (
	// minElectionBackoff is how long a node must be well after a failure or a restart before it is given
	// leadership. It doubles with each failure that follows within failureMemory, up to maxElectionBackoff.
	minElectionBackoff = time.Minute
	maxElectionBackoff = 16 * time.Minute
	failureMemory      = 10 * time.Minute
	// minFailureSpacing is the time without a failure that separates two outages.
	minFailureSpacing = 2 * time.Second
)

// ElectionBackoff bars a node from receiving leadership after a failure. A node keeps one for itself, and one
// for each peer, because a peer that leads nothing does not notice its own broken link.
type ElectionBackoff struct {
	length, end, lastFailureTime time.Duration
}

// RecordFailure starts the backoff. Failures during one outage count once.
func (b *ElectionBackoff) RecordFailure(now time.Duration) {
	switch sinceFailure := now - b.lastFailureTime; {
	case b.length == 0 || sinceFailure > failureMemory+b.length:
		b.length = minElectionBackoff
	case sinceFailure > minFailureSpacing:
		b.length = min(2*b.length, maxElectionBackoff)
	}
	b.lastFailureTime, b.end = now, now+b.length
}

// RecordRestart starts the backoff of a process that was started recentBootCount times shortly before.
func (b *ElectionBackoff) RecordRestart(now time.Duration, recentBootCount int) {
	b.length = min(minElectionBackoff<<min(max(recentBootCount-1, 0), 8), maxElectionBackoff)
	b.lastFailureTime, b.end = now, now+b.length
}

// Extend makes an active backoff run its whole length from now. It is called while the node is not well.
func (b *ElectionBackoff) Extend(now time.Duration) {
	if b.IsActive(now) {
		b.end = now + b.length
	}
}

// IsActive reports whether the node is barred.
func (b *ElectionBackoff) IsActive(now time.Duration) bool { return now < b.end }
