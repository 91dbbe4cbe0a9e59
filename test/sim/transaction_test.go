package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/transactions"
	"pacelog/internal/replica"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/transport"
)

// createCoordinators returns a transactional ID whose coordinator's group satisfies isSuitable.
func (s *scenario) createCoordinators(timeout time.Duration, isSuitable func(leader *server, voters []ids.Node) bool) *transactionalID {
	require.NoError(s.t, s.leader.process.node.GetTransactions().CreateTopic())
	s.scheduler.RunFor(3 * time.Second)
	for number := range 100 {
		id := &transactionalID{name: fmt.Sprint("id", number), timeout: timeout}
		if group, leader := s.findCoordinator(id); isSuitable == nil || isSuitable(leader, s.catalog.Groups[group].Voters) {
			return id
		}
	}
	s.t.Fatal("no group of coordinators is suitable")
	return nil
}

func (s *scenario) isRemoteCoordinator(leader *server, _ []ids.Node) bool { return leader != s.leader }

func (s *scenario) findCoordinator(id *transactionalID) (ids.Group, *server) {
	asked := s.leader.process.node
	group := asked.GetTransactions().FindCoordinatorGroup(id.name)
	return group, s.getServer(asked.GetGroupView(group).Leader)
}

// awaitError returns the outcome of a step of a client.
func (s *scenario) awaitError(start func(done func(error))) (result error) {
	isDone := false
	start(func(err error) { isDone, result = true, err })
	require.True(s.t, s.scheduler.RunUntil(func() bool { return isDone }, time.Minute))
	return result
}

func (s *scenario) initClient(id *transactionalID, isVersion2 bool) *transactionClient {
	client := s.newTransactionClient(id, isVersion2)
	client.isFinished = true // only the script drives it
	s.awaitCall("InitProducerId", client.initProducer)
	return client
}

// writeTransaction leaves a transaction open that has one record for each key.
func (s *scenario) writeTransaction(client *transactionClient, keys ...string) *transactionModel {
	current := client.beginTransaction()
	if !client.isVersion2 {
		require.NoError(s.t, s.awaitError(func(done func(error)) { client.addGroups([]ids.Group{dataGroup}, done) }))
	}
	for _, key := range keys {
		require.NoError(s.t, s.tryProduce(current, key))
	}
	return current
}

func (s *scenario) tryProduce(current *transactionModel, key string) error {
	return s.awaitError(func(done func(error)) {
		current.client.produceBatch(current, dataGroup, []batch.Record{{Key: []byte(key), Value: []byte("value")}}, done)
	})
}

func (s *scenario) tryEnd(current *transactionModel, isCommit bool) error {
	return s.awaitError(func(done func(error)) { current.client.endTransaction(current, isCommit, done) })
}

// runTransaction returns once the group has the marker.
func (s *scenario) runTransaction(client *transactionClient, isCommit bool, keys ...string) {
	current := s.writeTransaction(client, keys...)
	require.NoError(s.t, s.tryEnd(current, isCommit))
	s.waitUntil("the marker", time.Second, func() bool { return len(current.endedGroups) > 0 })
}

func (s *scenario) readCommitted(source *server, offset int64) *node.GroupRead {
	return s.awaitRead(source, dataGroup, offset, &node.ReadRequest{Consistency: node.Linearizable, MaxBytes: 1 << 20, IsCommittedOnly: true})
}

// The next coordinator counts the timeout from the transaction's start, not from its own election.
func TestAbandonedTransactionEndsAtItsTimeout(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		id := s.createCoordinators(10*time.Second, s.isRemoteCoordinator)
		client, startTime := s.initClient(id, true), s.getTime()
		abandoned := s.writeTransaction(client, "a")
		s.scheduler.RunFor(5 * time.Second)
		_, coordinator := s.findCoordinator(id)
		coordinator.cutPower()
		s.waitUntil("the abort", time.Minute, func() bool { return len(abandoned.endedGroups) > 0 })
		require.InDelta(t, 10.15, (s.getTime() - startTime).Seconds(), 0.15)
		require.ErrorIs(t, s.tryEnd(abandoned, true), replica.ErrFencedEpoch)
		coordinator.start()
	})
}

