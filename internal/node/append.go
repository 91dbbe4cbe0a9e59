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

// attemptOutcome is the result of one pass of an append through the steps of attemptAppend.
type attemptOutcome uint8

const (
	appendProposed  attemptOutcome = iota // it is answered when its entry commits or is lost
	appendDuplicate                       // it is answered with the offset of an earlier attempt
	appendRefused                         // it is answered with an error, and wrote nothing
	appendDeferred                        // it has no answer; the caller holds or refuses it
)

// append takes request on the loop.
func (n *Node) append(request *AppendRequest) {
	g := n.groups[request.Group]
	n.noteActivity()
	request.node, request.group = n, g
	request.arrivalTime, request.proposeTime = n.now(), 0
	request.isResend = request.getRefusals().recordArrival(request)
	if g == nil {
		request.getRefusals().recordRefusal(request, replica.Outcome{})
		request.Done(AppendResult{Err: n.getMissingGroupError(request.Group)})
		return
	}
	outcome := appendDeferred
	if isOvertaking := len(g.heldAppends) > 0; !isOvertaking || g.mayOvertake(request) {
		outcome = g.attemptAppend(request, isOvertaking)
	}
	switch {
	case outcome != appendDeferred:
	case g.mayHold(request):
		g.PrefetchProducer(request.Batch, request.Producer)
		g.holdAppend(request)
	default:
		request.refuseForLoad(ErrOverloaded)
	}
}

// attemptAppend validates, deduplicates, admits and proposes request. Only the last step writes.
func (g *group) attemptAppend(request *AppendRequest, isOvertaking bool) attemptOutcome {
	n := g.node
	delay := n.now() - request.arrivalTime
	switch g.validateLeader(request, delay) {
	case leaderPending:
		return appendDeferred
	case leaderElsewhere:
		request.sendAnswer(replica.Outcome{Err: ErrNotLeader})
		return appendRefused
	case leaderHere:
	}

	g.ProposeClusterVersion(n.GetClusterVersion())
	request.proposeTime = n.now()
	if g.GetWaiterCount() >= maxWaiters {
		return request.deferOrRefuse(request.getMaxDelay(), ErrOverloaded)
	}
	proposal := request.buildProposal()
	checked := g.Deduplicate(&proposal)
	switch checked.Classification {
	case replica.ProducerLoading:
		return request.deferOrRefuse(min(maxProducerLoadDelay, request.Timeout), replica.ErrProducerLoading)
	case replica.DuplicateBatch:
		g.AnswerUnproposed(&proposal, &checked)
		g.RequestFlush()
		return appendDuplicate
	case replica.RefusedBatch:
		g.AnswerUnproposed(&proposal, &checked)
		g.RequestFlush()
		return appendRefused
	case replica.NewBatch:
	}

	demand := admissionDemand{Client: request.getClient(), Bytes: len(request.Batch), Delay: delay, IsOvertaking: isOvertaking}
	switch decision, ticket := g.admitAppend(demand); decision {
	case admissionDiskFull:
		request.refuseForLoad(ErrDiskFull)
		return appendRefused
	case admissionOverloaded:
		return request.deferOrRefuse(request.getMaxDelay(), ErrOverloaded)
	case admissionGranted:
		request.ticket = ticket
	}

	g.Propose(&proposal, &checked)
	request.getRefusals().recordProposal(request)
	g.RequestFlush()
	return appendProposed
}

// leaderValidation says whether this replica may take an append.
type leaderValidation uint8

const (
	leaderHere      leaderValidation = iota
	leaderPending                    // an election or a transfer is about to end
	leaderElsewhere                  // or unknown, or not in the required term
)

// validateLeader takes the delay since the arrival of request.
func (g *group) validateLeader(request *AppendRequest, delay time.Duration) leaderValidation {
	switch {
	case g.isClosed:
	case !g.CanPropose():
		if g.isElectionExpected() && delay < min(electionDelay, request.Timeout) {
			return leaderPending
		}
	case request.RequiredTerm == 0 || request.RequiredTerm == g.GetTerm():
		return leaderHere
	}
	return leaderElsewhere
}

func (r *AppendRequest) buildProposal() replica.Proposal {
	proposal := replica.Proposal{
		Batch: r.Batch, Fingerprint: r.Fingerprint, Named: r.Producer, Owner: r.Owner,
		MaxProducers: r.node.catalog.Load().Settings.MaxProducersPerGroup,
		Deadline:     r.arrivalTime + r.Timeout, Completer: (*appendCompleter)(r),
	}
	r.getRefusals().describeOrder(r, &proposal)
	return proposal
}

// deferOrRefuse refuses the append with err once it has waited for maxDelay.
func (r *AppendRequest) deferOrRefuse(maxDelay time.Duration, err error) attemptOutcome {
	if r.node.now()-r.arrivalTime < maxDelay {
		return appendDeferred
	}
	r.refuseForLoad(err)
	return appendRefused
}

// refuseForLoad answers an append for which the node lacks a resource.
func (r *AppendRequest) refuseForLoad(err error) {
	r.node.counters.RefusalCount++
	r.sendAnswer(replica.Outcome{Err: err})
}

// isElectionExpected reports whether a leader is about to be known.
func (g *group) isElectionExpected() bool {
	n := g.node
	if g.GetRole() == raft.Leader {
		return true
	}
	if entry := n.directory.entries[g.id]; entry != nil && entry.view.Leader != ids.NoNode && entry.view.Term >= g.GetTerm() &&
		entry.view.Leader != n.config.ID && n.getPeer(entry.view.Leader).link.IsAlive {
		return false
	}
	return g.GetMembership().HasQuorum(func(member raft.Member) bool {
		return member.Node == n.config.ID || n.getPeer(member.Node).link.IsAlive
	})
}

// appendCompleter is an AppendRequest as the receiver of its outcome.
type appendCompleter AppendRequest

func (c *appendCompleter) Complete(outcome replica.Outcome) { (*AppendRequest)(c).sendAnswer(outcome) }

// sendAnswer is the last step of every append to a local replica.
func (r *AppendRequest) sendAnswer(outcome replica.Outcome) {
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
		if g.ledTerm == 0 && g.GetLeader() == ids.NoNode && !g.isElectionExpected() {
			g.ExpireWaiters(n.now() + 24*time.Hour)
		}
	}
	g.resolveConfirmations()
	g.readers = slices.DeleteFunc(g.readers, func(read *pendingRead) bool { return !read.isWaiting })
}
