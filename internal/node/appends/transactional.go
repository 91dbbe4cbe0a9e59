package appends

import (
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/replica"
)

// joinAttempt is a request's question to the coordinator of its transaction.
type joinAttempt struct {
	isDone bool
	err    error
}

// checkTransaction reports whether the transaction of a transactional batch is open in the group. It precedes every
// rule for retries, so a fenced producer gets no acknowledgement. Otherwise the request has been refused, or it and the
// producer's later batches wait for the coordinator.
func (r *Request) checkTransaction() (outcome attemptOutcome, isOpen bool) {
	deadline := r.arrivalTime + r.getMaxDelay()
	for {
		isOpen, err := r.group.CheckTransaction(r.TransactionalID, r.Batch)
		switch {
		case isOpen:
			return 0, true
		case err != nil:
		case r.join != nil && r.join.err != nil:
			err = r.join.err
		case r.service.Now() >= deadline:
			err = nodeerr.ErrCoordinatorUnavailable
		case r.join != nil && !r.join.isDone:
			return appendComparing, false
		default: // also if the transaction has ended while the request was queued
			r.startJoin()
			continue
		}
		r.sendAnswer(replica.Outcome{Err: err})
		return appendRefused, false
	}
}

func (r *Request) startJoin() {
	s, g, from := r.service, r.group, r.getSender()
	attempt, isStarted := &joinAttempt{}, false
	r.join = attempt
	s.Transactions.JoinTransaction(g, r, r.arrivalTime+r.getMaxDelay(), func(err error) {
		attempt.isDone, attempt.err = true, err
		// The flow advances in this task, so that the batch shares a WAL write with the entry that opens its transaction.
		if f := getState(g).flowsBySender[from]; f != nil && isStarted {
			s.advanceFlow(f, false)
		}
	})
	isStarted = true
}
