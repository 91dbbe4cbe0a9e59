package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/replica"
)

func TestGroupOfALaterGenerationIsNotRetained(t *testing.T) {
	s := newScenario(t)
	s.recoverMetadataTwice(func(m *testMember) {
		require.True(t, m.getGroup().HasRetainedGroups(replica.Version{Number: 1}))
		require.False(t, m.getGroup().HasRetainedGroups(replica.Version{Number: 2}))
		s.executeOn(m, controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", GroupCount: 2}})
		require.False(t, m.getGroup().HasRetainedGroups(replica.Version{Number: 2}))
		require.True(t, m.getGroup().HasRetainedGroups(replica.Version{Generation: m.getGroup().GetCatalogGeneration(), Number: 2}))
	}, func(*testMember) {})
}
