package compaction

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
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

var seedCount = flag.Int("seeds", 50, "number of seeds for the model test")

const directory = "/store"

type replica struct {
	fs       *memfs.FS
	options  segment.Options
	store    *segment.Store
	logStart int64 // the highest that the replica has acted on; it never moves back
}

func newReplica(t testing.TB, seed uint64, options segment.Options) *replica {
	options.ReadCache = segment.NewReadCache(1 << 20)
	r := &replica{fs: memfs.New(seed), options: options}
	r.reopen(t)
	return r
}

func (r *replica) reopen(t testing.TB) {
	var err error
	r.store, _, err = segment.Open(r.fs, directory, r.options)
	require.NoError(t, err)
}

func (r *replica) write(t testing.TB, batches []segment.Batch) {
	_, err := r.store.Write(r.options.EncodeBlocks(batches, true))
	require.NoError(t, err)
	_, err = r.store.Sync()
	require.NoError(t, err)
}

// runJob calls betweenSteps after each step.
func runJob(store *segment.Store, target Target, memoryBytes int, betweenSteps func()) (total vfs.Usage, err error) {
	job := NewJob(store, target, memoryBytes)
	defer job.Close()
	for {
		isDone, usage, err := job.Step()
		if total.Add(usage); isDone || err != nil {
			return total, err
		}
		betweenSteps()
	}
}

func (r *replica) compact(t testing.TB, target Target) vfs.Usage {
	usage, err := runJob(r.store, target, 16<<20, func() {})
	require.NoError(t, err)
	require.False(t, IsNeeded(r.store.GetCoverage(), target))
	return usage
}

// computeExpected applies target to the log, independently of the job.
func computeExpected(t testing.TB, log *segmenttest.Log, target Target) []byte {
	latestOffsets := map[string]int64{}
	for _, entry := range log.Batches[:log.FindBatch(target.CompactionPoint)] {
		require.NoError(t, entry.Data.VisitKeys(func(record batch.KeyedRecord) { latestOffsets[string(record.Key)] = record.Offset }))
	}
	var expected []byte
	for _, entry := range log.Batches[log.FindBatch(target.LogStart):] {
		var err error
		expected, err = entry.Data.AppendFiltered(expected, func(record batch.KeyedRecord) bool {
			return record.Key == nil || record.Offset >= target.CompactionPoint ||
				latestOffsets[string(record.Key)] == record.Offset && (!record.IsTombstone || record.Offset >= target.PurgePoint)
		})
		require.NoError(t, err)
	}
	return dropRecordsBelow(t, expected, target.LogStart)
}

func dropRecordsBelow(t testing.TB, data []byte, logStart int64) (kept []byte) {
	for contained := range batch.Split(data) {
		var err error
		kept, err = contained.AppendFiltered(kept, func(record batch.KeyedRecord) bool { return record.Offset >= logStart })
		require.NoError(t, err)
	}
	return kept
}

func (r *replica) requireContent(t testing.TB, log *segmenttest.Log, target Target) {
	t.Helper()
	data, err := segmenttest.ReadRange(r.store, segment.Range{Start: target.LogStart, End: log.End}, 1<<20)
	require.NoError(t, err)
	require.True(t, bytes.Equal(computeExpected(t, log, target), dropRecordsBelow(t, data, target.LogStart)), "content differs at %+v", target)
}

// groupModel is three replicas that miss ranges, backfill them from each other, and compact in their own
// time towards the targets of a leader that follows the purge rule.
type groupModel struct {
	t        *testing.T
	random   *rand.Rand
	shape    segmenttest.Shape
	log      segmenttest.Log
	replicas []*replica
	targets  []Target // oldest first
}

func TestReplicasConverge(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			runGroupModel(t, seed)
		})
	}
}

