package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/peers"
)

func TestOneWrongClockIsOutvotedWhileAnotherNodeIsDown(t *testing.T) {
	for _, offset := range []time.Duration{-30 * 24 * time.Hour, 30 * 24 * time.Hour} {
		s := newScenario(t)
		s.second.loop.SetWallOffset(offset)
		s.cutPower(s.third)
		s.runFor(10 * time.Second)
		for _, m := range []*testMember{s.leader, s.second} {
			for _, bounds := range []peers.TimeBounds{m.node.peers.GetTimeBounds(), m.node.peers.GetPublishedTimeBounds()} {
				require.WithinDuration(t, s.leader.loop.GetWallTime(), bounds.Earliest, time.Second)
				require.WithinDuration(t, s.leader.loop.GetWallTime(), bounds.Latest, time.Second)
			}
		}
	}
}
