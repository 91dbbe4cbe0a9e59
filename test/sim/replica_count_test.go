package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

func TestDefaultReplicaCountGrowsWithTheCluster(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, -1, func(s *scenario) {
		s.execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: "created-with-one", GroupCount: 1, ReplicaCount: 1}})
		s.execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: "altered-to-one", GroupCount: 1, ReplicaCount: -1}})
		s.execute(controller.Command{AlterTopic: &controller.AlterTopic{Name: "altered-to-one", ReplicaCount: 1}})
		s.appendKeys(s.leader, "key")
		s.protectSoleSeed()
		s.addServer()
		s.addServer()
		s.waitUntil("three voters", time.Minute, func() bool { return len(s.leader.process.node.GetGroupView(dataGroup).Voters) == 3 })
		s.scheduler.RunFor(5 * time.Second)
		require.Equal(t, 1, s.catalog.Topics["created-with-one"].ReplicaCount)
		require.Equal(t, 1, s.catalog.Topics["altered-to-one"].ReplicaCount)
	})
}