func runGroupModel(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 2))
	m := &groupModel{t: t, random: random, targets: []Target{{}}, shape: segmenttest.Shape{
		KeyCount: []int{0, 3, 30, 300, 3000}[random.IntN(5)], MaxRecordCount: 1 + random.IntN(6), ValueBytes: random.IntN(100),
		IsCompressible: true, TombstonePercent: random.IntN(3) * 8,
	}}
	for index := range uint64(3) {
		m.replicas = append(m.replicas, newReplica(t, seed*3+index, segment.Options{
			BlockBytes: 64 << random.IntN(7), SegmentBytes: 1024 << random.IntN(6),
			AllowsColumnar: func() bool { return (seed+index)%2 == 0 },
			OnCodecError:   func(err error) { t.Error(err) },
		}))
	}
	operations := []func(){m.appendBatches, m.appendBatches, m.advanceTarget, m.backfillPart, m.backfillPart, m.compactWithFaults, m.compactWithFaults, m.damageAndRepair}
	for range 70 {
		operations[random.IntN(len(operations))]()
	}
	for _, r := range m.replicas {
		m.backfillAll(r)
		r.compact(t, m.getTarget())
		r.fs.PowerCycle()
		r.reopen(t)
		r.compact(t, m.getTarget())
		r.requireContent(t, &m.log, m.getTarget())
	}
}

func (m *groupModel) getTarget() Target { return m.targets[len(m.targets)-1] }

func (m *groupModel) pickReplica() *replica { return m.replicas[m.random.IntN(len(m.replicas))] }

func (m *groupModel) listGaps(r *replica, end int64) []segment.Range {
	return segmenttest.ListMissing(segment.Range{Start: m.getTarget().LogStart, End: end}, r.store.GetCoverage().Durable)
}

func (m *groupModel) appendBatches() {
	first := len(m.log.Batches)
	m.log.AppendRandom(m.random, 1+m.random.IntN(30), m.shape)
	absent := m.pickReplica()
	for _, r := range m.replicas {
		if r != absent {
			r.write(m.t, m.log.Batches[first:])
		}
	}
}

func (m *groupModel) advanceTarget() {
	target := m.getTarget()
	first := m.log.FindBatch(target.CompactionPoint)
	target.CompactionPoint = m.log.GetBoundary(first + m.random.IntN(len(m.log.Batches)-first+1))
	purgeLimit := target.CompactionPoint
	for _, r := range m.replicas {
		purgeLimit = min(purgeLimit, r.store.GetCoverage().CompactedThrough)
	}
	target.PurgePoint = max(target.PurgePoint, purgeLimit-m.random.Int64N(20))
	if m.random.IntN(4) == 0 {
		target.LogStart = min(target.CompactionPoint, target.LogStart+m.random.Int64N(40))
	}
	m.targets = append(m.targets, target)
}

// backfillPart copies a prefix of a gap from some replica that holds it.
func (m *groupModel) backfillPart() { m.backfill(m.pickReplica()) }

func (m *groupModel) backfill(r *replica) {
	gaps := m.listGaps(r, m.log.End)
	if len(gaps) == 0 {
		return
	}
	gap, source := gaps[m.random.IntN(len(gaps))], m.pickReplica()
	gap.End = min(source.store.EstimateRange(gap).End, m.log.GetBoundary(m.log.FindBatch(gap.Start)+1+m.random.IntN(40)))
	require.NoError(m.t, segmenttest.CopyRange(r.store, source.store, gap, 2048))
	r.write(m.t, nil)
}

func (m *groupModel) backfillAll(r *replica) {
	for attempt := 0; len(m.listGaps(r, m.log.End)) > 0; attempt++ {
		require.Less(m.t, attempt, 10000, "no replica holds %v", m.listGaps(r, m.log.End))
		m.backfill(r)
	}
}

// damageAndRepair makes a replica refetch part of its snapshot, possibly from a less compacted source.
func (m *groupModel) damageAndRepair() {
	for _, r := range m.replicas {
		m.backfillAll(r)
	}
	r := m.pickReplica()
	m.deleteUnusedFiles(r)
	files := r.fs.ListFiles()
	if len(files) == 0 {
		return
	}
	if file := files[m.random.IntN(len(files))]; file.Size > 0 {
		position := m.random.Int64N(min(file.Size, 100))
		if strings.HasSuffix(file.Path, ".seg") && file.Size > 8192 {
			position += 8192
		}
		require.NoError(m.t, r.fs.FlipBit(file.Path, position*8))
	}
	for isPassDone := false; !isPassDone; {
		var err error
		if isPassDone, _, err = r.store.ScrubStep(); !errors.Is(err, vfs.ErrDamaged) {
			require.NoError(m.t, err)
		}
	}
	r.write(m.t, nil) // the sync records the damage, also below the log start
	m.deleteUnusedFiles(r)
	m.backfillAll(r)
}

