package appends

import (
	"errors"
	"math"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/replica"
)

// MaxRefusalCount bounds a refusalTable. It is above the number of groups that a node leads. A full table is emptied.
const MaxRefusalCount = 4096

// maxGapDuration is how long the resends of a batch get a retriable error, in case the missing batch still arrives.
const maxGapDuration = 2 * time.Second

// refusalTable tracks the Kafka producers of one connection from a refused batch until their next proposed one.
// After a refusal, a client sends its oldest unacknowledged batch again before any later one.
type refusalTable struct {
	entries map[refusalKey]refusal
	// lastProposals has only the producers that need replica.Proposal.PreviousOffset.
	lastProposals map[refusalKey]logPosition
}

type logPosition struct {
	term   uint64
	offset int64
}

type refusalKey struct {
	group      ids.Group
	producerID int64
}

type refusal struct {
	epoch          int16
	lastSequence   int32  // of the latest batch that arrived
	conflictOffset *int64 // see replica.Proposal
	batches        replica.BatchList
	resumeSequence *int32 // follows the latest batch that got replica.ErrPermanentGap
	// The resends of the batch at gapSequence have met a gap since gapTime, unless that is 0.
	gapSequence int32
	gapTime     time.Duration
	// hasOtherBatches means that another sequence has arrived since gapTime, or that the client has ignored
	// replica.ErrPermanentGap while an earlier batch is refused, so it may resend in any order.
	hasOtherBatches bool
	oldest          *refusedBatch // has the lowest sequence, or is nil
}

// refusedBatch is the latest refusal of one batch.
type refusedBatch struct {
	sequence     int32
	lastRecovery replica.Recovery
}

// precedesRequest reports whether b, which may be nil, must be written before request. After a recovery, the group may
// have stored and lost b, and its client would never resend it.
func (b *refusedBatch) precedesRequest(request *Request) bool {
	return b != nil && replica.IsSequenceAfter(int64(request.Batch.GetBaseSequence()), int64(b.sequence)) &&
		b.lastRecovery == request.group.GetState().LastRecovery
}

// findRefusedSequence returns replica.Proposal.RefusedSequence.
func (t *refusalTable) findRefusedSequence(request *Request) *int32 {
	if entry, _ := t.findEntry(request); entry.oldest.precedesRequest(request) {
		return &entry.oldest.sequence
	}
	return nil
}

func (r *Request) getRefusalKey() refusalKey {
	return refusalKey{r.Group, r.Batch.GetProducerID()}
}

// getRefusals returns nil unless the request is an idempotent Kafka batch on a connection.
func (r *Request) getRefusals() *refusalTable {
	if r.Stream == nil || r.Batch.GetProducerID() < 0 {
		return nil
	}
	return &r.Stream.refusals
}

func (t *refusalTable) findEntry(request *Request) (refusal, bool) {
	if t == nil || len(t.entries) == 0 {
		return refusal{}, false
	}
	if entry, isFound := t.entries[request.getRefusalKey()]; isFound &&
		entry.epoch == request.Batch.GetProducerEpoch() {
		return entry, true
	}
	return refusal{}, false
}

// recordArrival reports whether the client has returned to an earlier sequence after a refusal.
func (t *refusalTable) recordArrival(request *Request) (isResend bool) {
	entry, isFound := t.findEntry(request)
	if !isFound {
		return false
	}
	previous := entry.lastSequence
	entry.lastSequence = request.Batch.GetBaseSequence()
	entry.hasOtherBatches = entry.hasOtherBatches || entry.lastSequence != entry.gapSequence
	if entry.resumeSequence != nil && *entry.resumeSequence != entry.lastSequence {
		entry.resumeSequence = nil // the client has not given up its earlier batches
		entry.hasOtherBatches = entry.hasOtherBatches || request.group != nil && entry.oldest.precedesRequest(request)
	}
	t.entries[request.getRefusalKey()] = entry
	return !replica.IsSequenceAfter(int64(entry.lastSequence), int64(previous))
}

