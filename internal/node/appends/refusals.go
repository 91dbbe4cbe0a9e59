package appends

import (
	"errors"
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
	// The resends of the batch at gapSequence have met a gap since gapTime, unless that is 0.
	gapSequence int32
	gapTime     time.Duration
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
}

// recordGap returns for how long the resends of request have met a gap.
func (t *refusalTable) recordGap(request *Request, now time.Duration) time.Duration {
	entry, isFound := t.findEntry(request)
	if !isFound || !request.isResend {
		return 0
	}
	if sequence := request.Batch.GetBaseSequence(); entry.gapTime == 0 || entry.gapSequence != sequence {
		entry.gapSequence, entry.gapTime = sequence, now
		t.entries[request.getRefusalKey()] = entry
	}
	return now - entry.gapTime
}

func (t *refusalTable) recordProposal(request *Request) {
	if t != nil && len(t.entries) > 0 {
		delete(t.entries, request.getRefusalKey())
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
	if errors.Is(outcome.Err, replica.ErrSequenceReused) {
		entry.conflictOffset = new(outcome.BaseOffset)
	}
	if !isFound && len(t.entries) >= MaxRefusalCount {
		t.entries = nil
	}
	if t.entries == nil {
		t.entries = map[refusalKey]refusal{}
	}
	t.entries[request.getRefusalKey()] = entry
}
