package node

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
)

// sharedConnection sends to several groups, and receives the results in order, as a Kafka connection does.
type sharedConnection struct {
	Stream
	member         *testMember
	random         rand.ChaCha8
	pending        []*sharedAppend
	worstLatencies map[ids.Group]time.Duration
	refusalCount   int
}

type sharedAppend struct {
	group    ids.Group
	sendTime time.Duration
	isDone   bool
}

func (c *sharedConnection) sendEvery(interval time.Duration, id ids.Group, valueBytes int) {
	scheduler, value := c.member.cluster.scheduler, make([]byte, valueBytes)
	scheduler.After(interval, func() { c.sendEvery(interval, id, valueBytes) })
	_, _ = c.random.Read(value) // never fails
	sent := &sharedAppend{group: id, sendTime: scheduler.Now()}
	c.pending = append(c.pending, sent)
	c.member.node.Append(&AppendRequest{
		Group: id, Batch: batch.Build([]batch.Record{{Value: value}}), Stream: &c.Stream, Timeout: 10 * time.Second,
		Done: func(result AppendResult) {
			if sent.isDone = true; result.Err != nil {
				c.refusalCount++
			}
			for ; len(c.pending) > 0 && c.pending[0].isDone; c.pending = c.pending[1:] {
				first := c.pending[0]
				c.worstLatencies[first.group] = max(c.worstLatencies[first.group], scheduler.Now()-first.sendTime)
			}
		},
	})
}

func startSharedConnection(t *testing.T, busyInterval time.Duration) (s *scenario, c *sharedConnection, quietGroup ids.Group) {
	s, groups := newAdmissionScenario(t, 2)
	c = &sharedConnection{member: s.leader, random: *rand.NewChaCha8([32]byte{}), worstLatencies: map[ids.Group]time.Duration{}}
	c.sendEvery(10*time.Millisecond, groups[0], 1000)
	c.sendEvery(busyInterval, groups[1], 64_000)
	return s, c, groups[0]
}

func TestQuietGroupOnABusyConnectionKeepsTheLatencyTarget(t *testing.T) {
	t.Parallel()
	s, c, quietGroup := startSharedConnection(t, 2*time.Millisecond)
	s.runFor(2 * time.Second)
	var err error
	if latency := c.worstLatencies[quietGroup]; latency > 50*time.Millisecond {
		err = fmt.Errorf("the quiet group waits for %v", latency)
	}
	expectedtest.RequireFailure(t, err, "the quiet group waits")
}

func TestStallRefusesNoLargeBatchOnASharedConnection(t *testing.T) {
	t.Parallel()
	s, c, quietGroup := startSharedConnection(t, 20*time.Millisecond)
	for range 5 {
		s.runFor(800 * time.Millisecond)
		s.second.loop.Pause()
		s.third.loop.Pause()
		s.runFor(200 * time.Millisecond)
		s.second.loop.Resume()
		s.third.loop.Resume()
	}
	require.Zero(t, c.refusalCount)
	require.InDelta(t, 300*time.Millisecond, c.worstLatencies[quietGroup], float64(100*time.Millisecond))
}
