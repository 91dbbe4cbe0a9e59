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
	pending     *Extension // planned, and not yet finished
	isCreated   bool
	references  []payloadReference
}

type payloadReference struct {
	extents []Extent
	payload []byte
}

// advanceExtension puts a random number of appends between the steps of an extension. It reports whether the files for the
// next payload must now be retained.
func (h *retainingHarness) advanceExtension(payloadBytes int) (isRetained bool) {
	isNew := h.pending == nil
	if isNew && h.isRetaining {
		h.pending, h.isCreated = h.log.PlanRetention(payloadBytes), false
	} else if isNew {
		h.pending, h.isCreated = h.log.PlanGrowth(int64(payloadBytes)), false
	}
	isRetained = isNew && h.isRetaining && !h.log.ring.isManifestStale
	if h.pending == nil {
		return isRetained
	}
	isDue := func() bool { return !h.log.CanAppend(payloadBytes) || h.random.IntN(2) == 0 }
	if !h.isCreated && isDue() {
		_, err := h.pending.CreateFiles()
		h.isCreated, isRetained = true, isRetained && err == nil
	}
	if !h.isCreated || !isDue() {
		return false
	}
	h.log.FinishExtension()
	h.pending = nil
	return isRetained
}

func (h *retainingHarness) tryRetainedAppend(call *appendCall) bool {
	if h.random.IntN(10) == 0 {
		h.isRetaining = !h.isRetaining
	}
	isRetained := h.advanceExtension(len(call.payload))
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
			h.pending = nil
			h.reopen(call)
			h.checkReferences()
		}
		referenceCount += len(h.references)
	}
	require.Greater(t, referenceCount, 500)
}

func retainFiles(log *Log) (err error) {
	if planned := log.PlanRetention(1); planned != nil {
		_, err = planned.CreateFiles()
		log.FinishExtension()
	}
	return err
}

func appendRetainedPages(t *testing.T, log *Log, pageCount int) {
	for range pageCount {
		require.NoError(t, retainFiles(log))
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
			err = retainFiles(log)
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

func TestAppendsDuringAnExtensionDoNotWrapAround(t *testing.T) {
	fs, log := newFilledLog(t)
	appendPayload(t, log, []byte{1}, log.GetLastSequence())
	freePageCount := log.GetFreeBytes() / pageBytes
	planned := log.PlanRetention(1)
	_, err := planned.CreateFiles()
	require.NoError(t, err)
	for range freePageCount {
		appendPayload(t, log, []byte{1}, log.GetLastSequence())
	}
	require.Positive(t, log.GetFreeBytes(), "the old mapping has released files")
	_, err = log.Append([]byte{1}, log.GetLastSequence())
	require.ErrorIs(t, err, errExtensionPending)

	log.FinishExtension()
	appendPayload(t, log, []byte{1}, log.GetLastSequence())
	fs.PowerCycle()
	var result replayed
	require.NoError(t, readLog(fs, testDirectory, result.add))
	require.Equal(t, []uint64{log.GetLastSequence() - 1, log.GetLastSequence()}, result.sequences)
}
