package transactions

import (
	"errors"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/appends"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/replica"
	"pacelog/internal/wire"
)

// join is a leader's question whether it may open a producer's transaction. The answer can arrive after that
// transaction's marker, and must then open nothing. The marker passes through this leader, or else its term is over.
type join struct {
	term        uint64
	endedSerial uint64 // of the producer's latest marker since the question
	callCount   int
}

// JoinTransaction implements appends.Transactions.
func (s *Service) JoinTransaction(g *group.Group, request *appends.Request, deadline time.Duration, done func(error)) {
	producer := Producer{request.Batch.GetProducerID(), request.Batch.GetProducerEpoch()}
	coordinatorGroup := s.FindCoordinatorGroup(request.TransactionalID)
	if coordinatorGroup == 0 || !s.prepareLeader(g) {
		_ = s.CreateTopic() // A restore omits the topic, and only a coordinator can refuse the old producers for good.
		done(nodeerr.ErrCoordinatorUnavailable)
		return
	}
	state := getState(g)
	pending := state.joins[producer.ID]
	if pending == nil || pending.term != g.GetTerm() {
		if pending = (&join{term: g.GetTerm()}); state.joins == nil {
			state.joins = map[int64]*join{}
		}
		state.joins[producer.ID] = pending
	}
	pending.callCount++
	isCurrent := func() bool { return !g.IsClosed && g.GetLeaderTerm() == pending.term }
	id := request.TransactionalID
	var w wire.Writer
	w.PutString(id)
	producer.encode(&w)
	w.PutUint(uint64(g.ID))
	w.PutBool(request.JoinsTransaction)
	call := &leaderCall{
		service: s, group: coordinatorGroup, method: methodJoin, payload: w.Buffer,
		shouldStop: func() bool { return !isCurrent() || s.Now() >= deadline },
	}
	call.done = func(reply *wire.Reader, err error) {
		if pending.callCount--; pending.callCount == 0 && state.joins[producer.ID] == pending {
			delete(state.joins, producer.ID)
		}
		switch {
		case !isCurrent() || !g.CanPropose():
			err = nodeerr.ErrNotLeader
		case err == nil:
			transaction := replica.Transaction{ID: id, ProducerID: producer.ID, Epoch: producer.Epoch, Serial: reply.GetUint()}
			if s.resolveEarlierTransaction(g, transaction, func() { done(nodeerr.ErrCoordinatorUnavailable) }) {
				return
			}
			err = s.openTransaction(g, transaction, pending)
		case errors.Is(err, replica.ErrFencedEpoch):
			if reply.GetUint(); len(reply.Buffer) > 0 && reply.GetBool() { // Release 0.5.0 ends its reply with the serial.
				err = nodeerr.ErrTransactionTimedOut
			}
		}
		done(err)
	}
	s.startJoinCall(producer.ID, call)
}

func (s *Service) openTransaction(g *group.Group, transaction replica.Transaction, pending *join) error {
	if transaction.Serial <= pending.endedSerial {
		return nodeerr.ErrCoordinatorUnavailable // The client's retry gets the final answer.
	}
	err := g.ProposeBegin(transaction, s.getPageLength())
	g.MarkDirty()
	return err
}

// serveJoin runs on the coordinator. It replies with the serial of the ongoing transaction, if that lists the group.
func (s *Service) serveJoin(payload []byte, reply func([]byte)) {
	r := wire.Reader{Buffer: payload}
	id, producer, joining, addsGroup := r.GetString(), decodeProducer(&r), ids.Group(r.GetUint()), r.GetBool()
	if r.Err != nil {
		reply(beginReply(r.Err).Buffer)
		return
	}
	var serial uint64
	s.startRequest(&request{
		id: id,
		attempt: func(p *partition, e *entry) (isChanged bool, err error) {
			if addsGroup {
				isChanged, err = p.addGroups(e, producer, []ids.Group{joining})
			} else {
				err = e.checkMarkers(e.explainFence(producer, e.checkGroup(producer, joining)))
			}
			serial = e.ongoing.Serial
			return isChanged, err
		},
		done: func(err error) {
			w := beginReply(err)
			w.PutUint(serial)
			w.PutBool(errors.Is(err, nodeerr.ErrTransactionTimedOut))
			reply(w.Buffer)
		},
	})
}
