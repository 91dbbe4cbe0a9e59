package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
)

func TestStallOfAllDisksMovesNoLeader(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{1500 * time.Millisecond, 8 * time.Second} {
		runScenario(t, 3, 3, func(s *scenario) {
			var resumes []func()
			for _, stalled := range append(s.followers, s.leader) {
				resumes = append(resumes, stalled.suspendDisk())
			}
			s.loadCurrentLeader(duration, 100*time.Millisecond, 10)
			for _, resume := range resumes {
				resume()
				s.scheduler.RunFor(150 * time.Millisecond)
			}
			s.loadCurrentLeader(5*time.Second, 100*time.Millisecond, 10)
			require.Empty(t, s.listChangeReasons(dataGroup), "stall of %v", duration)
		})
	}
}

func TestOnlyAHungWriteChangesTheLeaderAgainWithinAMinute(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.transferLeader(s.followers[0])
		resume := s.followers[0].suspendDisk()
		require.InDelta(t, 1, s.runLoad(3*time.Second, 100*time.Millisecond, 50*time.Millisecond, 10, dataGroup), 0)
		require.Equal(t, []string{leadership.ReasonOperator}, s.listChangeReasons(dataGroup))
		s.scheduler.RunFor(3 * time.Second)
		require.Equal(t, []string{leadership.ReasonOperator, leadership.ReasonDisk}, s.listChangeReasons(dataGroup))
		resume()
	})
}

func TestSlowDisksElectALeaderInOneTerm(t *testing.T) {
	t.Parallel()
	runScenario(t, 5, 5, func(s *scenario) {
		for _, slow := range s.servers {
			slow.extraDiskDelay = 700 * time.Millisecond
		}
		for range 5 {
			s.loadCurrentLeader(20*time.Second, 100*time.Millisecond, 10)
			lost := s.awaitLeader()
			term := lost.getReplica(dataGroup).GetTerm()
			reconnect := s.isolateServers(lost)
			s.scheduler.RunFor(15 * time.Second)
			require.Equal(t, term+1, s.awaitLeader().getReplica(dataGroup).GetTerm())
			reconnect()
		}
		for _, repaired := range s.servers {
			repaired.extraDiskDelay = 0
		}
	})
}

func TestOverloadedLeaderSurvivesAPauseAndIsReplacedOnceKilled(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		for _, slow := range s.servers {
			slow.extraDiskDelay = 400 * time.Millisecond
		}
		s.loadCurrentLeader(5*time.Second, 5*time.Millisecond, 2000)
		s.leader.process.loop.Pause()
		s.scheduler.RunFor(2 * time.Second)
		s.leader.process.loop.Resume()
		s.loadCurrentLeader(10*time.Second, 5*time.Millisecond, 2000)
		require.Empty(t, s.listChangeReasons(dataGroup))
		s.leader.kill()
		s.scheduler.RunFor(100 * time.Millisecond)
		require.Equal(t, ids.NoNode, s.followers[0].getReplica(dataGroup).GetLeader())
		for _, repaired := range s.servers {
			repaired.extraDiskDelay = 0
		}
		s.leader.start()
	})
}

func TestTransfersToADistantFollowerDoNotRepeat(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		distant := s.followers[0]
		s.execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: "more", GroupCount: 5, ReplicaCount: 3}})
		s.scheduler.RunFor(5 * time.Second)
		groups := append([]ids.Group{dataGroup}, s.catalog.Topics["more"].Groups...)
		distant.kill()
		s.scheduler.RunFor(time.Second)
		distant.start()
		s.scheduler.RunFor(50 * time.Second)
		distant.extraNetworkDelay = 280 * time.Millisecond
		var heldTime time.Duration
		const interval = 50 * time.Millisecond
		for range 90 * time.Second / interval {
			s.runLoad(interval, interval, 0, 10, groups...)
			for _, member := range s.servers {
				for _, id := range groups {
					if r := member.getReplica(id); r.GetRole() == raft.Leader && !r.CanPropose() {
						heldTime += interval
					}
				}
			}
		}
		require.Zero(t, heldTime)
		isLeader := func(id ids.Group) bool { return distant.getReplica(id).GetRole() == raft.Leader }
		require.False(t, slices.ContainsFunc(groups, isLeader))
		distant.extraNetworkDelay = 0
		s.waitUntil("balancing to the follower once it is near", 2*time.Minute, func() bool { return slices.ContainsFunc(groups, isLeader) })
	})
}

