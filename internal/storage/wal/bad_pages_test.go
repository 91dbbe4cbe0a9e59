package wal

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

func TestBadSectorIsDamageOnlyWhereTheLogNeedsIt(t *testing.T) {
	fs, log := newFilledLog(t)
	openWithBadPage := func(position int64) error {
		fileNumber, offset := log.ring.locate(position)
		return readLog(badPageFS{fs, filePage{log.ring.getFilePath(fileNumber), offset}}, testDirectory, ignorePayload)
	}
	for position := int64(pageBytes); position < log.end; position += pageBytes {
		require.ErrorIs(t, openWithBadPage(position), vfs.ErrDamaged, "position %d", position)
	}
	require.NoError(t, openWithBadPage(log.end+pageBytes))

	fs.SetFaultHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Read && path != log.ring.getManifestPath() {
			return syscall.EIO
		}
		return nil
	})
	err := readLog(fs, testDirectory, ignorePayload)
	require.ErrorIs(t, err, syscall.EIO)
	require.NotErrorIs(t, err, vfs.ErrDamaged)
}

// A file system reads an unwritten extent without the device.
func TestReadableZerosDoNotShowThatTheDiskWorks(t *testing.T) {
	base := memfs.New(1)
	log := createLog(t, base, testDirectory, Geometry{FileBytes: 16 * pageBytes, FileCount: 4})
	appendPayload(t, log, []byte("payload"), 0)
	var fs vfs.FS = base
	for position := int64(0); position < log.end; position += pageBytes {
		fs = badPageFS{fs, filePage{log.ring.getFilePath(0), position}}
	}
	err := readLog(fs, testDirectory, ignorePayload)
	require.ErrorIs(t, err, syscall.EIO)
	require.NotErrorIs(t, err, vfs.ErrDamaged)
}
