package appends

import (
	"slices"
	"time"

	"pacelog/internal/fairqueue"
	"pacelog/internal/node/group"
)

const (
	// sweepInterval is how often the held appends of a group are checked for their deadlines.
	sweepInterval = 100 * time.Millisecond
	// backloggedDelay is the wait from which a connection's further requests should stay in its socket.
	backloggedDelay = 500 * time.Millisecond
	// waitMemory is how long a group counts as throttled, and a connection as backlogged, after a long wait.
	waitMemory = time.Second
	// heldBytesFactor times Limits.UncommittedBytes is just above the memory at which the front ends stop reading.
	heldBytesFactor = 6
	// maxWakeupDelay lets a waiting append see a rate that has risen.
	maxWakeupDelay = 5 * time.Millisecond
	// maxLoadingAttemptCount bounds the attempts per change of a group that find their producer still loading. Lookups
	// start in the order of their flows, fewer than this at a time, and the end of each is a change.
	maxLoadingAttemptCount = 128
)

// sender is whatever must keep its order: an idempotent Kafka producer, or else a connection. A producer that
// reconnects must not overtake the batches of its closed connection, and its retries gain from their wait.
type sender struct {
	stream     *Stream
	owner      uint64
	producerID int64
}

func (r *Request) getSender() sender {
	if producerID := r.Batch.GetProducerID(); producerID >= 0 {
		return sender{owner: r.Owner, producerID: producerID}
	}
	return sender{stream: r.Stream, producerID: -1}
}

// flow holds the appends of one sender to one group, in order. Those without a connection share one flow. It is
// in the node's fair queue, parked because its group cannot take its first append, or awaits that append's comparison.
type flow struct {
	turn      fairqueue.Flow[*flow]
	group     *group.Group
	sender    sender
	stream    *Stream // of the latest append
	requests  []*Request
	index     int // in groupState.flows
	isParked  bool
	isLoading bool // the last outcome was appendLoading
}

// mayHold reports whether there is memory for request to wait. Only a connection can be left unread, so other appends
// must not use up the front ends' memory. Each group may hold one.
func (s *Service) mayHold(request *Request) bool {
	maxBytes := s.Limits.UncommittedBytes
	if request.Stream != nil {
		maxBytes *= heldBytesFactor
	}
	return s.heldBytes < maxBytes || request.WaitForAdmission || !s.HasHeldAppends(request.group)
}

// holdAppend puts request behind the earlier appends of its sender to its group.
func (s *Service) holdAppend(request *Request) *flow {
	state := getState(request.group)
	f := state.flowsBySender[request.getSender()]
	if f == nil {
		f = &flow{group: request.group, sender: request.getSender(), index: len(state.flows)}
		f.turn = request.Stream.takeRefusedTurn(request.Group)
		f.turn.Value, f.turn.Group = f, &state.share
		if state.flowsBySender == nil {
			state.flowsBySender = map[sender]*flow{}
		}
		state.flowsBySender[f.sender] = f
		state.flows = append(state.flows, f)
	}
	f.requests, f.stream = append(f.requests, request), request.Stream
	s.heldBytes += request.getCost()
	state.heldBytes += request.getCost()
	return f
}

func (s *Service) deleteFlow(f *flow) {
	state := getState(f.group)
	last := len(state.flows) - 1
	state.flows[f.index] = state.flows[last]
	state.flows[f.index].index = f.index
	state.flows = slices.Delete(state.flows, last, last+1)
	delete(state.flowsBySender, f.sender)
}

// placeFlow queues or parks f, by the outcome of its first append.
func (s *Service) placeFlow(f *flow, outcome attemptOutcome) {
	f.isLoading = outcome == appendLoading
	switch isQueued := f.turn.IsQueued(); {
	case outcome == appendQueued && !isQueued:
		s.queue.Push(&f.turn, f.requests[0].getCost())
	case outcome != appendQueued && isQueued:
		s.queue.Remove(&f.turn)
	}
	// Each change of the group attempts all parked flows, which would delay the comparisons of thousands of retries.
	if outcome != appendQueued && outcome != appendComparing && !f.isParked {
		f.isParked = true
		getState(f.group).parked = append(getState(f.group).parked, f)
	}
}

