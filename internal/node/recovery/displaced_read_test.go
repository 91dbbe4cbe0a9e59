package recovery

import (
	"bytes"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/node/datadir"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

func readDisplacedOffsets(t *testing.T, files vfs.FS, directory string) (offsets []int64, err error) {
	displaced, err := OpenDisplaced(files, directory, 2)
	require.NoError(t, err)
	err = displaced.VisitBatches(func(data batch.Batch) error {
		offsets = append(offsets, data.GetBaseOffset())
		return nil
	})
	return offsets, err
}

// writeIncarnation returns a directory /data whose only store has five batches.
func writeIncarnation(t *testing.T) *memfs.FS {
	files := writeTerms(t, 5, 0)
	require.NoError(t, makeDisplacedDirectory(files, "/data/"+datadir.StoresName))
	require.NoError(t, files.Rename("/store", fmt.Sprintf("/data/%s/%s", datadir.StoresName, datadir.FormatStoreName(2, 1))))
	return files
}

func TestDisplacedBatchesAfterADamagedOneAreRead(t *testing.T) {
	t.Parallel()
	files := writeIncarnation(t)
	for _, file := range files.ListFiles() {
		opened, err := files.Open(file.Path, vfs.Existing)
		require.NoError(t, err)
		content := vfs.NewBuffer(int(file.Size))
		_, err = opened.ReadAt(content, 0)
		require.NoError(t, err)
		if index := bytes.Index(content, []byte("term-3")); index >= 0 {
			require.NoError(t, files.FlipBit(file.Path, int64(8*index)))
		}
	}
	offsets, err := readDisplacedOffsets(t, files, "/data")
	require.ErrorIs(t, err, vfs.ErrDamaged)
	require.Equal(t, []int64{0, 1, 3, 4}, offsets)
}

func TestReadErrorEndsNoReadOfDisplacedBatches(t *testing.T) {
	t.Parallel()
	files := writeIncarnation(t)
	displaced, err := OpenDisplaced(files, "/data", 2)
	require.NoError(t, err)
	readCount := 0
	files.SetFaultHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.Read {
			readCount++
		}
		return nil
	})
	require.NoError(t, displaced.VisitBatches(func(batch.Batch) error { return nil }))
	files.SetFaultHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.Read {
			if readCount--; readCount == 0 { // the last read, which is that of the batches
				return syscall.EIO
			}
		}
		return nil
	})
	offsets, err := readDisplacedOffsets(t, files, "/data")
	require.ErrorIs(t, err, syscall.EIO)
	require.Subset(t, offsets, []int64{1, 2, 3, 4})
}

// Compaction has removed offset 1 from a store, but the WAL still has it. It must not follow the value that replaced it.
func TestExportOfACompactedStoreAndItsWALIsInOffsetOrder(t *testing.T) {
	t.Parallel()
	files := memfs.New(1)
	writer := exportWriter{files: files, directory: "/displaced/export"}
	for _, offsets := range [][]int64{{0, 2}, {1, 2, 3}} {
		for _, offset := range offsets {
			data := batch.Build([]batch.Record{{Key: []byte("key")}})
			data.SetPosition(offset, 1)
			writer.addBatch(data, true)
		}
		require.NoError(t, writer.flush())
	}
	offsets, err := readDisplacedOffsets(t, files, writer.directory)
	require.NoError(t, err)
	require.Equal(t, []int64{0, 1, 2, 3}, offsets)
}
