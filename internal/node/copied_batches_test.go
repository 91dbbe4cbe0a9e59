package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each replica holds too little for a sync, so its base copies its batch. All of them together exceed Limits.WALTargetBytes.
func TestCopiesOfQuietReplicasDoNotMakeEachOtherDue(t *testing.T) {
	t.Parallel()
	const valueBytes = 15_000
	s := newSparseNode(t, valueBytes)
	s.process.Limits.WALTargetBytes = sparseGroupCount * valueBytes / 2
	s.scheduler.RunFor(2 * time.Second)
	startPosition := s.wal.GetPosition()
	s.scheduler.RunFor(10 * time.Second)
	require.Zero(t, s.countSyncedSparseGroups())
	require.Less(t, s.wal.GetPosition()-startPosition, int64(sparseGroupCount*valueBytes), "without appends, no batch is copied twice")
	require.Zero(t, s.wal.GetPressure())
}
