package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func probeAllNodes(n *Node) func(done func(error)) {
	return func(done func(error)) { n.ConfirmLiveness(n.GetLiveNodes(), done) }
}

func TestLivenessCheckWaitsForAPeerThatHasDied(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	first := c.members[0]
	require.NoError(t, c.awaitError(t, probeAllNodes(first.node)))
	require.True(t, first.node.IsNodeAlive(2))

	c.members[1].loop.Kill()
	first.loop.After(50*time.Millisecond, func() { first.handler.HandleRefusal(2) })
	require.NoError(t, c.awaitError(t, probeAllNodes(first.node)))
	require.False(t, first.node.IsNodeAlive(2))

	c.members[2].loop.Kill()
	require.NoError(t, c.awaitError(t, func(done func(error)) { first.node.ConfirmLiveness([]ids.Node{1, 2}, done) }))
	require.ErrorIs(t, c.awaitError(t, probeAllNodes(first.node)), ErrUnavailable)
}
