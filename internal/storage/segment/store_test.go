package segment_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/segment/segmenttest"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

var smallOptions = segment.Options{BlockBytes: 4 << 10, SegmentBytes: 64 << 10}

// generateLog returns batchCount incompressible batches of one record each.
func generateLog(seed uint64, batchCount int) *segmenttest.Log {
	log := &segmenttest.Log{}
	log.AppendRandom(rand.New(rand.NewPCG(seed, 0)), batchCount, segmenttest.Shape{MaxRecordCount: 1, ValueBytes: 1000})
	return log
}

func openStore(t testing.TB, fs vfs.FS) *segment.Store {
	store, _, err := segment.Open(fs, directory, smallOptions)
	require.NoError(t, err)
	return store
}

// writeAndSync returns the usage of the sync.
func writeAndSync(t testing.TB, store *segment.Store, batches []segment.Batch) vfs.Usage {
	_, err := store.Write(smallOptions.EncodeBlocks(batches, true))
	require.NoError(t, err)
	usage, err := store.Sync()
	require.NoError(t, err)
	return usage
}

func requireContent(t testing.TB, store *segment.Store, log *segmenttest.Log) {
	t.Helper()
	bounds := segment.Range{End: log.End}
	data, err := segmenttest.ReadRange(store, bounds, 1<<20)
	require.NoError(t, err)
	require.True(t, bytes.Equal(log.GetBytes(bounds), data))
}

func scrubStore(t testing.TB, store *segment.Store) {
	for isPassDone := false; !isPassDone; {
		var err error
		if isPassDone, _, err = store.ScrubStep(); !errors.Is(err, vfs.ErrDamaged) {
			require.NoError(t, err)
		}
	}
}

func TestSyncCostsOneSyncPerDirtyFile(t *testing.T) {
	fs, log := memfs.New(1), generateLog(1, 40)
	store := openStore(t, fs)
	writeAndSync(t, store, log.Batches[:5])
	before := fs.GetUsage()
	require.EqualValues(t, 1, writeAndSync(t, store, log.Batches[5:10]).SyncCount)
	require.EqualValues(t, 1, fs.GetUsage().SyncCount-before.SyncCount)
	require.Zero(t, writeAndSync(t, store, nil))
}

func TestOpenReadsLittle(t *testing.T) {
	fs, log := memfs.New(1), generateLog(1, 12000)
	store := openStore(t, fs)
	for batches := range slices.Chunk(log.Batches, 100) {
		writeAndSync(t, store, batches)
	}
	require.Greater(t, len(fs.ListFiles()), 150)
	fs.RestartProcess()
	before := fs.GetUsage()
	store = openStore(t, fs)
	require.Less(t, fs.GetUsage().ReadBytes-before.ReadBytes, int64(100<<10))
	require.Equal(t, before.SyncCount, fs.GetUsage().SyncCount)
	requireContent(t, store, log)
}

func TestWriteRefusesAnotherLog(t *testing.T) {
	fs, log, otherLog := memfs.New(1), generateLog(1, 30), generateLog(2, 30)
	store := openStore(t, fs)
	writeAndSync(t, store, slices.Concat(log.Batches[:10], log.Batches[20:]))
	store = openStore(t, fs)
	for _, bounds := range []segment.Range{{10, 15}, {15, 20}, {8, 12}, {18, 22}} {
		_, err := store.Write(segment.Options{}.EncodeBlocks(otherLog.GetBatches(bounds), true))
		require.ErrorIs(t, err, segment.ErrDigestMismatch, bounds)
	}
	require.Equal(t, []segment.Range{{0, 10}, {20, 30}}, store.GetCoverage().Written)
	writeAndSync(t, store, log.Batches[8:22])
	requireContent(t, store, log)
}

func TestFailedSyncIsNeverDurable(t *testing.T) {
	fs, log := memfs.New(1), generateLog(1, 20)
	store := openStore(t, fs)
	writeAndSync(t, store, log.Batches[:10])
	_, err := store.Write(segment.Options{}.EncodeBlocks(log.Batches[10:], true))
	require.NoError(t, err)
	fs.SetFaultHook(func(operation memfs.Operation, _ string) error {
		return map[memfs.Operation]error{memfs.Sync: syscall.EIO}[operation]
	})
	_, err = store.Sync()
	require.ErrorIs(t, err, syscall.EIO)
	fs.SetFaultHook(nil)
	writeAndSync(t, store, nil)
	require.Equal(t, []segment.Range{{0, 10}}, store.GetCoverage().Written)
	require.Equal(t, []segment.Range{{0, 10}}, openStore(t, fs.Clone()).GetCoverage().Written)
	writeAndSync(t, store, log.Batches[10:])
	requireContent(t, store, log)
}