func TestLeaderWithAGapKnowsItsTransactions(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		returning, other := s.followers[0], s.followers[1]
		id := s.createCoordinators(time.Hour, nil)
		first, second := s.initClient(id, false), s.initClient(&transactionalID{name: "other", timeout: time.Hour}, true)
		open := s.writeTransaction(first) // now, because a coordinator with a gap could not load it
		s.scheduler.RunFor(time.Second)
		s.blockBackfill()
		returning.cutPower()
		for range 9 {
			s.runTransaction(second, false, "a")
		}
		require.NoError(t, s.tryProduce(open, "b"))
		require.NotEmpty(t, s.restartAndRejoin(returning).GetGaps())
		other.cutPower()
		s.appendKeys(s.leader, "d")
		s.leader.cutPower()
		other.start()
		require.Same(t, returning, s.awaitLeader())
		require.NotEmpty(t, returning.getReplica(dataGroup).GetGaps())

		logEnd := s.getDataModel().getNextOffset()
		require.NoError(t, s.tryProduce(open, "c"))
		require.Empty(t, s.readCommitted(returning, logEnd).Chunks)
		require.NoError(t, s.tryEnd(open, false))
		s.scheduler.RunFor(100 * time.Millisecond)
		require.Equal(t, logEnd+2, s.readCommitted(returning, logEnd).NextOffset) // the check of each read excludes "c"
		s.leader.start()
	})
}

func TestAbortedRecordReplacesNoKeyAndOpenOneStopsCompaction(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		client := s.initClient(s.createCoordinators(time.Hour, nil), true)
		s.runTransaction(client, true, "a", "b")
		s.runTransaction(client, false, "a")
		open := s.writeTransaction(client, "b")
		s.appendKeys(s.leader, "c", "c")
		s.awaitCall("compaction", func(done func(error)) { s.leader.process.node.CompactGroup(dataGroup, 0, done) })
		s.scheduler.RunFor(10 * time.Second)
		offsets, err := s.readOffsets(s.leader, s.getDataModel())
		require.NoError(t, err)
		require.Equal(t, []int64{0, 1, 5, 6, 7}, offsets) // without the two markers, which are purged
		require.Empty(t, s.leader.getReplica(dataGroup).GetState().Aborted.Entries)
		require.NoError(t, s.tryEnd(open, true))
	})
}

// A replica that has committed a compaction point still has the aborted records until its pass has run.
func TestAbortedRecordStaysHiddenUntilEveryReplicaHasCompacted(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.runTransaction(s.initClient(s.createCoordinators(time.Hour, nil), true), false, "a")
		s.awaitCall("compaction", func(done func(error)) { s.leader.process.node.CompactGroup(dataGroup, 0, done) })
		require.NoError(t, s.readCommitted(s.leader, 0).Err)
	})
}

func TestAnswerThatItsMarkerHasOvertakenOpensNoTransaction(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		id := s.createCoordinators(time.Hour, s.isRemoteCoordinator)
		client := s.initClient(id, true)
		_, coordinator := s.findCoordinator(id)
		s.network.getExtraDelay = func(path route, lane transport.Lane, _ []byte) time.Duration {
			if path == (route{coordinator.config.ID, s.leader.config.ID}) && lane == transport.Live {
				return 300 * time.Millisecond
			}
			return 0
		}
		current := client.beginTransaction()
		client.produceBatch(current, dataGroup, []batch.Record{{Key: []byte("late")}}, func(error) {})
		s.scheduler.RunFor(30 * time.Millisecond)
		s.network.getExtraDelay, current.isWritingOver = nil, true
		require.NoError(t, s.tryEnd(current, false))
		s.scheduler.RunFor(time.Second)
		require.Len(t, s.getDataModel().records, 1)
		require.True(t, s.getDataModel().records[0].isMarker)
	})
}

