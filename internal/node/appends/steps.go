package appends

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/largebatch"
	"pacelog/internal/node/admission"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/producers"
	"pacelog/internal/node/stats"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
)

const (
	// electionDelay is how long an append waits to learn the next leader, so that its refusal can name it.
	electionDelay = 600 * time.Millisecond
	// sweepInterval is how often the proposals of a group are checked for their deadlines.
	sweepInterval = 100 * time.Millisecond
	// maxWaiters bounds the appends of a group without an outcome, retries included. Further appends wait.
	maxWaiters = 1 << 18
)

// Append admits requests in order. The slice may be reused once Append returns. It compresses their batches first, and may
// block for a client's batch of largebatch.MinBytes or more.
func (s *Service) Append(requests ...*Request) {
	for _, request := range requests {
		// A named producer's entry is more than its batch. A coordinator, which sets RequiredTerm, may be on the loop.
		if request.Producer == nil && (request.RequiredTerm == 0 || len(request.Batch) < largebatch.MinBytes) {
			request.draft = s.Groups.PrepareDraft(request.Group, request.Batch)
		}
	}
	for _, request := range requests {
		if request.Stream == nil { // see startAfterEncoding
			request.draft.Wait()
		}
	}
	if len(requests) == 1 {
		request := requests[0]
		s.Loop.Post(func() { s.startAfterEncoding(request) })
		return
	}
	copied := slices.Clone(requests)
	s.Loop.Post(func() {
		for _, request := range copied {
			s.startAfterEncoding(request)
		}
	})
}

// attemptOutcome is the result of one pass of an append through the steps of attemptOnLoop.
type attemptOutcome uint8

const (
	appendProposed  attemptOutcome = iota // it is answered when its entry commits or is lost
	appendDuplicate                       // it is answered with the offset of an earlier attempt
	appendRefused                         // it is answered with an error, and wrote nothing
	appendExpired                         // its turn has not come in time; the caller refuses it
	appendQueued                          // it waits for its turn
	appendBlocked                         // it waits, as any append to its group would
	appendLoading                         // it waits for its producer's state
	appendComparing                       // it waits for a comparison with the log or for its coordinator, whose result advances its flow
)

func (o attemptOutcome) isWaiting() bool { return o >= appendQueued }

// StartAppend takes request on the loop.
func (s *Service) StartAppend(request *Request) {
	g := s.Groups.FindGroup(request.Group)
	s.NoteActivity()
	request.service, request.group = s, g
	request.arrivalTime, request.proposeTime = s.Now(), 0
	request.loadStartTime, request.comparison, request.join = 0, nil, nil
	request.firstAttemptTime, request.retryDelay = request.Stream.takeFirstAttemptTime(request.Group), 0
	request.wasQueued = false
	request.isResend = request.getRefusals().recordArrival(request)
	request.isResendOnAnyConnection = s.forgottenProducers.recordArrival(request)
	if g == nil {
		request.getRefusals().recordRefusal(request, replica.Outcome{})
		request.Done(Result{Err: s.Groups.GetMissingGroupError(request.Group)})
		return
	}
	request.Stream.addPendingBytes(request.getCost())
	request.Stream.countArrival(&s.Arrivals, s.Now())
	request.Stream.recordRedirectBackoff(g, s.Now())
	request.Stream.expireBacklog(s.Now(), s.heldBytes == 0)
	switch {
	case getState(g).flowsBySender[request.getSender()] == nil:
		s.startFlow(request)
	case s.mayHold(request):
		g.PrefetchProducer(request.Batch, request.Producer)
		s.holdAppend(request)
	default:
		request.refuseForLoad(nodeerr.ErrOverloaded)
	}
}

// startFlow takes an append that no earlier one of its sender and group precedes.
func (s *Service) startFlow(request *Request) {
	share, cost := &getState(request.group).share, request.getCost()
	// One command runs at a time, and must work while the data groups fill the window.
	hasTurn := request.Group == ids.MetadataGroup || s.canAdmitAtOnce(request)
	switch outcome := s.attemptAppend(request, hasTurn); {
	case outcome == appendProposed:
		s.queue.RecordOvertaking(share, cost)
	case outcome.isWaiting() && s.mayHold(request):
		s.placeFlow(s.holdAppend(request), outcome)
	case outcome == appendQueued, outcome == appendExpired:
		s.refuseExpired(request)
	case outcome.isWaiting():
		request.refuseForLoad(nodeerr.ErrOverloaded)
	}
}

var errDiverged = fmt.Errorf("%w: nodes of another recovery of the metadata group are running; see pacelog cluster status", nodeerr.ErrUnavailable)

