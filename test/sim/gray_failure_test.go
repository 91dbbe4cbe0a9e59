package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node"
)

const (
	grayLoadInterval  = 50 * time.Millisecond
	grayLatencyTarget = 50 * time.Millisecond
)

// grayFault degrades one server until the returned function is called.
type grayFault func(s *scenario, target *server, random *rand.Rand) (repair func())

// newStallFault pauses the process for minStall to maxStall, about once per period.
func newStallFault(minStall, maxStall, period time.Duration) grayFault {
	return func(s *scenario, target *server, random *rand.Rand) func() {
		isRepaired := false
		var scheduleStall func()
		scheduleStall = func() {
			s.scheduler.After(period*3/4+time.Duration(random.Int64N(int64(period/2))), func() {
				if !isRepaired {
					target.process.loop.Pause()
					s.scheduler.After(minStall+time.Duration(random.Int64N(int64(maxStall-minStall))), target.process.loop.Resume)
					scheduleStall()
				}
			})
		}
		scheduleStall()
		return func() { isRepaired = true }
	}
}

func newLossFault(rate float64) grayFault {
	return func(_ *scenario, target *server, _ *rand.Rand) func() {
		target.uplink.retransmissionRate = rate
		return func() { target.uplink.retransmissionRate = 0 }
	}
}

func newSlowDiskFault(delay time.Duration) grayFault {
	return func(_ *scenario, target *server, _ *rand.Rand) func() {
		target.extraDiskDelay = delay
		return func() { target.extraDiskDelay = 0 }
	}
}

var longStallFault = newStallFault(100*time.Millisecond, 350*time.Millisecond, 1500*time.Millisecond)

var grayFaults = map[string]struct {
	start         grayFault
	detectionTime time.Duration
}{
	"long stalls":     {longStallFault, 10 * time.Second},
	"short stalls":    {newStallFault(80*time.Millisecond, 120*time.Millisecond, time.Second), 10 * time.Second},
	"rare stalls":     {newStallFault(400*time.Millisecond, 550*time.Millisecond, 6*time.Second), 25 * time.Second},
	"CPU quota":       {newStallFault(50*time.Millisecond, 70*time.Millisecond, 150*time.Millisecond), 10 * time.Second},
	"1% packet loss":  {newLossFault(0.01), 20 * time.Second},
	"5% packet loss":  {newLossFault(0.05), 10 * time.Second},
	"disk with 60 ms": {newSlowDiskFault(60 * time.Millisecond), 10 * time.Second},
}

// runGrayScenario runs script on three servers that lead two loaded groups each.
func runGrayScenario(t *testing.T, script func(s *scenario, groups []ids.Group)) {
	t.Helper()
	runScenario(t, 3, 3, func(s *scenario) {
		s.execute(controller.Command{CreateTopic: &controller.CreateTopic{
			Name: "more", GroupCount: 5, ReplicaCount: 3, Config: map[string]string{"cleanup.policy": "delete"},
		}})
		s.scheduler.RunFor(5 * time.Second)
		groups := append([]ids.Group{dataGroup}, s.catalog.Topics["more"].Groups...)
		s.runGrayLoad(2*time.Second, groups)
		script(s, groups)
	})
}

// runGrayLoad returns the share of the appends that met the latency target.
func (s *scenario) runGrayLoad(duration time.Duration, groups []ids.Group) float64 {
	return s.runLoad(duration, grayLoadInterval, grayLatencyTarget, 10, groups...)
}

func countLedGroups(target *server, groups []ids.Group) (count int) {
	for _, id := range groups {
		if target.getReplica(id).IsEstablishedLeader() {
			count++
		}
	}
	return count
}

func (s *scenario) requireNoLeaderChange(groups []ids.Group) {
	s.t.Helper()
	for _, id := range groups {
		require.Empty(s.t, s.listChangeReasons(id), "group %d", id)
	}
}

func TestGrayFailureMovesEachGroupOnceAndRestoresTheTarget(t *testing.T) {
	t.Parallel()
	for name, fault := range grayFaults {
		for seed := range uint64(2) {
			t.Run(fmt.Sprintf("%s, seed %d", name, seed), func(t *testing.T) {
				t.Parallel()
				runGrayScenario(t, func(s *scenario, groups []ids.Group) {
					require.Positive(t, countLedGroups(s.leader, groups))
					defer fault.start(s, s.leader, rand.New(rand.NewPCG(seed, 0)))()
					s.runGrayLoad(fault.detectionTime, groups)
					require.Zero(t, countLedGroups(s.leader, groups))
					require.GreaterOrEqual(t, s.runGrayLoad(10*time.Second, groups), 0.99)
					for _, id := range groups {
						require.LessOrEqual(t, len(s.listChangeReasons(id)), 1, "group %d", id)
					}
				})
			})
		}
	}
}

func TestGrayFailureOfAllNodesMovesNoLeader(t *testing.T) {
	t.Parallel()
	for name, fault := range grayFaults {
		for seed := range uint64(2) {
			t.Run(fmt.Sprintf("%s, seed %d", name, seed), func(t *testing.T) {
				t.Parallel()
				runGrayScenario(t, func(s *scenario, groups []ids.Group) {
					s.scheduler.RunFor(time.Duration(seed) * time.Second / 2)
					for index, target := range s.servers {
						defer fault.start(s, target, rand.New(rand.NewPCG(seed+1, uint64(index))))()
					}
					s.runGrayLoad(40*time.Second, groups)
					s.requireNoLeaderChange(groups)
				})
			})
		}
	}
}

