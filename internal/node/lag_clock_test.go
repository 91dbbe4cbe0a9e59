package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCompactionLagsHoldWhileTheOnlyLivePeersClockIsWrong(t *testing.T) {
	t.Parallel()
	for name, offset := range map[string]time.Duration{"fast": wrongClockOffset, "slow": -wrongClockOffset} {
		for _, minLag := range []string{"0", "20000"} {
			t.Run(name+" with min.compaction.lag.ms="+minLag, func(t *testing.T) {
				s := newScenario(t)
				require.NoError(t, s.alterTopicSetting("max.compaction.lag.ms", "40000"))
				require.NoError(t, s.alterTopicSetting("min.compaction.lag.ms", minLag))
				s.cutPower(s.third)
				s.second.loop.SetWallOffset(offset)
				s.runFor(3 * time.Second)
				requireValues := func(expected ...string) {
					for _, m := range []*testMember{s.leader, s.second} {
						require.Equal(t, expected, readValues(t, m.node, Local, s.awaitCall), "node %d", m.id)
					}
				}
				s.appendKeys("a", "a")
				s.runFor(19 * time.Second)
				if minLag != "0" {
					requireValues("", "a", "a")
				}
				s.runFor(21 * time.Second)
				requireValues("", "a")
			})
		}
	}
}

func TestMinimumLagStopsNoCompactionWhileTheOnlyLivePeersClockIsSlow(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	require.NoError(t, s.alterTopicSetting("min.compaction.lag.ms", "20000"))
	s.cutPower(s.third)
	s.second.loop.SetWallOffset(-wrongClockOffset)
	s.runFor(3 * time.Second)
	s.appendKeys("a", "a")
	s.runFor(23 * time.Second)
	s.appendKeys("a")
	s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
	require.EqualValues(t, 3, s.leader.getGroup().GetState().CompactionPoint)
}