// advanceFlow attempts the appends of f until one must wait, and returns the last outcome. hasTurn admits one.
func (s *Service) advanceFlow(f *flow, hasTurn bool) (outcome attemptOutcome) {
	for len(f.requests) > 0 {
		request := f.requests[0]
		cost := request.getCost() // the request may be reused once it is done
		s.recordWait(f, s.Now()-request.arrivalTime)
		if outcome = s.attemptAppend(request, hasTurn); outcome.isWaiting() {
			s.placeFlow(f, outcome)
			return outcome
		}
		f.requests[0] = nil
		f.requests = f.requests[1:]
		s.heldBytes -= cost
		getState(f.group).heldBytes -= cost
		if outcome == appendProposed {
			s.queue.Serve(&f.turn)
			hasTurn = false
		}
	}
	if f.turn.IsQueued() {
		s.queue.Remove(&f.turn)
		f.stream.keepRefusedTurn(f.group.ID, f.turn)
	}
	s.deleteFlow(f)
	return outcome
}

func (s *Service) recordWait(f *flow, delay time.Duration) {
	if delay > s.Load.Budget.Queue && f.turn.IsQueued() {
		getState(f.group).throttledUntil = s.Now() + waitMemory
	}
	if delay > backloggedDelay && f.stream != nil {
		f.stream.backloggedUntil = s.Now() + waitMemory
		f.stream.isBacklogged.Store(true)
	}
}

// canAdmitAtOnce reports whether a new append, with none of its flow before it, needs no turn in the queue.
func (s *Service) canAdmitAtOnce(request *Request) bool {
	if s.queue.GetFirst() == nil {
		hasRoom, _ := s.Admission.RequestRoom(request.getCost())
		return hasRoom
	}
	return s.queue.CanOvertake(&getState(request.group).share, request.getCost()) && s.Admission.HasOvertakingRoom()
}

// ServeQueue admits queued appends while the node has room for them.
func (s *Service) ServeQueue() {
	for first := s.queue.GetFirst(); first != nil; first = s.queue.GetFirst() {
		cost := first.Value.requests[0].getCost()
		if hasRoom, retryDelay := s.Admission.RequestRoom(cost); !hasRoom {
			s.scheduleWakeup(retryDelay)
			return
		}
		s.advanceFlow(first.Value, true)
	}
	s.queueEmptyTime = s.Now()
}

// scheduleWakeup causes a batch of tasks, whose end serves the queue.
func (s *Service) scheduleWakeup(delay time.Duration) {
	if delay > 0 && !s.isWakeupScheduled {
		s.isWakeupScheduled = true
		s.Loop.After(min(max(delay, time.Millisecond), maxWakeupDelay), func() { s.isWakeupScheduled = false })
	}
}

// ReleaseHeldAppends follows a change of the group's state.
func (s *Service) ReleaseHeldAppends(g *group.Group) {
	state := getState(g)
	if g.IsClosed || !g.CanPropose() {
		s.advanceFlows(g, func(*flow) bool { return true })
	}
	parked := state.parked
	state.parked = nil
	loadingCount := 0
	for index, f := range parked {
		if f.isLoading && loadingCount >= maxLoadingAttemptCount && len(f.requests) > 0 {
			state.parked = append(state.parked, f)
			continue
		}
		f.isParked = false
		if len(f.requests) > 0 && s.advanceFlow(f, false) == appendBlocked {
			state.parked = append(parked[index+1:], state.parked...)
			return
		}
		if f.isParked && f.isLoading {
			loadingCount++
		}
	}
}

// advanceFlows goes backward, because deleteFlow moves the last flow.
func (s *Service) advanceFlows(g *group.Group, isSelected func(*flow) bool) {
	for _, f := range slices.Backward(getState(g).flows) {
		if isSelected(f) {
			s.advanceFlow(f, false)
		}
	}
}

// sweepHeldAppends refuses those that have waited for as long as they may.
func (s *Service) sweepHeldAppends(g *group.Group) {
	s.advanceFlows(g, func(f *flow) bool {
		delay := s.Now() - f.requests[0].arrivalTime
		s.recordWait(f, delay)
		return delay >= f.requests[0].getMaxDelay()
	})
}

// getLongestWait returns the age of the group's oldest held append.
func (s *Service) getLongestWait(g *group.Group) (delay time.Duration) {
	for _, f := range getState(g).flows {
		delay = max(delay, s.Now()-f.requests[0].arrivalTime)
	}
	return delay
}

func (s *Service) HasHeldAppends(g *group.Group) bool { return len(getState(g).flows) > 0 }

// IsThrottled reports whether an append of the group has recently missed the latency target in the queue.
func (s *Service) IsThrottled(g *group.Group) bool { return s.Now() < getState(g).throttledUntil }

// GetQueueDelay returns load.Load.QueueDelay.
func (s *Service) GetQueueDelay() time.Duration {
	if s.queue.GetFirst() == nil {
		return 0
	}
	return s.Now() - s.queueEmptyTime
}

func (s *Service) GetQueuedGroupCount() int { return s.queue.GetGroupCount() }