// A flipped bit anywhere costs at most one span, and none in a header slot or the manifest.
func TestFlippedBitCostsAtMostOneSpan(t *testing.T) {
	original, log := memfs.New(1), generateLog(1, 600)
	writeAndSync(t, openStore(t, original), log.Batches)
	require.Equal(t, directory+"/manifest", original.ListFiles()[10].Path)
	for _, file := range original.ListFiles()[8:] {
		for position := int64(20); position < file.Size; position += 2039 {
			fs := original.Clone()
			require.NoError(t, fs.FlipBit(file.Path, position*8))
			store := openStore(t, fs)
			scrubStore(t, store)
			gaps := segmenttest.ListMissing(segment.Range{End: log.End}, store.GetCoverage().Written)
			require.LessOrEqual(t, len(gaps), 1)
			require.EqualValues(t, len(gaps), store.GetCoverage().DamageCount)
			for _, gap := range gaps {
				require.GreaterOrEqual(t, position, int64(8192))
				require.LessOrEqual(t, gap.End-gap.Start, int64(4))
				writeAndSync(t, store, log.GetBatches(gap))
			}
			fs.PowerCycle()
			requireContent(t, openStore(t, fs), log)
		}
	}
}

func TestScrubRepairsHeaderSlots(t *testing.T) {
	fs, log := memfs.New(1), generateLog(1, 20)
	writeAndSync(t, openStore(t, fs), log.Batches)
	for _, position := range []int64{100, 4196, 100} {
		require.NoError(t, fs.FlipBit(fs.ListFiles()[0].Path, position*8))
		scrubStore(t, openStore(t, fs))
		fs.PowerCycle()
	}
	requireContent(t, openStore(t, fs), log)
}

func TestReadErrorsDropOnlyBadSectors(t *testing.T) {
	fs, log := memfs.New(1), generateLog(1, 20)
	writeAndSync(t, openStore(t, fs), log.Batches)
	failingFS := &hookedFS{FS: fs}
	store := openStore(t, failingFS)
	failingFS.beforeIO = func(bool, int64, int) error { return syscall.EIO }
	for range 50 {
		_, _, err := store.ScrubStep()
		require.ErrorIs(t, err, syscall.EIO)
	}
	require.Zero(t, store.GetCoverage().DamageCount)

	const badPosition = 5 * vfs.Alignment
	failingFS.beforeIO = func(_ bool, position int64, size int) error {
		if position <= badPosition && badPosition < position+int64(size) {
			return syscall.EIO
		}
		return nil
	}
	for isPassDone := false; !isPassDone; {
		isPassDone, _, _ = store.ScrubStep()
	}
	require.Equal(t, []segment.Range{{0, 9}, {17, 20}}, store.GetCoverage().Written, "the two spans that share the page")
}

// hookedFS calls beforeIO, if it is set, before each read and write.
type hookedFS struct {
	vfs.FS
	beforeIO func(isWrite bool, position int64, size int) error
}

type hookedFile struct {
	vfs.File
	fs *hookedFS
}

func (h *hookedFS) Open(path string, mode vfs.Mode) (vfs.File, error) {
	file, err := h.FS.Open(path, mode)
	if h.beforeIO == nil {
		return file, err
	}
	return hookedFile{file, h}, err
}

func (h hookedFile) ReadAt(buffer []byte, position int64) (int, error) {
	if err := h.fs.beforeIO(false, position, len(buffer)); err != nil {
		return 0, err
	}
	return h.File.ReadAt(buffer, position)
}

func (h hookedFile) WriteAt(buffer []byte, position int64) (int, error) {
	if err := h.fs.beforeIO(true, position, len(buffer)); err != nil {
		return 0, err
	}
	return h.File.WriteAt(buffer, position)
}

