package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/transport"
)

func (s *scenario) cutLink(a, b *server) (reconnect func()) {
	return s.blockRoutes([]route{{a.config.ID, b.config.ID}, {b.config.ID, a.config.ID}})
}

func (s *scenario) requireNoLocalReadFor(target *server, duration time.Duration) {
	for end := s.getTime() + duration; s.getTime() < end; {
		require.Error(s.t, s.readGroup(target, dataGroup, 0, node.Local).Err)
	}
}

func TestRemovedReplicaServesNoBackfillAndNoRead(t *testing.T) {
	t.Parallel()
	runScenario(t, 5, 5, func(s *scenario) {
		setReplicaCount := func(count int) {
			command := controller.Command{AlterTopic: &controller.AlterTopic{Name: topicName, ReplicaCount: count}}
			require.NoError(t, s.executeOn(s.leader, command))
		}
		stale, m := s.followers[0], s.getDataModel()
		s.appendKeys(s.leader, "deleted", "kept")
		s.compactEverything()
		s.scheduler.RunFor(tailExpiry)
		stale.kill()
		s.scheduler.RunFor(tailExpiry)
		setReplicaCount(3)
		s.waitUntil("three members", time.Minute, func() bool { return len(m.membership.Members) == 3 })
		s.awaitAcknowledgement(s.sendRecord(s.leader, "deleted", ""))
		s.compactEverything()
		s.waitUntil("a purged tombstone", time.Minute, func() bool { return m.retention.PurgePoint == m.getNextOffset() })
		s.scheduler.RunFor(10 * time.Second)

		if s.leader = s.awaitLeader(); s.leader.getReplica(ids.MetadataGroup).IsEstablishedLeader() {
			s.awaitCall("a transfer", func(done func(error)) {
				s.leader.process.node.TransferLeader(ids.MetadataGroup, ids.NoNode, true, done)
			})
		}
		reconnect := s.cutLink(stale, s.leader)
		s.network.shouldDrop = func(path route, lane transport.Lane) bool {
			return lane == transport.Bulk && path.from != stale.config.ID
		}
		stale.start()
		s.requireNoLocalReadFor(stale, 5*time.Second)
		setReplicaCount(5)
		s.scheduler.RunFor(20 * time.Second)
		require.Len(t, m.membership.Members, 5)
		require.True(t, m.membership.HasRemoved(stale.getReplica(dataGroup).GetSelf().ID))
		reconnect() // convergence compares the content of all replicas
	})
}

// deleteTopicDuring frees the topic's name while a follower is absent.
func (s *scenario) deleteTopicDuring(startAbsence func(*server)) (absent, metadataLeader *server) {
	metadataLeader = s.moveMetadataLeaderFromReplicas()
	absent = s.followers[0]
	s.appendKeys(s.leader, "old")
	s.scheduler.RunFor(tailExpiry)
	startAbsence(absent)
	s.scheduler.RunFor(3 * time.Second)
	require.NoError(s.t, s.executeOn(metadataLeader, deleteCommand))
	require.NoError(s.t, s.executeOn(metadataLeader, createCommand))
	return absent, metadataLeader
}

func TestRestartedNodeServesNoDeletedTopic(t *testing.T) {
	t.Parallel()
	runScenario(t, 7, 3, func(s *scenario) {
		absent, metadataLeader := s.deleteTopicDuring((*server).kill)
		reconnect := s.cutLink(absent, metadataLeader)
		s.network.shouldDrop = isBulkFrame // no peer can bring the catalog either
		absent.start()
		s.requireNoLocalReadFor(absent, 10*time.Second)
		require.NotNil(t, absent.getReplica(dataGroup))
		reconnect()
	})
}

func TestResumedNodeServesNoDeletedTopic(t *testing.T) {
	t.Parallel()
	runScenario(t, 7, 3, func(s *scenario) {
		absent, _ := s.deleteTopicDuring(func(paused *server) { paused.process.loop.Pause() })
		absent.process.loop.Resume()
		s.requireNoLocalReadFor(absent, time.Second)
	})
}

func TestLocalReadsNeedNoLeader(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.appendKeys(s.leader, "a")
		reader := s.followers[0]
		s.scheduler.RunFor(time.Second)
		reconnect := s.isolateServers(reader)
		reader.process.loop.Pause()
		s.scheduler.RunFor(3 * time.Second)
		reader.process.loop.Resume()
		require.EqualValues(t, 1, s.readGroup(reader, dataGroup, 0, node.Local).NextOffset)
		reconnect()
	})
}

func TestRestartedSurvivorIsReadableBeforeRecovery(t *testing.T) {
	t.Parallel()
	runScenario(t, 5, 3, func(s *scenario) {
		s.loseMajority(false)
		s.leader.kill()
		s.leader.start()
		s.scheduler.RunFor(5 * time.Second)
		require.NoError(t, s.readGroup(s.leader, dataGroup, 0, node.Local).Err)
		require.True(t, s.recoverGroup(false))
	})
}