// In version 1, both transactions have the same epoch.
func TestDelayedMarkerLeavesTheNextTransaction(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		client := s.initClient(s.createCoordinators(time.Hour, s.isRemoteCoordinator), false)
		first := s.writeTransaction(client, "a")
		s.network.getExtraDelay = func(_ route, _ transport.Lane, payload []byte) time.Duration {
			if bytes.Contains(payload, []byte("txn.marker")) {
				s.network.getExtraDelay = nil
				return 10 * time.Second
			}
			return 0
		}
		require.NoError(t, s.tryEnd(first, false))
		second := s.writeTransaction(client, "b")
		require.Nil(t, s.network.getExtraDelay)
		s.scheduler.RunFor(10 * time.Second)
		require.NoError(t, s.tryEnd(second, true))
	})
}

func TestMarkerWaitsForTheCommitOfItsOutcome(t *testing.T) {
	t.Parallel()
	runScenario(t, 5, 3, func(s *scenario) {
		id := s.createCoordinators(time.Hour, func(_ *server, voters []ids.Node) bool { return !slices.Contains(voters, s.leader.config.ID) })
		client := s.initClient(id, true)
		current := s.writeTransaction(client, "a")
		group, coordinator := s.findCoordinator(id)
		var routes []route
		for _, voter := range s.catalog.Groups[group].Voters {
			routes = append(routes, route{coordinator.config.ID, voter})
		}
		unblock := s.blockRoutes(routes)
		current.isCommitRequested = true
		request := transactions.EndRequest{ID: id.name, Producer: client.producer, IsCommit: true, BumpsEpoch: true}
		coordinator.process.node.GetTransactions().EndTransaction(request, func(transactions.Producer, error) {})
		s.scheduler.RunFor(100 * time.Millisecond)
		coordinator.cutPower()
		unblock()
		s.initClient(id, true) // aborts it
		require.False(t, current.isCommit)
		coordinator.start()
	})
}

func TestDeposedCoordinatorConfirmsNoTransaction(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		id := s.createCoordinators(time.Hour, s.isRemoteCoordinator)
		zombie := s.initClient(id, false)
		s.writeTransaction(zombie, "a")
		_, deposed := s.findCoordinator(id)
		reconnect := s.isolateServers(deposed)
		deposed.process.loop.Pause()
		var result error
		request := transactions.AddRequest{ID: id.name, Producer: zombie.producer, Groups: []ids.Group{dataGroup}}
		deposed.process.node.GetTransactions().AddGroups(request, func(err error) { result = err })
		s.initClient(id, false)
		deposed.process.loop.Resume()
		s.scheduler.RunFor(10 * time.Second)
		require.ErrorIs(t, result, node.ErrNotLeader)
		reconnect()
	})
}

// The leader's WAL has lost an abort marker, which a donor supplies as a record. The producer then commits a transaction.
func TestRecoveryFromADamagedWALKeepsTheOutcomes(t *testing.T) {
	t.Parallel()
	runScenario(t, 5, 3, func(s *scenario) {
		donor, lost := s.followers[0], s.followers[1]
		client := s.initClient(s.createCoordinators(time.Hour, func(_ *server, voters []ids.Node) bool {
			return !slices.Contains(voters, s.leader.config.ID) || !slices.Contains(voters, lost.config.ID)
		}), false)
		s.runTransaction(client, false, "before")
		s.runTransaction(client, false, "aborted")
		s.runTransaction(client, true, "committed")
		open := s.writeTransaction(client, "open")
		s.scheduler.RunFor(50 * time.Millisecond)
		donor.cutPower()
		s.appendKeys(s.leader, "later")
		s.leader.cutPower()
		lost.cutPower()
		lost.replaceDisk(memfs.New(0))
		s.damageText(s.leader, ".wal", string(s.getDataModel().batches[3][:27]))
		for _, stopped := range []*server{s.leader, donor, lost} {
			stopped.start()
		}
		s.scheduler.RunFor(3 * time.Second)

		gaps, storeID := s.getCopies(s.leader).Quarantined[0].Gaps, s.getCopies(donor).Current[0].StoreID
		require.Len(t, gaps, 1)
		m := s.getDataModel()
		clear(m.commits)
		m.digest, m.digests[m.getNextOffset()] = 0, 0
		s.awaitCall("the recovery", func(done func(error)) {
			s.leader.process.node.RecoverGroup(node.RecoveryRequest{
				Group: dataGroup, FromQuarantine: true, Donors: []node.Donor{{Node: donor.config.ID, StoreID: storeID}},
				Fills: []node.Fill{{Node: donor.config.ID, StoreID: storeID, Offsets: gaps[0]}},
			}, done)
		})
		clear(m.commits)
		s.scheduler.RunFor(3 * time.Second)
		require.NoError(t, s.readCommittedRecords(s.leader, m))
		require.NoError(t, s.tryEnd(open, true))
		// The coordinators' groups that had both failed disks have lost their majority too.
		for _, id := range s.catalog.Topics[controller.TransactionsTopic].Groups {
			s.recoverIfLeaderless(id)
		}
	})
}

