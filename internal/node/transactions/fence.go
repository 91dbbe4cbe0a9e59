package transactions

import (
	"cmp"
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/replica"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// After a recovery, an abort marker may also cover records of the producer's ongoing transaction. That one is therefore
// aborted first, so that it cannot commit without them.

func (s *Service) needsFence(g *group.Group, open *replica.OpenTransaction) bool {
	return g.MayHaveOngoingRecords(open) && s.findTopic() != nil && s.Directory.GetClusterVersion() >= version.Cluster6
}

// abortOpenTransaction writes the abort marker of the producer's open transaction in g. One without an ID commits instead,
// if the coordinator is sending a commit marker, and vouches for all records of that epoch.
func (s *Service) abortOpenTransaction(g *group.Group, producerID int64, done func(error)) {
	open, term := *g.FindProposedTransaction(producerID), g.GetTerm()
	marker := replica.MarkerProposal{Transaction: open.Transaction, CoordinatorEpoch: -1}
	if !s.needsFence(g, &open) {
		s.proposeMarker(g, marker, done)
		return
	}
	s.fenceProducer(g.ID, open.Transaction, func(isCommitting bool, err error) {
		switch {
		case err != nil || !isProposedOpen(g, term, open.Transaction):
			done(err)
		case !s.prepareLeader(g):
			done(nodeerr.ErrNotLeader)
		default:
			marker.IsCommit = isCommitting && open.ID == "" && !g.MayHaveLaterRecords(&open)
			s.proposeMarker(g, marker, done)
		}
	})
}

// fenceProducer calls serveFence on the coordinator of transaction, or on all if it has no ID.
func (s *Service) fenceProducer(id ids.Group, transaction replica.Transaction, done func(isCommitting bool, err error)) {
	coordinatorGroups := s.findTopic().Groups
	if transaction.ID != "" {
		coordinatorGroups = []ids.Group{s.FindCoordinatorGroup(transaction.ID)}
	}
	pendingCount, deadline := len(coordinatorGroups), s.Now()+outcomeRetryDelay
	var isCommitting bool
	var firstErr error
	for _, coordinatorGroup := range coordinatorGroups {
		var w wire.Writer
		w.PutUint(uint64(coordinatorGroup))
		Producer{transaction.ProducerID, transaction.Epoch}.encode(&w)
		w.PutUint(uint64(id))
		call := &leaderCall{
			service: s, group: coordinatorGroup, method: methodFence, payload: w.Buffer, shouldStop: func() bool { return s.Now() >= deadline },
			done: func(reply *wire.Reader, err error) {
				isCommitting, firstErr = isCommitting || err == nil && reply.GetBool(), cmp.Or(firstErr, err)
				if pendingCount--; pendingCount == 0 {
					done(isCommitting, firstErr)
				}
			},
		}
		call.startAttempt()
	}
}

// serveFence runs on a coordinator. It aborts the producer's ongoing transaction if that may have records in the calling
// group, and replies whether that group still lacks the marker of a commit in the producer's epoch, in which nothing has aborted.
// After an abort, the group's records may be those of that transaction, whose marker was lost with the log's end.
func (s *Service) serveFence(payload []byte, reply func([]byte)) {
	r := wire.Reader{Buffer: payload}
	coordinatorGroup, producer, id := ids.Group(r.GetUint()), decodeProducer(&r), ids.Group(r.GetUint())
	var p *partition
	if topic := s.findTopic(); topic != nil && r.Err == nil && slices.Contains(topic.Groups, coordinatorGroup) {
		p = s.ensurePartition(topic, slices.Index(topic.Groups, coordinatorGroup))
	}
	if p == nil || !p.isLoaded {
		reply(beginReply(nodeerr.ErrNotLeader).Buffer)
		return
	}
	var isCommitting bool
	finish := func(err error) {
		w := beginReply(err)
		w.PutBool(isCommitting)
		reply(w.Buffer)
	}
	listsGroup := func(t *transaction) bool { return t.ProducerID == producer.ID && slices.Contains(t.groups, id) }
	index := slices.IndexFunc(p.active, func(e *entry) bool { return listsGroup(&e.ongoing) || listsGroup(&e.ended) })
	if index < 0 {
		finish(nil)
		return
	}
	s.startRequest(&request{id: p.active[index].id, done: finish, attempt: func(p *partition, e *entry) (bool, error) {
		mayHaveOngoingRecords := listsGroup(&e.ongoing) && e.mayHaveOpenedOngoing()
		isCommitting = e.hasEpochOnlyCommits && listsGroup(&e.ended) && e.ended.Epoch == producer.Epoch && !e.mayHaveLostLaterTransactions() &&
			(!mayHaveOngoingRecords || e.ongoing.Epoch != producer.Epoch)
		switch {
		case !mayHaveOngoingRecords:
		case !e.hasPendingMarkers():
			p.abortEntry(e)
		case e.ongoing.ProducerID == e.producer.ID: // The abort must follow the markers, one of which waits for this reply.
			e.fenceProducer(p)
			e.deadline = 0
			return true, nil
		}
		return false, nil
	}})
}
