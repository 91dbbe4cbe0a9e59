package replica

import (
	"errors"
	"slices"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/raft"
)

// Outcomes of a proposal that did not commit.
var (
	ErrNotLeader      = errors.New("this node does not lead the group")
	ErrOutcomeUnknown = errors.New("timed out; the change may or may not have been written")
)

// Outcome is the result of a proposal.
type Outcome struct {
	Err         error
	BaseOffset  int64
	IsDuplicate bool
	// IsVerified means that ErrDuplicate holds even if retention or compaction has removed the records to compare.
	IsVerified bool
	// WindowFullTime, unless 0, is since when the producer has needed this answer to send another batch.
	WindowFullTime time.Duration
}

// Completer receives the outcome of a proposal exactly once.
type Completer interface{ Complete(Outcome) }

// CompleterFunc is a Completer.
type CompleterFunc func(Outcome)

// Complete implements Completer.
func (f CompleterFunc) Complete(outcome Outcome) { f(outcome) }

// Proposal is a batch to append.
type Proposal struct {
	Batch       batch.Batch
	Fingerprint batch.Fingerprints
	Draft       Draft // from PrepareDraft, or zero
	Named       *NamedProducer
	Owner       uint64
	GroupCount  int // as in NamedProducer, if Named is nil
	// AllowsForgetting lets a Kafka producer write although its state may have been dropped, so that a retry can be duplicated.
	AllowsForgetting bool
	// InheritedEnd is the offset below which the batches were written to a topic of another name.
	InheritedEnd int64
	// MayResume lets a Kafka producer that may have expired continue at any sequence.
	MayResume bool
	// IsResend means that a Kafka client has returned to this sequence after a refusal on the same connection, so
	// the batch is its oldest without an outcome.
	IsResend bool
	// ConflictOffset is Outcome.BaseOffset of the producer's last ErrSequenceReused on this connection, or nil.
	ConflictOffset *int64
	// PreviousOffset, unless nil, is the base offset of the producer's last batch that this connection proposed.
	PreviousOffset *int64
	// FollowsPermanentGap means that the batch directly before this one got ErrPermanentGap on this connection.
	FollowsPermanentGap bool
	// RefusedBatches are the producer's latest refusals on this connection.
	RefusedBatches BatchList
	// RefusedSequence, unless nil, starts an earlier batch that this node has refused, and that no loss or expiry can
	// have removed since.
	RefusedSequence *int32
	// SkippedSequence, unless nil, starts a range that ends at this batch, and that the client may have given up.
	SkippedSequence *int32
	Comparison      Comparison // see Deduplication.ComparisonOffset
	Deadline        time.Duration
	Completer       Completer
}

// Classification is what the producer's state says about a proposal.
type Classification uint8

// The classifications.
const (
	NewBatch        Classification = iota // may be passed to Propose
	DuplicateBatch                        // an earlier attempt is in the log; see AnswerUnproposed
	RefusedBatch                          // by the producer's state or a limit on producers; see AnswerUnproposed
	ProducerLoading                       // the producer's state is being read from disk
)

// Deduplication is the result of Deduplicate. It is valid until the replica's log or producers change.
type Deduplication struct {
	Classification Classification
	// ComparisonOffset, unless nil, makes a DuplicateBatch provisional. The caller compares the proposal with the log
	// there, and repeats the call with the result.
	ComparisonOffset *int64

	incoming    producerSequence
	fingerprint batch.Fingerprint
	known       *producer
	hasNewOwner bool    // known differs from the log; see resolveOwner
	outcome     Outcome // of a batch that is not proposed
	isPending   bool    // outcome rests on uncommitted entries
}

// IsPending reports whether the outcome rests on uncommitted entries.
func (d *Deduplication) IsPending() bool { return d.isPending }

// MayBeStored reports whether an earlier attempt of the proposal may be in the log.
func (d *Deduplication) MayBeStored() bool {
	return d.Classification == DuplicateBatch || d.Classification == ProducerLoading ||
		errors.Is(d.outcome.Err, errMayBeForgotten) || errors.Is(d.outcome.Err, ErrProducerUnavailable) ||
		errors.Is(d.outcome.Err, ErrSequenceTooOld) || errors.Is(d.outcome.Err, ErrFencedEpoch)
}

// waiter holds an outcome until the entry (index, term) commits.
type waiter struct {
	index, term uint64
	deadline    time.Duration
	outcome     Outcome
	isOwnEntry  bool // otherwise the outcome rests on earlier, uncommitted entries
	completer   Completer
}