func (s *scenario) recoverIfLeaderless(id ids.Group) {
	for _, source := range s.servers {
		if source.getReplica(id) != nil && source.getReplica(id).GetCommitIndex() > 0 && source.process.node.GetGroupView(id).Leader == ids.NoNode {
			s.leader = source
			_, err := s.tryRecovery(id, false, nil)
			require.NoError(s.t, err)
			return
		}
	}
}

// The recovered log may lack later epochs and transactions, so its producers are fenced.
func TestRecoveredCoordinatorAbortsAndFences(t *testing.T) {
	t.Parallel()
	runScenario(t, 5, 3, func(s *scenario) {
		id := s.createCoordinators(time.Hour, func(leader *server, voters []ids.Node) bool {
			return leader == s.leader && (!slices.Contains(voters, s.followers[0].config.ID) || !slices.Contains(voters, s.followers[1].config.ID))
		})
		open := s.writeTransaction(s.initClient(id, true), "a")
		group, _ := s.findCoordinator(id)
		var lost []*server
		for _, voter := range s.catalog.Groups[group].Voters {
			if voter != s.leader.config.ID {
				lost = append(lost, s.getServer(voter))
				s.getServer(voter).cutPower()
			}
		}
		s.scheduler.RunFor(5 * time.Second)
		_, err := s.tryRecovery(group, false, nil)
		require.NoError(t, err)
		for _, stopped := range lost {
			stopped.start()
		}
		s.waitUntil("the abort", 10*time.Second, func() bool { return len(open.endedGroups) > 0 })
		require.ErrorIs(t, s.tryEnd(open, true), replica.ErrFencedEpoch)
		s.runTransaction(s.initClient(id, true), true, "b")
	})
}

func TestDeletedTopicDoesNotBlockTheNextTransaction(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		client := s.initClient(s.createCoordinators(time.Hour, nil), false)
		s.execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: "deleted", GroupCount: 1, ReplicaCount: 3}})
		s.scheduler.RunFor(time.Second)
		s.awaitCall("AddPartitionsToTxn", func(done func(error)) { client.addGroups(s.catalog.Topics["deleted"].Groups, done) })
		s.execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: "deleted"}})
		s.scheduler.RunFor(time.Second)
		s.runTransaction(client, true, "a")
		s.runTransaction(client, true, "b")
	})
}

// A transaction has three sequential commits. Its markers are written beside the first of the next, which they delay
// only where both share a WAL.
func TestTransactionTakesLessThanFourAppends(t *testing.T) {
	t.Parallel()
	for _, isVersion2 := range []bool{false, true} {
		runScenario(t, 3, 3, func(s *scenario) {
			const count = 50
			client := s.initClient(s.createCoordinators(time.Hour, s.isRemoteCoordinator), isVersion2)
			for _, member := range s.servers {
				member.extraDiskDelay = 20 * time.Millisecond // dominates the network's delay
			}
			startTime := s.getTime()
			for range count {
				s.appendKeys(s.leader, "plain")
			}
			commitDuration := (s.getTime() - startTime) / count
			startTime = s.getTime()
			for range count {
				require.NoError(t, s.tryEnd(s.writeTransaction(client, "a"), true))
			}
			commitCount := float64(s.getTime()-startTime) / count / float64(commitDuration)
			t.Logf("version 2: %t, %.2f times an append of %v", isVersion2, commitCount, commitDuration)
			require.Less(t, commitCount, 4.0)
			for _, member := range s.servers {
				member.extraDiskDelay = 0
			}
		})
	}
}

