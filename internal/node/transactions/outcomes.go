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
	// outcomeCommitBeforeNext is outcomeCommit once the producer's next transaction has begun and every group has had
	// the marker. Only a group that has lost it in a recovery then still has the transaction open.
	outcomeCommitBeforeNext
)

// fetchOutcome asks the coordinator of transaction. forcesAbort first makes an ongoing one time out.
func (s *Service) fetchOutcome(transaction replica.Transaction, forcesAbort bool, shouldStop func() bool, done func(outcome, error)) {
	if transaction.ID == "" {
		done(outcomeAbort, nil)
		return
	}
	if s.findTopic() == nil {
		_ = s.CreateTopic() // A recovery of the metadata group has lost the topic, or this node's catalog is behind.
		done(outcomeOngoing, nodeerr.ErrCoordinatorUnavailable)
		return
	}
	var w wire.Writer
	transaction.Encode(&w)
	w.PutBool(forcesAbort)
	call := &leaderCall{
		service: s, group: s.FindCoordinatorGroup(transaction.ID), method: methodOutcome, payload: w.Buffer, shouldStop: shouldStop,
		done: func(reply *wire.Reader, err error) {
			switch {
			case errors.Is(err, nodeerr.ErrUnknownTransactionalID):
				done(outcomeAbort, nil)
			case err != nil:
				done(outcomeOngoing, err)
			default:
				done(outcome(reply.GetByte()), nil)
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
func (s *Service) applyOutcome(g *group.Group, term uint64, transaction replica.Transaction, result outcome, done func(error)) {
	switch {
	case result == outcomeOngoing || !isProposedOpen(g, term, transaction):
		done(nil)
	case !s.prepareLeader(g):
		done(nodeerr.ErrNotLeader)
	default:
		// After a gap that swallowed the marker, the next transaction's records count as part of this one.
		isCommit := result == outcomeCommit || result == outcomeCommitBeforeNext && len(g.GetState().ListLostOffsets()) == 0
		s.proposeMarker(g, replica.MarkerProposal{Transaction: transaction, IsCommit: isCommit, CoordinatorEpoch: -1}, done)
	}
}

// forceOutcome makes an open transaction time out if it is ongoing, and writes its marker.
func (s *Service) forceOutcome(g *group.Group, transaction replica.Transaction, done func(error)) {
	term, deadline := g.GetTerm(), s.Now()+resolveTimeout
	shouldStop := func() bool { return !isProposedOpen(g, term, transaction) || s.Now() >= deadline }
	s.fetchOutcome(transaction, true, shouldStop, func(result outcome, err error) {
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
		s.fetchOutcome(findOpen().Transaction, false, shouldStop, func(result outcome, err error) {
			if err == nil && (result == outcomeOngoing || result == outcomeAbort) {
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
	case asked != s.ended.Transaction || !s.isCommit:
		return outcomeAbort
	case s.isOngoing() && !s.hasPendingMarkers():
		return outcomeCommitBeforeNext
	}
	return outcomeCommit
}

// serveOutcome runs on the coordinator.
func (s *Service) serveOutcome(payload []byte, reply func([]byte)) {
	r := wire.Reader{Buffer: payload}
	asked, forcesAbort := replica.DecodeTransaction(&r), r.GetBool()
	if r.Err != nil {
		reply(beginReply(r.Err).Buffer)
		return
	}
	var result outcome
	s.startRequest(&request{
		id: asked.ID,
		attempt: func(p *partition, e *entry) (bool, error) {
			if forcesAbort && asked == e.ongoing.Transaction {
				e.forcedSerial = asked.Serial
				p.abortEntry(e) // No marker is pending, because a group has opened the transaction.
			}
			result = e.getOutcome(asked)
			return false, nil
		},
		done: func(err error) {
			w := beginReply(err)
			w.PutByte(byte(result))
			reply(w.Buffer)
		},
	})
}

// AbortTransaction aborts the open transaction of a producer in a led group, and in all its other groups. It changes
// no outcome that the coordinator has decided. Goroutines are as for InitProducer.
func (s *Service) AbortTransaction(id ids.Group, producer Producer, done func(error)) {
	s.Loop.Post(func() {
		s.Access.ConfirmLeader(id, func(g *group.Group, err error) {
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
				s.forceOutcome(g, open.Transaction, done)
			}
		})
	})
}