// deleteUnusedFiles keeps damage that no scrub can see from reappearing after a restart.
func (m *groupModel) deleteUnusedFiles(r *replica) {
	r.logStart = m.getTarget().LogStart
	for isDone := false; !isDone; {
		var err error
		isDone, _, err = r.store.DeleteStep(r.logStart)
		require.NoError(m.t, err)
	}
	require.NoError(m.t, r.fs.SyncDirectory(directory))
}

func (m *groupModel) compactWithFaults() {
	r := m.pickReplica()
	target := m.targets[max(0, len(m.targets)-1-m.random.IntN(3))]
	target.LogStart = max(target.LogStart, r.logStart)
	r.logStart = target.LogStart
	if m.random.IntN(2) == 0 {
		m.backfillAll(r)
	}
	if len(segmenttest.ListMissing(segment.Range{Start: target.LogStart, End: target.CompactionPoint}, r.store.GetCoverage().Durable)) > 0 {
		return
	}
	gapsBefore := m.listGaps(r, m.log.End)
	switch m.random.IntN(5) {
	case 0, 1:
		r.fs.FailPowerAt(1 + m.random.IntN(200))
	case 2:
		r.fs.SetFaultHook(func(memfs.Operation, string) error {
			if m.random.IntN(60) == 0 {
				return syscall.EIO
			}
			return nil
		})
	}
	_, err := runJob(r.store, target, 256<<m.random.IntN(12), func() {
		if m.random.IntN(10) == 0 { // retention, which may be ahead of the job's target
			r.logStart = m.getTarget().LogStart
			_, _, _ = r.store.DeleteStep(r.logStart)
		}
	})
	if !errors.Is(err, memfs.ErrPowerLost) && !errors.Is(err, syscall.EIO) {
		require.NoError(m.t, err)
	}
	r.fs.SetFaultHook(nil)
	compactedThrough := r.store.GetCoverage().CompactedThrough
	if r.fs.IsPowerLost() || m.random.IntN(4) == 0 {
		m.restart(r)
	}
	r.fs.FailPowerAt(0)
	require.Equal(m.t, gapsBefore, m.listGaps(r, m.log.End), "compaction changed the coverage")
	if err == nil && m.getTarget().LogStart == 0 {
		require.GreaterOrEqual(m.t, compactedThrough, target.CompactionPoint)
	}
	m.checkReadablePrefix(r)
}

func (m *groupModel) restart(r *replica) {
	r.fs.FailPowerAt(0)
	if m.random.IntN(2) == 0 {
		r.fs.RestartProcess()
		r.reopen(m.t)
	}
	r.fs.PowerCycle()
	r.reopen(m.t)
}

// checkReadablePrefix verifies rule 5: replaying the readable prefix gives each key's value as of its end.
func (m *groupModel) checkReadablePrefix(r *replica) {
	bounds := segment.Range{Start: m.getTarget().LogStart, End: m.log.End}
	if gaps := m.listGaps(r, m.log.End); len(gaps) > 0 {
		bounds.End = gaps[0].Start
	}
	if bounds.End = r.store.GetCoverage().GetReadableEnd(bounds.End); bounds.End <= bounds.Start {
		return
	}
	data, err := segmenttest.ReadRange(r.store, bounds, 4096)
	require.NoError(m.t, err)
	require.Equal(m.t, m.replayRecords(m.log.GetBytes(bounds), bounds), m.replayRecords(data, bounds))
}

// replayRecords returns the offset of each live key's value.
func (m *groupModel) replayRecords(data []byte, bounds segment.Range) map[string]int64 {
	offsets := map[string]int64{}
	for contained := range batch.Split(data) {
		require.NoError(m.t, contained.VisitKeys(func(record batch.KeyedRecord) {
			if record.IsTombstone {
				delete(offsets, string(record.Key))
			} else if record.Offset >= bounds.Start {
				offsets[string(record.Key)] = record.Offset
			}
		}))
	}
	return offsets
}
