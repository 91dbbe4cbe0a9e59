package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/node/process"
)

func TestSyncedBatchesInMemoryAreBoundedInBytes(t *testing.T) {
	t.Parallel()
	const valueBytes = 4000
	s := newSoleNode(t)
	s.appendValues("first")
	g, maxCachedBytes := s.groups.FindGroup(dataGroup), int(s.process.Limits.CachedBytes)
	batchCount, acknowledgedCount := 2*maxCachedBytes/valueBytes, 0
	for index := range batchCount {
		s.Append(&AppendRequest{
			Group: dataGroup, Batch: batch.Build([]batch.Record{{Value: make([]byte, valueBytes)}}), Timeout: time.Minute,
			Done: func(result AppendResult) {
				require.NoError(t, result.Err)
				acknowledgedCount++
			},
		})
		require.True(t, s.scheduler.RunUntil(func() bool { return acknowledgedCount > index }, time.Minute))
	}
	s.process.Loop.Post(func() { s.flusher.SyncEverything(g) })
	require.True(t, s.scheduler.RunUntil(func() bool { return g.CountUnsyncedBytes(0) == 0 }, time.Minute))
	s.scheduler.RunFor(process.TickInterval)

	require.InDelta(t, maxCachedBytes, g.GetRecentBytes(), 2*valueBytes)
	require.Len(t, s.readValues(), 1+batchCount)
}
