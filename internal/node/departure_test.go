package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPeersLearnOfADepartureWithoutATimeout(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	first := c.members[0].node
	require.NoError(t, c.awaitError(t, c.members[1].node.Stop))
	require.NoError(t, c.awaitError(t, probeAllNodes(first)))
	require.False(t, first.IsNodeAlive(2))

	c.members[2].loop.Kill()
	require.True(t, c.scheduler.RunUntil(func() bool { return !first.IsNodeAlive(3) }, time.Minute))
	require.True(t, first.IsNodeSilent(3))
	require.False(t, first.IsNodeSilent(2))
}

func TestNodeThatStartsBehindAPartitionTakesNoPeerForStopped(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	require.False(t, HasSilentNode(s.leader.node))
	s.cutPower(s.leader)
	s.isBlocked = func(a, _ *testMember) bool { return a == s.leader }
	s.start(s.leader)
	s.runFor(5 * time.Second)
	require.True(t, HasSilentNode(s.leader.node))
}
