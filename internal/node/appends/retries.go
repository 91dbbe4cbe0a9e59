package appends

import (
	"errors"

	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/replica"
)

// awaitComparison compares the request with the batch at offset. The sender's later appends wait too, because the
// request may turn out to be new.
func (r *Request) awaitComparison(offset int64) attemptOutcome {
	s, g := r.service, r.group
	deadline := r.arrivalTime + r.getMaxDelay()
	if s.Now() >= deadline {
		r.refuseForLoad(replica.ErrSearchFailed)
		return appendRefused
	}
	if r.comparison == nil || r.comparison.Offset != offset {
		comparison, from := &replica.Comparison{Offset: offset}, r.getSender()
		r.comparison = comparison
		setResult := func(result error) {
			s.Loop.Post(func() { // the flow does not exist yet if the result is immediate
				comparison.Result = result
				// Attempting every parked flow would cost quadratic time when many results arrive together.
				if f := getState(g).flowsBySender[from]; f != nil {
					s.advanceFlow(f, false)
				}
			})
		}
		if r.Producer != nil { // its fingerprint has identified the content
			s.Reads.FindStoredAppend(g, offset, deadline, setResult)
		} else {
			s.Reads.CompareStoredBatch(g, r.Batch, r.Fingerprint.HasStableTimestamps, offset, deadline, setResult)
		}
	}
	return appendComparing
}

// appendCompleter is a Request as the receiver of its outcome.
type appendCompleter Request

func (c *appendCompleter) Complete(outcome replica.Outcome) {
	switch r := (*Request)(c); {
	case errors.Is(outcome.Err, replica.ErrDuplicate):
		// Clients take ErrDuplicate for success, and the producer's state has no fingerprint of this batch.
		reads, deadline := r.service.Reads, r.arrivalTime+r.Timeout/2
		reads.CompareOldRetry(r.group, r.Batch, r.Fingerprint.HasStableTimestamps, outcome.BaseOffset, deadline, func(err error) {
			if errors.Is(err, replica.ErrDuplicate) || outcome.IsVerified && errors.Is(err, replica.ErrSequenceTooOld) {
				r.sendConfirmedAnswer(replica.Outcome{Err: replica.ErrDuplicate})
			} else {
				r.sendAnswer(replica.Outcome{Err: err})
			}
		})
	case outcome.IsDuplicate && !r.awaitsCommit:
		r.sendConfirmedAnswer(outcome)
	// A leader whose catalog lacks the group cannot tell whether a deleted topic had the missing batches.
	case errors.Is(outcome.Err, replica.ErrSequenceGap) && r.group.Placement != nil &&
		r.getRefusals().recordGap(r, r.service.Now()) >= maxGapDuration:
		r.sendConfirmedAnswer(replica.Outcome{Err: replica.ErrPermanentGap})
	default:
		r.sendAnswer(outcome)
	}
}

// sendConfirmedAnswer sends an outcome for which nothing has committed, once a majority has confirmed this leader.
// Otherwise the topic may have been deleted, or another leader may have taken further appends.
func (r *Request) sendConfirmedAnswer(outcome replica.Outcome) {
	term := r.group.GetTerm()
	r.service.Access.ConfirmLeader(r.Group, func(g *group.Group, err error) {
		if err != nil || g != r.group || g.GetTerm() != term {
			outcome = replica.Outcome{Err: nodeerr.ErrNotLeader}
		}
		r.sendAnswer(outcome)
	})
}
