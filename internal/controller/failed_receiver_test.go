package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func (m *model) reconcileWithFailedNode(id ids.Node) {
	view := m.getView()
	view.FailedNodes = []ids.Node{id}
	m.apply(Reconcile(m.catalog, view))
}

func TestRepairChoosesAFailedReceiverLast(t *testing.T) {
	for _, isDead := range []bool{false, true} {
		for _, hasAlternative := range []bool{false, true} {
			m := newModel(t, 1, 1, 1)
			m.createTopic("fleet", 10, 3)
			failedNode := m.addNode(0)
			expectedReceiver := failedNode
			if hasAlternative {
				expectedReceiver = m.addNode(0)
			}
			if isDead {
				m.downtimes[1] = m.catalog.Settings.DeadNodeTimeout
			} else {
				require.Nil(t, m.setState(1, NodeDecommissioning))
			}
			for range m.catalog.GetGroupIDs() {
				m.finishMoves()
				m.reconcileWithFailedNode(failedNode)
			}
			for _, id := range m.catalog.Topics["fleet"].Groups {
				require.ElementsMatch(t, []ids.Node{2, 3, expectedReceiver}, m.catalog.Groups[id].Voters)
			}
		}
	}
}

func TestByteBalancingMovesNoReplicaToAFailedNode(t *testing.T) {
	m, loads := newZipfModel(t, 1, 60, 3, 3, 3)
	for id, load := range loads.Groups {
		if m.catalog.Groups[id].HoldsReplica(m.views[id], 1) {
			load.StoredBytes *= 3
			loads.Groups[id] = load
		}
	}
	view := m.getView()
	view.Loads = loads
	require.NotEmpty(t, GetNextMoves(m.catalog, view))
	view.FailedNodes = m.catalog.GetNodeIDs()
	require.Empty(t, GetNextMoves(m.catalog, view))
}

func TestMoveReplacesAReceiverThatFailsAfterItWasChosen(t *testing.T) {
	m := newModel(t, 1, 1, 1)
	m.createTopic("fleet", 1, 3)
	receiver := m.addNode(0)
	require.Nil(t, m.setState(1, NodeDecommissioning))
	m.reconcileOnce()
	id := m.catalog.Topics["fleet"].Groups[0]
	require.Contains(t, m.catalog.Groups[id].Voters, receiver)

	m.reconcileWithFailedNode(receiver)
	require.Contains(t, m.catalog.Groups[id].Voters, receiver, "the only candidate")

	replacement := m.addNode(0)
	m.reconcileWithFailedNode(receiver)
	require.ElementsMatch(t, []ids.Node{2, 3, replacement}, m.catalog.Groups[id].Voters)
}

func TestRebalancingMoveToAFailedReceiverIsReverted(t *testing.T) {
	m := newModel(t, 1, 1, 1)
	m.createTopic("fleet", 10, 3)
	receiver, sourceCount := m.addNode(0), m.countPlacements(1)
	require.True(t, m.reconcileOnce())
	require.Positive(t, m.countPlacements(receiver))
	m.reconcileWithFailedNode(receiver)
	require.Zero(t, m.countPlacements(receiver))
	require.Equal(t, sourceCount, m.countPlacements(1))
}
