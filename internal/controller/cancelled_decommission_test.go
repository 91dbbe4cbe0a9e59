package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func TestCancelledDecommissionKeepsAnEarlierDrain(t *testing.T) {
	m := newModel(t, 2, 2, 2)
	cancel := Command{SetNodeState: &SetNodeState{Nodes: []ids.Node{1}, From: NodeDecommissioning, State: NodeActive}}
	for index, expected := range []NodeState{NodeDrained, NodeActive} {
		require.Nil(t, m.setState(1, expected))
		require.Nil(t, m.setState(1, NodeDecommissioning))
		restarted := newTestNode(1, formatRack(0))
		restarted.Incarnation += ids.Incarnation(index + 1)
		m.runCommand(Command{RegisterNode: &restarted})
		for range 2 {
			m.runCommand(cancel)
			require.Equal(t, expected, m.catalog.Nodes[1].State)
		}
	}
}
