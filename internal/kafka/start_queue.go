package kafka

import (
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// maxInputDelay is the wait of the established connections from which new ones wait. A commit adds as much again, and
	// the sum is below the usual request timeouts.
	maxInputDelay = 400 * time.Millisecond
	// Each startInterval starts one waiting connection while the loop is that late, and otherwise one more than the
	// previous did.
	startInterval = 20 * time.Millisecond
	// maxStartDelay bounds the wait of a connection. It is well below loginTimeout.
	maxStartDelay = 5 * time.Second
)

// startQueue delays new connections while the node cannot answer its established ones in time. A client whose request
// times out sends it again on a new connection. If all of those were served, every answer would be too late, and the node
// would do nothing but read retries. The newest starts first, because its client is the least likely to have given up.
// See journal/retry-storms.md.
type startQueue struct {
	getInputDelay func() time.Duration
	stopped       <-chan struct{}

	mutex   sync.Mutex
	waiters []startWaiter // oldest first; releaseWaiters runs while there is one
}

type startWaiter struct {
	deadline time.Time
	released chan struct{}
}

// addWaiter returns a channel that is closed when the connection may start, or nil if it may now.
func (q *startQueue) addWaiter() <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiters) == 0 {
		if q.getInputDelay() < maxInputDelay {
			return nil
		}
		go q.releaseWaiters()
	}
	released := make(chan struct{})
	q.waiters = append(q.waiters, startWaiter{time.Now().Add(maxStartDelay), released})
	return released
}

func (q *startQueue) releaseWaiters() {
	for count, hasMore := 0, true; hasMore; {
		select {
		case <-q.stopped:
			q.releaseNewest(math.MaxInt)
			return
		case <-time.After(startInterval):
		}
		if count++; q.getInputDelay() >= maxInputDelay {
			count = 1
		}
		hasMore = q.releaseNewest(count)
	}
}

// releaseNewest starts up to count waiters and the overdue ones, and reports whether any are left.
func (q *startQueue) releaseNewest(count int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	end, start, now := max(0, len(q.waiters)-count), 0, time.Now()
	for start < end && !now.Before(q.waiters[start].deadline) {
		start++
	}
	for _, waiter := range slices.Concat(q.waiters[end:], q.waiters[:start]) {
		close(waiter.released)
	}
	if q.waiters = q.waiters[start:end]; start == end {
		q.waiters = nil
	}
	return start < end
}

// waitForStart follows the preamble, so that it delays no health probe.
func (c *connection) waitForStart() {
	if released := c.server.starts.addWaiter(); released != nil {
		startTime := time.Now()
		c.socket.LeaveLoop()
		c.socket.retainInput()
		<-released
		c.startDelay = time.Since(startTime)
	}
}
