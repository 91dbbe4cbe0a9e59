package node

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// testConnection sends incompressible batches to one group, and does not retry.
type testConnection struct {
	Stream
	member     *testMember
	group      ids.Group
	valueBytes int
	timeout    time.Duration
	random     *rand.ChaCha8

	isStopped    bool
	latencies    []time.Duration
	offsets      []int64
	refusalCount int
}

func (m *testMember) connectTo(id ids.Group, valueBytes int) *testConnection {
	m.cluster.openCount++
	random := rand.NewChaCha8([32]byte{byte(m.cluster.openCount), byte(m.cluster.openCount >> 8)})
	return &testConnection{member: m, group: id, valueBytes: valueBytes, timeout: 10 * time.Second, random: random}
}

func (c *testConnection) sendBatch(done func()) {
	value, scheduler := make([]byte, c.valueBytes), c.member.cluster.scheduler
	_, _ = c.random.Read(value) // never fails
	startTime := scheduler.Now()
	c.member.node.Append(&AppendRequest{
		Group: c.group, Batch: batch.Build([]batch.Record{{Value: value}}), Stream: &c.Stream, Timeout: c.timeout,
		Done: func(result AppendResult) {
			if result.Err != nil {
				c.refusalCount++
			} else {
				c.latencies, c.offsets = append(c.latencies, scheduler.Now()-startTime), append(c.offsets, result.BaseOffset)
			}
			done()
		},
	})
}

func (c *testConnection) keepInFlight(batchCount int) *testConnection {
	for range batchCount {
		c.sendBatch(func() {
			if !c.isStopped {
				c.keepInFlight(1)
			}
		})
	}
	return c
}

func (c *testConnection) sendEvery(interval time.Duration) *testConnection {
	c.sendBatch(func() {})
	c.member.loop.After(interval, func() { c.sendEvery(interval) })
	return c
}

func (c *testConnection) getAcknowledgedBytes() int { return len(c.latencies) * c.valueBytes }

func (c *testConnection) takeP99() time.Duration {
	sorted := slices.Sorted(slices.Values(c.latencies))
	c.latencies = nil
	return sorted[len(sorted)*99/100]
}

// newAdmissionScenario returns groups that s.leader must keep, on disks of 20 MB/s.
func newAdmissionScenario(t *testing.T, groupCount int) (*scenario, []ids.Group) {
	s := newScenarioWithMemory(t, 512<<20)
	groups := s.addGroups(s.leader, "loaded", groupCount)
	s.emulateDisks(20e6, time.Millisecond)
	return s, groups
}

func TestManySmallConnectionsDelayNoQuietGroup(t *testing.T) {
	t.Parallel()
	s, groups := newAdmissionScenario(t, 2)
	quiet := s.leader.connectTo(groups[0], 1000).sendEvery(10 * time.Millisecond)
	var flood []*testConnection
	for range 500 {
		flood = append(flood, s.leader.connectTo(groups[1], 8000).keepInFlight(5))
	}
	s.runFor(2 * time.Second)
	require.Less(t, quiet.takeP99(), 100*time.Millisecond)
	require.False(t, quiet.IsBacklogged())
	require.True(t, s.leader.node.health.GetHealth().IsShedding)
	totalBytes := 0
	for _, c := range flood {
		require.NotEmpty(t, c.offsets)
		require.IsIncreasing(t, c.offsets)
		require.Zero(t, c.refusalCount)
		require.True(t, c.IsBacklogged())
		totalBytes += c.getAcknowledgedBytes()
		c.isStopped = true
	}
	require.Greater(t, totalBytes, int(16e6), "80% of two writes per byte")

	s.waitUntil("the queue is empty", func() bool { return s.leader.node.appends.GetQueuedGroupCount() == 0 })
	flood[0].sendBatch(func() {})
	s.runFor(100 * time.Millisecond)
	require.False(t, flood[0].IsBacklogged())
}

func TestFloodingConnectionDelaysNoOtherOfItsGroup(t *testing.T) {
	t.Parallel()
	s, groups := newAdmissionScenario(t, 1)
	quiet := s.leader.connectTo(groups[0], 1000).sendEvery(5 * time.Millisecond)
	s.leader.connectTo(groups[0], 64_000).keepInFlight(200)
	s.runFor(time.Second)
	require.Less(t, quiet.takeP99(), 100*time.Millisecond)
	require.Zero(t, quiet.refusalCount)
}

