package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/transport"
)

type bulkFrameCounter struct {
	transport.Handler
	frameCount int
}

func (c *bulkFrameCounter) HandleFrame(peer ids.Node, lane transport.Lane, payload []byte) {
	if lane == transport.Bulk {
		c.frameCount++
	}
	c.Handler.HandleFrame(peer, lane, payload)
}

// The network dials a lane for the first frame that is sent on it.
func TestPeerUsesALaneThatThisNodeCannotDial(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	counter := &bulkFrameCounter{Handler: s.leader.handler}
	s.leader.handler, s.droppedLanes = counter, []transport.Lane{transport.Bulk}
	for range 10 {
		require.False(t, s.leader.node.peers.SendFrame(s.second.id, transport.Bulk))
	}
	s.droppedLanes = nil
	s.runFor(10 * time.Millisecond)
	require.Equal(t, 1, counter.frameCount)
}
