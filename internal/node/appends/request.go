package appends

import (
	"fmt"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node/admission"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/replica"
)

const (
	// overheadBytes is what an append costs the WAL, the links and the event loop beyond its batch.
	overheadBytes = 512
	// maxStreamlessDelay bounds the wait of an append without a Stream. Its refusal affects no other append.
	maxStreamlessDelay = time.Second
)

// Permit is the access by which a front end has admitted an append.
type Permit interface {
	// Check returns an error once that access has ended. It is called on the loop, and must not block.
	Check() error
}

// Request appends one batch atomically.
type Request struct {
	Group ids.Group
	// Batch has passed batch.Validate. The node modifies and keeps it, so its memory must not be reused,
	// and should not be a small part of a large allocation.
	Batch batch.Batch
	// Fingerprint is the result of batch.Validate. Without it, a Kafka retry is compared with the log.
	Fingerprint     batch.Fingerprints
	SkippedSequence *int32 // see replica.Proposal
	// Refusal, if set, is the answer unless an earlier attempt has stored the batch. The request writes nothing.
	Refusal error
	// Permit, if set, is checked before each attempt. Its error becomes a Refusal with ErrUnavailable, so that the front end
	// decides on the retry.
	Permit Permit
	// Owner identifies the authenticated user (a hash of the name), or is 0. A producer belongs to one owner.
	Owner uint64
	// Producer, if set, replaces the batch's Kafka producer fields for deduplication.
	Producer *replica.NamedProducer
	// GroupCount replaces Producer.GroupCount if Producer is nil.
	GroupCount int
	// TransactionalID is required for a transactional batch. With JoinsTransaction (transaction protocol version 2),
	// the batch adds its group to the transaction, and starts one if necessary.
	TransactionalID  string
	JoinsTransaction bool
	// RequiredTerm, if not 0, refuses the append with ErrNotLeader in any other term.
	RequiredTerm uint64
	Stream       *Stream // may be nil
	// WaitForAdmission keeps the append queued, in order, until Timeout instead of refusing it with
	// ErrOverloaded. The caller bounds how many bytes it has waiting.
	WaitForAdmission bool
	// UsesDiskReserve admits the append on a full disk. The caller bounds the bytes that it writes there.
	UsesDiskReserve bool
	Timeout         time.Duration
	// Done is called exactly once, on the loop. It must not block.
	Done func(Result)

	service                 *Service
	group                   *group.Group
	draft                   replica.Draft
	arrivalTime             time.Duration
	firstAttemptTime        time.Duration // of an earlier append that has expired in the queue, or 0
	retryDelay              time.Duration
	proposeTime             time.Duration
	loadStartTime           time.Duration // of its producer's state
	ticket                  admission.Ticket
	comparison              *replica.Comparison // the latest that was started
	join                    *joinAttempt        // the latest that was started
	isResend                bool                // see replica.Proposal
	isResendOnAnyConnection bool                // by Service.forgottenProducers
	wasQueued               bool                // an attempt has lacked only its turn
	hasDeferredChecks       bool                // its shard checks the replica's bounds
	awaitsCommit            bool                // of the earlier attempt that it repeats
}

// Result is the outcome of an append. Err may also be one of replica's producer errors.
type Result struct {
	Err         error
	BaseOffset  int64
	LogStart    int64
	IsDuplicate bool // an earlier attempt wrote the batch, at BaseOffset
	// RetryDelay is how long the client should send nothing to this node, whose backlog then waits in the client.
	RetryDelay time.Duration
}

func (r *Request) refuseIfAccessEnded() {
	if r.Permit != nil && r.Refusal == nil {
		if err := r.Permit.Check(); err != nil {
			r.Refusal = fmt.Errorf("%w: %w", nodeerr.ErrUnavailable, err)
		}
	}
}

func (r *Request) getCost() int { return len(r.Batch) + overheadBytes }

// getMaxDelay returns how long the append may wait for admission. A Kafka client pays for a refusal with a backoff of
// up to seconds, and sends the batch and its successors again, so it waits for all but the time that a commit may need.
func (r *Request) getMaxDelay() time.Duration {
	switch {
	case r.WaitForAdmission:
		return r.Timeout
	case r.Stream == nil:
		return min(r.Timeout, maxStreamlessDelay)
	default:
		return r.Timeout * 3 / 4
	}
}
