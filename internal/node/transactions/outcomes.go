package transactions

import (
	"errors"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/replica"
	"pacelog/internal/wire"
)

const (
	// resolveTimeout ends the retries of a call for AbortTransaction.
	resolveTimeout = 10 * time.Second
	// markerPollInterval separates the checks whether a marker has committed.
	markerPollInterval = time.Millisecond
)

// outcome is the second byte of a reply to methodOutcome.
type outcome uint8

const (
	outcomeOngoing outcome = iota
	outcomeCommit
	outcomeAbort
	// outcomeCommitBeforeNext is outcomeCommit once the producer may have later records that are not committed. That
	// matters only to a group that may have lost the marker in a recovery.
	outcomeCommitBeforeNext
)

// outcomeReply is the coordinator's answer.
type outcomeReply struct {
	outcome
	// next, after outcomeCommitBeforeNext, decides about the producer's later records. Without an ID, they are aborted.
	next replica.Transaction
}

// forcedAbort makes an ongoing transaction time out.
type forcedAbort struct {
	permit *forwardedPermit // may be nil
}

// fetchOutcome asks the coordinator of transaction, which first applies abort unless that is nil.
func (s *Service) fetchOutcome(transaction replica.Transaction, abort *forcedAbort, shouldStop func() bool, done func(outcomeReply, error)) {
	if transaction.ID == "" {
		done(outcomeReply{outcome: outcomeAbort}, nil)
		return
	}
	if s.findTopic() == nil {
		_ = s.CreateTopic() // A recovery of the metadata group has lost the topic, or this node's catalog is behind.
		done(outcomeReply{}, nodeerr.ErrCoordinatorUnavailable)
		return
	}
	var w wire.Writer
	transaction.Encode(&w)
	if w.PutBool(abort != nil); abort != nil && abort.permit != nil {
		abort.permit.encode(&w)
	}
	call := &leaderCall{
		service: s, group: s.FindCoordinatorGroup(transaction.ID), method: methodOutcome, payload: w.Buffer, shouldStop: shouldStop,
		done: func(reply *wire.Reader, err error) {
			switch {
			case errors.Is(err, nodeerr.ErrUnknownTransactionalID):
				done(outcomeReply{outcome: outcomeAbort}, nil)
			case err != nil:
				done(outcomeReply{}, err)
			default:
				result := outcomeReply{outcome(reply.GetByte()), replica.Transaction{ProducerID: transaction.ProducerID, Epoch: transaction.Epoch}}
				if len(reply.Buffer) > 0 {
					result.next = replica.DecodeTransaction(reply)
				}
				done(result, reply.Err)
			}
		},
	}
	call.startAttempt()
}

// isProposedOpen reports whether g still has term, and transaction is open at the end of its log.
func isProposedOpen(g *group.Group, term uint64, transaction replica.Transaction) bool {
	if g.IsClosed || g.GetTerm() != term || g.GetLeaderTerm() == 0 {
		return false
	}
	open := g.FindProposedTransaction(transaction.ProducerID)
	return open != nil && open.Serial == transaction.Serial
}

// applyOutcome writes the marker of a transaction that was open in term, unless it is ongoing or has one by now.
func (s *Service) applyOutcome(g *group.Group, term uint64, transaction replica.Transaction, result outcomeReply, done func(error)) {
	if result.outcome == outcomeOngoing || !isProposedOpen(g, term, transaction) {
		done(nil)
		return
	}
	switch open := g.FindProposedTransaction(transaction.ProducerID); {
	case !s.prepareLeader(g):
		done(nodeerr.ErrNotLeader)
	case result.outcome == outcomeCommit && !open.HasSuccessor() || result.outcome != outcomeAbort && !g.MayHaveLaterRecords(open):
		s.proposeMarker(g, replica.MarkerProposal{Transaction: transaction, IsCommit: true, CoordinatorEpoch: -1}, done)
	case g.ProposeSuccessor(open, result.outcome != outcomeAbort, result.next),
		result.outcome != outcomeAbort && g.ProposeSplit(result.next) && result.next.ID != "":
		g.MarkDirty()
		done(nil)
	default:
		g.MarkDirty() // a split may have left a transaction without an ID
		s.abortOpenTransaction(g, transaction.ProducerID, done)
	}
}

// resolveEarlierTransaction reports whether a recovery has left a transaction of the producer open that precedes next, and may
// have committed or have records of next. If so, it asks for the outcome and applies it. The request for next must be repeated after done.
func (s *Service) resolveEarlierTransaction(g *group.Group, next replica.Transaction, done func()) (isStarted bool) {
	open := g.FindProposedTransaction(next.ProducerID)
	if open == nil || open.ID == "" && !s.needsFence(g, open) || open.Serial >= next.Serial {
		return false
	}
	s.resolveTransaction(g, open.Transaction, done)
	return true
}

// resolveTransaction makes one attempt to fetch and apply the outcome of an open transaction.
func (s *Service) resolveTransaction(g *group.Group, transaction replica.Transaction, done func()) {
	term, deadline := g.GetTerm(), s.Now()+outcomeRetryDelay
	s.fetchOutcome(transaction, nil, func() bool { return s.Now() >= deadline }, func(result outcomeReply, err error) {
		if err != nil {
			done()
		} else {
			s.applyOutcome(g, term, transaction, result, func(error) { done() })
		}
	})
}

