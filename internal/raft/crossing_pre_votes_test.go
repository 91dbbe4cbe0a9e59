package raft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// On a slow link, both survivors can have repeated their pre-votes before either receives the other's.
func TestRepeatedPreVotesThatCrossElectALeader(t *testing.T) {
	c := newTestCluster(t, 3)
	c.setConnected(1, 2, false)
	c.setConnected(1, 3, false)
	first, second := c.nodes[2], c.nodes[3]
	for min(first.election.preVoteCount, second.election.preVoteCount) < 3 {
		c.now += preVoteInterval
		first.Tick(1 << 20)
		second.Tick(1 << 20)
	}
	c.settle()
	require.True(t, first.IsEstablishedLeader())
	require.Equal(t, first.GetTerm(), second.GetTerm())
}