func TestReadsDoNotWaitForWrites(t *testing.T) {
	fs, log := &hookedFS{FS: memfs.New(1)}, generateLog(1, 30)
	store := openStore(t, fs)
	writeAndSync(t, store, log.Batches[:10])
	// A read that needed a lock held during the write would deadlock here.
	readCount := 0
	fs.beforeIO = func(isWrite bool, _ int64, _ int) error {
		if !isWrite {
			return nil
		}
		readCount++
		_, err := segmenttest.ReadRange(store, segment.Range{End: 10}, 1<<20)
		return err
	}
	writeAndSync(t, store, log.Batches[10:])
	require.Equal(t, 3, readCount)
}

func TestLookupsBySizeAndAge(t *testing.T) {
	fs, log := memfs.New(1), generateLog(1, 1000)
	store := openStore(t, fs)
	for index := 0; index < 1000; index += 2 {
		writeAndSync(t, store, log.Batches[index:index+2])
	}
	store = openStore(t, fs)
	for boundary := int64(2); boundary <= 1000; boundary += 14 {
		rawBytes := int64(len(log.GetBytes(segment.Range{Start: boundary, End: log.End})))
		for extraBytes, expected := range []int64{boundary, boundary - 2} {
			offset, _, err := store.FindOffsetBySize(rawBytes + int64(extraBytes))
			require.NoError(t, err)
			require.Equal(t, expected, offset)
		}
		for extraMillis, expected := range []int64{boundary - 2, boundary} {
			offset, _, err := store.FindOffsetByAge(log.Batches[boundary-1].AppendTime + int64(extraMillis))
			require.NoError(t, err)
			require.Equal(t, expected, offset)
		}
		require.InDelta(t, log.Batches[boundary-1].AppendTime, store.EstimateAppendTime(boundary-1), 2000)
	}
	require.EqualValues(t, len(log.GetBytes(segment.Range{End: log.End})), store.GetCoverage().RawBytes)
	require.Zero(t, store.EstimateAppendTime(log.End))
}

func TestLargestBatch(t *testing.T) {
	log := generateLog(1, 1)
	log.Append([]batch.Record{{Value: make([]byte, batch.MaxDecompressedBytes)}}, 1)
	log.Append([]batch.Record{{Value: []byte("after")}}, 1)
	for _, compress := range []bool{false, true} {
		fs := memfs.New(1)
		store := openStore(t, fs)
		_, err := store.Write(segment.Options{}.EncodeBlocks(log.Batches, compress))
		require.NoError(t, err)
		writeAndSync(t, store, nil)
		requireContent(t, openStore(t, fs), log)
	}
}

func TestBatchAcrossFormerLogStartIsReadOnce(t *testing.T) {
	log := &segmenttest.Log{}
	for range 3 {
		log.Append(make([]batch.Record, 4), 1)
	}
	source, store := openStore(t, memfs.New(1)), openStore(t, memfs.New(2))
	writeAndSync(t, source, log.Batches)
	require.NoError(t, segmenttest.CopyRange(store, source, segment.Range{Start: 6, End: 12}, 1<<20))
	require.NoError(t, segmenttest.CopyRange(store, source, segment.Range{Start: 0, End: 6}, 1<<20))
	data, err := segmenttest.ReadRange(store, segment.Range{End: log.End}, 1<<20)
	require.NoError(t, err)
	var batchEnds, offsets []int64
	for contained := range batch.Split(data) {
		batchEnds = append(batchEnds, contained.GetNextOffset())
		require.NoError(t, contained.VisitKeys(func(record batch.KeyedRecord) { offsets = append(offsets, record.Offset) }))
	}
	require.Equal(t, []int64{4, 6, 8, 12}, batchEnds)
	require.Equal(t, []int64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, offsets)
}

func TestEmptyBlockAndReadableEnd(t *testing.T) {
	log := generateLog(1, 30)
	store := openStore(t, memfs.New(1))
	writeAndSync(t, store, slices.Concat(log.Batches[:10], log.Batches[20:]))
	_, _, _, err := store.ReadBatches(segment.Range{Start: 10, End: 30}, 1<<20)
	require.ErrorIs(t, err, segment.ErrNotHeld)
	_, err = store.Write([]segment.Block{segment.EncodeEmptyBlock(segment.Range{Start: 5, End: 25}, 0)})
	require.NoError(t, err)
	data, nextOffset, _, err := store.ReadBatches(segment.Range{Start: 10, End: 20}, 1<<20)
	require.NoError(t, err)
	require.Empty(t, data)
	require.EqualValues(t, 20, nextOffset)
	require.EqualValues(t, 20, store.EstimateRange(segment.Range{End: 30}).CompactedEnd)
	for heldEnd, expected := range map[int64]int64{10: 10, 20: 10, 24: 10, 25: 25, 30: 30} {
		require.Equal(t, expected, store.GetCoverage().GetReadableEnd(heldEnd))
	}
}