// attemptOnLoop validates, deduplicates, admits and proposes request. Only the last step writes, and needs hasTurn.
func (s *Service) attemptOnLoop(request *Request, hasTurn bool) attemptOutcome {
	g, delay := request.group, s.Now()-request.arrivalTime
	switch s.validateLeader(g, request, delay) {
	case leaderPending:
		return appendBlocked
	case leaderElsewhere:
		request.sendAnswer(replica.Outcome{Err: nodeerr.ErrNotLeader})
		return appendRefused
	case leaderHere:
	}

	g.ProposeClusterVersion(s.Directory.GetClusterVersion())
	request.proposeTime = s.Now()
	if g.GetWaiterCount() >= maxWaiters {
		return request.deferOrRefuse(appendBlocked)
	}
	proposal := request.buildProposal()
	var checked replica.Deduplication
	if !request.Batch.IsTransactional() {
		checked = g.Deduplicate(&proposal)
	} else if outcome, isOpen := request.checkTransaction(); isOpen {
		checked = g.DeduplicateTransactional(&proposal)
	} else {
		return outcome
	}
	if request.Refusal != nil && !checked.MayBeStored() {
		request.sendConfirmedAnswer(replica.Outcome{Err: request.Refusal})
		return appendRefused
	}
	switch checked.Classification {
	case replica.ProducerLoading:
		return request.deferOrRefuse(appendLoading)
	case replica.DuplicateBatch:
		if checked.ComparisonOffset != nil {
			return request.awaitComparison(*checked.ComparisonOffset)
		}
		request.awaitsCommit = checked.IsPending()
		g.AnswerUnproposed(&proposal, &checked)
		g.MarkDirty()
		return appendDuplicate
	case replica.RefusedBatch:
		g.AnswerUnproposed(&proposal, &checked)
		g.MarkDirty()
		return appendRefused
	case replica.NewBatch:
	}

	switch s.Admission.CheckBounds(g, request.getCost()) {
	case admission.DiskFull:
		if !request.UsesDiskReserve {
			request.refuseForLoad(nodeerr.ErrDiskFull)
			return appendRefused
		}
	case admission.Diverged:
		request.refuseForLoad(errDiverged)
		return appendRefused
	case admission.Overloaded:
		if !request.WaitForAdmission && s.Compactor.ExceedsCatchUpBound(g) && s.Backfill.HasUnfillableGap(g) {
			request.refuseForLoad(nodeerr.ErrOverloaded) // only an operator can end that
			return appendRefused
		}
		return request.deferOrRefuse(appendBlocked)
	case admission.Granted:
	}
	if !hasTurn {
		return request.deferOrRefuse(appendQueued)
	}

	s.issueTicket(request)
	g.Propose(&proposal, &checked)
	if (request.isResend || proposal.PreviousOffset != nil) && g.NeedsPreviousOffset(request.Batch.GetProducerID()) {
		request.getRefusals().recordLastProposal(request)
	}
	request.getRefusals().recordProposal(request)
	s.forgottenProducers.recordProposal(request)
	g.MarkDirty()
	return appendProposed
}

func (s *Service) issueTicket(request *Request) {
	request.ticket = s.Admission.IssueTicket(request.group, admission.Demand{
		Bytes: request.getCost(), Delay: s.Now() - request.arrivalTime,
		GroupHeldBytes: getState(request.group).heldBytes, StreamBytes: request.Stream.getPendingBytes(),
	})
}

// leaderValidation says whether this replica may take an append.
type leaderValidation uint8

const (
	leaderHere      leaderValidation = iota
	leaderPending                    // an election or a transfer is about to end
	leaderElsewhere                  // or unknown, or not in the required term
)

// validateLeader takes the delay since the arrival of request.
func (s *Service) validateLeader(g *group.Group, request *Request, delay time.Duration) leaderValidation {
	switch {
	case g.IsClosed || g.IsSealed():
	case !g.CanPropose():
		if s.isElectionExpected(g) && delay < min(electionDelay, request.Timeout) {
			return leaderPending
		}
	case request.RequiredTerm == 0 || request.RequiredTerm == g.GetTerm():
		return leaderHere
	}
	return leaderElsewhere
}

func (r *Request) buildProposal() replica.Proposal {
	proposal := replica.Proposal{
		Batch: r.Batch, Fingerprint: r.Fingerprint, Draft: r.draft, Named: r.Producer, Owner: r.Owner, GroupCount: r.GroupCount,
		AllowsForgetting: r.service.Metadata.GetCatalog().Settings.ForgetsProducers,
		Deadline:         r.arrivalTime + r.Timeout, Completer: (*appendCompleter)(r), SkippedSequence: r.SkippedSequence,
	}
	if r.group.GetState().LastRecovery.Offset > 0 { // a restore counts as a recovery
		proposal.InheritedEnd = r.service.Metadata.GetCatalog().GetInheritedEnd(r.Group)
	}
	if r.comparison != nil {
		proposal.Comparison = *r.comparison
	}
	r.getRefusals().describeOrder(r, &proposal)
	proposal.RefusedSequence = cmp.Or(r.getRefusals().findRefusedSequence(r), r.service.forgottenProducers.findRefusedSequence(r))
	return proposal
}

