package wal

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

func TestSalvageNeedsNoManifest(t *testing.T) {
	for seed := range uint64(200) {
		fs, random := memfs.New(1), rand.New(rand.NewPCG(seed, 0))
		log := createLog(t, fs, testDirectory, Geometry{FileBytes: 4 * pageBytes, FileCount: 4})
		var releaseBefore uint64
		for range 1 + random.IntN(60) {
			if random.IntN(6) == 0 {
				releaseBefore = log.GetLastSequence()
			}
			appendPayload(t, log, make([]byte, random.IntN(6*pageBytes)), releaseBefore)
		}
		var actual replayed
		if seed%2 == 0 {
			require.NoError(t, fs.Remove(log.ring.getManifestPath()))
		} else {
			require.NoError(t, fs.FlipBit(log.ring.getManifestPath(), 16))
		}
		require.NoError(t, SalvagePayloads(fs, testDirectory, actual.add))
		for sequence := max(1, releaseBefore); sequence <= log.GetLastSequence(); sequence++ {
			require.Contains(t, actual.sequences, sequence, "seed %d", seed)
		}
		require.IsIncreasing(t, actual.sequences, "seed %d", seed)
	}
}

type badPageFS struct {
	vfs.FS
	bad filePage
}

type badPageFile struct {
	vfs.File
	badOffset int64
}

func (f badPageFS) Open(path string, mode vfs.Mode) (vfs.File, error) {
	file, err := f.FS.Open(path, mode)
	if err == nil && path == f.bad.path {
		file = badPageFile{file, f.bad.offset}
	}
	return file, err
}

func (f badPageFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset <= f.badOffset && f.badOffset < offset+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func TestUnreadablePageLosesOnlyItsPayload(t *testing.T) {
	const payloadCount = 10
	fs := memfs.New(1)
	log := createLog(t, fs, testDirectory, Geometry{FileBytes: 4 * pageBytes, FileCount: 4})
	start := log.end
	for range payloadCount {
		appendPayload(t, log, []byte("payload"), 0)
	}
	for position := start; position < log.end; position += pageBytes {
		fileNumber, offset := log.ring.locate(position)
		var result replayed
		err := SalvagePayloads(badPageFS{fs, filePage{log.ring.getFilePath(fileNumber), offset}}, testDirectory, result.add)
		require.ErrorIs(t, err, syscall.EIO)
		require.Len(t, result.sequences, payloadCount-1, "position %d", position)
	}
}
