package node

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
)

func TestMemoryBoundsCompressedBatchesAlsoInAReplay(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	const recordBytes, stepRecordCount = 2000, 100
	s := newSoleNode(t)
	limits := s.process.Limits
	values := buildSimilarValues(strings.Repeat("the door is closed. ", recordBytes/20), int(5*limits.UnsyncedBytes/recordBytes))
	getRecentBytes := func() int64 { return int64(s.groups.FindGroup(dataGroup).GetRecentBytes()) }
	var maxRecentBytes int64
	for index, value := range values {
		s.Append(&AppendRequest{
			Group: dataGroup, Batch: batch.Build([]batch.Record{{Value: []byte(value)}}), Timeout: time.Minute,
			Done: func(result AppendResult) { require.NoError(t, result.Err) },
		})
		if index%stepRecordCount == 0 {
			// The WAL releases nothing, as beside a replica that cannot sync.
			s.groups.FindGroup(ids.MetadataGroup).Pin.Sequence = 1
			s.scheduler.RunFor(20 * time.Millisecond)
			maxRecentBytes = max(maxRecentBytes, getRecentBytes())
		}
	}
	s.scheduler.RunFor(100 * time.Millisecond)
	require.Less(t, maxRecentBytes, limits.UnsyncedBytes*5/4)

	s.cutPower()
	s.openNode()
	require.Greater(t, s.groups.FindGroup(dataGroup).GetAppliedBytes(), 4*limits.UnsyncedBytes, "all records are replayed")
	require.Less(t, getRecentBytes(), limits.WALTargetBytes+limits.UnsyncedBytes)
	s.scheduler.RunFor(time.Second)
	require.Equal(t, values, s.readValues())
}