// forceOutcome makes an open transaction time out if it is ongoing, and writes its marker.
func (s *Service) forceOutcome(g *group.Group, transaction replica.Transaction, permit OperatorPermit, done func(error)) {
	term, deadline := g.GetTerm(), s.Now()+resolveTimeout
	shouldStop := func() bool {
		return !isProposedOpen(g, term, transaction) || s.Now() >= deadline || permit != nil && permit.Check() != nil
	}
	s.fetchOutcome(transaction, &forcedAbort{s.forwardPermit(permit)}, shouldStop, func(result outcomeReply, err error) {
		if err != nil {
			done(err)
		} else {
			s.applyOutcome(g, term, transaction, result, done)
		}
	})
}

// AwaitCommitMarker is for a reader that must see each acknowledged commit, which precedes its markers. It concerns the
// transaction of producerID with the record at offset of a led group. If that had committed before the call, done gets
// nil only once the group has committed its marker. Goroutines are as for InitProducer.
func (s *Service) AwaitCommitMarker(id ids.Group, producerID, offset int64, timeout time.Duration, done func(error)) {
	s.Loop.Post(func() {
		g, deadline := s.Groups.FindGroup(id), s.Now()+timeout
		if g == nil {
			done(nodeerr.ErrNotLeader)
			return
		}
		findOpen := func() *replica.OpenTransaction {
			open := g.GetState().ListOpenTransactions()
			if index, isFound := slices.BinarySearchFunc(open, producerID, compareProducerID); isFound &&
				open[index].GetFirstOffset() >= 0 && open[index].GetFirstOffset() <= offset {
				return &open[index]
			}
			return nil
		}
		shouldStop := func() bool { return findOpen() == nil || g.IsClosed || s.IsStopped() || s.Now() >= deadline }
		var pollMarker func()
		pollMarker = func() {
			switch {
			case findOpen() == nil:
				done(nil)
			case shouldStop():
				done(nodeerr.ErrCoordinatorUnavailable)
			default:
				s.Loop.After(markerPollInterval, pollMarker)
			}
		}
		if shouldStop() {
			pollMarker()
			return
		}
		s.fetchOutcome(findOpen().Transaction, nil, shouldStop, func(result outcomeReply, err error) {
			if err == nil && (result.outcome == outcomeOngoing || result.outcome == outcomeAbort) {
				done(nil)
			} else {
				pollMarker()
			}
		})
	})
}

// getOutcome takes a transaction that s no longer knows for aborted: it has had its markers, or is lost.
func (s *state) getOutcome(asked replica.Transaction) outcome {
	switch {
	case asked == s.ongoing.Transaction:
		return outcomeOngoing
	case s.isInEarlierRun(asked.Serial):
		return outcomeCommitBeforeNext
	case (asked != s.ended.Transaction || !s.isCommit) && !s.commitRun.contains(asked.Serial):
		return outcomeAbort
	case !s.isCommit || s.mayHaveLostLaterTransactions() || s.mayHaveOpenedOngoing() && s.ongoing.ProducerID == asked.ProducerID:
		return outcomeCommitBeforeNext
	}
	return outcomeCommit
}

// serveOutcome runs on the coordinator.
func (s *Service) serveOutcome(payload []byte, reply func([]byte)) {
	r := wire.Reader{Buffer: payload}
	asked, forcesAbort := replica.DecodeTransaction(&r), r.GetBool()
	permit := s.decodePermit(&r)
	if r.Err != nil {
		reply(beginReply(r.Err).Buffer)
		return
	}
	var result outcomeReply
	s.startRequest(&request{
		id: asked.ID, permit: permit,
		attempt: func(p *partition, e *entry) (bool, error) {
			if forcesAbort && asked == e.ongoing.Transaction {
				if e.hasPendingMarkers() { // see state.mayMarkersBeWritten
					return false, ErrMarkersPending
				}
				e.forcedSerial = asked.Serial
				p.abortEntry(e)
			}
			if result = (outcomeReply{outcome: e.getOutcome(asked)}); result.outcome == outcomeCommitBeforeNext && e.isCommit &&
				e.ongoing.ProducerID == asked.ProducerID && !e.mayHaveLostLaterTransactions() && !e.isInEarlierRun(asked.Serial) {
				result.next = e.ongoing.Transaction
			}
			return false, nil
		},
		done: func(err error) {
			w := beginReply(err)
			if w.PutByte(byte(result.outcome)); result.next.ID != "" {
				result.next.Encode(&w)
			}
			reply(w.Buffer)
		},
	})
}

// AbortTransaction aborts the open transaction of a producer in a led group, and in all its other groups. It changes
// no outcome that the coordinator has decided. permit may be nil. Goroutines are as for InitProducer.
func (s *Service) AbortTransaction(id ids.Group, producer Producer, permit OperatorPermit, done func(error)) {
	s.Loop.Post(func() {
		s.Access.ConfirmLeader(id, func(g *group.Group, err error) {
			if err == nil && permit != nil && permit.Check() != nil {
				err = nodeerr.ErrNotLeader // the front end answers the retry
			}
			if err != nil {
				done(err)
				return
			}
			switch open := g.FindProposedTransaction(producer.ID); {
			case open == nil:
				done(nodeerr.ErrTransactionState)
			case open.Epoch != producer.Epoch:
				done(replica.ErrFencedEpoch)
			default:
				s.forceOutcome(g, open.Transaction, permit, done)
			}
		})
	})
}
