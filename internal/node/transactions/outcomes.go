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

// A recovery can lose a marker or a coordinator's records, and a restore has no coordinator's records. So that no
// transaction stays open for that reason, a leader asks for the outcomes of its own: after its election, and periodically.

const (
	outcomeCheckInterval = 10 * time.Second
	// outcomeRetryDelay follows a check that has failed.
	outcomeRetryDelay = time.Second
)

// outcome is the second byte of a reply to methodOutcome.
type outcome uint8

const (
	outcomeOngoing outcome = iota
	outcomeCommit
	outcomeAbort
)

// WatchGroup is called periodically for each led group.
func (s *Service) WatchGroup(g *group.Group) {
	if state := getState(g); !state.isWatched && hasOpenTransactions(g) {
		state.isWatched, s.watched = true, append(s.watched, g)
	}
}

func hasOpenTransactions(g *group.Group) bool {
	return !g.IsClosed && g.GetLeaderTerm() != 0 && len(g.ListProposedTransactions()) > 0
}

func (s *Service) checkWatchedGroups() {
	s.watched = slices.DeleteFunc(s.watched, func(g *group.Group) bool {
		getState(g).isWatched = hasOpenTransactions(g)
		return !getState(g).isWatched
	})
	for _, g := range s.watched {
		state := getState(g)
		if state.openCallCount > 0 || state.checkedTerm == g.GetTerm() && s.Now() < state.nextCheckTime {
			continue
		}
		state.checkedTerm, state.nextCheckTime = g.GetTerm(), s.Now()+outcomeCheckInterval
		for _, open := range slices.Clone(g.ListProposedTransactions()) {
			state.openCallCount++
			s.resolveTransaction(g, open.Transaction, false, func(err error) {
				if state.openCallCount--; err != nil {
					state.nextCheckTime = min(state.nextCheckTime, s.Now()+outcomeRetryDelay)
				}
			})
		}
	}
}

// resolveTransaction writes the marker of an open transaction, unless it is ongoing. forcesAbort first makes it time out.
func (s *Service) resolveTransaction(g *group.Group, transaction replica.Transaction, forcesAbort bool, done func(error)) {
	term, deadline := g.GetTerm(), s.Now()+outcomeCheckInterval
	isOpen := func() bool {
		if g.IsClosed || g.GetLeaderTerm() != term {
			return false
		}
		open := g.FindProposedTransaction(transaction.ProducerID)
		return open != nil && open.Serial == transaction.Serial
	}
	finish := func(result outcome) {
		switch {
		case result == outcomeOngoing || !isOpen():
			done(nil)
		case !s.prepareLeader(g):
			done(nodeerr.ErrNotLeader)
		default:
			s.proposeMarker(g, replica.MarkerProposal{Transaction: transaction, IsCommit: result == outcomeCommit, CoordinatorEpoch: -1}, done)
		}
	}
	if transaction.ID == "" {
		finish(outcomeAbort)
		return
	}
	if s.findTopic() == nil {
		_ = s.CreateTopic() // A recovery of the metadata group has lost the topic, or this node's catalog is behind.
		done(nodeerr.ErrCoordinatorUnavailable)
		return
	}
	var w wire.Writer
	transaction.Encode(&w)
	w.PutBool(forcesAbort)
	call := &leaderCall{
		service: s, group: s.FindCoordinatorGroup(transaction.ID), method: methodOutcome, payload: w.Buffer,
		shouldStop: func() bool { return !isOpen() || s.Now() >= deadline },
		done: func(reply *wire.Reader, err error) {
			switch {
			case errors.Is(err, nodeerr.ErrUnknownTransactionalID):
				finish(outcomeAbort)
			case err != nil:
				done(err)
			default:
				finish(outcome(reply.GetByte()))
			}
		},
	}
	call.startAttempt()
}

// serveOutcome runs on the coordinator. A transaction that it no longer knows has had its markers, or is lost.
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
				p.abortEntry(e) // No marker is pending, because a group has opened the transaction.
			}
			switch {
			case asked == e.ongoing.Transaction:
				result = outcomeOngoing
			case asked == e.ended.Transaction && e.isCommit:
				result = outcomeCommit
			default:
				result = outcomeAbort
			}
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
				s.resolveTransaction(g, open.Transaction, true, done)
			}
		})
	})
}
