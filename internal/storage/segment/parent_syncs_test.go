package segment_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs/memfs"
)

func TestSyncOfTheParentServesOnlyTheStoresThatItHeld(t *testing.T) {
	fs, log, options := memfs.New(1), generateLog(1, 1), smallOptions
	options.ParentSyncs = new(segment.ParentSyncs)
	require.NoError(t, fs.MakeDirectory("/other"))
	stores := map[string]*segment.Store{}
	openStores := func(directories ...string) {
		for _, directory := range directories {
			var err error
			stores[directory], _, err = segment.Open(fs, directory, options)
			require.NoError(t, err)
		}
	}
	countSyncs := func(directory string) int64 { return writeAndSync(t, stores[directory], log.Batches).SyncCount }
	openStores("/first", "/second", "/other/third")
	require.EqualValues(t, 3, countSyncs("/first"))
	openStores("/late")
	require.EqualValues(t, 2, countSyncs("/second"))
	require.EqualValues(t, 3, countSyncs("/late"))
	require.EqualValues(t, 3, countSyncs("/other/third"))

	fs.PowerCycle()
	openStores("/first", "/second", "/other/third", "/late")
	for _, store := range stores {
		requireContent(t, store, log)
	}
}
