package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/version"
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

func TestRebuiltNodeGetsNoSoleReplicaForADay(t *testing.T) {
	m := newModel(t, 1, 1, 1)
	m.apply([]batch.Record{newFormatRecord(version.Cluster6)})
	view, rebuilt := m.getView(), *m.catalog.Nodes[m.catalog.GetNodeIDs()[2]]
	view.TimeMillis = 1000
	rebuilt.Incarnation++
	records, err := planRegisterNode(m.catalog, view, rebuilt)
	require.Nil(t, err)
	m.apply(records)
	metadataCount := m.countPlacements(rebuilt.ID)

	m.createTopic("logs", 24, 1)
	m.finishMoves()
	require.Equal(t, metadataCount, m.countPlacements(rebuilt.ID))
	require.Empty(t, GetNextMoves(m.catalog, view))

	view.TimeMillis += newDiskDuration.Milliseconds()
	require.NotEmpty(t, GetNextMoves(m.catalog, view))
}
