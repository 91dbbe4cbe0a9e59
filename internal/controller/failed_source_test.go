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

func (m *model) convergeWithFailedNodes(areInStep bool, failedNodes ...ids.Node) {
	for range m.catalog.GetGroupIDs() {
		m.apply(Reconcile(m.catalog, m.getViewWithFailedNodes(areInStep, failedNodes...)))
	}
	require.Empty(m.t, GetNextMoves(m.catalog, m.getViewWithFailedNodes(areInStep, failedNodes...)))
}

func TestAddedNodesReceiveTheReplicasOfFailedNodes(t *testing.T) {
	for _, areInStep := range []bool{false, true} {
		m := newModel(t, 1, 1, 1)
		m.createTopic("fleet", 12, 3)
		for rack := range 3 {
			m.addNode(rack)
		}
		m.convergeWithFailedNodes(areInStep, 1, 2)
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

func TestFailedNodesGiveUpReplicasBeforeMoreLoadedOnes(t *testing.T) {
	m := newModel(t, 1, 1, 1, 1, 1)
	m.createTopic("fleet", 20, 3)
	records, err := Plan(m.catalog, m.getViewWithFailedNodes(true, 1, 2), Command{
		CreateTopic: &CreateTopic{Name: "later", GroupCount: 20, ReplicaCount: 3},
	})
	require.Nil(t, err)
	m.apply(records)
	for rack := 5; rack < 8; rack++ {
		m.addNode(rack)
	}
	m.convergeWithFailedNodes(true, 1, 2)
	for _, id := range m.catalog.Topics["fleet"].Groups {
		require.NotSubset(t, m.catalog.Groups[id].Voters, []ids.Node{1, 2})
	}
}

func TestFailedMinorityInStepDoesNotStopRebalancingInOtherRacks(t *testing.T) {
	for failedCount, expectedCount := range []int{10, 10, 0} {
		m := newModel(t, 1, 1, 1)
		m.createTopic("fleet", 20, 3)
		added := m.addNode(2)
		m.convergeWithFailedNodes(true, []ids.Node{1, 2}[:failedCount]...)
		require.Equal(t, expectedCount, newLayout(m.catalog, m.getView()).servers[added].getReplicaCount(), "failedCount=%d", failedCount)
	}
}