// deferOrRefuse returns reason, unless the append has waited for as long as it may.
func (r *Request) deferOrRefuse(reason attemptOutcome) attemptOutcome {
	maxDelay, err := r.getMaxDelay(), nodeerr.ErrOverloaded
	if reason == appendLoading {
		// The producer may have been evicted while the append was queued.
		r.loadStartTime = cmp.Or(r.loadStartTime, r.service.Now())
		maxDelay = min(r.loadStartTime-r.arrivalTime+producers.MaxProducerLoadDelay, r.Timeout)
		err = replica.ErrProducerLoading
	}
	if r.service.Now()-r.arrivalTime < maxDelay {
		return reason
	}
	if reason == appendQueued || reason == appendBlocked && r.service.retries.isActive(r.service.Now()) {
		return appendExpired
	}
	r.refuseForLoad(err)
	return appendRefused
}

// refuseForLoad answers an append for which the node lacks a resource.
func (r *Request) refuseForLoad(err error) {
	r.service.Counters.RefusalCount++
	r.sendAnswer(replica.Outcome{Err: err})
}

// isElectionExpected reports whether a leader is about to be known.
func (s *Service) isElectionExpected(g *group.Group) bool {
	if g.GetRole() == raft.Leader {
		return true
	}
	if entry := s.Routes.FindRoute(g.ID); entry != nil && entry.View.Leader != ids.NoNode &&
		entry.View.Term >= g.GetTerm() &&
		entry.View.Leader != s.Config.ID && s.Peers.EnsurePeer(entry.View.Leader).Link.IsAlive {
		return false
	}
	return g.GetMembership().HasQuorum(func(member raft.Member) bool {
		return member.Node == s.Config.ID || s.Peers.EnsurePeer(member.Node).Link.IsAlive
	})
}

// sendAnswer is the last step of every append to a local replica.
func (r *Request) sendAnswer(outcome replica.Outcome) {
	state := r.group.GetState()
	r.service.Admission.ReleaseTicket(r.group, r.ticket, r.service.Now()-r.proposeTime, outcome.Err == nil)
	if r.ticket != 0 && outcome.Err == nil {
		r.service.Admission.CountCommit(r.proposeTime, outcome.WindowFullTime)
	}
	r.ticket = 0
	r.Stream.recordAnswer(r.getCost(), r.service.Now())
	if outcome.Err != nil && !errors.Is(outcome.Err, r.Refusal) {
		r.service.recordAppendFailure(r.group, r.getReportedError(outcome.Err))
	}
	switch {
	case outcome.IsDuplicate:
		r.service.Counters.DuplicateCount++
		r.getRefusals().recordDuplicate(r)
		r.service.forgottenProducers.recordDuplicate(r)
	case outcome.Err == nil:
		appended := stats.Traffic{RecordCount: r.Batch.GetOffsetCount(), Bytes: int64(len(r.Batch))}
		getState(r.group).acknowledged.Add(appended)
		r.service.Counters.ObserveAppend(appended, r.service.Now()-r.arrivalTime, r.service.Load.Budget.Target)
	default:
		r.getRefusals().recordRefusal(r, outcome)
		if r.getRefusals() != nil && r.group.MayHaveExpired(r.Batch.GetProducerID()) {
			r.service.forgottenProducers.recordRefusal(r, outcome)
		}
	}
	r.Done(Result{
		Err: outcome.Err, BaseOffset: outcome.BaseOffset, LogStart: state.LogStart, IsDuplicate: outcome.IsDuplicate,
		RetryDelay: r.retryDelay,
	})
}

// ExpireAppends ends the group's proposals that have waited too long.
func (s *Service) ExpireAppends(g *group.Group) {
	if g.GetWaiterCount() > 0 && s.IsDue(sweepInterval, uint64(g.ID)) {
		g.ExpireWaiters(s.Now())
		// A leader that is cut off will not learn the outcome, and its clients must look elsewhere.
		if g.LedTerm == 0 && g.GetLeader() == ids.NoNode && !s.isElectionExpected(g) {
			g.ExpireWaiters(math.MaxInt64)
		}
	}
}

// IsDiskFull reports that g, which this node leads, takes only appends with UsesDiskReserve.
func (s *Service) IsDiskFull(g *group.Group) bool {
	return s.Admission.CheckBounds(g, 0) == admission.DiskFull
}
