package segment_test

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/segment/segmenttest"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/storage/wal"
)

// referencedLog is a store whose blocks refer to a WAL for six of every seven batches. It is its own Locator, for which
// Location.End is an address.
type referencedLog struct {
	segmenttest.Log
	fs    *memfs.FS
	files wal.RetainedFiles
	store *segment.Store
}

func (*referencedLog) GetLogID() int64 { return -7 }

func (l *referencedLog) AppendExtents(extents []wal.Extent, location wal.Location, length int) []wal.Extent {
	if location.Sequence%7 == 0 {
		return extents
	}
	return l.files.AppendExtents(extents, int64(location.End-length), int64(length))
}

func retainFiles(log *wal.Log, payloadBytes int) (usage vfs.Usage, err error) {
	if planned := log.PlanRetention(payloadBytes); planned != nil {
		usage, err = planned.CreateFiles()
		log.FinishExtension()
	}
	return usage, err
}

func newReferencedLog(t *testing.T, batchCount int) *referencedLog {
	l := &referencedLog{fs: memfs.New(1)}
	l.AppendRandom(rand.New(rand.NewPCG(1, 1)), batchCount, segmenttest.Shape{MaxRecordCount: 12, ValueBytes: 500, IsCompressible: true})
	require.NoError(t, wal.Create(l.fs, "/wal", wal.Geometry{FileBytes: 5 * vfs.Alignment}))
	log, err := wal.Open(l.fs, "/wal", nil)
	require.NoError(t, err)
	for index, entry := range l.Batches {
		_, err = retainFiles(log, len(entry.Data))
		require.NoError(t, err)
		_, err = log.Append(entry.Data, 0)
		require.NoError(t, err)
		l.Batches[index].Location = wal.Location{Sequence: log.GetLastSequence(), End: int(log.GetLastAddress()) + len(entry.Data)}
	}
	l.files = log.GetRetainedFiles()
	l.openStore(t)
	_, err = l.store.WriteAndSync(getReferenceOptions().EncodeReferences(l.Batches, l))
	require.NoError(t, err)
	return l
}

func getReferenceOptions() segment.Options {
	return segment.Options{
		BlockBytes: 16 << 10, SegmentBytes: 64 << 10, ReadCache: segment.NewReadCache(1 << 20),
		GetWALDirectory: func(int64) string { return "/wal" },
	}
}

func (l *referencedLog) openStore(t *testing.T) {
	var err error
	l.store, _, err = segment.Open(l.fs, "/store", getReferenceOptions())
	require.NoError(t, err)
}

func (l *referencedLog) requireContent(t *testing.T, start int64) {
	for _, maxBytes := range []int{5000, 1 << 20} {
		content, err := segmenttest.ReadRange(l.store, segment.Range{Start: start, End: l.End}, maxBytes)
		require.NoError(t, err)
		require.Equal(t, l.GetBytes(segment.Range{Start: start, End: l.End}), content)
	}
}

// materializeAll replaces all references, and deletes each WAL file as soon as the coverage permits.
func (l *referencedLog) materializeAll(logStart int64) (err error) {
	for job := l.store.NewMaterializer(logStart, true); job != nil && err == nil; job = l.store.NewMaterializer(logStart, true) {
		for isDone := false; !isDone && err == nil; {
			segment.GatherReferences([]*segment.Materializer{job}, 20<<10)
			if _, err = job.GetPendingWrite(); err == nil {
				isDone, _, err = job.WriteStep()
			}
		}
		for isDone := false; !isDone && err == nil; {
			isDone, _, err = l.store.DeleteStep(logStart)
		}
		l.deleteUnusedFiles()
	}
	return err
}

func (l *referencedLog) deleteUnusedFiles() {
	for _, number := range l.files.Numbers {
		isUsed := false
		for _, used := range l.store.GetCoverage().References.Files {
			isUsed = isUsed || used.Start <= int64(number) && int64(number) < used.End
		}
		if !isUsed && l.fs.Remove(wal.GetFilePath("/wal", number)) == nil {
			_ = l.fs.SyncDirectory("/wal") // fails only after a power loss
		}
	}
}

func TestReferencesAreServedAsOrdinaryBlocks(t *testing.T) {
	l := newReferencedLog(t, 300)
	l.fs.PowerCycle()
	l.openStore(t)
	l.requireContent(t, 0)
	coverage := l.store.GetCoverage()
	require.Equal(t, coverage.RawBytes, coverage.References.RawBytes)

	destination := openStore(t, memfs.New(2))
	require.NoError(t, segmenttest.CopyRange(destination, l.store, segment.Range{End: l.End}, 50<<10))
	requireContent(t, destination, &l.Log)
	require.Equal(t, coverage.EndDigest, destination.GetCoverage().EndDigest)

	_, err := segment.DecodeBlocks(getReferenceOptions().EncodeReferences(l.Batches, l)[0].Encoded)
	require.ErrorContains(t, err, "valid only in their store")
}

func TestWriteTrimsReferencesThatABackfillHasOvertaken(t *testing.T) {
	l := newReferencedLog(t, 30)
	var err error
	l.store, _, err = segment.Open(l.fs, "/other", getReferenceOptions())
	require.NoError(t, err)
	writeAndSync(t, l.store, l.Batches[1:2])
	_, err = l.store.Write(getReferenceOptions().EncodeReferences(l.Batches, l))
	require.NoError(t, err)
	l.requireContent(t, 0)
}

