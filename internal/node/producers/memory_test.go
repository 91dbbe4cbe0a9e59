package producers

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/componenttest"
	"pacelog/internal/replica"
)

func TestFullTableOfALiveMemberRefusesNewProducers(t *testing.T) {
	f := componenttest.NewFixture(t)
	var manager Manager
	manager.Init(f.Context, Dependencies{Peers: f.Peers})
	shared, local, peer := f.AddFollower(), f.AddLeader(0), f.Peers.FindPeer(3)
	peer.IsProducerMemoryFull = true
	require.ErrorContains(t, manager.ReserveTableMemory(shared, 1), "on node 3")
	require.NoError(t, manager.ReserveTableMemory(local, 1))
	peer.Link.IsAlive = false
	require.NoError(t, manager.ReserveTableMemory(shared, f.Context.Limits.ProducerBytes))
	require.ErrorIs(t, manager.ReserveTableMemory(local, 1), replica.ErrProducerMemory)
}