// describeOrder fills in what the connection shows about the producer's earlier batches.
func (t *refusalTable) describeOrder(request *Request, proposal *replica.Proposal) {
	entry, isFound := t.findEntry(request)
	// At a first attempt, an earlier batch may have gone to another node.
	proposal.MayResume = request.isResend || t == nil || !isFound && request.isResendOnAnyConnection
	proposal.IsResend, proposal.ConflictOffset = request.isResend, entry.conflictOffset
	proposal.RefusedBatches = entry.batches
	proposal.FollowsPermanentGap = entry.resumeSequence != nil && *entry.resumeSequence == request.Batch.GetBaseSequence()
	if t != nil && len(t.lastProposals) > 0 {
		if last := t.lastProposals[request.getRefusalKey()]; last.term == request.group.GetTerm() {
			proposal.PreviousOffset = new(last.offset)
		}
	}
}

// recordGap returns for how long the resends of request have met a gap.
func (t *refusalTable) recordGap(request *Request, now time.Duration) time.Duration {
	entry, isFound := t.findEntry(request)
	if !isFound || !request.isResend {
		return 0
	}
	if sequence := request.Batch.GetBaseSequence(); entry.gapTime == 0 || entry.gapSequence != sequence {
		entry.gapSequence, entry.gapTime, entry.hasOtherBatches = sequence, now, false
		t.entries[request.getRefusalKey()] = entry
	}
	return now - entry.gapTime
}

// recordLastProposal follows the proposal of request.
func (t *refusalTable) recordLastProposal(request *Request) {
	key := request.getRefusalKey()
	if _, isFound := t.lastProposals[key]; t.lastProposals == nil || !isFound && len(t.lastProposals) >= MaxRefusalCount {
		t.lastProposals = map[refusalKey]logPosition{}
	}
	t.lastProposals[key] = logPosition{request.group.GetTerm(), request.Batch.GetBaseOffset()}
}

func (t *refusalTable) recordProposal(request *Request) {
	if t != nil && len(t.entries) > 0 {
		if delete(t.entries, request.getRefusalKey()); len(t.entries) == 0 {
			t.entries = nil // a map never shrinks
		}
	}
}

// recordDuplicate follows the acknowledgement of a retry, whose client resends no earlier batch.
func (t *refusalTable) recordDuplicate(request *Request) {
	if entry, isFound := t.findEntry(request); isFound {
		entry.oldest = nil
		t.entries[request.getRefusalKey()] = entry
	}
}

func (t *refusalTable) recordRefusal(request *Request, outcome replica.Outcome) {
	if t == nil {
		return
	}
	entry, isFound := t.entries[request.getRefusalKey()]
	switch epoch := request.Batch.GetProducerEpoch(); {
	case !isFound || entry.epoch < epoch:
		entry = refusal{epoch: epoch, lastSequence: request.Batch.GetBaseSequence()}
	case entry.epoch > epoch:
		return
	}
	fingerprint := replica.SelectFingerprint(request.Fingerprint, request.service.Directory.GetClusterVersion())
	entry.batches = entry.batches.AddBatch(request.Batch, fingerprint)
	if errors.Is(outcome.Err, replica.ErrDuplicate) {
		entry.oldest = nil
	} else if g := request.group; g != nil && !entry.oldest.precedesRequest(request) {
		entry.oldest = &refusedBatch{request.Batch.GetBaseSequence(), g.GetState().LastRecovery}
	}
	if errors.Is(outcome.Err, replica.ErrSequenceReused) {
		entry.conflictOffset = new(outcome.BaseOffset)
	}
	if errors.Is(outcome.Err, replica.ErrPermanentGap) && !entry.hasOtherBatches {
		entry.resumeSequence = new((request.Batch.GetBaseSequence() + int32(request.Batch.GetOffsetCount())) & math.MaxInt32)
	}
	if !isFound && len(t.entries) >= MaxRefusalCount {
		t.entries = nil
	}
	if t.entries == nil {
		t.entries = map[refusalKey]refusal{}
	}
	t.entries[request.getRefusalKey()] = entry
}
