package segment

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/storage/vfs/memfs"
)

const sharedStoreCount = 5

func openSharedStores(t *testing.T, fileSystem *memfs.FS) (stores []*Store) {
	options := Options{ParentSyncs: new(ParentSyncs)}
	for index := range sharedStoreCount {
		store, _, err := Open(fileSystem, fmt.Sprintf("/%d", index), options)
		require.NoError(t, err)
		stores = append(stores, store)
	}
	return stores
}

func writeToEachStore(t *testing.T, stores []*Store, offset int64) {
	data := batch.Build([]batch.Record{{Value: make([]byte, 10_000)}})
	data.SetPosition(offset, 1)
	for _, store := range stores {
		_, err := store.Write(Options{}.EncodeBlocks([]Batch{{Data: data, AppendTime: 1}}, false))
		require.NoError(t, err)
	}
}

func TestStoresShareTheirSyncs(t *testing.T) {
	t.Parallel()
	fileSystem := memfs.New(1)
	stores := openSharedStores(t, fileSystem)
	for offset, expectedCount := range []int64{3, 1} { // new files also need their directories and the parent
		writeToEachStore(t, stores, int64(offset))
		countBefore := fileSystem.GetUsage().SyncCount
		usage, errs := SyncStores(stores)
		require.Equal(t, make([]error, sharedStoreCount), errs)
		require.Equal(t, expectedCount, usage.SyncCount)
		require.Equal(t, expectedCount, fileSystem.GetUsage().SyncCount-countBefore)
	}
}

func TestSharedSyncIsDurableAtAnyPowerLoss(t *testing.T) {
	t.Parallel()
	for operationNumber, isInterrupted := 1, true; isInterrupted; operationNumber++ {
		for seed := range uint64(8) {
			fileSystem := memfs.New(seed)
			stores := openSharedStores(t, fileSystem)
			writeToEachStore(t, stores, 0)
			fileSystem.FailPowerAt(operationNumber)
			_, errs := SyncStores(stores)
			isInterrupted = fileSystem.IsPowerLost()
			fileSystem.PowerCycle()
			for index, store := range openSharedStores(t, fileSystem) {
				if errs[index] == nil {
					require.Equal(t, []Range{{0, 1}}, store.GetCoverage().Durable, "store %d at operation %d", index, operationNumber)
				}
			}
		}
	}
}

func TestStoresOfASharedSyncFailIndependently(t *testing.T) {
	t.Parallel()
	const failedIndex = 2
	for _, failedOperation := range []memfs.Operation{memfs.SyncDirectory, memfs.Write, memfs.Sync} {
		fileSystem := memfs.New(1)
		stores := openSharedStores(t, fileSystem)
		writeToEachStore(t, stores, 0)
		fileSystem.SetFaultHook(func(operation memfs.Operation, path string) error {
			if operation == failedOperation && strings.HasPrefix(path, stores[failedIndex].GetDirectory()) {
				return syscall.EIO
			}
			return nil
		})
		_, errs := SyncStores(stores)
		for index, store := range stores {
			if index == failedIndex {
				require.ErrorIs(t, errs[index], syscall.EIO)
				require.Empty(t, store.GetCoverage().Written)
			} else {
				require.NoError(t, errs[index])
				require.Equal(t, []Range{{0, 1}}, store.GetCoverage().Durable)
			}
		}
	}
}