// Deduplicate compares p with its producer's state at the end of the leader's log. It writes nothing, and does not
// complete p. It requires CanPropose.
func (r *Replica) Deduplicate(p *Proposal) (result Deduplication) {
	if p.Named == nil && p.Batch.GetProducerID() >= 0 {
		// Such a batch would be visible whatever the outcome of its producer's transaction.
		if !p.Batch.IsTransactional() && r.FindProposedTransaction(p.Batch.GetProducerID()) != nil {
			return classifyUnproposed(Outcome{Err: ErrTransactionState}, false)
		}
		result.fingerprint = SelectFingerprint(p.Fingerprint, r.proposedClusterVersion)
	}
	result.incoming = newProducerSequence(p.Batch, result.fingerprint, p.Named, p.Owner)
	if p.Named != nil && r.isStaleMapping(p.Named) || r.isLowerGroupCount(p.GroupCount) {
		return classifyUnproposed(Outcome{Err: ErrStaleGroupCount}, false)
	}
	stored, isPending, err := r.findNewest(&result.incoming)
	known := r.resolveOwner(stored, p.Owner)
	if errors.Is(err, ErrProducerLoading) {
		return Deduplication{Classification: ProducerLoading}
	}
	if err != nil {
		return classifyUnproposed(Outcome{Err: err}, false)
	}
	if outcome := r.checkSequence(known, p, &result.incoming); outcome != nil {
		sequence := result.incoming.sequence
		if result = classifyUnproposed(*outcome, isPending); outcome.IsDuplicate && r.needsComparison(known, p, sequence) {
			result.ComparisonOffset = &outcome.BaseOffset
		}
		return result
	}
	result.Classification, result.known, result.hasNewOwner = NewBatch, known, known != stored
	return result
}

func classifyUnproposed(outcome Outcome, isPending bool) Deduplication {
	result := Deduplication{Classification: RefusedBatch, outcome: outcome, isPending: isPending}
	if outcome.IsDuplicate || errors.Is(outcome.Err, ErrDuplicate) {
		result.Classification = DuplicateBatch
	}
	return result
}

// Propose assigns the offsets of a NewBatch and adds it to the log. p.Completer gets the outcome later.
func (r *Replica) Propose(p *Proposal, checked *Deduplication) {
	r.proposeRestore(checked.known, checked.hasNewOwner)
	r.proposeLowerGroupCount(p.Named)
	offset, term := r.proposedOffset, r.consensus.GetTerm()
	p.Batch.SetPosition(offset, int32(term))
	appendTime := r.host.GetWallTime().UnixMilli()
	if p.Batch.HasLogAppendTime() && p.Batch.GetMaxTimestamp() != appendTime {
		p.Batch.SetLogAppendTime(appendTime) // The front ends' times are not in the order of the log.
	}
	kind, data := encodeBatchEntry(p.Batch, p.Named)
	entry := raft.Entry{Kind: kind, Time: r.host.GetAppendTime().UnixMilli(), Owner: p.Owner, Data: data, Fingerprint: uint64(checked.fingerprint)}
	index := r.proposeWithDraft(entry, p.Draft)
	if p.Named == nil {
		r.markFullWindow(checked.known)
	}
	r.recordPending(p.Batch, &checked.incoming, index)
	r.waiters = append(r.waiters, waiter{index, term, p.Deadline, Outcome{BaseOffset: offset}, true, p.Completer})
}

// AnswerUnproposed completes a DuplicateBatch or a RefusedBatch. A final outcome waits until the entries on which
// it rests have committed.
func (r *Replica) AnswerUnproposed(p *Proposal, checked *Deduplication) {
	outcome := checked.outcome
	isRetriable := errors.Is(outcome.Err, ErrSequenceGap) || errors.Is(outcome.Err, ErrSequenceReused)
	if checked.isPending && !isRetriable {
		r.waiters = append(r.waiters, waiter{r.GetLastIndex(), r.GetTerm(), p.Deadline, outcome, false, p.Completer})
	} else {
		p.Completer.Complete(outcome)
	}
}

// findNewest returns the producer's state at the end of the leader's log, or nil. isPending means that it rests on
// uncommitted entries.
func (r *Replica) findNewest(incoming *producerSequence) (known *producer, isPending bool, err error) {
	if !incoming.isIdempotent() {
		return nil, false, nil
	}
	if pending := r.pendingProducers[incoming.key]; pending != nil {
		return pending, true, nil
	}
	known, err = r.findCommitted(incoming.key)
	return known, false, err
}

// PrefetchProducer starts the read, if any, that the append of data will need.
func (r *Replica) PrefetchProducer(data batch.Batch, named *NamedProducer) {
	incoming := newProducerSequence(data, 0, named, 0)
	_, _, _ = r.findNewest(&incoming) // Deduplicate reports the error
}

