package appends

import (
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node/group"
	"pacelog/internal/replica"
)

// Stream is the node's state for one client connection. The front end allocates it and never reads it.
type Stream struct {
	refusals  refusalTable
	client    leadership.Client
	heldCount int // appends that wait, in any group
}

// Request appends one batch atomically.
type Request struct {
	Group ids.Group
	// Batch has passed batch.Validate. The node modifies and keeps it, so its memory must not be reused,
	// and should not be a small part of a large allocation.
	Batch batch.Batch
	// Fingerprint is the result of batch.Validate. Without it, a Kafka retry is compared by its record count.
	Fingerprint batch.Fingerprint
	// Owner identifies the authenticated user (a hash of the name), or is 0. A producer belongs to one owner.
	Owner uint64
	// Producer, if set, replaces the batch's Kafka producer fields for deduplication.
	Producer *replica.NamedProducer
	// RequiredTerm, if not 0, refuses the append with ErrNotLeader in any other term.
	RequiredTerm uint64
	Stream       *Stream // may be nil
	// WaitForAdmission keeps the append queued, in order, until Timeout instead of refusing it with
	// ErrOverloaded. The caller bounds how many bytes it has waiting.
	WaitForAdmission bool
	Timeout          time.Duration
	// Done is called exactly once, on the loop. It must not block.
	Done func(Result)

	service     *Service
	group       *group.Group
	arrivalTime time.Duration
	proposeTime time.Duration
	ticket      leadership.Ticket
	isResend    bool // see replica.Proposal
}

// Result is the outcome of an append. Err may also be one of replica's producer errors.
type Result struct {
	Err         error
	BaseOffset  int64
	LogStart    int64
	IsDuplicate bool // an earlier attempt wrote the batch, at BaseOffset
	// Backoff, with ErrOverloaded, is how long the front end should stop reading the connection. Otherwise the
	// retries of a flood can fill the link that all other traffic needs.
	Backoff time.Duration
}

func (r *Request) getClient() *leadership.Client {
	if r.Stream == nil {
		return nil
	}
	return &r.Stream.client
}

// getMaxDelay returns how long the append may wait for admission.
func (r *Request) getMaxDelay() time.Duration {
	if r.WaitForAdmission {
		return r.Timeout
	}
	return min(r.Timeout, r.service.Admission.GetMaxDelay(r.group, r.getClient()))
}
