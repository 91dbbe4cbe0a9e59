package transactions

import (
	"errors"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/appends"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/replica"
)

// request is one operation on a transactional ID. Its answer is linearizable: it follows the commit of the state on
// which it rests, and either a commit of its own or a confirmation of the term.
type request struct {
	id string
	// attempt applies the request. After ErrMarkersPending it runs again, once the markers are written.
	attempt   func(*partition, *entry) (isChanged bool, err error)
	createsID bool
	// permit, unless it is nil, is checked before each attempt, which may follow the load of the state or a wait for markers.
	permit appends.Permit
	done   func(error)

	deadline   time.Duration
	hasWritten bool
}

func failRequests(requests *[]*request, err error, isSelected func(*request) bool) {
	*requests = slices.DeleteFunc(*requests, func(r *request) bool {
		if isSelected(r) {
			r.done(err)
			return true
		}
		return false
	})
}

// CheckID returns ErrInvalidID unless transactionalID has a valid length.
func CheckID(transactionalID string) error {
	if transactionalID == "" || len(transactionalID) > replica.MaxTransactionalIDBytes {
		return ErrInvalidID
	}
	return nil
}

// startRequest answers with nodeerr.ErrNotLeader if another node coordinates the ID.
func (s *Service) startRequest(r *request) {
	if err := CheckID(r.id); err != nil {
		r.done(err)
		return
	}
	var p *partition
	if topic := s.findTopic(); topic != nil {
		p = s.ensurePartition(topic, choosePartition(r.id))
	}
	switch r.deadline = s.Now() + requestTimeout; {
	case p == nil:
		r.done(nodeerr.ErrNotLeader)
	case !p.isLoaded:
		p.loadRequests = append(p.loadRequests, r)
	default:
		p.attemptRequest(r)
	}
}

func (s *Service) postRequest(r *request) { s.Loop.Post(func() { s.startRequest(r) }) }

func (p *partition) attemptRequest(r *request) {
	if !p.isCurrent() || r.permit != nil && r.permit.Check() != nil { // the front end answers the retry
		r.done(nodeerr.ErrNotLeader)
		return
	}
	e := p.entries[r.id]
	switch {
	case e != nil:
	case !r.createsID:
		p.answerRequest(r, nil, nodeerr.ErrUnknownTransactionalID)
		return
	case p.isDiskFull():
		r.done(nodeerr.ErrDiskFull)
		return
	case !p.makeRoom():
		r.done(ErrNoRoom)
		return
	default:
		e = p.addEntry(r.id)
	}
	wasOngoing := e.isOngoing()
	isChanged, err := r.attempt(p, e)
	if isChanged {
		if r.hasWritten = true; !wasOngoing {
			e.deadline = p.service.Now() + e.timeout
		}
		p.saveChange(e)
	}
	if errors.Is(err, ErrMarkersPending) {
		e.blocked = append(e.blocked, r)
		p.activateEntry(e)
	} else {
		p.answerRequest(r, e, err)
	}
}

// isDiskFull means that a request may change an entry only to end its transaction. That takes a few records from the disk's
// reserve. A refusal would block readers past the timeout, and with them the compaction that frees the disk.
func (p *partition) isDiskFull() bool { return p.service.Appends.IsDiskFull(p.group) }

func (p *partition) answerRequest(r *request, e *entry, result error) {
	p.writer.waitForEntry(e, r.deadline, func(err error) {
		switch {
		case err != nil:
			r.done(err)
		case r.hasWritten:
			r.done(result)
		default:
			p.service.Access.ConfirmLeader(p.group.ID, func(g *group.Group, err error) {
				if err != nil || g != p.group || !p.isCurrent() {
					result = nodeerr.ErrNotLeader
				}
				r.done(result)
			})
		}
	})
}

// checkMarkers lets a request that has succeeded so far wait for the markers of the previous transaction.
func (e *entry) checkMarkers(err error) error {
	if err == nil && e.hasPendingMarkers() {
		return ErrMarkersPending
	}
	return err
}

// InitRequest is Kafka's InitProducerId with a transactional ID.
type InitRequest struct {
	ID       string
	Expected Producer // NoProducer for a new client
	Owner    uint64   // as in appends.Request
	Timeout  time.Duration
	Permit   appends.Permit // may be nil
}

// InitProducer returns once the previous producer is fenced in every group, and its transaction has ended there. Any
// goroutine may call it. done runs on the loop, and must not block.
func (s *Service) InitProducer(init InitRequest, done func(Producer, error)) {
	if init.Timeout <= 0 || init.Timeout > MaxTimeout {
		done(NoProducer, ErrInvalidTimeout)
		return
	}
	granted := NoProducer
	s.postRequest(&request{
		id: init.ID, permit: init.Permit, createsID: true, done: func(err error) { done(granted, err) },
		attempt: func(p *partition, e *entry) (isChanged bool, err error) {
			if granted == NoProducer {
				if !e.isOngoing() && p.isDiskFull() {
					return false, nodeerr.ErrDiskFull
				}
				if isChanged, err = e.initProducer(p, init.Expected, init.Owner, init.Timeout); err == nil {
					granted = e.producer
				}
				if isChanged {
					e.connectionTime = 0 // The new epoch fences the earlier requests, and its client may have an older connection.
				}
			}
			return isChanged, e.checkMarkers(err)
		},
	})
}

