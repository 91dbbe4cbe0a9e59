package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPeerTimeoutStaysExtendedWhileAnOverloadedNodeHasNoQueue(t *testing.T) {
	t.Parallel()
	s, groups := newAdmissionScenario(t, 1)
	s.emulateDisks(2e6, 150*time.Millisecond)
	s.leader.connectTo(groups[0], 100).sendEvery(20 * time.Millisecond)
	flood := s.leader.connectTo(groups[0], 20_000).keepInFlight(100)
	s.runFor(5 * time.Second)
	flood.isStopped = true
	s.runFor(8 * time.Second)
	health, link := s.leader.node.health.GetHealth(), &s.second.node.peers.EnsurePeer(s.leader.id).Link
	require.True(t, health.IsOverloaded && !health.IsShedding && !health.WasQueueing)
	require.Greater(t, link.TimeoutExtension, time.Second)
	s.emulateDisks(20e6, time.Millisecond)
	s.runFor(3 * time.Second)
	require.Zero(t, link.TimeoutExtension)
}
