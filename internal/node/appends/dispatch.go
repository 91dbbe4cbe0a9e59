package appends

import (
	"slices"

	"golang.org/x/sys/cpu"

	"pacelog/internal/ids"
	"pacelog/internal/node/admission"
	"pacelog/internal/node/group"
	"pacelog/internal/replica"
)

// A busy node divides attemptAppend. The loop validates and admits an append, and dispatches it to the shard of its
// group, which deduplicates and proposes it. The shard returns all but a new batch, and the loop attempts that again.
// While a group's appends succeed, the loop also leaves all checks of the replica to the shard: each would miss its cache.

// shardState is this package's state for one shard.
type shardState struct {
	_          cpu.CacheLinePad
	dispatched []*Request
	returned   []*Request
	// returnedSenders have an append in returned, which their later ones must not overtake.
	returnedSenders map[groupSender]bool
}

type groupSender struct {
	groupID ids.Group
	sender  sender
}

// hasDispatchedAppends reports that the group's log lacks admitted appends, so that the loop cannot deduplicate.
func (s *Service) hasDispatchedAppends(g *group.Group) bool {
	return getState(g).dispatchEnd > s.shardRunCount && !g.IsClosed
}

// attemptAppend is attemptOnLoop, unless the group's shard can finish the attempt.
func (s *Service) attemptAppend(request *Request, hasTurn bool) attemptOutcome {
	g := request.group
	request.refuseIfAccessEnded()
	followsDispatched, state := s.hasDispatchedAppends(g), getState(g)
	switch {
	case hasTurn && state.defersChecks && s.UsesShards && request.isFirstAttempt() && s.Admission.IsBelowNodeBounds(g):
		s.dispatchAppend(request, true)
		return appendProposed
	case !hasTurn && request.awaitsOnlyItsTurn():
		return request.deferOrRefuse(appendQueued)
	case !followsDispatched && (!hasTurn || !s.UsesShards || g.ID == ids.MetadataGroup || !request.isPlain()):
	case !hasTurn:
		return request.deferOrRefuse(appendQueued)
	case s.canProposeHere(request) && s.Admission.CheckBounds(g, request.getCost()) == admission.Granted:
		state.defersChecks = s.Admission.IsBelowReplicaBounds(g)
		s.dispatchAppend(request, false)
		return appendProposed
	case followsDispatched:
		return request.deferOrRefuse(appendBlocked) // until the shard has run
	}
	return s.attemptOnLoop(request, hasTurn)
}

// canProposeHere is the part of validateLeader that reads only the group.
func (s *Service) canProposeHere(request *Request) bool {
	return request.group.CanPropose() && s.validateLeader(request.group, request, 0) == leaderHere
}

// isPlain reports that the append needs no state but its group's, and that no earlier attempt affects it.
func (r *Request) isPlain() bool {
	return r.isFirstAttempt() && !r.group.MayLoadProducer(r.Batch, r.Producer)
}

// isFirstAttempt is the part of isPlain that reads nothing of the replica. It is false in a transaction.
func (r *Request) isFirstAttempt() bool {
	return r.Refusal == nil && r.comparison == nil && !r.Batch.IsTransactional() &&
		!r.isResend && !r.getRefusals().knowsProducer(r) && !r.service.forgottenProducers.knowsProducer(r)
}

func (t *refusalTable) knowsProducer(request *Request) bool {
	if t == nil || len(t.entries)+len(t.lastProposals) == 0 {
		return false
	}
	_, isRefused := t.entries[request.getRefusalKey()]
	_, isProposed := t.lastProposals[request.getRefusalKey()]
	return isRefused || isProposed
}

func (s *Service) dispatchAppend(request *Request, defersChecks bool) {
	shard := s.Groups.GetShard(request.Group)
	request.proposeTime, request.hasDeferredChecks = s.Now(), defersChecks
	s.issueTicket(request)
	getState(request.group).dispatchEnd = s.shardRunCount + 1
	s.shards[shard.Index].dispatched = append(s.shards[shard.Index].dispatched, request)
	shard.AddWork(1)
}

// ProposeDispatchedAppends runs on the thread of shard.
func (s *Service) ProposeDispatchedAppends(shard *group.Shard) {
	state := &s.shards[shard.Index]
	for _, request := range state.dispatched {
		if key := (groupSender{request.Group, request.getSender()}); state.returnedSenders[key] || !s.tryPropose(request) {
			if state.returnedSenders == nil {
				state.returnedSenders = map[groupSender]bool{}
			}
			state.returned, state.returnedSenders[key] = append(state.returned, request), true
		}
	}
	clear(state.dispatched)
	state.dispatched = state.dispatched[:0]
}

// tryPropose changes only the group of request, and nothing unless it proposes.
func (s *Service) tryPropose(request *Request) (isProposed bool) {
	g := request.group
	if !s.canProposeHere(request) || g.GetWaiterCount() >= maxWaiters || !request.isPlain() ||
		request.hasDeferredChecks && !s.Admission.IsBelowReplicaBounds(g) {
		return false
	}
	g.ProposeClusterVersion(s.Directory.GetClusterVersion())
	proposal := request.buildProposal()
	checked := g.Deduplicate(&proposal)
	if checked.Classification != replica.NewBatch {
		return false
	}
	g.Propose(&proposal, &checked)
	return true
}

// AttemptReturnedAppends follows each run of shards, before anything else can attempt an append.
func (s *Service) AttemptReturnedAppends(shards []*group.Shard) {
	s.shardRunCount++
	for _, shard := range shards {
		if state := &s.shards[shard.Index]; len(state.returned) > 0 {
			returned := state.returned
			state.returned, state.returnedSenders = nil, nil
			s.attemptReturned(returned)
		}
	}
}

// attemptReturned lets each append keep its turn. Those that must wait precede the held appends of their senders.
func (s *Service) attemptReturned(returned []*Request) {
	heldCounts := map[groupSender]int{}
	for _, request := range returned {
		g, key := request.group, groupSender{request.Group, request.getSender()}
		s.Admission.ReleaseTicket(g, request.ticket, 0, false)
		s.Admission.CountUncommittedBytes(g)
		request.ticket, getState(g).defersChecks = 0, false
		if heldCounts[key] > 0 {
			s.insertAppend(request, heldCounts[key])
			heldCounts[key]++
		} else if outcome := s.attemptOnLoop(request, true); outcome.isWaiting() {
			s.placeFlow(s.insertAppend(request, 0), outcome)
			heldCounts[key]++
		} else if outcome == appendExpired {
			s.refuseExpired(request)
		}
	}
}

// insertAppend is holdAppend at an index of the flow.
func (s *Service) insertAppend(request *Request, index int) *flow {
	f := s.holdAppend(request)
	f.requests = slices.Insert(f.requests[:len(f.requests)-1], index, request)
	return f
}