// AddRequest is Kafka's AddPartitionsToTxn or AddOffsetsToTxn.
type AddRequest struct {
	ID             string
	Producer       Producer
	Groups         []ids.Group
	ConnectionTime time.Duration  // as in EndRequest
	Permit         appends.Permit // may be nil
}

// AddGroups returns once the transaction durably lists the groups, and the previous one has ended in all of its own.
// Until then, a batch of this transaction could be taken for one of the previous. Goroutines are as for InitProducer.
func (s *Service) AddGroups(add AddRequest, done func(error)) {
	s.postRequest(&request{id: add.ID, permit: add.Permit, done: done, attempt: func(p *partition, e *entry) (bool, error) {
		if add.Producer == e.producer {
			e.connectionTime = max(e.connectionTime, add.ConnectionTime)
		}
		return p.addGroups(e, add.Producer, add.Groups)
	}})
}

func (p *partition) addGroups(e *entry, producer Producer, groups []ids.Group) (isChanged bool, err error) {
	// New IDs are refused at the bound. As much again is for the transactions of the others.
	if p.usedBytes >= 2*p.getMaxBytes() {
		return false, ErrNoRoom
	}
	if p.isDiskFull() && producer == e.producer && slices.ContainsFunc(groups, func(id ids.Group) bool { return e.checkGroup(producer, id) != nil }) {
		return false, nodeerr.ErrDiskFull
	}
	isChanged, err = e.addGroups(p, e.id, producer, groups)
	return isChanged, e.checkMarkers(e.explainFence(producer, err))
}

// explainFence tells a producer that a timeout has fenced from one that a successor or an operator has.
func (e *entry) explainFence(producer Producer, err error) error {
	if errors.Is(err, replica.ErrFencedEpoch) && e.hasTimedOut(producer) && e.forcedSerial != e.ended.Serial {
		return nodeerr.ErrTransactionTimedOut
	}
	return err
}

// EndRequest is Kafka's EndTxn.
type EndRequest struct {
	ID       string
	Producer Producer
	IsCommit bool
	// BumpsEpoch selects transaction protocol version 2.
	BumpsEpoch bool
	// ConnectionTime is the loop's time at which the request's connection was opened. Without BumpsEpoch, nothing in
	// a request names its transaction. A client repeats a request only on a new connection, though. So one from an older
	// connection than the ID's latest gets nodeerr.ErrOutdatedConnection, and cannot end the next transaction. So does one
	// from a connection that may have been given up in an earlier term.
	ConnectionTime time.Duration
	// MayBeUnrepeatable means that the client may fail for good if its connection is closed. That connection then counts as
	// given up only if the request may date from an earlier term of this process, the usual reason to send it the request.
	MayBeUnrepeatable bool
	// ProduceTime is when the connection last carried a transactional batch, which a client awaits before its EndTxn, or was
	// otherwise found not to be stalled. It may be 0.
	ProduceTime time.Duration
	Permit      appends.Permit // may be nil
}

// isConnectionOutdated reports whether end may have been repeated on a newer connection, and could now affect a later transaction.
func (p *partition) isConnectionOutdated(e *entry, end EndRequest) bool {
	if end.ConnectionTime < e.connectionTime {
		return true
	}
	// The requests of earlier terms are unknown. A connection that has carried one in this term was not given up before it.
	mayBeFromEarlierTerm := end.ConnectionTime < p.electionTime
	if end.MayBeUnrepeatable {
		mayBeFromEarlierTerm = max(end.ConnectionTime, end.ProduceTime) < p.previousTermEndTime
	}
	mayPredateRepetition := mayBeFromEarlierTerm && end.ConnectionTime != e.connectionTime
	return mayPredateRepetition && (e.isOngoing() && e.hasEndedInEpoch() || e.hasTimedOut(end.Producer))
}

// EndTransaction returns the producer for the next transaction, once the outcome has committed. Goroutines are as for
// InitProducer.
func (s *Service) EndTransaction(end EndRequest, done func(Producer, error)) {
	next := NoProducer
	var r *request
	r = &request{
		id: end.ID, permit: end.Permit, done: func(err error) { done(next, err) },
		attempt: func(p *partition, e *entry) (bool, error) {
			if !end.BumpsEpoch && (end.Producer == e.producer || e.hasTimedOut(end.Producer)) {
				if p.isConnectionOutdated(e, end) {
					return false, nodeerr.ErrOutdatedConnection
				}
				e.connectionTime = end.ConnectionTime
			}
			if isEmptyAbort := end.BumpsEpoch && !end.IsCommit && end.Producer == e.producer && !e.isOngoing(); isEmptyAbort && p.isDiskFull() {
				return false, nodeerr.ErrDiskFull
			}
			if end.IsCommit && end.Producer == e.producer && e.isOngoing() && p.isHoldingCommits() {
				// The hold does not count toward the timeout, because KafkaJS does not repeat a failed EndTxn.
				r.deadline = p.commits.holdStart + MaxCommitHold + requestTimeout
				return false, ErrMarkersPending
			}
			if end.IsCommit && end.Producer == e.producer && e.isOngoing() {
				if err := p.abortIfTopicWasReplaced(e); err != nil {
					return false, err
				}
			}
			isChanged, err := e.endTransaction(p, end.Producer, end.IsCommit, end.BumpsEpoch)
			next = e.producer
			return isChanged, e.explainFence(end.Producer, err)
		},
	}
	s.postRequest(r)
}
