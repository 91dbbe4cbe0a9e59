package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

// runSeededGrayScenarios runs script for seedCount seeds, or as many as PACELOG_FLAPPING_SEEDS names.
func runSeededGrayScenarios(t *testing.T, seedCount int, script func(s *scenario, groups []ids.Group, random *rand.Rand)) {
	t.Helper()
	if count, err := strconv.Atoi(os.Getenv("PACELOG_FLAPPING_SEEDS")); err == nil {
		seedCount = count
	}
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runGrayScenario(t, func(s *scenario, groups []ids.Group) { script(s, groups, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func drawLogUniform(random *rand.Rand, low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), random.Float64()))
}

func (s *scenario) requireMaxChangeCount(maxCount int, groups []ids.Group) {
	s.t.Helper()
	for _, id := range groups {
		require.LessOrEqual(s.t, len(s.listChangeReasons(id)), maxCount, "group %d", id)
	}
}

func TestEquallyOverloadedDisksWithUnevenDelaysMoveNoLeader(t *testing.T) {
	t.Parallel()
	runSeededGrayScenarios(t, 2, func(s *scenario, groups []ids.Group, random *rand.Rand) {
		for round := range 15 {
			for _, target := range s.servers {
				if target.extraDiskDelay = 100 * time.Millisecond; round > 0 {
					target.extraDiskDelay = drawLogUniform(random, 40*time.Millisecond, 1500*time.Millisecond)
				}
			}
			s.runLoad(2*time.Second, 25*time.Millisecond, 0, 4000, groups...)
		}
		for _, repaired := range s.servers {
			repaired.extraDiskDelay = 0
		}
		s.requireNoLeaderChange(groups)
	})
}

func TestEquallyOverloadedProcessorsWithUnevenStallsMoveNoLeader(t *testing.T) {
	t.Parallel()
	runSeededGrayScenarios(t, 2, func(s *scenario, groups []ids.Group, random *rand.Rand) {
		for range 15 {
			var repairs []func()
			for _, target := range s.servers {
				stall := drawLogUniform(random, 20*time.Millisecond, 120*time.Millisecond)
				repairs = append(repairs, newStallFault(stall*3/4, stall, stall*3/2)(s, target, random))
			}
			s.runLoad(2*time.Second, 25*time.Millisecond, 0, 4000, groups...)
			for _, repair := range repairs {
				repair()
			}
		}
		s.requireNoLeaderChange(groups)
	})
}

func TestNodesThatStallInTurnPassNoGroupAround(t *testing.T) {
	t.Parallel()
	runSeededGrayScenarios(t, 1, func(s *scenario, groups []ids.Group, random *rand.Rand) {
		for turn := range 12 {
			repair := longStallFault(s, s.servers[turn%len(s.servers)], random)
			s.runLoad(15*time.Second, 200*time.Millisecond, 0, 10, groups...)
			repair()
		}
		s.requireMaxChangeCount(2, groups)
	})
}

func TestSuccessorThatStallsUnderTheLoadKeepsItsShare(t *testing.T) {
	t.Parallel()
	runSeededGrayScenarios(t, 1, func(s *scenario, groups []ids.Group, random *rand.Rand) {
		repair := longStallFault(s, s.leader, random)
		s.runGrayLoad(10*time.Second, groups)
		repair()
		// From here on, a node stalls while it leads more than a third of the groups.
		for range 200 {
			for _, target := range s.servers {
				if countLedGroups(target, groups) > len(groups)/len(s.servers) {
					s.scheduler.After(drawLogUniform(random, time.Millisecond, 500*time.Millisecond), func() {
						target.process.loop.Pause()
						s.scheduler.After(150*time.Millisecond, target.process.loop.Resume)
					})
				}
			}
			s.runLoad(time.Second, 200*time.Millisecond, 0, 10, groups...)
		}
		for _, target := range s.servers {
			require.Equal(s.t, len(groups)/len(s.servers), countLedGroups(target, groups))
		}
		s.requireMaxChangeCount(2, groups)
	})
}
