package node

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/loop"
	"pacelog/internal/storage/vfs/memfs"
)

// newScenarioWithARackDown has six nodes in three racks. Nodes 3 and 6 are down, so each commit needs both live replicas.
func newScenarioWithARackDown(t *testing.T, groupCount int) (*scenario, []ids.Group) {
	c := newTestCluster()
	c.memoryBytes = 512 << 20
	for id := ids.Node(4); id <= 6; id++ {
		c.members = append(c.members, &testMember{cluster: c, id: id, fs: memfs.New(1)})
	}
	for index, m := range c.members {
		m.rack = fmt.Sprint("rack-", index%3)
	}
	c.wrapLoop = func(m *testMember) loop.Loop { return m.newTimedDiskLoop(200<<20, time.Millisecond) }
	s := &scenario{testCluster: c.initCluster(t), t: t, leader: c.members[0]}
	s.waitUntil("all nodes are ready", func() bool {
		return !slices.ContainsFunc(s.members, func(m *testMember) bool { return !m.node.status.BuildReport(nil).IsReady })
	})
	s.runFor(3 * time.Second)
	groups := s.createTopicWithConfig("spread", groupCount, nil)
	s.cutPower(s.members[2], s.members[5])
	s.runFor(5 * time.Second)
	return s, groups
}

// measureAppends sends an append of 4 kB to a random group in each interval for duration, and returns their latencies in
// ascending order. One that is unacknowledged a second after the end counts as time.Hour.
func (s *scenario) measureAppends(groups []ids.Group, interval, duration time.Duration) (latencies []time.Duration) {
	random := rand.New(rand.NewPCG(1, 2))
	for index := range int(duration / interval) {
		latencies = append(latencies, time.Hour)
		s.scheduler.After(time.Duration(index)*interval, func() {
			start, data := s.scheduler.Now(), batch.Build([]batch.Record{{Value: make([]byte, 4000)}})
			s.appendUntil(start+time.Minute, groups[random.IntN(len(groups))], data, func(err error) {
				if err == nil {
					latencies[index] = s.scheduler.Now() - start
				}
			})
		})
	}
	s.runFor(duration + time.Second)
	return slices.Sorted(slices.Values(latencies))
}

// The leader's own loop has no delay that would widen its window, and its base latency is that of the faster follower.
func TestDelaysOfARequiredFollowerDoNotThrottleGoodput(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, seconds = 20e6, 6
	s, groups := newScenarioWithARackDown(t, 120)
	groups = slices.DeleteFunc(groups, func(id ids.Group) bool { return s.leader.node.GetGroupView(id).Leader != s.leader.id })
	random := rand.New(rand.NewPCG(1, 2))
	s.members[1].loop.GetBatchDelay = func() time.Duration { return time.Duration(random.ExpFloat64() * float64(6*time.Millisecond)) }
	s.members[4].loop.GetBatchDelay = func() time.Duration { return time.Duration(random.ExpFloat64() * float64(50*time.Millisecond)) }
	load := s.startOpenLoop(&openLoop{
		groups: groups, bytesPerSecond: bytesPerSecond, batchBytes: 16_000, randomBytes: 2666, maxPendingBytes: 12 << 20, timeout: time.Minute,
	})
	s.runFor(seconds * time.Second)
	require.Greater(t, load.acknowledgedBytes, int(0.9*bytesPerSecond*seconds))
}

// checkGroupsWithoutNode offers 8 MB/s each to the groups with and without a replica on slow, and checks the p99 of the latter.
func (s *scenario) checkGroupsWithoutNode(groups []ids.Group, slow *testMember) error {
	const latencyTarget = 50 * time.Millisecond
	groupsByHasReplica := map[bool][]ids.Group{}
	for _, id := range groups {
		hasReplica := slow.node.groups.FindGroup(id) != nil
		groupsByHasReplica[hasReplica] = append(groupsByHasReplica[hasReplica], id)
	}
	s.startOpenLoop(&openLoop{
		groups: groupsByHasReplica[true], bytesPerSecond: 8e6, batchBytes: 4000, randomBytes: 4000, maxPendingBytes: 12 << 20, timeout: time.Minute,
	})
	latencies := s.measureAppends(groupsByHasReplica[false], time.Millisecond/2, 6*time.Second)
	if p99 := latencies[len(latencies)*99/100]; p99 > latencyTarget {
		return fmt.Errorf("groups without node %d miss the latency target of %v: p99 is %v", slow.id, latencyTarget, p99)
	}
	return nil
}

func TestStarvedFollowerDelaysNoOtherGroup(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("sends 100 MB through six nodes")
	}
	s, groups := newScenarioWithARackDown(t, 240)
	slow, random := s.members[4], rand.New(rand.NewPCG(1, 2))
	slow.loop.GetBatchDelay = func() time.Duration { return time.Duration((1 + random.ExpFloat64()) * float64(75*time.Millisecond)) }
	require.NoError(t, s.checkGroupsWithoutNode(groups, slow))
}

func TestFollowerWithASaturatedDiskDelaysNoOtherGroup(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("sends 70 MB through six nodes")
	}
	s, groups := newScenarioWithARackDown(t, 48)
	slow := s.members[4]
	slow.emulateDisk(1<<20, time.Millisecond)
	require.NoError(t, s.checkGroupsWithoutNode(groups, slow))
}
