package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/transport"
)

var (
	undoableDeleteCommand = controller.Command{DeleteTopic: &controller.DeleteTopic{Name: topicName, IsUndoable: true}}
	undeleteCommand       = controller.Command{UndeleteTopic: &controller.DeletedTopic{Name: topicName}}
)

func (s *scenario) lookUpLogEnd(target *server) (err error) {
	target.process.node.StartLookup(&node.Lookup{Group: dataGroup, Term: node.NoTerm, Done: func(result node.LookupResult) { err = result.Err }})
	s.scheduler.RunFor(3 * time.Second)
	return err
}

// The groups of a deleted topic keep their voters, so only their logs can stop a leader that has missed the deletion.
func TestLeaderWithAnOldCatalogServesNoUndoablyDeletedTopic(t *testing.T) {
	t.Parallel()
	runScenario(t, 7, 3, func(s *scenario) {
		metadataLeader := s.moveMetadataLeaderFromReplicas()
		s.appendKeys(s.leader, "before")
		s.network.shouldDrop = func(path route, _ transport.Lane) bool {
			from, to := s.getServer(path.from), s.getServer(path.to)
			return slices.Contains(s.followers, from) && to.getReplica(dataGroup) == nil || slices.Contains(s.followers, to) && from.getReplica(dataGroup) == nil
		}
		s.scheduler.RunFor(3 * time.Second)
		// The followers get the seal from their leader, and cannot confirm the deletion itself.
		dropsToFollowers := s.network.shouldDrop
		s.network.shouldDrop = func(path route, lane transport.Lane) bool {
			return dropsToFollowers(path, lane) || lane == transport.Bulk && slices.Contains(s.followers, s.getServer(path.to))
		}
		var err error
		metadataLeader.process.node.Execute(undoableDeleteCommand, 10*time.Second, func(result error) { err = result })
		s.waitUntil("the followers are sealed", 10*time.Second, func() bool {
			return !slices.ContainsFunc(s.followers, func(follower *server) bool {
				return !strings.Contains(follower.getReplica(dataGroup).GetState().Settings.Data, "is_sealed")
			})
		})
		heal := s.isolateServers(s.leader)
		s.scheduler.RunFor(20 * time.Second)
		require.ErrorIs(t, err, node.ErrOutcomeUnknown)
		successor := s.awaitLeader()
		require.NotNil(t, successor.process.node.GetCatalog().Topics[topicName])
		require.False(t, s.appendToServer(successor))
		require.ErrorIs(t, s.lookUpLogEnd(successor), node.ErrUnknownGroup)

		s.network.shouldDrop = nil
		heal()
		s.scheduler.RunFor(10 * time.Second)
		require.NoError(t, s.executeOn(metadataLeader, undeleteCommand))
		require.True(t, s.appendToServer(s.awaitLeader()))
	})
}

func TestUndoableDeletionIsNotConfirmedWhileAGroupIsUnsealed(t *testing.T) {
	t.Parallel()
	runScenario(t, 7, 3, func(s *scenario) {
		metadataLeader := s.moveMetadataLeaderFromReplicas()
		var err error
		metadata := metadataLeader.getReplica(ids.MetadataGroup)
		lastIndex := metadata.GetLastIndex()
		metadataLeader.process.node.Execute(undoableDeleteCommand, 10*time.Second, func(result error) { err = result })
		s.waitUntil("the deletion is proposed", time.Second, func() bool { return metadata.GetLastIndex() > lastIndex })
		heal := s.isolateServers(s.leader, s.followers[0])
		s.scheduler.RunFor(10 * time.Second)
		require.ErrorIs(t, err, node.ErrOutcomeUnknown)
		require.ErrorContains(t, s.executeOn(metadataLeader, createCommand), "may still acknowledge appends")
		heal()
		s.scheduler.RunFor(10 * time.Second)
		require.NoError(t, s.executeOn(metadataLeader, createCommand))
		require.False(t, s.appendToServer(s.awaitLeader()))
	})
}

func TestFullDisksPurgeADeletedTopic(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.fillAllDisks()
		_ = s.executeOn(s.servers[0], undoableDeleteCommand) // its outcome may be unknown
		s.waitUntil("the replicas are removed", time.Minute, func() bool {
			return s.servers[0].getReplica(dataGroup) == nil && s.servers[1].getReplica(dataGroup) == nil && s.servers[2].getReplica(dataGroup) == nil
		})
	})
}
