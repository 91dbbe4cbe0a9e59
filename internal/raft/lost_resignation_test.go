package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

// Link.QueueDelay, and with it a follower's timeout, grows to minutes while a lane delivers in one direction only.
func TestPreVoteOfTheLeaderReplacesItsLostResignation(t *testing.T) {
	c := newTestCluster(t, 3)
	setCut := func(isCut bool) {
		for _, follower := range []ids.Node{2, 3} {
			c.isCut[[2]ids.Node{1, follower}], c.isCut[[2]ids.Node{follower, 1}] = isCut, isCut
			c.nodes[1].GetLink(follower).IsAlive = !isCut
			c.nodes[follower].GetLink(1).QueueDelay = 5 * time.Minute
		}
	}
	setCut(true)
	c.runFor(10 * time.Second)
	require.NotEqual(t, Leader, c.nodes[1].GetRole())
	require.EqualValues(t, 1, c.nodes[2].GetLeader())

	setCut(false)
	c.runFor(5 * time.Second)
	leader := c.nodes[2].GetLeader()
	require.NotEqual(t, ids.NoNode, leader)
	require.True(t, c.nodes[leader].IsEstablishedLeader())
}
