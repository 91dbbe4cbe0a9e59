package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

// Only a group's leader announces its voters, so a restarted metadata leader does not know those of a leaderless group.
// It must ask them, or its deletion would need the confirmation of every node instead of a majority of the voters.
func TestDeletionWithoutAnAnnouncedMembershipFreesTheName(t *testing.T) {
	t.Parallel()
	runScenario(t, 7, 3, func(s *scenario) {
		dead := s.leader
		for _, target := range s.servers {
			target.kill()
		}
		reconnect := s.cutLink(s.followers[0], s.followers[1]) // The data group stays leaderless until the deletion.
		for _, target := range s.servers {
			if target != dead {
				target.start()
			}
		}
		s.scheduler.RunFor(15 * time.Second)
		metadataLeader := s.getServer(s.followers[0].process.node.GetGroupView(ids.MetadataGroup).Leader)
		require.Empty(t, metadataLeader.process.node.GetGroupView(dataGroup).Voters)

		deletionError := s.executeOn(metadataLeader, deleteCommand)
		reconnect()
		s.scheduler.RunFor(time.Minute)
		for _, voter := range s.followers {
			require.Nil(t, voter.getReplica(dataGroup), "the deletion returned %v", deletionError)
		}
		require.NoError(t, s.executeOn(metadataLeader, createCommand))
		dead.start()
	})
}
