package appends

import (
	"time"

	"pacelog/internal/node/group"
)

const (
	// Held appends are tried again when their group's share allows, but within these bounds.
	minRetryDelay = time.Millisecond
	maxRetryDelay = 10 * time.Millisecond
)

// maxHeldAppends bounds the appends that wait per group. Further appends are refused.
const maxHeldAppends = 1 << 14

// mayOvertake reports whether request can pass the group's held appends without reordering its connection.
func (s *Service) mayOvertake(g *group.Group, request *Request) bool {
	return request.Stream != nil && request.Stream.heldCount == 0 && g.CanPropose()
}

// mayHold reports whether request should wait. One that the share would delay for too long is refused now.
func (s *Service) mayHold(g *group.Group, request *Request) bool {
	state := getState(g)
	switch {
	case request.WaitForAdmission:
		return true // its sender bounds the bytes
	case len(state.heldAppends) >= maxHeldAppends:
		return false
	case s.Compactor.ExceedsCatchUpBound(g) && s.Backfill.HasUnfillableGap(g):
		return false // only an operator can end that
	case !g.CanPropose():
		return true
	case state.heldBytes > 0 && s.heldBytes >= s.Limits.UncommittedBytes:
		return false
	}
	return s.Admission.EstimateDelay(g, state.heldBytes) <= request.getMaxDelay()
}

func (s *Service) holdAppend(g *group.Group, request *Request) {
	state := getState(g)
	state.heldAppends = append(state.heldAppends, request)
	s.countHeldAppend(g, request.Stream, 1, len(request.Batch))
	s.scheduleRetry(g)
}

func (s *Service) countHeldAppend(g *group.Group, stream *Stream, count, size int) {
	getState(g).heldBytes += size
	s.heldBytes += size
	if stream != nil {
		stream.heldCount += count
	}
}

func (s *Service) ReleaseHeldAppends(g *group.Group) {
	state := getState(g)
	for len(state.heldAppends) > 0 {
		request := state.heldAppends[0]
		stream, size := request.Stream, len(request.Batch) // the request may be reused once it is done
		if s.attemptAppend(g, request, false) == appendDeferred {
			s.scheduleRetry(g)
			return
		}
		state.heldAppends[0] = nil
		state.heldAppends = state.heldAppends[1:]
		s.countHeldAppend(g, stream, -1, -size)
	}
}

// ReleaseWindowWaiters gives the room that commits have left to the groups that have waited longest.
// Otherwise each group would keep the part of the window that it has.
func (s *Service) ReleaseWindowWaiters() {
	for len(s.windowWaiters) > 0 && s.Admission.HasWindowRoom() {
		g := s.windowWaiters[0]
		s.windowWaiters[0] = nil
		s.windowWaiters, getState(g).isWindowWaiter = s.windowWaiters[1:], false
		s.ReleaseHeldAppends(g)
	}
}

// scheduleRetry paces a throttled group more finely than the node's tick.
func (s *Service) scheduleRetry(g *group.Group) {
	state := getState(g)
	if !state.isWindowWaiter && !s.Admission.HasWindowRoom() {
		s.windowWaiters, state.isWindowWaiter = append(s.windowWaiters, g), true
	}
	if state.isRetryScheduled || !g.CanPropose() {
		return
	}
	state.isRetryScheduled = true
	delay := s.Admission.EstimateDelay(g, 0)
	if delay == 0 {
		delay = maxRetryDelay // another bound holds the append, and a commit tries it again too
	}
	s.Loop.After(min(max(delay, minRetryDelay), maxRetryDelay), func() {
		state.isRetryScheduled = false
		g.RequestFlush()
	})
}

func (s *Service) HasHeldAppends(g *group.Group) bool { return len(getState(g).heldAppends) > 0 }
