package appends

import (
	"cmp"
	"time"

	"pacelog/internal/node/nodeerr"
)

const (
	// backloggedDelay is the wait from which a connection's further requests should stay in its socket. It is also the
	// longest time between two checks of a flow.
	backloggedDelay = 500 * time.Millisecond
	// overdueCheckInterval applies to an append that may outlast its getMaxDelay, because it waits for a read.
	overdueCheckInterval = 100 * time.Millisecond
	// maxCheckCount bounds the flows that one batch checks, so that commits do not wait behind a wave of refusals.
	maxCheckCount = 256
)

// scheduleCheck follows each change of the first append of f.
func (s *Service) scheduleCheck(f *flow) {
	delay := f.requests[0].arrivalTime + f.requests[0].getMaxDelay() - s.Now()
	if delay <= 0 {
		delay = overdueCheckInterval
	}
	s.checks.SetKey(&f.check, int64(s.Now()+min(delay, backloggedDelay)))
}

// checkDueFlows refuses the appends that have waited for as long as they may, and visits no flow before it is due.
func (s *Service) checkDueFlows() {
	for range maxCheckCount {
		first := s.checks.GetFirst()
		if first == nil || first.GetKey() > int64(s.Now()) {
			return
		}
		f := first.Value
		if delay := s.Now() - f.requests[0].arrivalTime; delay >= f.requests[0].getMaxDelay() {
			s.advanceFlow(f, false)
		} else {
			s.recordWait(f, delay)
			s.scheduleCheck(f)
		}
	}
	s.scheduleWakeup(time.Millisecond)
}

// awaitsOnlyItsTurn reports that an attempt without a turn would most likely repeat an earlier result. That spares a
// backlog two lookups of its producer for each refusal. The attempt with its turn still checks everything.
func (r *Request) awaitsOnlyItsTurn() bool {
	return (r.firstAttemptTime != 0 || r.wasQueued) && r.service.canProposeHere(r)
}

// refuseExpired answers an append whose turn has not come in time. Its retry keeps its age, and is told when to return.
func (s *Service) refuseExpired(request *Request) {
	s.queue.RecordTimeout()
	request.Stream.keepFirstAttemptTime(request.Group, request.getFirstAttemptTime())
	request.retryDelay = s.retries.addRetry(request, s.Now(), s.Admission.GetDrainRate())
	request.refuseForLoad(nodeerr.ErrOverloaded)
}

func (r *Request) getFirstAttemptTime() time.Duration {
	return cmp.Or(r.firstAttemptTime, r.arrivalTime)
}
