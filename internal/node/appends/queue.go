package appends

import (
	"slices"
	"time"

	"pacelog/internal/fairqueue"
	"pacelog/internal/node/group"
)

const (
	// waitMemory is how long a group counts as throttled, and a connection as backlogged, after a long wait.
	waitMemory = time.Second
	// heldBytesFactor times Limits.UncommittedBytes is just above the memory at which the front ends stop reading.
	heldBytesFactor = 6
	// maxWakeupDelay lets a waiting append see a rate that has risen.
	maxWakeupDelay = 5 * time.Millisecond
	// maxLoadingAttemptCount bounds the attempts per change of a group that find their producer still loading. Lookups
	// start in the order of their flows and end nearly in that order, and the end of each is a change.
	maxLoadingAttemptCount = 4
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
	check     fairqueue.Item[*flow] // in Service.checks
	group     *group.Group
	sender    sender
	stream    *Stream // of the latest append
	requests  []*Request
	storage   [1]*Request // backs requests in the common case
	index     int         // in groupState.flows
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
		f.turn.Value, f.turn.Group, f.check.Value, f.requests = f, &state.share, f, f.storage[:0]
		if state.flowsBySender == nil {
			state.flowsBySender = map[sender]*flow{}
		}
		state.flowsBySender[f.sender] = f
		state.flows = append(state.flows, f)
	}
	if f.requests, f.stream = append(f.requests, request), request.Stream; len(f.requests) > len(f.storage) {
		clear(f.storage[:]) // its outdated copy would keep a batch alive
	}
	s.heldBytes += request.getCost()
	state.heldBytes += request.getCost()
	request.group.Activate()
	return f
}

func (s *Service) deleteFlow(f *flow) {
	state := getState(f.group)
	last := len(state.flows) - 1
	state.flows[f.index] = state.flows[last]
	state.flows[f.index].index = f.index
	state.flows = slices.Delete(state.flows, last, last+1)
	delete(state.flowsBySender, f.sender)
	s.checks.Remove(&f.check)
}

// placeFlow queues or parks f, by the outcome of its first append.
func (s *Service) placeFlow(f *flow, outcome attemptOutcome) {
	f.isLoading = outcome == appendLoading
	f.requests[0].wasQueued = outcome == appendQueued
	s.scheduleCheck(f)
	switch first, isQueued := f.requests[0], f.turn.IsQueued(); {
	case outcome == appendQueued && !isQueued && first.firstAttemptTime != 0:
		s.queue.PushRetry(&f.turn, first.getCost(), first.firstAttemptTime)
	case outcome == appendQueued && !isQueued:
		s.queue.Push(&f.turn, first.getCost())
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
		s.removeFirstAppend(f, cost)
		if outcome == appendProposed {
			s.queue.Serve(&f.turn)
			hasTurn = false
		}
		if outcome == appendExpired {
			s.expireFlow(f, request)
			hasTurn = false // f has left the queue
		}
	}
	if f.turn.IsQueued() {
		s.queue.Remove(&f.turn)
	}
	s.deleteFlow(f)
	return outcome
}

func (s *Service) removeFirstAppend(f *flow, cost int) {
	f.requests[0] = nil
	f.requests = f.requests[1:]
	s.heldBytes -= cost
	getState(f.group).heldBytes -= cost
}

// expireFlow refuses expired, which was the first append of f. An idempotent producer's later batches on that connection
// go with it, because they could only meet a sequence gap. The next append that stays continues its wait.
func (s *Service) expireFlow(f *flow, expired *Request) {
	stream, firstAttemptTime := expired.Stream, expired.getFirstAttemptTime()
	s.refuseExpired(expired)
	for f.sender.producerID >= 0 && len(f.requests) > 0 && f.requests[0].Stream == stream && !f.requests[0].WaitForAdmission {
		next := f.requests[0]
		s.removeFirstAppend(f, next.getCost())
		s.refuseExpired(next)
	}
	if len(f.requests) > 0 && f.turn.IsQueued() {
		f.requests[0].firstAttemptTime = min(firstAttemptTime, f.requests[0].getFirstAttemptTime())
		s.queue.Remove(&f.turn)
	}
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

// ServeQueue admits queued appends while the node has room for them, and refuses those that have expired.
func (s *Service) ServeQueue() {
	s.checkDueFlows()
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

// MayReleaseAppends reports whether ReleaseHeldAppends has an append to attempt. The replica's shard may call it.
func (s *Service) MayReleaseAppends(g *group.Group) bool {
	return s.HasParkedAppends(g) || s.HasHeldAppends(g) && !g.CanPropose()
}

// ReleaseHeldAppends follows a change of the group's state.
func (s *Service) ReleaseHeldAppends(g *group.Group) {
	state := getState(g)
	if g.IsClosed || !g.CanPropose() {
		for _, f := range slices.Backward(state.flows) { // deleteFlow moves the last flow
			s.advanceFlow(f, false)
		}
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

// getLongestWait returns the age of the group's oldest held append.
func (s *Service) getLongestWait(g *group.Group) (delay time.Duration) {
	for _, f := range getState(g).flows {
		delay = max(delay, s.Now()-f.requests[0].arrivalTime)
	}
	return delay
}

func (s *Service) HasHeldAppends(g *group.Group) bool { return len(getState(g).flows) > 0 }

// HasParkedAppends reports whether an append waits for a change of the group, and not only for its turn.
func (s *Service) HasParkedAppends(g *group.Group) bool { return len(getState(g).parked) > 0 }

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