// The lost marker has a page, and ends a transaction without records. The earlier records are read and compacted as before.
func TestLostPageOfAbortedTransactionsIsRebuilt(t *testing.T) {
	t.Parallel()
	runScenario(t, 5, 3, func(s *scenario) {
		client, m := s.initClient(s.createCoordinators(time.Hour, nil), false), s.getDataModel()
		s.runTransaction(client, true, "a")
		for range 2 {
			s.runTransaction(client, false, "a")
		}
		s.blockBackfill()
		s.scheduler.RunFor(tailExpiry)
		s.followers[0].cutPower()
		require.NoError(t, s.tryEnd(s.writeTransaction(client), true))
		require.NotEmpty(t, s.restartAndRejoin(s.followers[0]).GetGaps())
		page := m.batches[len(m.batches)-1].DecodeMarker().Page
		require.NotEmpty(t, page)
		s.scheduler.RunFor(time.Minute) // the marker leaves the WAL
		s.followers[1].cutPower()
		s.followers[1].replaceDisk(memfs.New(0))
		s.followers[1].start()
		s.leader.cutPower()
		s.damageText(s.leader, ".seg", string(page))
		s.leader.start()
		s.network.shouldDrop = nil
		s.scheduler.RunFor(20 * time.Second)

		s.leader = s.awaitLeader()
		beforeGap := s.readCommitted(s.leader, 0)
		require.NoError(t, beforeGap.Err)
		require.Equal(t, s.leader.getReplica(dataGroup).GetGaps()[0].Start, beforeGap.NextOffset)
		require.ErrorIs(t, s.readCommitted(s.leader, beforeGap.NextOffset).Err, node.ErrUnavailable)
		request := node.RecoveryRequest{Group: dataGroup, KeepsMembership: true, LostRanges: s.leader.getReplica(dataGroup).GetGaps()}
		s.awaitCall("the recovery", func(done func(error)) { s.leader.process.node.RecoverGroup(request, done) })
		m.records[m.getNextOffset()-1].isAborted = true // lets the reads omit the lost marker
		require.NoError(t, s.readCommittedRecords(s.leader, m))
		s.compactEverything()
	})
}

func TestFullCoordinatorRefusesNewIDsUntilOthersAreIdleForAnHour(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, 1, func(s *scenario) {
		first := s.createCoordinators(time.Hour, nil)
		client, coordinator := s.initClient(first, true), s.leader.process.node.GetTransactions()
		open, number := s.writeTransaction(client, "a"), 0
		var addedIDs []string
		initNextID := func() error {
			for number++; coordinator.FindCoordinatorGroup(fmt.Sprint(number)) != coordinator.FindCoordinatorGroup(first.name); number++ {
			}
			addedIDs = append(addedIDs, fmt.Sprint(number))
			return s.awaitError(func(done func(error)) {
				request := transactions.InitRequest{ID: fmt.Sprint(number), Expected: transactions.NoProducer, Timeout: time.Minute}
				coordinator.InitProducer(request, func(_ transactions.Producer, err error) { done(err) })
			})
		}
		for initNextID() == nil {
			require.Less(t, len(addedIDs), 100)
		}
		require.ErrorIs(t, initNextID(), transactions.ErrNoRoom)
		s.scheduler.RunFor(59 * time.Minute)
		require.ErrorIs(t, initNextID(), transactions.ErrNoRoom)
		require.NoError(t, s.tryEnd(open, true))
		s.scheduler.RunFor(2 * time.Minute)
		require.NoError(t, initNextID())

		s.leader.cutPower()
		s.leader.start()
		s.runTransaction(client, true, "b")
		require.ErrorIs(t, s.awaitError(func(done func(error)) {
			s.leader.process.node.GetTransactions().DescribeTransaction(addedIDs[0], func(_ transactions.Description, err error) { done(err) })
		}), node.ErrUnknownTransactionalID)
	})
}
