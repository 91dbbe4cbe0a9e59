package reads

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/group"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

// repairedStores runs the first job on current, and all others on repaired.
type repairedStores struct {
	Stores
	current, repaired *segment.Store
}

func (s *repairedStores) AcquireStore(*group.Group) *segment.Store { return s.current }

func (s *repairedStores) GetWindowBytes(*group.Group, iosched.Class) int64 { return 0 }

func (s *repairedStores) ReleaseStore(*group.Group) {}

func (s *repairedStores) RunStoreJob(
	_ *group.Group, _ iosched.Class, _ int, run func(*segment.Store) (vfs.Usage, error), done func(error),
) {
	_, err := run(s.current)
	s.current = s.repaired
	done(err)
}

func TestRepairBetweenChunksRepeatsNoRecord(t *testing.T) {
	f := componenttest.NewFixture(t)
	// writeStore stores records so large that a chunk holds two.
	writeStore := func(batchLengths ...int) *segment.Store {
		var batches []segment.Batch
		offset := int64(0)
		for _, length := range batchLengths {
			records := make([]batch.Record, length)
			for index := range records {
				records[index].Value = make([]byte, coldChunkBytes*2/5)
			}
			data := batch.Build(records)
			data.SetPosition(offset, 1)
			batches, offset = append(batches, segment.Batch{Data: data}), data.GetNextOffset()
		}
		options := f.Context.Limits.Segments
		store, _, err := segment.Open(memfs.New(1), "/store", options)
		require.NoError(t, err)
		_, err = store.WriteAndSync(options.EncodeBlocks(batches, false))
		require.NoError(t, err)
		return store
	}
	stores := &repairedStores{current: writeStore(2, 2), repaired: writeStore(4)}
	g := f.AddReplicaWithGap(4)
	g.RefreshGaps(stores.current.GetCoverage())
	var service Service
	service.Init(f.Context, Dependencies{Stores: stores})
	read := service.startColdRead(g, segment.Range{End: 4}, 8*coldChunkBytes)
	f.RunFor(time.Second)

	require.Len(t, read.chunks, 2)
	var offsets []int64
	for data := range batch.Split(bytes.Join(read.chunks, nil)) {
		require.NoError(t, data.VisitRecords(func(record *batch.Record) bool {
			offsets = append(offsets, record.Offset)
			return true
		}))
	}
	require.Equal(t, []int64{0, 1, 2, 3}, offsets)
}