func TestMaterializationSurvivesAPowerLossAtAnyOperation(t *testing.T) {
	original := newReferencedLog(t, 45)
	logStart := original.GetBoundary(8)
	for operationNumber, isDone := 1, false; !isDone; operationNumber++ {
		l := &referencedLog{Log: original.Log, fs: original.fs.Clone(), files: original.files}
		l.openStore(t)
		l.fs.FailPowerAt(operationNumber)
		isDone = l.materializeAll(logStart) == nil
		l.fs.PowerCycle()
		l.openStore(t)
		scrubStore(t, l.store)
		require.Zero(t, l.store.GetCoverage().DamageCount)
		require.NoError(t, l.materializeAll(logStart))
		l.requireContent(t, logStart)
		if coverage := l.store.GetCoverage(); isDone {
			require.Zero(t, coverage.References)
			require.Equal(t, original.store.GetCoverage().EndDigest, coverage.EndDigest)
			require.Less(t, coverage.StoredBytes, coverage.RawBytes)
		}
	}
}

func TestDeletedSegmentDoesNotReturnWithoutItsWALFiles(t *testing.T) {
	l := newReferencedLog(t, 300)
	for index := 20; index < 300; index += 20 {
		for isDone := false; !isDone; {
			var err error
			isDone, _, err = l.store.DeleteStep(l.GetBoundary(index))
			require.NoError(t, err)
		}
		l.deleteUnusedFiles()
		l.fs.PowerCycle()
		l.openStore(t)
		scrubStore(t, l.store)
		require.Zero(t, l.store.GetCoverage().DamageCount)
	}
}

func TestDamageToARetainedFileBecomesASmallGap(t *testing.T) {
	const path = "/wal/000020.wal"
	for name, damage := range map[string]func(*memfs.FS) error{
		"flipped bit": func(fs *memfs.FS) error { return fs.FlipBit(path, 8*100) },
		"truncated":   func(fs *memfs.FS) error { return fs.TruncateFile(path, 100) },
		"missing":     func(fs *memfs.FS) error { return fs.Remove(path) },
	} {
		t.Run(name, func(t *testing.T) {
			l := newReferencedLog(t, 200)
			require.NoError(t, damage(l.fs))
			for isDone := false; !isDone; {
				isDone, _, _ = l.store.ScrubStep() // the coverage shows the damage
			}
			gaps := segmenttest.ListMissing(segment.Range{End: l.End}, l.store.GetCoverage().Written)
			require.Len(t, gaps, 1)
			require.Less(t, len(l.GetBytes(gaps[0])), 64<<10)
			writeAndSync(t, l.store, l.GetBatches(gaps[0]))
			require.NoError(t, l.materializeAll(0))
			l.openStore(t)
			l.requireContent(t, 0)
		})
	}
}

func TestOnlyABadSectorOfARetainedFileIsDamage(t *testing.T) {
	for name, test := range map[string]struct {
		isFailing           func(readCount int, start, end int64) bool
		expectedDamageCount int64
	}{
		"bad sector":      {func(_ int, start, end int64) bool { return start <= 9000 && end > 9000 }, 1},
		"unreadable file": {func(int, int64, int64) bool { return true }, 0},
		"sporadic errors": {func(readCount int, _, _ int64) bool { return readCount%3 != 0 }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			l := newReferencedLog(t, 20)
			store, _, err := segment.Open(&failingFS{FS: l.fs, isFailing: test.isFailing}, "/store", getReferenceOptions())
			require.NoError(t, err)
			for range 100 {
				_, _, _ = store.ScrubStep() // the coverage shows the damage
			}
			require.Equal(t, test.expectedDamageCount, store.GetCoverage().DamageCount)
		})
	}
}

func TestReopenedStoreSuspendsASpanWhoseRetainedFileHasABadSector(t *testing.T) {
	l, hasBadSector := newReferencedLog(t, 20), true
	openStore := func() *segment.Store {
		isFailing := func(_ int, start, end int64) bool { return hasBadSector && start <= 9000 && end > 9000 }
		store, _, err := segment.Open(&failingFS{FS: l.fs, isFailing: isFailing}, "/store", getReferenceOptions())
		require.NoError(t, err)
		return store
	}
	scrubbed := openStore()
	for range 100 {
		_, _, _ = scrubbed.ScrubStep() // the suspended ranges show the errors
	}
	unreadable := scrubbed.ListSuspendedRanges()
	require.NotEmpty(t, unreadable)

	reopened := openStore()
	reopened.SuspendIfUnreadable(unreadable)
	require.Equal(t, unreadable, reopened.ListSuspendedRanges())

	hasBadSector = false
	reopened = openStore()
	reopened.SuspendIfUnreadable(unreadable)
	require.Empty(t, reopened.ListSuspendedRanges())
}

// failingFS fails reads of one retained file.
type failingFS struct {
	vfs.FS
	isFailing func(readCount int, start, end int64) bool
	readCount int
}

type failingFile struct {
	vfs.File
	fs *failingFS
}

func (f *failingFS) Open(path string, mode vfs.Mode) (vfs.File, error) {
	file, err := f.FS.Open(path, mode)
	if path == "/wal/000001.wal" {
		file = failingFile{file, f}
	}
	return file, err
}

func (f failingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.fs.readCount++; f.fs.isFailing(f.fs.readCount, offset, offset+int64(len(buffer))) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}
