package appends

import (
	"cmp"
	"sync/atomic"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
)

// Stream is the node's state for one client connection. The front end allocates it.
type Stream struct {
	refusals refusalTable
	// firstAttemptTimes lets the retry of an expired append keep its age. It has at most MaxRefusalCount entries.
	firstAttemptTimes    map[ids.Group]time.Duration
	pauseStart, pauseEnd time.Duration // see retrySchedule
	pendingBytes         int           // of its appends without an outcome
	isBacklogged         atomic.Bool
	backloggedUntil      time.Duration
	hasRedirectBackoff   atomic.Bool
}

// recentProducerPeriod is how long a producer counts as active after an append.
const recentProducerPeriod = 5 * time.Second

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
	if s != nil && s.backloggedUntil != 0 && (isQueueEmpty || now >= s.backloggedUntil) {
		s.backloggedUntil = 0
		s.isBacklogged.Store(false)
	}
}

func (s *Stream) keepFirstAttemptTime(id ids.Group, attemptTime time.Duration) {
	if s == nil {
		return
	}
	if s.firstAttemptTimes == nil || len(s.firstAttemptTimes) >= MaxRefusalCount {
		s.firstAttemptTimes = map[ids.Group]time.Duration{}
	}
	s.firstAttemptTimes[id] = min(attemptTime, cmp.Or(s.firstAttemptTimes[id], attemptTime))
}

// takeFirstAttemptTime returns 0 unless the connection's previous append to the group has expired.
func (s *Stream) takeFirstAttemptTime(id ids.Group) time.Duration {
	if s == nil || s.firstAttemptTimes == nil {
		return 0
	}
	attemptTime := s.firstAttemptTimes[id]
	if delete(s.firstAttemptTimes, id); len(s.firstAttemptTimes) == 0 {
		s.firstAttemptTimes = nil // a map never shrinks
	}
	return attemptTime
}
