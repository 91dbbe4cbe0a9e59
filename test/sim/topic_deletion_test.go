package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/storage/vfs/memfs"
)

var (
	deleteCommand = controller.Command{DeleteTopic: &controller.DeleteTopic{Name: topicName}}
	createCommand = controller.Command{ValidateOnly: true, CreateTopic: &controller.CreateTopic{Name: topicName, GroupCount: 1, ReplicaCount: 3}}
)

func TestDeletionIsNotConfirmedWhileAGroupCanCommit(t *testing.T) {
	t.Parallel()
	runScenario(t, 7, 3, func(s *scenario) {
		metadataLeader := s.moveMetadataLeaderFromReplicas()
		s.deleteTopicAndKillVoters(metadataLeader, s.leader, s.followers[0])
		heal := s.restartBehindPartition(s.leader, s.followers[0])
		require.True(t, s.awaitLeader().getReplica(dataGroup).CanPropose())

		s.scheduler.RunFor(10 * time.Second)
		require.ErrorContains(t, s.executeOn(metadataLeader, createCommand), "may still acknowledge appends")
		require.ErrorContains(t, s.executeOn(metadataLeader, deleteCommand), "is deleted, but nodes")
		heal()
		s.scheduler.RunFor(10 * time.Second)
		require.NoError(t, s.executeOn(metadataLeader, createCommand))
	})
}

func TestConfirmedDeletionLeavesNoMajorityAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	runScenario(t, 7, 3, func(s *scenario) {
		metadataLeader := s.moveMetadataLeaderFromReplicas()
		healLeader := s.isolateServers(s.leader)
		s.scheduler.RunFor(3 * time.Second)
		require.NoError(t, s.executeOn(metadataLeader, deleteCommand))
		require.NoError(t, s.executeOn(metadataLeader, createCommand))
		healFollowers := s.isolateServers(s.followers...)
		for _, follower := range s.followers {
			follower.cutPower()
			follower.start()
		}
		s.scheduler.RunFor(10 * time.Second)
		for _, follower := range s.followers {
			require.Nil(t, follower.getReplica(dataGroup))
		}
		healLeader()
		healFollowers()
	})
}

func TestDeletionIsNotPermittedByANodeThatLacksItsVoter(t *testing.T) {
	t.Parallel()
	runScenario(t, 7, 3, func(s *scenario) {
		metadataLeader := s.moveMetadataLeaderFromReplicas()
		heal := s.isolateServers(s.leader)
		// No other node can tell this from a second process, while the first still runs beside the isolated leader.
		wiped := s.followers[0]
		wiped.cutPower()
		wiped.replaceDisk(memfs.New(0))
		wiped.start()
		s.scheduler.RunFor(10 * time.Second)
		require.ErrorContains(t, s.executeOn(metadataLeader, deleteCommand), "is not deleted")
		require.ErrorContains(t, s.executeOn(metadataLeader, createCommand), "already exists")
		heal()
		s.scheduler.RunFor(10 * time.Second)
		require.NoError(t, s.executeOn(metadataLeader, deleteCommand))
		require.NoError(t, s.executeOn(metadataLeader, createCommand))
	})
}

func TestDeletionIsNotConfirmedByANodeThatLacksItsVoter(t *testing.T) {
	t.Parallel()
	runScenario(t, 7, 3, func(s *scenario) {
		metadataLeader := s.moveMetadataLeaderFromReplicas()
		wiped := s.followers[0]
		s.deleteTopicAndKillVoters(metadataLeader, s.leader, wiped)
		// No other node can tell this from a second process, while the first still runs beside the other voter.
		wiped.replaceDisk(memfs.New(0))
		wiped.start()
		s.scheduler.RunFor(10 * time.Second)
		require.ErrorContains(t, s.executeOn(metadataLeader, deleteCommand), "is deleted, but nodes")
		require.ErrorContains(t, s.executeOn(metadataLeader, createCommand), "may still acknowledge appends")
		s.leader.start()
		s.scheduler.RunFor(10 * time.Second)
		require.NoError(t, s.executeOn(metadataLeader, createCommand))
	})
}
