package node

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
)

// checkErasureAcrossLeaderChanges replaces a value while the only live follower's clock is ahead by clockOffset, and
// corrects that clock. It calls changeLeader twice before max.compaction.lag.ms ends.
func checkErasureAcrossLeaderChanges(t *testing.T, clockOffset time.Duration, changeLeader func(s *scenario, next *testMember)) error {
	const maxLag = time.Minute
	s := newScenario(t)
	require.NoError(t, s.alterTopicSetting("max.compaction.lag.ms", fmt.Sprint(maxLag.Milliseconds())))
	s.cutPower(s.third)
	s.second.loop.SetWallOffset(clockOffset)
	s.runFor(3 * time.Second)
	s.appendKeys("a", "a")
	deadline := s.scheduler.Now() + maxLag
	s.second.loop.SetWallOffset(0)
	s.start(s.third)
	for _, next := range []*testMember{s.second, s.third} {
		s.runFor(maxLag / 3)
		changeLeader(s, next)
		s.waitUntil("the group has a leader", func() bool { return s.findLeader() != nil })
	}
	require.Less(t, s.scheduler.Now(), deadline)
	s.runFor(deadline - s.scheduler.Now())
	isErased := slices.Equal([]string{"", "a"}, readValues(t, s.findLeader().node, Linearizable, s.awaitCall))
	s.runFor(maxLag)
	s.requireConvergence("a")
	if !isErased {
		return errors.New("the replaced value is served after max.compaction.lag.ms")
	}
	return nil
}

func TestLeaderChangeKeepsTheErasureDeadlineOfAFutureAppendTime(t *testing.T) {
	for name, changeLeader := range map[string]func(*scenario, *testMember){
		"transfer": func(s *scenario, next *testMember) {
			s.awaitCall(func(done func(error)) { s.findLeader().node.TransferLeader(testGroup, next.id, true, done) })
		},
		"restart": func(s *scenario, _ *testMember) {
			leader := s.findLeader()
			s.cutPower(leader)
			s.start(leader)
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, checkErasureAcrossLeaderChanges(t, 0, changeLeader), "with correct clocks")
			expectedtest.RequireFailure(t, checkErasureAcrossLeaderChanges(t, wrongClockOffset, changeLeader), "served after max.compaction.lag.ms")
		})
	}
}
