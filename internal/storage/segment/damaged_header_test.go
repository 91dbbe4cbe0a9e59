package segment_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

func TestDamagedHeaderCountsOutsideTheManifest(t *testing.T) {
	fs := memfs.New(1)
	writeAndSync(t, openStore(t, fs), generateLog(1, 20).Batches)
	require.Len(t, fs.ListFiles(), 1, "the store has a manifest")
	for _, position := range []int64{20, vfs.Alignment + 20} {
		require.NoError(t, fs.FlipBit(fs.ListFiles()[0].Path, position*8))
	}
	coverage := openStore(t, fs).GetCoverage()
	require.Empty(t, coverage.Written)
	require.EqualValues(t, 1, coverage.DamageCount)
}
