package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/transport"
)

func TestLeaderWithAnOldCatalogValidatesAppendsByTheNewSettings(t *testing.T) {
	t.Parallel()
	runScenario(t, 7, 3, func(s *scenario) {
		metadataLeader := s.moveMetadataLeaderFromReplicas()
		s.network.shouldDrop = func(path route, _ transport.Lane) bool {
			from, to := s.getServer(path.from), s.getServer(path.to)
			return slices.Contains(s.followers, from) && to.getReplica(dataGroup) == nil || slices.Contains(s.followers, to) && from.getReplica(dataGroup) == nil
		}
		s.scheduler.RunFor(3 * time.Second)
		require.NoError(t, s.executeOn(metadataLeader, newRetentionCommand("90000")))
		heal := s.isolateServers(s.leader)
		for _, follower := range s.followers {
			follower.cutPower()
			follower.start()
		}
		s.scheduler.RunFor(10 * time.Second)
		successor := s.awaitLeader()
		staleTopic := successor.process.node.GetCatalog().Topics[topicName]
		require.True(t, staleTopic.Config.Compact, "the successor's catalog must lack the change")
		require.Equal(t, s.catalog.Topics[topicName].Config, *successor.process.node.GetGroupConfig(staleTopic, dataGroup))
		s.appendKeys(successor, "key")
		heal()
	})
}
