package segment_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/segment/segmenttest"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

var seedCount = flag.Int("seeds", 60, "number of seeds for the model test")

const directory = "/store"

// storeModel drives a store with random operations and faults, and checks it against the log.
type storeModel struct {
	t        *testing.T
	random   *rand.Rand
	fs       *memfs.FS
	options  segment.Options
	store    *segment.Store
	log      segmenttest.Log
	logStart int64
	cursors  [3]int // the next batch of the live writer and of two backfills
	// hasHiddenDamage is set by a corruption; only then may durable data be lost.
	hasHiddenDamage bool
}

func TestStoreMatchesModel(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			runModel(t, seed)
		})
	}
}

func TestSameSeedCausesSameIO(t *testing.T) {
	first, second := runModel(t, 7), runModel(t, 7)
	require.Equal(t, first.GetUsage(), second.GetUsage())
	require.Equal(t, first.ListFiles(), second.ListFiles())
}

func runModel(t *testing.T, seed uint64) *memfs.FS {
	random := rand.New(rand.NewPCG(seed, 1))
	m := &storeModel{t: t, random: random, fs: memfs.New(seed), cursors: [3]int{400, 0, 200}}
	m.options = segment.Options{BlockBytes: 64 << random.IntN(8), SegmentBytes: 2048 << random.IntN(8)}
	m.options.AllowsColumnar = func() bool { return seed%2 == 0 }
	m.options.OnCodecError = func(err error) { t.Error(err) }
	m.options.ReadCache = segment.NewReadCache(1024 << (seed % 8))
	m.log.AppendRandom(random, 800, segmenttest.Shape{MaxRecordCount: 3, ValueBytes: 1 + random.IntN(200), IsCompressible: seed%2 == 0})
	m.reopen()
	operations := []func(){
		m.write, m.write, m.write, m.write, m.write, m.write, m.sync, m.sync, m.checkRead, m.checkLookups, m.deletePrefix,
		m.runWithCrash, m.runWithIOErrors, m.runWithFullDisk,
	}
	if seed%3 == 0 {
		operations = append(operations, m.damageFile, m.scrub)
	}
	for range 150 {
		operations[random.IntN(len(operations))]()
	}
	m.scrub()
	m.repairAndCheck()
	return m.fs
}

// check accepts an error only if a fault explains it.
func (m *storeModel) check(err error) bool {
	m.t.Helper()
	isInjected := errors.Is(err, memfs.ErrPowerLost) || errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC)
	if !isInjected && (!m.hasHiddenDamage || !errors.Is(err, vfs.ErrDamaged)) {
		require.NoError(m.t, err)
	}
	return err == nil
}

func (m *storeModel) requireHeld(expected, actual []segment.Range) {
	m.t.Helper()
	for _, current := range expected {
		if current.Start = max(current.Start, m.logStart); !m.hasHiddenDamage {
			require.Empty(m.t, segmenttest.ListMissing(current, actual), "expected %v within %v", current, actual)
		}
	}
}

func (m *storeModel) reopen() {
	var durable []segment.Range
	if m.store != nil {
		durable = m.store.GetCoverage().Durable
	}
	var err error
	m.store, _, err = segment.Open(m.fs, directory, m.options)
	require.NoError(m.t, err)
	coverage := m.store.GetCoverage()
	require.Equal(m.t, coverage.Written, coverage.Durable)
	m.requireHeld(durable, coverage.Durable)
	for _, file := range m.fs.ListFiles() {
		require.False(m.t, strings.HasSuffix(file.Path, ".tmp"), file.Path)
	}
}

func (m *storeModel) write() {
	cursor := &m.cursors[m.random.IntN(len(m.cursors))]
	if m.random.IntN(20) == 0 || *cursor >= len(m.log.Batches) {
		*cursor = m.random.IntN(len(m.log.Batches))
	}
	first := max(0, *cursor-m.random.IntN(3)*m.random.IntN(3))
	*cursor = min(len(m.log.Batches), *cursor+1+m.random.IntN(20))
	_, err := m.store.Write(m.options.PrepareBlocks(m.log.Batches[first:*cursor], *cursor%4 != 0))
	if m.check(err) {
		m.requireHeld([]segment.Range{{Start: m.log.GetBoundary(first), End: m.log.GetBoundary(*cursor)}}, m.store.GetCoverage().Written)
	}
}

