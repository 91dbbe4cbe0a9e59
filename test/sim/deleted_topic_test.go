package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/node"
)

func TestVoterConfirmsADeletionAfterItsRestart(t *testing.T) {
	t.Parallel()
	runScenario(t, 7, 3, func(s *scenario) {
		metadataLeader := s.moveMetadataLeaderFromReplicas()
		dead, stopped, restarted := s.leader, s.followers[0], s.followers[1]
		dead.kill()
		stopped.kill()
		s.scheduler.RunFor(3 * time.Second)
		require.ErrorIs(t, s.executeOn(metadataLeader, deleteCommand), node.ErrOutcomeUnknown)
		restarted.kill()
		restarted.start()
		s.scheduler.RunFor(15 * time.Second)
		stopped.start()
		s.scheduler.RunFor(15 * time.Second)
		require.NoError(t, s.executeOn(metadataLeader, createCommand))
		dead.start()
	})
}

func TestIsolatedNodeServesNoDeletedTopic(t *testing.T) {
	t.Parallel()
	runScenario(t, 7, 3, func(s *scenario) {
		var heal func()
		absent, _ := s.deleteTopicDuring(func(isolated *server) { heal = s.isolateServers(isolated) })
		var err error
		if read := s.readGroup(absent, dataGroup, 0, node.Local); read.Err == nil && read.NextOffset > 0 {
			err = errors.New("a local read returned records of a deleted topic")
		}
		expectedtest.RequireFailure(t, err, "records of a deleted topic")
		heal()
	})
}

// appendToServer reports whether target acknowledges an append within a second.
func (s *scenario) appendToServer(target *server) (isAcknowledged bool) {
	sent := s.addProducer(plainProducer, dataGroup).newAppend(s.drawRecords(), 0)
	sent.possibleWriteCount++
	target.process.node.Append(&node.AppendRequest{
		Group: dataGroup, Batch: slices.Clone(sent.data), Timeout: time.Second,
		Done: func(result node.AppendResult) { isAcknowledged = result.Err == nil },
	})
	s.scheduler.RunFor(time.Second)
	return isAcknowledged
}

func TestUnconfirmedDeletionDiscardsNoLaterAppend(t *testing.T) {
	t.Parallel()
	for _, partitionAge := range []time.Duration{0, 3 * time.Second} {
		t.Run(partitionAge.String(), func(t *testing.T) {
			runScenario(t, 7, 3, func(s *scenario) {
				metadataLeader := s.moveMetadataLeaderFromReplicas()
				heal := s.isolateServers(s.leader, s.followers[0])
				s.scheduler.RunFor(partitionAge)
				err := s.executeOn(metadataLeader, deleteCommand)
				s.scheduler.RunFor(3 * time.Second)
				require.True(t, s.appendToServer(s.awaitLeader()))
				heal()
				s.scheduler.RunFor(10 * time.Second)
				require.NotNil(t, s.leader.getReplica(dataGroup), "the acknowledged append was discarded")
				require.ErrorContains(t, err, "is not deleted")
				require.NoError(t, s.executeOn(metadataLeader, deleteCommand))
			})
		})
	}
}

// deleteTopicOfStoppedMajority starts that majority again behind a partition.
func (s *scenario) deleteTopicOfStoppedMajority() (metadataLeader *server, heal func()) {
	metadataLeader = s.moveMetadataLeaderFromReplicas()
	majority := []*server{s.leader, s.followers[0]}
	for _, voter := range majority {
		voter.kill()
	}
	s.scheduler.RunFor(3 * time.Second)
	err := s.executeOn(metadataLeader, deleteCommand)
	require.ErrorIs(s.t, err, node.ErrOutcomeUnknown)
	require.ErrorContains(s.t, err, "is deleted, but nodes")
	heal = s.isolateServers(majority...)
	for _, voter := range majority {
		voter.start()
	}
	s.scheduler.RunFor(15 * time.Second)
	return metadataLeader, heal
}

func TestMajorityThatStartsBehindAPartitionTakesNoAppendToADeletedTopic(t *testing.T) {
	t.Parallel()
	runScenario(t, 7, 3, func(s *scenario) {
		_, heal := s.deleteTopicOfStoppedMajority()
		isAcknowledged := s.appendToServer(s.awaitLeader())
		heal()
		s.scheduler.RunFor(10 * time.Second)
		var err error
		if isAcknowledged && s.leader.getReplica(dataGroup) == nil {
			err = errors.New("an append committed after the deletion, and was discarded")
		}
		expectedtest.RequireFailure(t, err, "was discarded")
	})
}