func TestLoadAndSlowDisksKeepTheOneMinuteRule(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			p := drawProfile(random)
			p.initialClusterVersion = 0 // the restarts of an upgrade would explain every change
			p.faults = []action{{slowDiskFault, (*cluster).slowDisk}}
			p.operations = []action{
				{"burst", (*cluster).startBurst}, {"overload", (*cluster).startOverload}, {"transfer leader", (*cluster).transferLeader},
			}
			var trace bytes.Buffer
			c := newCluster(random, p, &trace)
			if violation := c.catchViolation(c.runRandomScenario); violation != nil {
				t.Errorf("%v\n%s", violation, &trace)
			}
		})
	}
}

// queueOnSlowLinks returns groups whose entries wait for seconds on every link.
func (s *scenario) queueOnSlowLinks(memoryBytes, linkRate int64, valueBytes int) []ids.Group {
	s.profile.memoryBytes = memoryBytes
	for _, restarted := range s.servers {
		restarted.kill()
		restarted.config.MemoryLimitBytes = s.profile.memoryBytes
		restarted.start()
	}
	s.scheduler.RunFor(5 * time.Second)
	s.leader = s.awaitLeader()
	s.followers = slices.DeleteFunc(slices.Clone(s.servers), func(member *server) bool { return member == s.leader })
	s.execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: "more", GroupCount: 30, ReplicaCount: 3}})
	s.scheduler.RunFor(5 * time.Second)
	groups := s.catalog.Topics["more"].Groups
	for _, degraded := range s.servers {
		degraded.uplink = uplink{bytesPerSecond: linkRate, hasDeepQueue: true}
	}
	s.runLoad(10*time.Second, time.Second, 0, valueBytes, groups...)
	return groups
}

func TestDeepQueueOnSlowLinksChangesNoLeader(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		groups := s.queueOnSlowLinks(16<<20, 200e3, 100_000)
		s.scheduler.RunFor(30 * time.Second)
		for _, id := range groups {
			require.EqualValues(t, 1, s.leader.getReplica(id).GetTerm(), "group %d", id)
		}
		for _, repaired := range s.servers {
			repaired.uplink = uplink{}
		}
	})
}

func TestVotersLearnTheWinnerDespiteADeepQueue(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.queueOnSlowLinks(16<<20, 200e3, 100_000)
		s.leader.kill()
		s.scheduler.RunFor(time.Second)
		for _, follower := range s.followers {
			require.NotEqual(t, ids.NoNode, follower.getReplica(dataGroup).GetLeader(), "node %d", follower.config.ID)
		}
		for _, repaired := range s.servers {
			repaired.uplink = uplink{}
		}
		s.leader.start()
	})
}

func TestHungLeaderBehindABrokenLinkYieldsWithinItsMinute(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		hung := s.followers[0]
		s.transferLeader(hung)
		defer s.breakLinks(hung, s.followers[1])()
		s.scheduler.RunFor(3 * time.Second)
		defer hung.suspendDisk()()
		s.loadCurrentLeader(3*time.Second, 100*time.Millisecond, 10)
		require.Equal(t, []string{leadership.ReasonOperator, leadership.ReasonDisk}, s.listChangeReasons(dataGroup))
	})
}

func TestLinkThatTakesSecondsPerFrameChangesNoLeader(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		groups := s.queueOnSlowLinks(16<<20, 40e3, 24_000)
		s.scheduler.RunFor(30 * time.Second)
		for _, id := range groups {
			require.EqualValues(t, 1, s.leader.getReplica(id).GetTerm(), "group %d", id)
		}
		for _, repaired := range s.servers {
			repaired.uplink = uplink{}
		}
	})
}

// The followers lead no group that sends on the lane, so only their own probes can measure it.
func TestOneBatchThatTakesSecondsChangesNoLeader(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		term := s.leader.getReplica(dataGroup).GetTerm()
		for _, degraded := range s.servers {
			degraded.uplink = uplink{bytesPerSecond: 12e3, hasDeepQueue: true}
		}
		s.runLoad(time.Second, time.Second, 0, 100_000, dataGroup)
		s.scheduler.RunFor(30 * time.Second)
		require.Equal(t, term, s.leader.getReplica(dataGroup).GetTerm())
		for _, repaired := range s.servers {
			repaired.uplink = uplink{}
		}
	})
}

func TestLeaderWhoseLiveLaneDeliversNothingIsReplaced(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hasAppends bool
		timeout    time.Duration
	}{"idle": {false, 21 * time.Second}, "with appends": {true, 0}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 3, func(s *scenario) {
				s.network.shouldDrop = func(path route, lane transport.Lane) bool {
					return lane == transport.Live && (path.from == s.leader.config.ID || path.to == s.leader.config.ID)
				}
				if test.hasAppends {
					s.runLoad(3*time.Second, 100*time.Millisecond, 0, 10, dataGroup)
				}
				s.scheduler.RunFor(test.timeout)
				require.True(t, slices.ContainsFunc(s.followers, s.isLeader))
				s.network.shouldDrop = nil
			})
		})
	}
}
