package appends

import (
	"sync/atomic"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
)

// Stream is the node's state for one client connection. The front end allocates it.
type Stream struct {
	refusals refusalTable
	// expiredAppends lets the retry of an expired append keep its age. It has at most MaxRefusalCount entries.
	expiredAppends       map[ids.Group]expiredAppend
	pauseStart, pauseEnd time.Duration // see retrySchedule
	pendingBytes         int           // of its appends without an outcome
	answerTime           time.Duration // of the latest
	isBacklogged         atomic.Bool
	backloggedUntil      time.Duration
	hasRedirectBackoff   atomic.Bool
}

// expiredAppend gives its age to its retry, and to the next batch, which the client has held back behind that retry.
type expiredAppend struct {
	firstAttemptTime time.Duration
	hasRetry         bool
}

// recentProducerPeriod is how long a producer counts as active after an append.
const recentProducerPeriod = 5 * time.Second

// dependentArrivalDelay covers a nearby client's reaction to an answer, and the cycles until its next append is read.
const dependentArrivalDelay = 4 * time.Millisecond

// countArrival takes an append without a Stream for a dependent one.
func (s *Stream) countArrival(arrivals *process.Arrivals, now time.Duration) {
	if arrivals.Count++; s == nil || now-s.answerTime < dependentArrivalDelay {
		arrivals.DependentCount++
	}
}

func (s *Stream) recordAnswer(cost int, now time.Duration) {
	if s != nil {
		s.pendingBytes, s.answerTime = s.pendingBytes-cost, now
	}
}

// MarkRedirectBackoff records that the client backs off when a leader moves. Any goroutine may call it.
func (s *Stream) MarkRedirectBackoff() { s.hasRedirectBackoff.Store(true) }

// HasRedirectBackoff reports whether such a client is appending to g.
func (s *Service) HasRedirectBackoff(g *group.Group) bool {
	return s.Now() < getState(g).redirectBackoffUntil
}

func (s *Stream) recordRedirectBackoff(g *group.Group, now time.Duration) {
	if s != nil && s.hasRedirectBackoff.Load() {
		getState(g).redirectBackoffUntil = now + recentProducerPeriod
	}
}

// IsBacklogged reports that the connection's appends wait long for admission. The front end should then leave further
// requests in the socket, where they take no memory and their timeouts have not begun. Any goroutine may call it.
func (s *Stream) IsBacklogged() bool { return s.isBacklogged.Load() }

func (s *Stream) addPendingBytes(size int) {
	if s != nil {
		s.pendingBytes += size
	}
}

func (s *Stream) getPendingBytes() int {
	if s == nil {
		return 0
	}
	return s.pendingBytes
}

// expireBacklog runs for each new append.
func (s *Stream) expireBacklog(now time.Duration, isQueueEmpty bool) {
	if s != nil && isQueueEmpty && now >= s.pauseEnd+maxRetryDelay {
		s.expiredAppends = nil
	}
	if s != nil && s.backloggedUntil != 0 && (isQueueEmpty || now >= s.backloggedUntil) {
		s.backloggedUntil = 0
		s.isBacklogged.Store(false)
	}
}

func (s *Stream) keepFirstAttemptTime(id ids.Group, attemptTime time.Duration) {
	if s == nil {
		return
	}
	if s.expiredAppends == nil || len(s.expiredAppends) >= MaxRefusalCount {
		s.expiredAppends = map[ids.Group]expiredAppend{}
	}
	if earlier, isFound := s.expiredAppends[id]; isFound && !earlier.hasRetry {
		attemptTime = min(attemptTime, earlier.firstAttemptTime)
	}
	s.expiredAppends[id] = expiredAppend{firstAttemptTime: attemptTime}
}

// takeFirstAttemptTime returns 0 unless one of the connection's previous two appends to the group has expired.
func (s *Stream) takeFirstAttemptTime(id ids.Group) time.Duration {
	if s == nil || len(s.expiredAppends) == 0 {
		return 0
	}
	expired, isFound := s.expiredAppends[id]
	if expired.hasRetry {
		delete(s.expiredAppends, id)
	} else if isFound {
		s.expiredAppends[id] = expiredAppend{expired.firstAttemptTime, true}
	}
	return expired.firstAttemptTime
}
