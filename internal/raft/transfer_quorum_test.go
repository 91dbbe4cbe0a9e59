package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func TestTransferNeedsATargetThatReachesAQuorum(t *testing.T) {
	c := newTestCluster(t, 5)
	leader, target, term := c.nodes[1], c.nodes[5], c.nodes[1].GetTerm()
	for _, id := range []ids.Node{2, 3, 4} {
		c.setConnected(5, id, false)
	}
	require.NoError(t, leader.Transfer(5, Cause{}, false))
	c.runFor(2 * time.Second)
	require.True(t, leader.IsEstablishedLeader())
	require.Equal(t, term, leader.GetTerm())

	c.setConnected(5, 2, true)
	require.NoError(t, leader.Transfer(5, Cause{}, false))
	c.runFor(100 * time.Millisecond)
	require.True(t, target.IsEstablishedLeader())
}
