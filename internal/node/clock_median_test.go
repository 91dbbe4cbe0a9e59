package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeBoundsIncludeTheCorrectClockWhileAnotherNodeIsDown(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-30 * 24 * time.Hour, 30 * 24 * time.Hour} {
		s := newScenario(t)
		s.second.loop.SetWallOffset(offset)
		s.cutPower(s.third)
		s.runFor(10 * time.Second)
		for _, m := range []*testMember{s.leader, s.second} {
			bounds, published, expected := m.node.peers.GetTimeBounds(), m.node.peers.GetPublishedTimeBounds(), s.leader.loop.GetWallTime()
			require.WithinDuration(t, expected.Add(min(offset, 0)), bounds.Earliest, time.Second)
			require.WithinDuration(t, expected.Add(min(offset, 0)), published.Earliest, time.Second)
			require.WithinDuration(t, expected.Add(max(offset, 0)), published.Latest, time.Second, "ages count from the later live clock")
			if m == s.second {
				expected = expected.Add(max(offset, 0))
			}
			require.WithinDuration(t, expected, bounds.Latest, time.Second)
		}
	}
}

func TestClockOfAStoppedNodeFormsNoMajorityWithAWrongOne(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-wrongClockOffset, wrongClockOffset} {
		s := newScenario(t)
		s.third.loop.SetWallOffset(offset)
		s.runFor(3 * time.Second)
		s.cutPower(s.third)
		s.runFor(3 * time.Second)
		s.second.loop.SetWallOffset(offset)
		s.runFor(3 * time.Second)
		bounds := s.leader.node.peers.GetTimeBounds()
		require.WithinRange(t, s.leader.loop.GetWallTime(), bounds.Earliest.Add(-time.Second), bounds.Latest.Add(time.Second))
	}
}
