package backfill

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type unflushedReplica struct{ id, byteCount int }

func (r *unflushedReplica) GetUnflushedBytes() int { return r.byteCount }

func TestEarlyFlushSurvivesAFlushThatTakesOtherReplicasBatches(t *testing.T) {
	for maxBytes, expectedIDs := range map[int64][]int{600: nil, 300: {2}, 150: {2, 3}, 0: {2, 3, 1}} {
		replicas := []*unflushedReplica{{1, 100}, {2, 300}, {3, 200}}
		var flushedIDs []int
		flushLargest(replicas, maxBytes, func(flushed *unflushedReplica) {
			flushedIDs = append(flushedIDs, flushed.id)
			for _, replica := range replicas {
				replica.byteCount = 0
			}
		})
		require.Equal(t, expectedIDs, flushedIDs)
	}
}
