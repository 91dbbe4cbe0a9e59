package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

// getViewWithFailedNodes finishes all moves. Unless areInStep, the replicas of failedNodes lag.
func (m *model) getViewWithFailedNodes(areInStep bool, failedNodes ...ids.Node) View {
	m.finishMoves()
	if !areInStep {
		for id, group := range m.views {
			group.InStep = excludeNodes(group.InStep, failedNodes)
			m.views[id] = group
		}
	}
	view := m.getView()
	view.FailedNodes = failedNodes
	return view
}

func TestAddedNodesReceiveTheReplicasOfFailedNodes(t *testing.T) {
	for _, areInStep := range []bool{false, true} {
		m := newModel(t, 1, 1, 1)
		m.createTopic("fleet", 12, 3)
		for rack := range 3 {
			m.addNode(rack)
		}
		for range m.catalog.GetGroupIDs() {
			m.apply(Reconcile(m.catalog, m.getViewWithFailedNodes(areInStep, 1, 2)))
		}
		for _, id := range m.catalog.Topics["fleet"].Groups {
			voters := m.catalog.Groups[id].Voters
			require.NotSubset(t, voters, []ids.Node{1, 2}, "areInStep=%t", areInStep)
		}
	}
}

func TestStoppingNodesCauseNoMoveInABalancedCluster(t *testing.T) {
	for _, sizes := range [][]int{{1, 1, 1}, {5}, {2, 2, 2}, {4, 2, 1}, {1, 1, 1, 1, 1}} {
		m := newModel(t, sizes...)
		m.createTopic("fleet", 50, 3)
		m.addNode(0)
		m.converge()
		for _, first := range m.catalog.GetNodeIDs() {
			for _, second := range m.catalog.GetNodeIDs() {
				for _, areInStep := range []bool{false, true} {
					require.Empty(t, GetNextMoves(m.catalog, m.getViewWithFailedNodes(areInStep, first, second)))
				}
			}
		}
	}
}