// checkSequence returns nil if the append is new. known is from findNewest.
func (r *Replica) checkSequence(known *producer, p *Proposal, incoming *producerSequence) *Outcome {
	switch {
	case !incoming.isIdempotent():
		return nil
	case r.isReleasedTo(known, incoming.owner):
		if err := r.checkReleasedName(known, incoming, p.Named.RecreatedUser); err != nil {
			return &Outcome{Err: err}
		}
		return nil
	case known != nil && known.getLastOffset() < p.InheritedEnd && !incoming.isNamed() && known.isOwnedBy(incoming.owner) && incoming.epoch == known.epoch:
		// A Kafka client has separate sequences for each name, so this batch is no retry of a stored one.
		if incoming.sequence != 0 && !r.maySkipSequences(p, incoming.key.id) {
			return &Outcome{Err: ErrSequenceGap}
		}
		return nil
	case known != nil:
		return r.checkKnownProducer(known, p, incoming)
	case !incoming.isNamed() && !p.AllowsForgetting && r.mayBeDropped(incoming.key.id):
		if !p.MayResume { // librdkafka would answer the final error of a first attempt with a new epoch, again and again
			return &Outcome{Err: errMayBeForgotten}
		}
		return &Outcome{Err: ErrProducerForgotten}
	case !incoming.isNamed() && incoming.sequence != 0 && !r.maySkipSequences(p, incoming.key.id):
		return &Outcome{Err: ErrSequenceGap}
	}
	if err := r.host.ReserveProducerMemory(producerBytes + len(incoming.key.name)); err != nil {
		return &Outcome{Err: err}
	}
	return nil
}

// ProposeRetention raises the offsets that are above the current ones. It requires CanPropose.
func (r *Replica) ProposeRetention(retention Retention, deadline time.Duration, completer Completer) {
	data := retentionEntry{Retention: retention}
	if r.HasEvictedProducers() { // the followers need it to forget terms, and only the leader knows it
		data.minDurableIndex = new(r.consensus.GetMinDurableIndex())
	}
	r.consensus.DiscardDictionary() // it may hold records that this deletes
	index := r.proposeRetentionEntry(data, r.host.GetWallTime())
	r.waiters = append(r.waiters, waiter{index: index, term: r.consensus.GetTerm(), deadline: deadline, isOwnEntry: true, completer: completer})
}

// GetProposedOffset returns the offset of the leader's next append.
func (r *Replica) GetProposedOffset() int64 { return r.proposedOffset }

// GetWaiterCount returns the number of proposals without an outcome.
func (r *Replica) GetWaiterCount() int { return len(r.waiters) }

// Completion is the outcome of a proposal that its completer has yet to receive.
type Completion struct {
	Completer Completer
	Outcome   Outcome
}

// ResolveWaiters completes the proposals that the commit index has decided.
func (r *Replica) ResolveWaiters() {
	for completion, isFound := r.TakeCompletion(); isFound; completion, isFound = r.TakeCompletion() {
		completion.Completer.Complete(completion.Outcome)
	}
}

// TakeCompletion removes the oldest proposal if the commit index has decided it. That holds for a former leader
// too: its entry either commits under a successor or is replaced.
func (r *Replica) TakeCompletion() (completion Completion, isFound bool) {
	if len(r.waiters) == 0 {
		return Completion{}, false
	}
	w, commit := r.waiters[0], r.consensus.GetCommitIndex()
	term := r.consensus.GetTermAt(min(w.index, commit))
	if w.index > commit && term <= w.term {
		return Completion{}, false
	}
	switch {
	case w.index <= commit && term == w.term:
	case term != 0 && w.isOwnEntry:
		w.outcome = Outcome{Err: ErrNotLeader}
	default:
		w.outcome = Outcome{Err: ErrOutcomeUnknown}
	}
	r.waiters[0] = waiter{}
	if len(r.waiters) == 1 {
		r.waiters = r.waiters[:0] // keeps the capacity
	} else {
		r.waiters = r.waiters[1:]
	}
	return Completion{w.completer, w.outcome}, true
}

// ExpireWaiters completes the proposals whose deadline is at or before now with ErrOutcomeUnknown.
func (r *Replica) ExpireWaiters(now time.Duration) {
	var expired []Completer
	r.waiters = slices.DeleteFunc(r.waiters, func(w waiter) bool {
		if w.deadline <= now {
			expired = append(expired, w.completer)
		}
		return w.deadline <= now
	})
	for _, completer := range expired {
		completer.Complete(Outcome{Err: ErrOutcomeUnknown})
	}
}