func TestTwoStallsMoveNoLeader(t *testing.T) {
	t.Parallel()
	runGrayScenario(t, func(s *scenario, groups []ids.Group) {
		for range 2 {
			s.leader.process.loop.Pause()
			s.scheduler.After(500*time.Millisecond, s.leader.process.loop.Resume)
			s.runGrayLoad(4*time.Second, groups)
		}
		s.requireNoLeaderChange(groups)
	})
}

func TestUnfitNodeLeadsAgainOnlyAfterAStableMinute(t *testing.T) {
	t.Parallel()
	runGrayScenario(t, func(s *scenario, groups []ids.Group) {
		repair := longStallFault(s, s.leader, rand.New(rand.NewPCG(1, 0)))
		s.runGrayLoad(10*time.Second, groups)
		requireNoGroupFor := func(duration time.Duration) {
			for range duration / time.Second {
				s.scheduler.RunFor(time.Second)
				require.Zero(t, countLedGroups(s.leader, groups))
			}
		}
		requireNoGroupFor(2 * time.Minute) // without groups and without appends
		repair()
		requireNoGroupFor(58 * time.Second)
		s.waitUntil("balancing", 20*time.Second, func() bool { return countLedGroups(s.leader, groups) > 0 })
	})
}

func TestStarvedNodeAsksClientsToLeaveWhateverTheReasonOfItsTransfers(t *testing.T) {
	t.Parallel()
	runGrayScenario(t, func(s *scenario, groups []ids.Group) {
		defer newStallFault(80*time.Millisecond, 85*time.Millisecond, 120*time.Millisecond)(s, s.leader, rand.New(rand.NewPCG(1, 0)))()
		s.runGrayLoad(6*time.Second, groups)
		require.Equal(t, []string{leadership.ReasonOverload}, s.listChangeReasons(dataGroup))
		require.True(t, s.leader.process.node.HasLeftAsUnfit())
		require.False(t, s.followers[0].process.node.HasLeftAsUnfit())
	})
}

func TestUnfitFollowerLeavesReadsToTheLeader(t *testing.T) {
	t.Parallel()
	runGrayScenario(t, func(s *scenario, groups []ids.Group) {
		unfit := s.followers[0]
		repair := longStallFault(s, unfit, rand.New(rand.NewPCG(1, 0)))
		s.runGrayLoad(10*time.Second, groups)
		repair()
		s.scheduler.RunFor(time.Second)
		require.ErrorIs(t, s.readGroup(unfit, dataGroup, 0, node.LeaderOrFollower).Err, node.ErrNotLeader)
		require.Equal(t, []ids.Node{unfit.config.ID}, s.readGroup(s.leader, dataGroup, 0, node.LeaderOrFollower).LaggingNodes)
		s.scheduler.RunFor(12 * time.Second)
		require.NoError(t, s.readGroup(unfit, dataGroup, 0, node.LeaderOrFollower).Err)
	})
}

func TestNodeThatStallsAfterReceivingAGroupKeepsItForTheMinute(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.transferLeader(s.followers[0])
		defer longStallFault(s, s.followers[0], rand.New(rand.NewPCG(1, 0)))()
		s.runGrayLoad(58*time.Second, []ids.Group{dataGroup})
		require.Equal(t, []string{leadership.ReasonOperator}, s.listChangeReasons(dataGroup))
		s.runGrayLoad(3*time.Second, []ids.Group{dataGroup})
		require.Equal(t, []string{leadership.ReasonOperator, leadership.ReasonLatency}, s.listChangeReasons(dataGroup))
	})
}

func TestUnfitNodesDoNotPassGroupsAmongThemselves(t *testing.T) {
	t.Parallel()
	runGrayScenario(t, func(s *scenario, groups []ids.Group) {
		unfit := []*server{s.leader, s.followers[0]}
		defer longStallFault(s, unfit[0], rand.New(rand.NewPCG(1, 0)))()
		defer newStallFault(60*time.Millisecond, 80*time.Millisecond, time.Second)(s, unfit[1], rand.New(rand.NewPCG(2, 0)))()
		s.runGrayLoad(30*time.Second, groups)
		for _, id := range groups {
			hasMoved := len(s.listChangeReasons(id)) > 0
			isOnUnfitNode := slices.ContainsFunc(unfit, func(candidate *server) bool { return candidate.getReplica(id).IsEstablishedLeader() })
			require.False(t, hasMoved && isOnUnfitNode, "group %d", id)
		}
	})
}

func TestLeadersMoveToTheRackOfTheirTopicAndStay(t *testing.T) {
	t.Parallel()
	runGrayScenario(t, func(s *scenario, groups []ids.Group) {
		preferred := s.followers[0]
		s.execute(controller.Command{AlterTopic: &controller.AlterTopic{
			Name: "more", SetConfig: map[string]string{controller.LeaderRackSetting: preferred.config.Rack},
		}})
		for range 3 {
			s.scheduler.RunFor(50 * time.Second)
			require.Equal(t, 5, countLedGroups(preferred, groups[1:]))
		}
	})
}
