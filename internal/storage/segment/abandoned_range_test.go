package segment_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs/memfs"
)

func TestAbandonedRangeDoesNotStopRetention(t *testing.T) {
	log, store := generateLog(1, 30), openStore(t, memfs.New(1))
	lastTime := log.Batches[len(log.Batches)-1].AppendTime
	writeAndSync(t, store, log.Batches[:10])
	writeAndSync(t, store, log.Batches[20:])
	abandoned := segment.Range{Start: log.GetBoundary(10), End: log.GetBoundary(20)}
	_, err := store.Write([]segment.Block{segment.EncodeEmptyBlock(abandoned, lastTime+1000)})
	require.NoError(t, err)
	offset, _, err := store.FindOffsetByAge(lastTime + 1)
	require.NoError(t, err)
	require.Equal(t, log.End, offset)
}