func TestRetryContinuesTheWaitOfARefusedAppend(t *testing.T) {
	t.Parallel()
	s, groups := newAdmissionScenario(t, 1)
	for range 100 {
		s.leader.connectTo(groups[0], 8000).keepInFlight(2)
	}
	// Its turn comes after 100 times its size, which takes many timeouts.
	large := s.leader.connectTo(groups[0], 50_000)
	large.timeout = 100 * time.Millisecond
	large.keepInFlight(2)
	s.runFor(3 * time.Second)
	require.Positive(t, large.refusalCount)
	require.GreaterOrEqual(t, len(large.offsets), 3)
}

func TestProducerKeepsItsOrderAcrossConnections(t *testing.T) {
	t.Parallel()
	s, groups := newAdmissionScenario(t, 1)
	s.leader.connectTo(groups[0], 64_000).keepInFlight(50)
	s.runFor(100 * time.Millisecond)
	var errs []error
	// By size, the second batch would overtake the first, and be refused for a gap.
	for sequence, valueBytes := range []int{500_000, 10} {
		data := batch.Build([]batch.Record{{Value: make([]byte, valueBytes)}})
		binary.BigEndian.PutUint64(data[43:], 7) // producer ID, epoch and sequence
		binary.BigEndian.PutUint16(data[51:], 0)
		binary.BigEndian.PutUint32(data[53:], uint32(sequence))
		binary.BigEndian.PutUint32(data[17:], crc32.Checksum(data[21:], crc32.MakeTable(crc32.Castagnoli)))
		s.leader.node.Append(&AppendRequest{
			Group: groups[0], Batch: data, Stream: &Stream{}, Timeout: time.Minute,
			Done: func(result AppendResult) {
				require.Len(t, errs, sequence)
				errs = append(errs, result.Err)
			},
		})
	}
	s.waitUntil("both batches are answered", func() bool { return len(errs) == 2 })
	require.Equal(t, []error{nil, nil}, errs)
}

func TestLatencyWithoutAQueueLimitsNoLoad(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	for _, roundTrip := range []time.Duration{80 * time.Millisecond, 300 * time.Millisecond} {
		s, groups := newAdmissionScenario(t, 1)
		c := s.leader.connectTo(groups[0], 20_000).sendEvery(5 * time.Millisecond)
		s.runFor(time.Second / 2)
		for _, m := range s.members {
			m.loop.GetDoneDelay = func() time.Duration { return 0 }
		}
		s.frameDelay = roundTrip / 2
		s.runFor(6 * time.Second)
		c.takeP99()
		s.runFor(time.Second)
		require.Less(t, c.takeP99(), roundTrip+20*time.Millisecond)
		require.Zero(t, c.refusalCount)
	}
}

func TestGroupThatCannotCommitLeavesTheWindowToOthers(t *testing.T) {
	t.Parallel()
	s, groups := newAdmissionScenario(t, 1)
	topic := &controller.CreateTopic{
		Name: "local", GroupCount: 3, ReplicaCount: 1, Config: map[string]string{controller.CleanupPolicySetting: "delete"},
	}
	s.awaitCall(func(done func(error)) {
		s.leader.node.Execute(controller.Command{CreateTopic: topic}, time.Minute, done)
	})
	s.runFor(2 * time.Second)
	local := s.leader.node.GetCatalog().Topics[topic.Name].Groups
	index := slices.IndexFunc(local, func(id ids.Group) bool { return s.leader.node.groups.FindGroup(id) != nil })

	s.frameDelay = 300 * time.Millisecond
	stuck := s.leader.connectTo(groups[0], 64_000).keepInFlight(100)
	s.runFor(250 * time.Millisecond)
	other := s.leader.connectTo(local[index], 64_000).sendEvery(20 * time.Millisecond)
	s.runFor(300 * time.Millisecond)
	require.Empty(t, stuck.offsets)
	require.GreaterOrEqual(t, len(other.offsets), 14)
}
