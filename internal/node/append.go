package node

import (
	"errors"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
)

const (
	// electionDelay is how long an append waits to learn the next leader, so that its refusal can name it.
	electionDelay = 600 * time.Millisecond
	// maxHeldAppends bounds the appends that wait per group, and maxWaiters those without an outcome,
	// retries included. Further appends are refused.
	maxHeldAppends = 1 << 14
	maxWaiters     = 1 << 18
)

// Append admits requests in order. The slice may be reused once Append returns.
func (n *Node) Append(requests ...*AppendRequest) {
	if len(requests) == 1 {
		request := requests[0]
		n.loop.Post(func() { n.append(request) })
		return
	}
	copied := slices.Clone(requests)
	n.loop.Post(func() {
		for _, request := range copied {
			n.append(request)
		}
	})
}

func (n *Node) getMissingGroupError(id ids.Group) error {
	if n.catalog.Load().IsDeleted(id) {
		return ErrUnknownGroup
	}
	return ErrNotLeader
}

func (n *Node) append(request *AppendRequest) {
	g := n.groups[request.Group]
	n.noteActivity()
	request.node, request.group, request.arrivalTime, request.proposeTime = n, g, n.now(), 0
	request.isResend = request.getRefusals().recordArrival(request)
	switch {
	case g == nil:
		request.getRefusals().recordRefusal(request, replica.Outcome{})
		request.Done(AppendResult{Err: n.getMissingGroupError(request.Group)})
	case len(g.heldAppends) == 0 && g.tryAppend(request, false):
	case len(g.heldAppends) > 0 && g.mayOvertake(request) && g.tryAppend(request, true):
	case g.mayHold(request):
		g.PrefetchProducer(request.Batch, request.Producer)
		g.holdAppend(request)
	default:
		n.counters.RefusalCount++
		request.finish(replica.Outcome{Err: ErrOverloaded})
	}
}

// tryAppend proposes or refuses request, or returns false if it should wait.
func (g *group) tryAppend(request *AppendRequest, isOvertaking bool) bool {
	n := g.node
	waited := n.now() - request.arrivalTime
	if g.isClosed || !g.Raft.CanPropose() {
		if !g.isClosed && g.isElectionExpected() && waited < min(electionDelay, request.Timeout) {
			return false
		}
		request.finish(replica.Outcome{Err: ErrNotLeader})
		return true
	}
	if request.RequiredTerm != 0 && request.RequiredTerm != g.Raft.GetTerm() {
		request.finish(replica.Outcome{Err: ErrNotLeader})
		return true
	}
	g.ProposeClusterVersion(n.GetClusterVersion())
	request.proposeTime = n.now()
	var reason error
	proposal := replica.Proposal{
		Batch: request.Batch, Named: request.Producer, Owner: request.Owner, MaxProducers: n.catalog.Load().Settings.MaxProducersPerGroup,
		Fingerprint: request.Fingerprint, Deadline: request.arrivalTime + request.Timeout, Completer: (*appendCompleter)(request),
	}
	request.getRefusals().describeOrder(request, &proposal)
	disposition := replica.NotAdmitted
	if g.GetWaiterCount() < maxWaiters {
		disposition = g.Append(&proposal, func() bool { reason = g.checkAdmission(request, isOvertaking); return reason == nil })
	}
	if disposition == replica.Proposed {
		request.getRefusals().recordProposal(request)
	}
	if disposition == replica.Loading {
		reason = replica.ErrProducerLoading
	} else if disposition != replica.NotAdmitted {
		g.RequestFlush()
		return true
	}
	if reason == nil {
		reason = ErrOverloaded
	}
	if errors.Is(reason, ErrOverloaded) && waited < request.getMaxDelay() {
		return false
	}
	if disposition == replica.Loading && waited < min(maxProducerLoadDelay, request.Timeout) {
		return false
	}
	n.counters.RefusalCount++
	request.finish(replica.Outcome{Err: reason})
	return true
}

// isElectionExpected reports whether a leader is about to be known.
func (g *group) isElectionExpected() bool {
	n := g.node
	if g.Raft.GetRole() == raft.Leader {
		return true
	}
	if entry := n.directory.entries[g.id]; entry != nil && entry.view.Leader != ids.NoNode && entry.view.Term >= g.Raft.GetTerm() &&
		entry.view.Leader != n.config.ID && n.getPeer(entry.view.Leader).link.IsAlive {
		return false
	}
	return g.Raft.GetMembership().HasQuorum(func(member raft.Member) bool {
		return member.Node == n.config.ID || n.getPeer(member.Node).link.IsAlive
	})
}

// appendCompleter is an AppendRequest as the receiver of its outcome.
type appendCompleter AppendRequest

func (c *appendCompleter) Complete(outcome replica.Outcome) { (*AppendRequest)(c).finish(outcome) }

func (r *AppendRequest) finish(outcome replica.Outcome) {
	n, state := r.node, r.group.GetState()
	n.leading.admission.ReleaseTicket(r.ticket, n.now()-r.proposeTime, outcome.Err == nil)
	r.ticket = leadership.Ticket{}
	if outcome.Err != nil {
		r.group.recordAppendFailure(outcome.Err)
	}
	switch {
	case outcome.IsDuplicate:
		n.counters.DuplicateCount++
	case outcome.Err == nil:
		appended := Traffic{RecordCount: r.Batch.GetOffsetCount(), Bytes: int64(len(r.Batch))}
		r.group.acknowledged.Add(appended)
		n.counters.observeAppend(appended, n.now()-r.arrivalTime)
		n.backfill.ObserveCommit(n.now() - r.proposeTime)
	default:
		r.getRefusals().recordRefusal(r, outcome)
	}
	result := AppendResult{Err: outcome.Err, BaseOffset: outcome.BaseOffset, LogStart: state.LogStart, IsDuplicate: outcome.IsDuplicate}
	if errors.Is(outcome.Err, ErrOverloaded) && r.getMaxDelay() == leadership.MaxDelay {
		// The pause ends before the group's queue does, or the node would idle while its clients wait.
		queueDelay := n.leading.admission.EstimateDelay(n.now(), &r.group.flow, r.group.heldBytes)
		pause := max(0, min(queueDelay, r.arrivalTime+leadership.MaxDelay-n.now()))
		// Connections that resumed together would fill the link with their retries.
		result.Backoff = pause/2 + r.group.GetJitter(pause/2+1)
	}
	r.Done(result)
}

// tickRequests ends the group's requests that have waited too long.
func (g *group) tickRequests() {
	n := g.node
	if g.GetWaiterCount() > 0 && n.isDue(100*time.Millisecond, uint64(g.id)) {
		g.ExpireWaiters(n.now())
		// A leader that is cut off will not learn the outcome, and its clients must look elsewhere.
		if g.ledTerm == 0 && g.Raft.GetLeader() == ids.NoNode && !g.isElectionExpected() {
			g.ExpireWaiters(n.now() + 24*time.Hour)
		}
	}
	g.resolveConfirmations()
	g.readers = slices.DeleteFunc(g.readers, func(read *pendingRead) bool { return !read.isWaiting })
}
