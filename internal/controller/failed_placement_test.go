package controller

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func TestNewGroupsUseFailedNodesLast(t *testing.T) {
	failedNodes := []ids.Node{1, 2}
	for nodeCount, expectedFailedCount := range map[int]int{3: 2, 4: 1, 5: 0, 6: 0} {
		m := newModel(t, slices.Repeat([]int{1}, nodeCount)...)
		view := m.getView()
		view.FailedNodes = failedNodes
		records, err := Plan(m.catalog, view, Command{CreateTopic: &CreateTopic{Name: "fleet", GroupCount: 12, ReplicaCount: 3}})
		require.Nil(t, err)
		m.apply(records)
		for _, id := range m.catalog.Topics["fleet"].Groups {
			group := m.catalog.Groups[id]
			require.Len(t, excludeNodes(group.Voters, failedNodes), 3-expectedFailedCount, "nodeCount=%d", nodeCount)
			require.NotContains(t, failedNodes, group.InitialVoters[0].Node)
		}
	}
}

func excludeNodes(nodes, excluded []ids.Node) []ids.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(id ids.Node) bool { return slices.Contains(excluded, id) })
}
