package segment_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs/memfs"
)

func TestRecheckOfAFailedReadDropsOnlyABadSector(t *testing.T) {
	const sectorPosition = 9000
	for _, fault := range []string{"bad sector", "transient error", "unreadable file"} {
		fs, log := memfs.New(1), generateLog(1, 20)
		writeAndSync(t, openStore(t, fs), log.Batches)
		failingFS := &hookedFS{FS: fs}
		store := openStore(t, failingFS)
		isFailing := true
		failingFS.beforeIO = func(_ bool, position int64, size int) error {
			hitsSector := position <= sectorPosition && sectorPosition < position+int64(size)
			if isFailing && (hitsSector || fault == "unreadable file") {
				return syscall.EIO
			}
			return nil
		}
		_, _, err := store.ReadBlocks(segment.Range{End: log.End}, 1<<20)
		require.ErrorIs(t, err, syscall.EIO, fault)
		require.ErrorIs(t, store.GetReadError(), syscall.EIO, fault)
		isFailing = fault != "transient error"
		for stepCount := 0; store.GetReadError() != nil; stepCount++ {
			require.Less(t, stepCount, 100, fault)
			_, _ = store.RecheckStep() // the coverage shows the result
		}
		require.Equal(t, fault == "bad sector", store.GetCoverage().DamageCount > 0, fault)
	}
}
