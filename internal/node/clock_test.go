package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestartedNodeUsesItsPeersClocksAtOnce(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPower(s.second)
	s.start(s.second)
	s.second.loop.SetWallOffset(time.Hour)
	s.waitUntil("a peer is alive", func() bool { return s.second.node.peers.EnsurePeer(s.leader.id).Link.IsAlive })
	require.WithinDuration(t, s.leader.loop.GetWallTime(), s.second.node.peers.GetTimeBounds().Earliest, time.Second)
}