func TestConcurrentUseOnRealDisk(t *testing.T) {
	log, path := generateLog(1, 3000), t.TempDir()+"/store"
	store, _, err := segment.Open(vfs.NewOS(), path, smallOptions)
	require.NoError(t, err)
	var writers, readers sync.WaitGroup
	errs := make([]error, 6)
	for index, share := range slices.Collect(slices.Chunk(log.Batches, 1000)) {
		writers.Go(func() {
			for batches := range slices.Chunk(share, 40) {
				_, writeErr := store.Write(smallOptions.EncodeBlocks(batches, true))
				_, syncErr := store.Sync()
				errs[index] = errors.Join(errs[index], writeErr, syncErr)
			}
		})
	}
	done := make(chan struct{})
	for index, operation := range []func() error{
		func() error { _, _, stepErr := store.ScrubStep(); return stepErr },
		func() error { _, _, stepErr := store.DeleteStep(500); return stepErr },
		func() error {
			for _, held := range store.GetCoverage().Written {
				data, readErr := segmenttest.ReadRange(store, held, 1<<16)
				if readErr == nil && !bytes.Equal(data, log.GetBytes(held)) {
					readErr = errors.New("content differs")
				}
				if readErr != nil && (held.Start >= 500 || !errors.Is(readErr, segment.ErrNotHeld)) {
					return readErr
				}
			}
			return nil
		},
	} {
		readers.Go(func() {
			for errs[3+index] == nil {
				select {
				case <-done:
					return
				default:
					errs[3+index] = operation()
				}
			}
		})
	}
	writers.Wait()
	close(done)
	readers.Wait()
	require.NoError(t, errors.Join(errs...))
	require.Zero(t, store.GetCoverage().DamageCount)
	store, _, err = segment.Open(vfs.NewOS(), path, segment.Options{})
	require.NoError(t, err)
	require.Empty(t, segmenttest.ListMissing(segment.Range{Start: 500, End: log.End}, store.GetCoverage().Durable))
}

func TestCompressionIsSkippedForRandomValues(t *testing.T) {
	for _, isCompressible := range []bool{false, true} {
		log := &segmenttest.Log{}
		log.AppendRandom(rand.New(rand.NewPCG(1, 0)), 250, segmenttest.Shape{MaxRecordCount: 1, ValueBytes: 1000, IsCompressible: isCompressible})
		blocks := segment.Options{}.EncodeBlocks(log.Batches, true)
		require.Len(t, blocks, 2)
		require.Equal(t, isCompressible, len(blocks[0].Encoded) < blocks[0].RawBytes)
	}
}

func TestFilesGrowInLargeStepsAndKeepNoUnusedSpaceOnceFull(t *testing.T) {
	fs, log := memfs.New(1), generateLog(1, 4000)
	options := segment.Options{SegmentBytes: 3<<20 + 1}
	store, _, err := segment.Open(fs, directory, options)
	require.NoError(t, err)
	var sizes []int64
	var writtenBytes int64
	for batches := range slices.Chunk(log.Batches, 10) {
		usage, err := store.Write(options.EncodeBlocks(batches, true))
		require.NoError(t, err)
		names, err := fs.List(directory)
		require.NoError(t, err)
		if len(names) > 1 {
			break
		}
		file, err := fs.Open(directory+"/"+names[0], vfs.Existing)
		require.NoError(t, err)
		size, err := file.GetSize()
		require.NoError(t, errors.Join(err, file.Close()))
		writtenBytes, sizes = writtenBytes+usage.WrittenBytes, append(sizes, size)
		require.Less(t, size, writtenBytes+min(writtenBytes, 512<<10))
	}
	require.Greater(t, len(sizes), 200)
	require.Equal(t, writtenBytes, sizes[len(sizes)-1])
	require.LessOrEqual(t, len(slices.Compact(sizes)), 13)
}
