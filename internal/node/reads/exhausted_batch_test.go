package reads

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs/memfs"
)

func TestBatchWithoutARecordFromTheOffsetOnIsNotServed(t *testing.T) {
	f := componenttest.NewFixture(t)
	original := batch.Build([]batch.Record{{Key: []byte("kept")}, {Key: []byte("kept too")}, {Key: []byte("purged")}})
	compacted, err := original.AppendFiltered(nil, func(record batch.KeyedRecord) bool { return record.Offset < 2 })
	require.NoError(t, err)
	options := f.Context.Limits.Segments
	store, _, err := segment.Open(memfs.New(1), "/store", options)
	require.NoError(t, err)
	_, err = store.WriteAndSync(options.EncodeBlocks([]segment.Batch{{Data: compacted}}, false))
	require.NoError(t, err)
	g := f.AddReplicaWithGap(3)
	g.RefreshGaps(store.GetCoverage())
	var service Service
	service.Init(f.Context, Dependencies{Stores: &repairedStores{current: store, repaired: store}})
	for offset, expectedChunkCount := range []int{1, 1, 0} {
		read := service.startColdRead(g, segment.Range{Start: int64(offset), End: 3}, coldChunkBytes)
		f.RunFor(time.Second)
		require.Len(t, read.chunks, expectedChunkCount)
		require.EqualValues(t, 3, read.nextOffset)
	}
}
