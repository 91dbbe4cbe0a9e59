package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/replica"
	"pacelog/internal/storage/iosched"
)

func (s *scenario) appendFromProducers(producerCount int, sequence int64) {
	for index := range producerCount {
		s.awaitCall(func(done func(error)) {
			s.findLeader().node.Append(&AppendRequest{
				Group: testGroup, Batch: batch.Build([]batch.Record{{Key: []byte("key")}}), Timeout: time.Second,
				Producer: &replica.NamedProducer{Name: fmt.Sprint("truck-", index), Sequence: sequence},
				Done:     func(result AppendResult) { done(result.Err) },
			})
		})
	}
	s.runFor(time.Second)
}

func TestIdleGroupsLeaveTheirProducerMemoryToBusyOnes(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.awaitCall(func(done func(error)) {
		topic := &controller.CreateTopic{Name: "idle", GroupCount: 20, ReplicaCount: 3}
		s.leader.node.Execute(controller.Command{CreateTopic: topic}, time.Minute, done)
	})
	s.appendFromProducers(400, 0)
	require.False(t, s.findLeader().getGroup().HasEvictedProducers())
}

func TestProducerLookupsCountAsDiskReads(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.appendFromProducers(1200, 0)
	require.True(t, s.findLeader().getGroup().HasEvictedProducers())
	getReadBytes := func() int64 {
		return s.findLeader().node.scheduler.GetStatus().UsageByClass[iosched.ColdRead].ReadBytes
	}
	previousBytes := getReadBytes()
	s.appendFromProducers(10, 1)
	require.GreaterOrEqual(t, getReadBytes()-previousBytes, int64(10*4096))
}