func (m *storeModel) sync() {
	before := m.store.GetCoverage()
	_, err := m.store.Sync()
	after := m.store.GetCoverage()
	require.Equal(m.t, after.Written, after.Durable)
	m.requireHeld(before.Durable, after.Durable)
	if m.check(err) {
		m.requireHeld(before.Written, after.Durable)
	}
}

func (m *storeModel) deletePrefix() {
	m.logStart = min(m.log.End/2, m.logStart+m.random.Int64N(60))
	before := m.store.GetCoverage()
	_, _, err := m.store.DeleteStep(m.logStart)
	m.check(err)
	m.requireHeld(before.Written, m.store.GetCoverage().Written)
}

func (m *storeModel) runSomeOperations() {
	for range 6 {
		[]func(){m.write, m.write, m.sync, m.sync, m.deletePrefix, m.checkRead}[m.random.IntN(6)]()
	}
}

func (m *storeModel) runWithCrash() {
	m.fs.FailPowerAt(1 + m.random.IntN(30))
	m.runSomeOperations()
	for m.random.IntN(2) == 0 { // crashes during recovery, and power losses after it
		m.restart()
		m.fs.FailPowerAt(1 + m.random.IntN(40))
		if store, _, err := segment.Open(m.fs, directory, m.options); m.check(err) {
			m.requireHeld(m.store.GetCoverage().Durable, store.GetCoverage().Durable)
			m.store = store
		}
	}
	m.restart()
	m.reopen()
}

func (m *storeModel) restart() {
	m.fs.FailPowerAt(0)
	if m.random.IntN(2) == 0 {
		m.fs.PowerCycle()
	} else {
		m.fs.RestartProcess()
	}
}

func (m *storeModel) runWithIOErrors() {
	m.fs.SetFaultHook(func(memfs.Operation, string) error {
		if m.random.IntN(8) == 0 {
			return syscall.EIO
		}
		return nil
	})
	m.runSomeOperations()
	m.fs.SetFaultHook(nil)
}

func (m *storeModel) runWithFullDisk() {
	m.write()
	m.fs.SetCapacity(1)
	_, err := m.store.Sync()
	if !m.hasHiddenDamage { // a truncated file has lost its header slots
		require.NoError(m.t, err, "a sync needs no free space")
	}
	m.runSomeOperations()
	if m.random.IntN(2) == 0 {
		m.restart()
		m.reopen()
	}
	m.fs.SetCapacity(1 << 40)
}

func (m *storeModel) damageFile() {
	files := m.fs.ListFiles()
	if len(files) == 0 {
		return
	}
	file := files[m.random.IntN(len(files))]
	m.hasHiddenDamage = true
	switch kind := m.random.IntN(6); {
	case kind == 0 || file.Size == 0:
		require.NoError(m.t, m.fs.Remove(file.Path))
		require.NoError(m.t, m.fs.SyncDirectory(directory))
	case kind == 1:
		require.NoError(m.t, m.fs.TruncateFile(file.Path, m.random.Int64N(file.Size)))
	default:
		require.NoError(m.t, m.fs.FlipBit(file.Path, m.random.Int64N(file.Size*8)))
	}
}

// scrub runs two passes, because the first may have started earlier.
func (m *storeModel) scrub() {
	for passCount := 0; passCount < 2; {
		isPassDone, _, err := m.store.ScrubStep()
		if m.check(err) && isPassDone {
			passCount++
		}
	}
	for _, held := range m.store.GetCoverage().Written {
		data, err := segmenttest.ReadRange(m.store, held, 1<<20)
		require.NoError(m.t, err, "a scrub finds all damage")
		require.True(m.t, bytes.Equal(m.log.GetBytes(held), data))
	}
}

