package node

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/leadership"
	"pacelog/internal/node/admission"
	"pacelog/internal/node/process"
)

// addGroups creates a topic and moves its groups to leader, which must then keep them for a minute.
func (s *scenario) addGroups(leader *testMember, name string, count int) (groups []ids.Group) {
	topic := &controller.CreateTopic{Name: name, GroupCount: count, ReplicaCount: 3, Config: map[string]string{controller.CleanupPolicySetting: "delete"}}
	s.awaitCall(func(done func(error)) {
		leader.node.Execute(controller.Command{CreateTopic: topic}, time.Minute, done)
	})
	s.runFor(2 * time.Second)
	groups = leader.node.GetCatalog().Topics[name].Groups
	for _, id := range groups {
		for _, target := range []ids.Node{leader.id%3 + 1, leader.id} {
			source := s.members[leader.node.GetGroupView(id).Leader-1].node
			s.awaitCall(func(done func(error)) { source.TransferLeader(id, target, true, done) })
			s.runFor(time.Second)
		}
	}
	return groups
}

// loadCounts counts the outcomes of the appends to one group.
type loadCounts struct{ acknowledgedCount, failedCount int }

// startLoad appends valueBytes every interval.
func (m *testMember) startLoad(id ids.Group, valueBytes int, interval time.Duration) *loadCounts {
	l := &loadCounts{}
	var send func()
	send = func() {
		m.node.Append(&AppendRequest{
			Group: id, Batch: batch.Build([]batch.Record{{Value: make([]byte, valueBytes)}}), Timeout: 5 * time.Second,
			Done: func(result AppendResult) {
				if result.Err == nil {
					l.acknowledgedCount++
				} else {
					l.failedCount++
				}
			},
		})
		m.loop.After(interval, send)
	}
	send()
	return l
}

func (s *scenario) setMemoryLimit(memoryBytes int64) {
	for _, m := range s.members {
		m.node.process.Limits = process.NewLimits(memoryBytes)
	}
}

func TestSlowLeaderServesItsGroupsWhileItMustKeepThem(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.setMemoryLimit(16 << 20)
	led, followed := s.addGroups(s.leader, "led", 1)[0], s.addGroups(s.second, "followed", 1)[0]
	ledLoad, followedLoad := s.leader.startLoad(led, 1000, 20*time.Millisecond), s.second.startLoad(followed, 10_000, 20*time.Millisecond)
	s.runFor(2 * time.Second)
	s.leader.emulateDisk(250_000, 0)
	s.runFor(5 * time.Second)
	for range 300 {
		s.runFor(50 * time.Millisecond)
		require.Less(t, s.leader.node.wal.GetWritingBytes(), 125_000, "a write takes under half of stallTimeout")
	}
	require.Equal(t, s.leader.id, s.second.node.GetGroupView(led).Leader)
	require.Zero(t, ledLoad.failedCount)
	require.Zero(t, followedLoad.failedCount)
	require.Greater(t, ledLoad.acknowledgedCount, 1090)

	// Without a majority of faster nodes, the other group needs this disk too.
	s.cutPower(s.third)
	s.runFor(2 * time.Second)
	require.False(t, s.leader.node.health.PrefersLedGroups())
}

func TestOneSlowPeerAddsNoBacklog(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	slow := s.leader.node.peers.EnsurePeer(s.second.id)
	slow.Health = leadership.Health{Pressure: 1, IsOverloaded: true, BytesPerSecond: 1e6}
	require.InDelta(t, admission.MaxPressureSpread, s.leader.node.admission.GetSharedBacklog(), 0)
	s.leader.node.peers.EnsurePeer(s.third.id).Health = slow.Health
	require.InDelta(t, 1, s.leader.node.admission.GetSharedBacklog(), 0)
}

func TestGroupsTakeTurnsInTheWindowOfHeavyAppends(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.setMemoryLimit(512 << 20)
	groups := s.addGroups(s.leader, "bulk", 4)
	s.leader.startLoad(groups[0], 100, 10*time.Millisecond)
	s.runFor(time.Second)
	for _, m := range s.members {
		m.emulateDisk(10e6, 0)
	}
	var loads []*loadCounts
	for _, id := range groups[1:] {
		loads = append(loads, s.leader.startLoad(id, 300_000, 25*time.Millisecond))
	}
	s.runFor(600 * time.Millisecond)
	for _, l := range loads {
		require.Greater(t, l.acknowledgedCount, 3)
		require.InDelta(t, loads[0].acknowledgedCount, l.acknowledgedCount, 1)
	}
}

func TestStarvedHostChangesNoLeader(t *testing.T) {
	t.Parallel()
	s, random := newScenario(t), rand.New(rand.NewPCG(1, 0))
	term, start := s.leader.getGroup().GetTerm(), s.scheduler.Now()
	for _, m := range s.members {
		// Every fifth turn waits for a processor for up to 1.5 s, after a rise of 3 s.
		m.loop.GetBatchDelay = func() time.Duration {
			if random.IntN(5) > 0 {
				return 0
			}
			return time.Duration(random.Int64N(1 + int64(min(s.scheduler.Now()-start, 3*time.Second)/2)))
		}
	}
	s.runFor(2 * time.Minute)
	for _, m := range s.members {
		m.loop.GetBatchDelay = nil
		require.Equal(t, term, m.getGroup().GetTerm())
	}

	s.runFor(10 * time.Second)
	s.cutPower(s.leader)
	s.runFor(time.Second)
	require.True(t, s.findLeader() != nil, "the usual timeout applies again")
}
