package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func TestBalancingMovesNoReplicaToANodeThatLacksItsSoleReplica(t *testing.T) {
	m := newModel(t, 1, 1, 1)
	m.createTopic("logs", 24, 1)
	m.setSetting("moves.max.per.node", "1")
	receiver := m.addNode(0)
	require.True(t, m.reconcileOnce())
	m.finishMoves()
	for id, group := range m.catalog.Groups {
		if id != ids.MetadataGroup && group.Voters[0] == receiver {
			m.views[id] = GroupView{Leader: ids.NoNode, Voters: group.Voters}
		}
	}
	require.Empty(t, GetNextMoves(m.catalog, m.getView()))

	m.finishMoves()
	require.NotEmpty(t, GetNextMoves(m.catalog, m.getView()), "the volume has returned")
}
