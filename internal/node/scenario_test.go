package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/node/group"
)

// scenario scripts faults on a test cluster whose only data group has a replica on each node.
type scenario struct {
	*testCluster
	t *testing.T
	// The roles at the start.
	leader, second, third *testMember
}

func newScenario(t *testing.T) *scenario { return newScenarioOn(t, newTestCluster()) }

func newScenarioWithMemory(t *testing.T, memoryBytes int64) *scenario {
	c := newTestCluster()
	c.memoryBytes = memoryBytes
	return newScenarioOn(t, c)
}

func newScenarioOn(t *testing.T, c *testCluster) *scenario {
	s := &scenario{testCluster: c.initCluster(t), t: t}
	s.runFor(3 * time.Second)
	s.leader = s.findLeader()
	others := slices.DeleteFunc(slices.Clone(s.members), func(m *testMember) bool { return m == s.leader })
	s.second, s.third = others[0], others[1]
	return s
}

func (s *scenario) start(members ...*testMember) {
	for _, m := range members {
		require.NoError(s.t, m.open())
	}
}

func (s *scenario) cutPower(members ...*testMember) {
	for _, m := range members {
		m.loop.Kill()
		m.fs.PowerCycle()
		m.node, m.handler = nil, nil
	}
}

// runFor restarts the nodes that take a new incarnation, as the server does.
func (s *scenario) runFor(duration time.Duration) {
	for end := s.scheduler.Now() + duration; s.scheduler.Now() < end; s.scheduler.RunFor(5 * time.Millisecond) {
		for _, m := range s.members {
			if m.node != nil && m.node.err != nil {
				require.ErrorIs(s.t, m.node.err, ErrRestart)
				s.cutPower(m)
				s.start(m)
			}
		}
	}
}

func (s *scenario) waitUntil(description string, condition func() bool) {
	s.t.Helper()
	for deadline := s.scheduler.Now() + 3*time.Minute; !condition(); s.runFor(time.Millisecond) {
		require.Less(s.t, s.scheduler.Now(), deadline, "timeout while waiting until %s", description)
	}
}

func (s *scenario) awaitCall(start func(done func(error))) {
	s.t.Helper()
	var results []error
	start(func(err error) { results = append(results, err) })
	s.waitUntil("a call returns", func() bool { return len(results) > 0 })
	require.Len(s.t, results, 1)
	require.NoError(s.t, results[0])
}

// getGroup returns nil if the node is down or has no replica.
func (m *testMember) getGroup() *group.Group {
	if m.node == nil {
		return nil
	}
	return m.node.groups.FindGroup(testGroup)
}

func (s *scenario) findLeader() *testMember {
	for _, m := range s.members {
		if g := m.getGroup(); g != nil && g.IsEstablishedLeader() {
			return m
		}
	}
	return nil
}

func (s *scenario) appendKeys(keys ...string) {
	s.t.Helper()
	s.waitUntil("the group has a leader", func() bool { return s.findLeader() != nil })
	for _, key := range keys {
		s.awaitCall(func(done func(error)) {
			s.findLeader().node.Append(&AppendRequest{
				Group: testGroup, Batch: batch.Build([]batch.Record{{Key: []byte(key), Value: []byte(key)}}),
				Timeout: time.Minute, Done: func(result AppendResult) { done(result.Err) },
			})
		})
	}
}

func (s *scenario) requireNoLeaderFor(duration time.Duration) {
	s.t.Helper()
	for end := s.scheduler.Now() + duration; s.scheduler.Now() < end; s.runFor(time.Millisecond) {
		require.True(s.t, s.findLeader() == nil, "the group has a leader")
	}
}

// requireConvergence waits until all nodes are ready, and then requires that each holds exactly these values.
func (s *scenario) requireConvergence(values ...string) {
	s.t.Helper()
	s.runFor(2 * time.Second)
	s.waitUntil("all nodes are ready", func() bool {
		return !slices.ContainsFunc(s.members, func(m *testMember) bool { return !m.node.status.BuildReport(nil).IsReady })
	})
	for _, m := range s.members {
		// The first record, from startTestCluster, has no value.
		require.Equal(s.t, append([]string{""}, values...), readValues(s.t, m.node, Local, s.awaitCall), "node %d", m.id)
	}
}
