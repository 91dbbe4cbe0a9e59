package segment_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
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

// A power loss before the file's first sync can leave the same bytes.
func TestZeroedHeaderCountsOutsideTheManifest(t *testing.T) {
	fs := memfs.New(1)
	writeAndSync(t, openStore(t, fs), generateLog(1, 20).Batches)
	file, err := fs.Open(fs.ListFiles()[0].Path, vfs.Existing)
	require.NoError(t, err)
	_, err = file.WriteAt(vfs.NewBuffer(2*vfs.Alignment), 0)
	require.NoError(t, errors.Join(err, file.Close()))
	coverage := openStore(t, fs).GetCoverage()
	require.Empty(t, coverage.Written)
	if coverage.DamageCount == 0 {
		err = errors.New("the damage is not counted")
	}
	expectedtest.RequireFailure(t, err, "not counted")
}

func TestTwoTornSlotsOfANewFileAreNoDamage(t *testing.T) {
	fs := memfs.New(1)
	writeAndSync(t, openStore(t, fs), generateLog(1, 20).Batches)
	file, err := fs.Open(fs.ListFiles()[0].Path, vfs.Existing)
	require.NoError(t, err)
	slots := vfs.NewBuffer(2 * vfs.Alignment)
	_, err = file.ReadAt(slots, 0)
	require.NoError(t, err)
	clear(slots[512:vfs.Alignment])
	clear(slots[vfs.Alignment+512:])
	_, err = file.WriteAt(slots, 0)
	require.NoError(t, errors.Join(err, file.Close()))
	require.Zero(t, openStore(t, fs).GetCoverage().DamageCount)
}
