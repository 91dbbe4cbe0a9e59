package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
)

// listLoss commits that a recovery has given up offsets, which the replicas nevertheless keep.
func (s *scenario) listLoss(leader *server, group ids.Group, offsets segment.Range) {
	s.awaitCall("the loss", func(done func(error)) {
		leader.getReplica(group).CommitLoss([]segment.Range{offsets}, time.Hour, done)
	})
}

// The gap may have held the epoch of a successor.
func TestGapInACoordinatorsLogFencesTheProducersBeforeIt(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		id := s.createCoordinators(time.Hour, s.isRemoteCoordinator)
		open := s.writeTransaction(s.initClient(id, true), "a")
		group, leader := s.findCoordinator(id)
		s.listLoss(leader, group, segment.Range{End: leader.getReplica(group).GetState().NextOffset})
		s.moveCoordinator(id, s.leader)
		s.waitUntil("the abort", 10*time.Second, func() bool { return len(open.endedGroups) > 0 })
		require.ErrorIs(t, s.tryEnd(open, true), replica.ErrFencedEpoch)
	})
}

func TestReadOfOnlyAbortedRecordsReportsTheirTerm(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		first := s.createCoordinators(time.Hour, nil)
		aborted := s.writeTransaction(s.initClient(first, true), "a")
		open := s.writeTransaction(s.initClient(&transactionalID{name: "other", timeout: time.Hour}, true), "b")
		require.NoError(t, s.tryEnd(aborted, false))
		s.waitUntil("the marker", time.Second, func() bool { return len(aborted.endedGroups) > 0 })
		read := s.readCommitted(s.leader, 0)
		require.Empty(t, read.Chunks)
		require.EqualValues(t, 1, read.NextOffset)
		require.EqualValues(t, s.getDataModel().batches[0].GetLeaderEpoch(), read.LastTerm)
		require.NoError(t, s.tryEnd(open, false))
	})
}

// The coordinator has lost nothing, so it vouches for the records behind the lost range.
func TestCommitCoversATransactionWithALostRangeInside(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		open := s.writeTransaction(s.initClient(s.createCoordinators(time.Hour, nil), false), "a")
		s.appendKeys(s.leader, "plain")
		require.NoError(t, s.tryProduce(open, "b"))
		s.listLoss(s.leader, dataGroup, segment.Range{Start: 1, End: 2})
		require.NoError(t, s.tryEnd(open, true))
		s.waitUntil("the marker", 5*time.Second, func() bool { return len(open.endedGroups) > 0 })
		require.Empty(t, s.leader.getReplica(dataGroup).GetState().Aborted.Entries)
	})
}
