package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeThatStartsAloneHasNoClusterTime(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPower(s.members...)
	s.start(s.leader)
	s.leader.loop.SetWallOffset(wrongClockOffset)
	s.runFor(10 * time.Second)
	require.Zero(t, s.leader.node.GetClusterTime())
	s.start(s.second)
	s.waitUntil("a peer has sent its time", func() bool { return !s.leader.node.GetClusterTime().IsZero() })
	require.WithinDuration(t, s.second.loop.GetWallTime(), s.leader.node.GetClusterTime(), time.Second)
}

func TestSoleNodeHasAClusterTime(t *testing.T) {
	t.Parallel()
	s := newSoleNode(t)
	require.WithinDuration(t, s.processLoop.GetWallTime(), s.GetClusterTime(), time.Second)
}
