package appends

import (
	"sync/atomic"
	"time"

	"pacelog/internal/fairqueue"
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
)

// Stream is the node's state for one client connection. The front end allocates it.
type Stream struct {
	refusals refusalTable
	// refusedTurns lets the retry of a refused append continue its wait. It has at most MaxRefusalCount entries.
	refusedTurns       map[ids.Group]fairqueue.Flow[*flow]
	pendingBytes       int // of its appends without an outcome
	isBacklogged       atomic.Bool
	backloggedUntil    time.Duration
	hasRedirectBackoff atomic.Bool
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

func (s *Stream) keepRefusedTurn(group ids.Group, turn fairqueue.Flow[*flow]) {
	if s == nil {
		return
	}
	if s.refusedTurns == nil || len(s.refusedTurns) >= MaxRefusalCount {
		s.refusedTurns = map[ids.Group]fairqueue.Flow[*flow]{}
	}
	turn.Value, turn.Group = nil, nil // a connection may outlive the replica
	s.refusedTurns[group] = turn
}

func (s *Stream) takeRefusedTurn(group ids.Group) (turn fairqueue.Flow[*flow]) {
	if s != nil {
		turn = s.refusedTurns[group]
		delete(s.refusedTurns, group)
	}
	return turn
}