func (m *storeModel) pickHeldRange() (segment.Range, bool) {
	written := m.store.GetCoverage().Written
	if len(written) == 0 {
		return segment.Range{}, false
	}
	picked := written[m.random.IntN(len(written))]
	picked.Start += m.random.Int64N(picked.End - picked.Start)
	picked.End = min(picked.End, m.log.GetBoundary(m.log.FindBatch(picked.Start)+1+m.random.IntN(60)))
	return picked, true
}

func (m *storeModel) checkRead() {
	bounds, isFound := m.pickHeldRange()
	if !isFound {
		return
	}
	require.Equal(m.t, bounds.End, m.store.EstimateRange(bounds).End)
	source, maxBytes := m.store, 1<<m.random.IntN(16)
	if m.random.IntN(2) == 0 {
		var err error
		source, _, err = segment.Open(memfs.New(1), directory, segment.Options{})
		require.NoError(m.t, err)
		if !m.check(segmenttest.CopyRange(source, m.store, bounds, maxBytes)) {
			return
		}
	}
	if data, err := segmenttest.ReadRange(source, bounds, maxBytes); m.check(err) {
		require.True(m.t, bytes.Equal(m.log.GetBytes(bounds), data), "content of %v", bounds)
	}
}

func (m *storeModel) checkLookups() {
	start, timestamp := m.random.Int64N(m.log.End), m.random.Int64N(830_000)
	expectedOffset, expectedTimestamp, expectedMaximum := int64(-1), int64(-1), int64(-1)
	for _, held := range m.store.GetCoverage().Written {
		for _, entry := range m.log.GetBatches(held) {
			require.NoError(m.t, entry.Data.VisitRecords(func(record *batch.Record) bool {
				if record.Offset >= start {
					expectedMaximum = max(expectedMaximum, record.Timestamp)
					if expectedOffset < 0 && record.Timestamp >= timestamp {
						expectedOffset, expectedTimestamp = record.Offset, record.Timestamp
					}
				}
				return true
			}))
		}
	}
	within := segment.Range{Start: start, End: math.MaxInt64}
	maximum, first := segment.NewMaxTimestampSearch(within), segment.NewTimestampSearch(within, timestamp)
	for _, search := range []*segment.TimestampSearch{maximum, first} {
		if _, err := search.SearchStore(m.store); !m.check(err) {
			return
		}
	}
	require.Equal(m.t, expectedMaximum, maximum.Timestamp)
	require.Equal(m.t, []int64{expectedOffset, expectedTimestamp}, []int64{first.Offset, first.Timestamp})
	if offset, _, err := m.store.FindOffsetByAge(timestamp); m.check(err) && offset > 0 {
		require.Less(m.t, m.log.Batches[m.log.FindBatch(offset-1)].AppendTime, timestamp)
	}
}

// repairAndCheck backfills every gap, and expects the whole log after a power loss.
func (m *storeModel) repairAndCheck() {
	bounds := segment.Range{Start: m.logStart, End: m.log.End}
	_, err := m.store.Write(m.options.EncodeBlocks(m.log.GetBatches(bounds), true))
	require.NoError(m.t, err)
	_, err = m.store.Sync()
	require.NoError(m.t, err)
	m.hasHiddenDamage = false
	m.fs.PowerCycle()
	m.reopen()
	data, err := segmenttest.ReadRange(m.store, bounds, 1<<16)
	require.NoError(m.t, err)
	require.True(m.t, bytes.Equal(m.log.GetBytes(bounds), data))

	m.store.ReleaseSkippedFiles()
	m.store.SetUnsuppliedEnd(0)
	for isDone := false; !isDone; {
		isDone, _, err = m.store.DeleteStep(m.log.End)
		require.NoError(m.t, err)
	}
	require.Empty(m.t, m.store.GetCoverage().Written)
	for _, file := range m.fs.ListFiles() {
		require.Equal(m.t, directory+"/manifest", file.Path)
	}
}
