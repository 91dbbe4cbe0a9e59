package controller

import (
	"testing"

	"github.com/stretchr/testify/require"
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
