package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/replica"
)

func TestSnapshotHasALostSettingUntilItIsSetAgain(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	getExportedRetention := func() int64 {
		topic := s.leader.node.GetCatalog().BuildExportWithoutUsers().Topics[0]
		s.awaitCall(func(done func(error)) {
			s.findLeader().node.GetSnapshots().TakeSnapshot(testGroup, replica.History{}, func(snapshot *Snapshot, err error) {
				if err == nil {
					snapshot.LostSettings.ApplyToTopic(&topic)
				}
				done(err)
			})
		})
		return topic.Config.RetentionMillis
	}
	s.loseCatalogCommand(newSettingCommand("topic", "retention.ms", "-1"))
	require.EqualValues(t, -1, getExportedRetention())
	s.applyCatalogCommand(newSettingCommand("topic", "retention.ms", "5000"))
	require.EqualValues(t, 5000, getExportedRetention())
}
