package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/flush"
)

const sparseGroupCount = 400

// newSparseNode returns a node with sparseGroupCount groups after dataGroup, each of which has just received one record.
func newSparseNode(t *testing.T, valueBytes int) *soleNode {
	s := newSoleNode(t)
	s.awaitCall(func(done func(error)) {
		topic := &controller.CreateTopic{Name: "sparse", GroupCount: sparseGroupCount, ReplicaCount: 1}
		s.Execute(controller.Command{CreateTopic: topic}, time.Minute, done)
	})
	s.scheduler.RunFor(5 * time.Second)
	for index := range ids.Group(sparseGroupCount) {
		s.awaitCall(func(done func(error)) {
			s.Append(&AppendRequest{
				Group: dataGroup + 1 + index, Batch: batch.Build([]batch.Record{{Value: make([]byte, valueBytes)}}), Timeout: time.Minute,
				Done: func(result AppendResult) { done(result.Err) },
			})
		})
	}
	return s
}

func (s *soleNode) countSyncedSparseGroups() (syncedCount int) {
	for _, g := range s.groups.ListGroups() {
		if g.ID > dataGroup && g.GetDurableEnd() == 1 {
			syncedCount++
		}
	}
	return syncedCount
}

func TestAgedSyncsAreSpreadWhileTheirReplicasAreIdle(t *testing.T) {
	t.Parallel()
	s := newSparseNode(t, 100)
	s.scheduler.RunFor(flush.MaxUnsyncedAge - time.Second)
	require.Zero(t, s.countSyncedSparseGroups())

	s.scheduler.RunFor(2 * time.Second)
	waitingCount := 0
	for _, g := range s.groups.ListGroups() {
		if g.ID > dataGroup && g.IsIdle() && g.GetDurableEnd() == 0 {
			waitingCount++
		}
	}
	require.InDelta(t, sparseGroupCount-130, waitingCount, 30, "a burst of 32 starts, and then 100 per second")

	s.scheduler.RunFor(10 * time.Second)
	require.Equal(t, sparseGroupCount, s.countSyncedSparseGroups())
}

func TestAgedSyncsDoNotWaitWhileIdleReplicasHoldMuchMemory(t *testing.T) {
	t.Parallel()
	s := newSparseNode(t, 15_000)
	maxIdleBytes := s.process.Limits.UnsyncedBytes / 4
	s.scheduler.RunFor(flush.MaxUnsyncedAge - time.Second)
	require.Greater(t, s.groups.GetIdleTotals().UnsyncedBytes, maxIdleBytes*3/2)

	s.scheduler.RunFor(2 * time.Second)
	require.Less(t, s.groups.GetIdleTotals().UnsyncedBytes, maxIdleBytes*11/10, "replicas below the age may add to the bound")
}
