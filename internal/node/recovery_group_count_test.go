package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/replica"
)

func TestGroupOfALaterGenerationIsNotRetained(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	m := s.recoverMetadataOnSoleReplica()
	require.True(t, m.getGroup().HasRetainedGroups(replica.Version{Number: 1}))
	require.False(t, m.getGroup().HasRetainedGroups(replica.Version{Number: 2}))
	s.executeOn(m, controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", GroupCount: 2}})
	require.False(t, m.getGroup().HasRetainedGroups(replica.Version{Number: 2}))
	require.True(t, m.getGroup().HasRetainedGroups(replica.Version{Generation: m.getGroup().GetCatalogGeneration(), Number: 2}))
}

func TestLeaderReplacesAGroupCountThatTheConfirmedCatalogLacks(t *testing.T) {
	t.Parallel()
	runAtEachVersion(t, func(t *testing.T, s *scenario) {
		m := s.recoverMetadataOnSoleReplica()
		g := m.getGroup()
		grown := replica.Version{Generation: g.GetCatalogGeneration(), Number: 2}
		require.Equal(t, grown.Generation, m.node.GetCatalogGeneration())
		g.ProposeGroupCount(grown)
		s.runFor(5 * time.Second)
		require.Equal(t, replica.Version{Generation: grown.Generation, Number: 1}, g.GetState().GroupCount)

		s.executeOn(m, controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", GroupCount: 2}})
		s.runFor(5 * time.Second)
		require.Equal(t, grown, g.GetState().GroupCount)
	})
}
