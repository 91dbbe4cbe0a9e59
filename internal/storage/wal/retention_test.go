package wal

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

// retainingHarness also retains files, refers to payloads in them, and deletes some of the released ones.
type retainingHarness struct {
	*harness
	isRetaining bool
	references  []payloadReference
}

type payloadReference struct {
	extents []Extent
	payload []byte
}

func (h *retainingHarness) tryRetainedAppend(call *appendCall) bool {
	if h.random.IntN(10) == 0 {
		h.isRetaining = !h.isRetaining
	}
	isRetained := false
	if h.isRetaining {
		_, err := h.log.RetainFiles(len(call.payload))
		isRetained = err == nil && !h.log.ring.isManifestStale
	}
	if !h.tryAppend(call) {
		return false
	}
	files, address, length := h.log.GetRetainedFiles(), h.log.GetLastAddress(), int64(len(call.payload))
	if files.Contains(address, length) {
		h.references = append(h.references, payloadReference{files.AppendExtents(nil, address, length), call.payload})
	} else {
		require.False(h.t, isRetained, "seed %d", h.seed)
	}
	for _, number := range h.log.TakeReleasedFiles() {
		if h.random.IntN(3) == 0 {
			h.references = slices.DeleteFunc(h.references, func(reference payloadReference) bool {
				return slices.ContainsFunc(reference.extents, func(extent Extent) bool { return extent.File == number })
			})
			_ = h.fs.Remove(GetFilePath(testDirectory, number)) // a fault may keep it
		}
	}
	return true
}

func (h *retainingHarness) checkReferences() {
	for _, reference := range h.references {
		content, err := ReadExtents(h.fs, testDirectory, reference.extents, nil, &vfs.Usage{})
		require.NoError(h.t, err, "seed %d", h.seed)
		require.True(h.t, slices.Equal(reference.payload, content), "seed %d: extents %v differ", h.seed, reference.extents)
	}
}

func TestRetainedPayloadsSurviveErrorsAndCrashes(t *testing.T) {
	referenceCount := 0
	for seed := range uint64(100) {
		h := &retainingHarness{harness: newHarness(t, seed), isRetaining: true}
		for range 12 {
			h.fs.SetFaultHook(func(memfs.Operation, string) error {
				if seed%2 == 0 && h.random.IntN(40) == 0 {
					return syscall.EIO
				}
				return nil
			})
			h.fs.FailPowerAt(1 + h.random.IntN(100))
			call := h.drawAppend()
			for !h.fs.IsPowerLost() {
				if h.tryRetainedAppend(call) {
					call = h.drawAppend()
				}
			}
			h.fs.SetFaultHook(nil)
			if h.random.IntN(3) == 0 {
				h.fs.RestartProcess()
			} else {
				h.fs.PowerCycle()
			}
			h.reopen(call)
			h.checkReferences()
		}
		referenceCount += len(h.references)
	}
	require.Greater(t, referenceCount, 500)
}

func appendRetainedPages(t *testing.T, log *Log, pageCount int) {
	for range pageCount {
		_, err := log.RetainFiles(1)
		require.NoError(t, err)
		appendPayload(t, log, []byte{1}, log.GetLastSequence())
	}
}

func TestRetainingLogContinuesOnAFullDisk(t *testing.T) {
	for freePageCount := range int64(18) { // up to new files that fit, and a manifest that does not
		fs, log := newFilledLog(t)
		appendRetainedPages(t, log, 50)
		usedBytes := int64(0)
		for _, file := range fs.ListFiles() {
			usedBytes += file.Size
		}
		fs.SetCapacity(usedBytes + freePageCount*pageBytes)
		var err error
		for range 100 {
			_, err = log.RetainFiles(1)
			appendPayload(t, log, []byte{1}, log.GetLastSequence())
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
		fs.PowerCycle()
		var result replayed
		require.NoError(t, readLog(fs, testDirectory, result.add))
		require.Equal(t, []uint64{159, 160}, result.sequences)
	}
}

func TestReleasedFilesAreNeitherReadNorKeptOpen(t *testing.T) {
	fs, log := newFilledLog(t)
	appendRetainedPages(t, log, 1000)
	require.LessOrEqual(t, len(log.ring.files), 10)
	before := fs.GetUsage()
	reopened, err := Open(fs, testDirectory, ignorePayload)
	require.NoError(t, err)
	require.LessOrEqual(t, fs.GetUsage().ReadBytes-before.ReadBytes, int64(25*pageBytes))
	released := log.TakeReleasedFiles()
	require.Len(t, released, 252)
	require.ElementsMatch(t, released, reopened.TakeReleasedFiles())
}

func TestMissingUnreleasedRetainedFileIsDamage(t *testing.T) {
	fs, log := newFilledLog(t)
	appendRetainedPages(t, log, 50)
	for _, number := range log.GetRetainedFiles().Numbers {
		damaged := fs.Clone()
		require.NoError(t, damaged.Remove(GetFilePath(testDirectory, number)))
		require.ErrorIs(t, readLog(damaged, testDirectory, ignorePayload), vfs.ErrDamaged, "file %d", number)
	}
}
