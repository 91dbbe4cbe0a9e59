package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/leadership"
)

func TestBriefDiskOverloadsOfEachNodeInTurnMoveNoLeader(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{1500 * time.Millisecond, 2500 * time.Millisecond} {
		runGrayScenario(t, func(s *scenario, groups []ids.Group) {
			for _, target := range s.servers {
				repair := newSlowDiskFault(120*time.Millisecond)(s, target, nil)
				s.runGrayLoad(duration, groups)
				repair()
				s.runGrayLoad(8*time.Second, groups)
			}
			s.requireNoLeaderChange(groups)
		})
	}
}

func TestStallingNodeGivesItsGroupsToBusySuccessors(t *testing.T) {
	t.Parallel()
	runGrayScenario(t, func(s *scenario, groups []ids.Group) {
		// These pauses leave no node with headroom, but are too short for an append to miss the target.
		for index, target := range s.followers {
			defer newStallFault(18*time.Millisecond, 24*time.Millisecond, 40*time.Millisecond)(s, target, rand.New(rand.NewPCG(2, uint64(index))))()
		}
		s.runGrayLoad(3*time.Second, groups)
		defer longStallFault(s, s.leader, rand.New(rand.NewPCG(1, 0)))()
		s.runGrayLoad(10*time.Second, groups)
		require.Zero(t, countLedGroups(s.leader, groups))
	})
}

func TestLastingDiskOverloadMovesTheGroupsWithinFiveSeconds(t *testing.T) {
	t.Parallel()
	for _, phase := range []time.Duration{0, 250 * time.Millisecond, 500 * time.Millisecond, 750 * time.Millisecond} {
		runGrayScenario(t, func(s *scenario, groups []ids.Group) {
			s.runGrayLoad(phase, groups)
			defer newSlowDiskFault(120*time.Millisecond)(s, s.leader, nil)()
			s.runGrayLoad(5*time.Second, groups)
			require.Zero(t, countLedGroups(s.leader, groups))
			require.Equal(t, []string{leadership.ReasonOverload}, s.listChangeReasons(dataGroup))
		})
	}
}
