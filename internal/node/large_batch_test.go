package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/largebatch"
	"pacelog/internal/version"
)

// largeBatchScenario has the memory for batches that the leader encodes as blocks.
type largeBatchScenario struct {
	*scenario
	values []string
}

func newLargeBatchScenario(t *testing.T, clusterVersion version.Cluster) *largeBatchScenario {
	c := newTestCluster()
	c.memoryBytes = 256 << 20
	for _, m := range c.members {
		m.maxClusterVersion = clusterVersion
	}
	return &largeBatchScenario{scenario: newScenarioOn(t, c)}
}

func (s *largeBatchScenario) buildBatch(minBytes int) batch.Batch {
	var records []batch.Record
	for size := 0; size < minBytes; {
		value := fmt.Sprintf(`{"sequence":%d,"message":"the trailer door is closed","speed":%d}`, len(s.values), len(s.values)*7919%130)
		records, s.values, size = append(records, batch.Record{Value: []byte(value)}), append(s.values, value), size+len(value)
	}
	return batch.Build(records)
}

func (s *largeBatchScenario) appendBatch(minBytes int) {
	data := s.buildBatch(minBytes)
	s.waitUntil("the group has a leader", func() bool { return s.findLeader() != nil })
	s.awaitCall(func(done func(error)) {
		s.findLeader().node.Append(&AppendRequest{
			Group: testGroup, Batch: data, Timeout: time.Minute, Done: func(result AppendResult) { done(result.Err) },
		})
	})
}

func TestLargeBatchIsEncodedByItsLeaderFromVersion5On(t *testing.T) {
	t.Parallel()
	for _, clusterVersion := range []version.Cluster{version.Cluster4, version.Cluster5} {
		s := newLargeBatchScenario(t, clusterVersion)
		s.appendBatch(1)
		s.appendBatch(largebatch.MinBytes)
		s.runFor(100 * time.Millisecond)
		for _, m := range s.members {
			hasEncoding := false
			for _, unflushed := range m.getGroup().TakeUnflushed(1<<30, 1<<62) {
				hasEncoding = hasEncoding || unflushed.Columnar != nil
			}
			m.getGroup().RewindFlush()
			require.Equal(t, clusterVersion == version.Cluster5, hasEncoding, "node %d at version %d", m.id, clusterVersion)
		}
		s.requireConvergence(s.values...)
	}
}

func TestLargeBatchesSurviveReplayFailoverAndFlush(t *testing.T) {
	t.Parallel()
	s := newLargeBatchScenario(t, version.NewestCluster)
	s.appendBatch(1)
	s.appendBatch(largebatch.MinBytes)
	s.cutPower(s.members...) // only the WALs have the batch
	s.start(s.members...)
	s.requireConvergence(s.values...)

	leader := s.findLeader()
	follower := s.members[slices.IndexFunc(s.members, func(m *testMember) bool { return m != leader })]
	s.cutPower(follower)
	for _, size := range []int{1, 700 << 10, 1000, largebatch.MinBytes} { // one exceeds two messages
		s.appendBatch(size)
	}
	s.cutPower(leader)
	s.start(follower) // it gets the encodings from a replica that has received them itself
	for range 3 {
		s.appendBatch(largebatch.MinBytes)
	}
	s.start(leader)
	s.requireConvergence(s.values...)

	for _, m := range s.members {
		m.node.flusher.SyncEverything(m.getGroup())
	}
	s.runFor(time.Second)
	s.cutPower(s.members...)
	s.start(s.members...)
	s.requireConvergence(s.values...)
	for _, m := range s.members {
		coverage := m.getGroup().GetCoverage()
		require.Greater(t, coverage.RawBytes, 10*coverage.StoredBytes, "node %d", m.id)
	}
}

func TestAppendsOfAStreamKeepTheirOrderAroundEncodings(t *testing.T) {
	t.Parallel()
	s := newLargeBatchScenario(t, version.NewestCluster)
	s.appendBatch(1)
	stream, pendingCount := &Stream{}, 0
	startOffset := s.findLeader().getGroup().GetState().NextOffset - int64(len(s.values))
	for _, sizes := range [][]int{{largebatch.MinBytes}, {1}, {1, 700 << 10, 1, largebatch.MinBytes}, {1}} {
		var requests []*AppendRequest
		for _, size := range sizes {
			expectedOffset := startOffset + int64(len(s.values))
			requests = append(requests, &AppendRequest{
				Group: testGroup, Batch: s.buildBatch(size), Stream: stream, Timeout: time.Minute,
				Done: func(result AppendResult) {
					require.NoError(t, result.Err)
					require.Equal(t, expectedOffset, result.BaseOffset)
					pendingCount--
				},
			})
		}
		pendingCount += len(requests)
		s.findLeader().node.Append(requests...)
	}
	s.waitUntil("all appends are answered", func() bool { return pendingCount == 0 })
	s.requireConvergence(s.values...)
}
