package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The active set would otherwise grow to all replicas, and each tick with it, once their batches fill half of the memory.
func TestReplicasAreIdleAndSyncedWhileTheirBatchesFillTheMemory(t *testing.T) {
	t.Parallel()
	s := newSparseNode(t, 15_000)
	s.scheduler.RunFor(2 * time.Second)
	idleBytes := s.groups.GetIdleTotals().UnsyncedBytes
	s.process.Limits.UnsyncedBytes = sparseGroupCount * 15_000 / 2
	require.Greater(t, idleBytes, s.process.Limits.UnsyncedBytes)

	s.scheduler.RunFor(5 * time.Second)
	require.LessOrEqual(t, s.flusher.GetUnsyncedBytes(), s.process.Limits.UnsyncedBytes)
	require.Greater(t, s.flusher.GetUnsyncedBytes(), s.process.Limits.UnsyncedBytes*3/4, "only the excess is synced")

	for _, g := range s.groups.ListGroups() {
		g.Activate()
	}
	s.scheduler.RunFor(time.Second)
	require.Less(t, len(s.groups.ListActiveGroups()), sparseGroupCount/10)
}

func TestUnsyncedBatchesLeaveTheMemoryOfTheReplicas(t *testing.T) {
	t.Parallel()
	s := newSparseNode(t, 15_000)
	s.scheduler.RunFor(2 * time.Second)
	s.process.Limits.UnsyncedBytes = s.flusher.GetUnsyncedBytes()
	s.process.Config.MemorySharePerReplica = 0.5 / sparseGroupCount

	s.scheduler.RunFor(5 * time.Second)
	require.InDelta(t, 0.45, float64(s.flusher.GetUnsyncedBytes())/float64(s.process.Limits.UnsyncedBytes), 0.05)
}
