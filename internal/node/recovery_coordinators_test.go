package node

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node/transactions"
)

const testTransactionalID = "id"

// callCoordinator repeats a request on the running nodes until one has served it.
func (s *scenario) callCoordinator(send func(coordinator Transactions, done func(error))) {
	s.t.Helper()
	s.waitUntil("a coordinator serves the request", func() bool {
		for _, m := range s.members {
			if m.node != nil && m.node.GetTransactions().CreateTopic() == nil &&
				s.awaitError(s.t, func(done func(error)) { send(m.node.GetTransactions(), done) }) == nil {
				return true
			}
		}
		return false
	})
}

func (s *scenario) beginTransaction(id ids.Group) (producer transactions.Producer) {
	s.callCoordinator(func(coordinator Transactions, done func(error)) {
		request := transactions.InitRequest{ID: testTransactionalID, Expected: transactions.NoProducer, Timeout: time.Hour}
		coordinator.InitProducer(request, func(granted transactions.Producer, err error) { producer = granted; done(err) })
	})
	s.callCoordinator(func(coordinator Transactions, done func(error)) {
		coordinator.AddGroups(transactions.AddRequest{ID: testTransactionalID, Producer: producer, Groups: []ids.Group{id}}, done)
	})
	return producer
}

func TestRecreatedCoordinatorCommitsNoTransactionOfTheForgottenOne(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.setReplicaCount(1)
	holder := s.findLeader()
	outdated, other := s.members[holder.id%3], s.members[(holder.id+1)%3]
	s.cutPower(outdated)
	s.runFor(5 * time.Second)
	abandoned := s.beginTransaction(testGroup)
	data := batch.BuildTransactional([]batch.Record{{Key: []byte("a"), Value: []byte("a")}}, abandoned.ID, abandoned.Epoch)
	copy(data[53:57], make([]byte, 4)) // the first sequence
	var offset int64
	s.awaitCall(func(done func(error)) {
		holder.node.Append(&AppendRequest{
			Group: testGroup, Batch: data, Stream: &Stream{}, TransactionalID: testTransactionalID, Timeout: time.Minute,
			Done: func(result AppendResult) { offset = result.BaseOffset; done(result.Err) },
		})
	})

	// The recovered catalog lacks the coordinators. The group has no leader to ask the new ones until the ID has committed again.
	s.cutPower(holder, other)
	s.start(outdated)
	s.runFor(5 * time.Second)
	s.recoverGroups(outdated, ids.MetadataGroup)
	s.start(other)
	for range 10 { // A restarted test node repeats its random numbers, and so its producer IDs.
		other.node.AllocateProducerID()
	}
	successor := s.beginTransaction(testGroup)
	s.callCoordinator(func(coordinator Transactions, done func(error)) {
		request := transactions.EndRequest{ID: testTransactionalID, Producer: successor, IsCommit: true, BumpsEpoch: true}
		coordinator.EndTransaction(request, func(_ transactions.Producer, err error) { done(err) })
	})
	require.NotEqual(t, abandoned.ID, successor.ID)
	s.start(holder)
	s.runFor(30 * time.Second)

	read := &ReadRequest{Consistency: Linearizable, MaxBytes: 1 << 20, Groups: []GroupRead{{Group: testGroup, Offset: offset, MaxBytes: 1 << 20, Term: NoTerm}}}
	s.awaitCall(func(done func(error)) {
		read.Done = func() { done(read.Groups[0].Err) }
		s.findLeader().node.Read(read)
	})
	var areCommits []bool
	for stored := range batch.Split(bytes.Join(read.Groups[0].Chunks, nil)) {
		if stored.IsControl() && stored.GetProducerID() == abandoned.ID {
			areCommits = append(areCommits, stored.IsCommitMarker())
		}
	}
	require.Equal(t, []bool{false}, areCommits)
}
