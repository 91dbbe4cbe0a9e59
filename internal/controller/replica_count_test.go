package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func TestLowerReplicaCountKeepsTheReplicasThatAreInStep(t *testing.T) {
	m := newModel(t, 1, 1, 1, 1, 1)
	m.createTopic("fleet", 20, 5)
	groups := m.catalog.Topics["fleet"].Groups
	for _, id := range groups {
		view := m.views[id]
		view.Leader, view.InStep = view.Voters[2], view.Voters[2:]
		m.views[id] = view
	}
	m.runCommand(Command{AlterTopic: &AlterTopic{Name: "fleet", ReplicaCount: 3}})
	m.reconcileOnce()
	for _, id := range groups {
		require.ElementsMatch(t, m.views[id].InStep, m.catalog.Groups[id].Voters)
	}
}

func TestLowerReplicaCountDropsTheReplicasOfFailedNodes(t *testing.T) {
	m := newModel(t, 1, 1, 1, 1, 1)
	m.createTopic("fleet", 20, 5)
	m.runCommand(Command{AlterTopic: &AlterTopic{Name: "fleet", ReplicaCount: 3}})
	view := m.getView()
	view.FailedNodes = []ids.Node{1, 2}
	m.apply(Reconcile(m.catalog, view))
	for _, id := range m.catalog.Topics["fleet"].Groups {
		require.ElementsMatch(t, []ids.Node{3, 4, 5}, m.catalog.Groups[id].Voters)
	}
}

func TestRebalancingMovesNoReplicaToAFailedNode(t *testing.T) {
	m := newModel(t, 1, 1, 1)
	m.createTopic("fleet", 20, 3)
	receiver, view := m.addNode(0), m.getView()
	require.NotEmpty(t, GetNextMoves(m.catalog, view))
	view.FailedNodes = []ids.Node{receiver}
	require.Empty(t, GetNextMoves(m.catalog, view))
}
