// Package looptest runs several loop.Loop instances in virtual time on one goroutine. A run depends
// only on the calls that are made. Nothing here is safe for concurrent use.
package looptest

import (
	"container/heap"
	"time"
)

// Scheduler is a virtual clock with a queue of events. The zero value is ready to use.
type Scheduler struct {
	now        time.Duration
	events     eventHeap
	eventCount uint64
}

// NewScheduler returns a scheduler at time zero.
func NewScheduler() *Scheduler { return &Scheduler{} }

// Now returns the virtual time since the start.
func (s *Scheduler) Now() time.Duration { return s.now }

// After runs action outside any loop once delay has passed. Events of one instant run in call order.
func (s *Scheduler) After(delay time.Duration, action func()) {
	s.eventCount++
	// heap.Push would allocate for each event.
	s.events = append(s.events, event{s.now + max(delay, 0), s.eventCount, action})
	heap.Fix(&s.events, len(s.events)-1)
}

// Step advances to the next event and runs it. It returns false if there is none.
func (s *Scheduler) Step() bool {
	if len(s.events) == 0 {
		return false
	}
	next := s.events[0]
	heap.Pop(&s.events)
	s.now = next.time
	next.action()
	return true
}

// RunFor runs all events of the next duration, its end included.
func (s *Scheduler) RunFor(duration time.Duration) {
	s.RunUntil(func() bool { return false }, duration)
}

// RunUntil runs events until condition holds, and returns false if timeout passes first.
func (s *Scheduler) RunUntil(condition func() bool, timeout time.Duration) bool {
	deadline := s.now + timeout
	for !condition() {
		if len(s.events) == 0 || s.events[0].time > deadline {
			s.now = deadline
			return condition()
		}
		s.Step()
	}
	return true
}

type event struct {
	time     time.Duration
	sequence uint64
	action   func()
}

type eventHeap []event

func (h *eventHeap) Len() int { return len(*h) }

func (h *eventHeap) Less(i, j int) bool {
	a, b := &(*h)[i], &(*h)[j]
	return a.time < b.time || a.time == b.time && a.sequence < b.sequence
}

func (h *eventHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }

func (h *eventHeap) Push(value any) { *h = append(*h, value.(event)) }

// Pop returns nil, because Step has read the event and boxing it would allocate.
func (h *eventHeap) Pop() any {
	last := len(*h) - 1
	(*h)[last] = event{}
	*h = (*h)[:last]
	return nil
}
