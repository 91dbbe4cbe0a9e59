package sim

import (
	"bytes"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node"
	"pacelog/internal/transport"
)

// newCommittedRead returns a request that reads one batch at a time from offset, and calls done on the leader's loop.
func (s *scenario) newCommittedRead(offset int64, done func(*node.GroupRead)) *node.ReadRequest {
	request := &node.ReadRequest{
		Groups:      []node.GroupRead{{Group: dataGroup, Offset: offset, MaxBytes: 1, Term: node.NoTerm}},
		Consistency: node.Linearizable, MaxBytes: 1, IsCommittedOnly: true,
	}
	request.Done = func() { done(&request.Groups[0]) }
	return request
}

// abortBatchesInMemory restarts the servers with a memory limit that keeps all batches of the transaction in memory.
func (s *scenario) abortBatchesInMemory(batchCount int) {
	for _, restarted := range s.servers {
		restarted.cutPower()
		restarted.config.MemoryLimitBytes = 256 << 20
		restarted.start()
	}
	s.leader = s.awaitLeader()
	s.runTransaction(s.initClient(s.createCoordinators(time.Hour, nil), true), false, slices.Repeat([]string{"a"}, batchCount)...)
	require.Zero(s.t, s.leader.getReplica(dataGroup).GetRecentStart())
}

func TestStackOfAReadDoesNotGrowWithTheAbortedBatches(t *testing.T) {
	t.Parallel()
	const batchCount = 1000
	runScenario(t, 3, 3, func(s *scenario) {
		s.abortBatchesInMemory(batchCount)
		frameCount := 0
		s.awaitCall("the read", func(done func(error)) {
			s.leader.process.node.Read(s.newCommittedRead(0, func(read *node.GroupRead) {
				frameCount = runtime.Callers(0, make([]uintptr, 100*batchCount))
				require.EqualValues(t, batchCount+1, read.NextOffset)
				done(read.Err)
			}))
		})
		require.Less(t, frameCount, 2*batchCount)
	})
}

// Some clients repeat a fetch that has returned no batch from the same offset.
func TestRepeatedReadContinuesAfterTheAbortedBatchesThatItHasPassed(t *testing.T) {
	t.Parallel()
	const batchCount = 1000
	runScenario(t, 3, 3, func(s *scenario) {
		s.abortBatchesInMemory(batchCount)
		readFromStart := func() (result node.GroupRead) {
			leader := s.leader.process
			s.awaitCall("the read", func(done func(error)) {
				request := s.newCommittedRead(0, func(read *node.GroupRead) { result = *read; done(read.Err) })
				request.Consistency = node.Local
				leader.node.Read(request)
				leader.loop.Post(func() { // follows the read's first task
					leader.loop.Pause()
					s.scheduler.After(1100*time.Millisecond, leader.loop.Resume)
				})
			})
			s.scheduler.RunFor(2 * time.Second)
			return result
		}
		require.Empty(t, readFromStart().Chunks, "the first read must reach its time limit")
		for attemptCount := 0; len(readFromStart().Chunks) == 0; attemptCount++ {
			require.Less(t, attemptCount, 10)
		}
	})
}

// electLeaderWithAbortedPageInGap returns a leader that holds what writeBeforeGap has written, and nothing of writeInGap. No
// bulk frame passes afterwards.
func (s *scenario) electLeaderWithAbortedPageInGap(client *transactionClient, writeBeforeGap, writeInGap func()) *server {
	returning, other := s.followers[0], s.followers[1]
	writeBeforeGap()
	s.scheduler.RunFor(time.Second)
	s.blockBackfill()
	returning.cutPower()
	writeInGap()
	for index := &s.leader.getReplica(dataGroup).GetState().Aborted; len(index.Entries) == 0 || index.Entries[0].Level == 0; {
		s.runTransaction(client, false, "a")
	}
	require.NotEmpty(s.t, s.restartAndRejoin(returning).GetGaps())
	other.cutPower()
	s.appendKeys(s.leader, "d")
	s.leader.cutPower()
	other.start()
	require.Same(s.t, returning, s.awaitLeader())
	require.NotEmpty(s.t, returning.getReplica(dataGroup).GetGaps())
	return returning
}

func TestLeaderWithoutAPageOfAbortedTransactionsUsesTheirMarkers(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		client := s.initClient(s.createCoordinators(time.Hour, nil), true)
		leader := s.electLeaderWithAbortedPageInGap(client, func() { s.runTransaction(client, false, "a") }, func() {})
		read := s.readCommitted(leader, 0) // The check of each read excludes the aborted record.
		require.NoError(t, read.Err)
		require.EqualValues(t, 2, read.NextOffset)
		s.leader.start()
	})
}

func TestLeaderReadsAPageOfAbortedTransactionsInItsGapFromAnotherMember(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		client := s.initClient(s.createCoordinators(time.Hour, nil), true)
		var open *transactionModel
		leader := s.electLeaderWithAbortedPageInGap(client, func() {
			open = s.writeTransaction(client, "a")
			s.appendKeys(s.leader, "b")
		}, func() { require.NoError(t, s.tryEnd(open, false)) })
		// Only the read's call and its reply pass, so the gap stays.
		s.network.shouldDrop, s.network.getExtraDelay = nil, func(path route, lane transport.Lane, payload []byte) time.Duration {
			if lane == transport.Bulk && path.from == leader.config.ID && !bytes.Contains(payload, []byte("node.read-gap")) {
				return 5 * time.Second
			}
			return 0
		}
		read := s.readCommitted(leader, 0)
		s.network.getExtraDelay = nil
		require.NotEmpty(t, leader.getReplica(dataGroup).GetGaps())
		require.NoError(t, read.Err)
		require.EqualValues(t, 2, read.NextOffset)
		s.leader.start()
	})
}

func TestFollowerReturnsNoRecordWhoseAbortMarkerAndPageAreInItsGap(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		client, returning := s.initClient(s.createCoordinators(time.Hour, nil), true), s.followers[0]
		open := s.writeTransaction(client, "a")
		s.scheduler.RunFor(time.Second)
		s.blockBackfill()
		returning.cutPower()
		require.NoError(t, s.tryEnd(open, false))
		for index := &s.leader.getReplica(dataGroup).GetState().Aborted; len(index.Entries) == 0 || index.Entries[0].Level == 0; {
			s.runTransaction(client, false, "a")
		}
		require.NotEmpty(t, s.restartAndRejoin(returning).GetGaps())
		read := s.awaitRead(returning, dataGroup, 0, &node.ReadRequest{Consistency: node.Local, MaxBytes: 1 << 20, IsCommittedOnly: true})
		require.ErrorIs(t, read.Err, node.ErrUnavailable)
	})
}
