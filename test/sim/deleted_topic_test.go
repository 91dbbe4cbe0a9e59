package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node"
)

func TestVoterConfirmsADeletionAfterItsRestart(t *testing.T) {
	t.Parallel()
	runScenario(t, 7, 3, func(s *scenario) {
		metadataLeader := s.moveMetadataLeaderFromReplicas()
		dead, stopped, restarted := s.leader, s.followers[0], s.followers[1]
		s.deleteTopicAndKillVoters(metadataLeader, dead, stopped)
		restarted.kill()
		restarted.start()
		s.scheduler.RunFor(15 * time.Second)
		stopped.start()
		s.scheduler.RunFor(15 * time.Second)
		require.NoError(t, s.executeOn(metadataLeader, createCommand))
		dead.start()
	})
}

// A local read may be of any age, so it is labelled. Every other read needs the majority that has deleted the topic.
func TestIsolatedNodeServesADeletedTopicOnlyToLocalReads(t *testing.T) {
	t.Parallel()
	runScenario(t, 7, 3, func(s *scenario) {
		var heal func()
		absent, _ := s.deleteTopicDuring(func(isolated *server) { heal = s.isolateServers(isolated) })
		read := s.readGroup(absent, dataGroup, 0, node.Local)
		require.NoError(t, read.Err)
		require.Positive(t, read.NextOffset)
		require.False(t, read.Position.IsLeader)
		require.Error(t, s.readGroup(absent, dataGroup, 0, node.Linearizable).Err)
		require.False(t, s.appendToServer(absent))
		heal()
		s.scheduler.RunFor(10 * time.Second)
		require.Error(t, s.readGroup(absent, dataGroup, 0, node.Local).Err)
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

// deleteTopicAndKillVoters kills voters after they have answered the metadata leader, and before the deletion commits.
func (s *scenario) deleteTopicAndKillVoters(metadataLeader *server, voters ...*server) {
	var err error
	metadata := metadataLeader.getReplica(ids.MetadataGroup)
	lastIndex := metadata.GetLastIndex()
	metadataLeader.process.node.Execute(deleteCommand, 10*time.Second, func(result error) { err = result })
	s.waitUntil("the deletion is proposed", time.Second, func() bool { return metadata.GetLastIndex() > lastIndex })
	for _, voter := range voters {
		voter.kill()
	}
	s.scheduler.RunFor(10 * time.Second)
	require.ErrorIs(s.t, err, node.ErrOutcomeUnknown)
	require.ErrorContains(s.t, err, "is deleted, but nodes")
}

// restartBehindPartition starts voters, which then reach only each other.
func (s *scenario) restartBehindPartition(voters ...*server) (heal func()) {
	heal = s.isolateServers(voters...)
	for _, voter := range voters {
		voter.start()
	}
	s.scheduler.RunFor(15 * time.Second)
	return heal
}

func TestMajorityThatStartsBehindAPartitionTakesNoAppendToADeletedTopic(t *testing.T) {
	t.Parallel()
	runScenario(t, 7, 3, func(s *scenario) {
		metadataLeader := s.moveMetadataLeaderFromReplicas()
		majority := []*server{s.leader, s.followers[0]}
		for _, voter := range majority {
			voter.kill()
		}
		s.scheduler.RunFor(3 * time.Second)
		err := s.executeOn(metadataLeader, deleteCommand)
		heal := s.restartBehindPartition(majority...)
		require.True(t, s.appendToServer(s.awaitLeader()))
		heal()
		s.scheduler.RunFor(10 * time.Second)
		require.NotNil(t, s.leader.getReplica(dataGroup), "the acknowledged append was discarded")
		require.ErrorContains(t, err, "is not deleted")
		require.NoError(t, s.executeOn(metadataLeader, deleteCommand))
	})
}
