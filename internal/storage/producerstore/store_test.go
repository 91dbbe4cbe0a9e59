package producerstore

import (
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/loop/looptest"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/wire"
)

// testReplica is a store with its host. Jobs take random times, so they end in any order.
type testReplica struct {
	*Store
	t           testing.TB
	scheduler   *looptest.Scheduler
	random      *rand.Rand
	fs          *memfs.FS
	nodeBudget  Budget
	peers       []*testReplica
	damageCount int
	errorCount  int
}

func newTestReplicas(t testing.TB, seed uint64, count int) (replicas []*testReplica) {
	scheduler, random := looptest.NewScheduler(), rand.New(rand.NewPCG(seed, 0))
	for range count {
		r := &testReplica{t: t, scheduler: scheduler, random: random, fs: memfs.New(seed), Store: &Store{}}
		r.nodeBudget.MaxFilterBytes = 1 << 20
		r.Start(r, &r.nodeBudget, r.fs, "/store")
		r.scheduleTick()
		replicas = append(replicas, r)
	}
	return replicas
}

func (r *testReplica) scheduleTick() {
	r.scheduler.After(25*time.Millisecond, func() { r.Tick(); r.scheduleTick() })
}

func (r *testReplica) Now() time.Duration         { return r.scheduler.Now() + 1 }
func (r *testReplica) NewNonce() uint64           { return r.random.Uint64() }
func (r *testReplica) HasDiskSpace() bool         { return true }
func (r *testReplica) HandleChange()              {}
func (r *testReplica) HandleDamage(string, error) { r.damageCount++ }
func (r *testReplica) HandleError(error)          { r.errorCount++ }

func (r *testReplica) StartJob(job iosched.Job) { r.SubmitJob(job) }

func (r *testReplica) SubmitJob(job iosched.Job) {
	store := r.Store
	drawDelay := func() time.Duration { return time.Duration(r.random.Int64N(int64(time.Millisecond))) }
	r.scheduler.After(drawDelay(), func() {
		if r.Store == store {
			job.Run()
			r.scheduler.After(drawDelay(), job.Done)
		}
	})
}

func (r *testReplica) ListSources() (sources []Source) {
	for _, peer := range r.peers {
		sources = append(sources, peer.ServeChunk)
	}
	return sources
}

func (r *testReplica) waitUntil(condition func() bool) {
	r.t.Helper()
	require.True(r.t, r.scheduler.RunUntil(condition, 10*time.Minute))
}

func (s *Store) isIdle() bool {
	return s.isLoaded && !s.isBusy && s.merge == nil && len(s.unwritten)+len(s.obsoleteNames)+len(s.selectMergeInputs()) == 0
}

func (r *testReplica) waitUntilSettled() {
	r.t.Helper()
	r.waitUntil(func() bool { return r.isIdle() && r.IsComplete() && r.GetStatus().IsSettled })
}

// restartAfterPowerLoss keeps what the WAL would.
func (r *testReplica) restartAfterPowerLoss() {
	var base wire.Writer
	previous := r.Store
	previous.EncodeUnwritten(&base)
	previous.Close()
	b := &r.nodeBudget
	require.Zero(r.t, [...]int{b.filterBytes, b.lookupCount, b.transferCount, b.mergeCount})
	r.fs.PowerCycle()
	r.Store = &Store{}
	r.SetCommitted(previous.evictionCount, previous.dropped)
	r.DecodeUnwritten(&wire.Reader{Buffer: base.Buffer})
	r.Start(r, &r.nodeBudget, r.fs, "/store")
}

func (r *testReplica) findValue(key Key) (value string, err error) {
	var record *Record
	r.waitUntil(func() bool {
		record, err = r.FindRecord(key)
		return !errors.Is(err, ErrLoading)
	})
	if record != nil {
		value = string(record.Value)
	}
	return value, err
}

func newKey(index int) Key {
	if index%2 == 0 {
		return Key{ID: int64(index)}
	}
	return Key{ID: -1, Name: fmt.Sprint("truck-", index)}
}

// model is the committed log. The records of eviction n have time n+1.
type model struct {
	keyCount      int
	evictionCount int64
	values        map[Key]string
}

func newModel(keyCount int) *model { return &model{keyCount: keyCount, values: map[Key]string{}} }

func (m *model) evictKeys(indexes []int, replicas ...*testReplica) {
	var records []Record
	for _, index := range indexes {
		key := newKey(index)
		m.values[key] = fmt.Sprintf("%0100d/%d", index, m.evictionCount)
		records = append(records, Record{Key: key, Time: m.evictionCount + 1, Value: []byte(m.values[key])})
	}
	for _, r := range replicas {
		r.AddEviction(m.evictionCount, slices.Clone(records), false)
	}
	m.evictionCount++
}

func (m *model) evictRandomKeys(count int, replicas ...*testReplica) {
	m.evictKeys(replicas[0].random.Perm(m.keyCount)[:count], replicas...)
}

func (m *model) requireEqual(r *testReplica) {
	r.t.Helper()
	for index := range m.keyCount + 10 {
		value, err := r.findValue(newKey(index))
		require.NoError(r.t, err)
		require.Equal(r.t, m.values[newKey(index)], value)
	}
}

func TestLookupsMatchTheModelDuringMergesAndPowerLosses(t *testing.T) {
	for seed := range uint64(10) {
		r, m := newTestReplicas(t, seed, 1)[0], newModel(1500)
		r.nodeBudget.MaxFilterBytes = int(seed%3) * 1000
		for range 40 {
			m.evictRandomKeys(r.random.IntN(200), r)
			if r.random.IntN(3) == 0 {
				r.fs.FailPowerAt(1 + r.random.IntN(30))
				r.scheduler.RunUntil(r.fs.IsPowerLost, 50*time.Millisecond)
				r.restartAfterPowerLoss()
			}
			for range 20 {
				r.scheduler.RunFor(time.Millisecond)
				key := newKey(r.random.IntN(m.keyCount))
				value, err := r.findValue(key)
				require.NoError(t, err)
				require.Equal(t, m.values[key], value)
			}
		}
		r.waitUntilSettled()
		m.requireEqual(r)
		require.Zero(t, r.damageCount)
		require.Len(t, r.fs.ListFiles(), len(r.runs))
		require.LessOrEqual(t, len(r.runs), bits.Len64(uint64(r.GetStatus().StoredBytes/blockBytes)))
	}
}

func TestEvictionInvalidatesARunningAndAFinishedLookup(t *testing.T) {
	for _, delay := range []time.Duration{0, 10 * time.Millisecond} {
		r, m := newTestReplicas(t, 1, 1)[0], newModel(1)
		m.evictKeys([]int{0}, r)
		r.waitUntilSettled()
		_, err := r.FindRecord(newKey(0))
		require.ErrorIs(t, err, ErrLoading)
		r.scheduler.RunFor(delay)
		m.evictKeys([]int{0}, r)
		m.requireEqual(r)
	}
}

func TestLookupsBeyondTheRunningLimitStartByThemselves(t *testing.T) {
	r, m := newTestReplicas(t, 1, 1)[0], newModel(3*maxRunningLookups)
	m.evictRandomKeys(m.keyCount, r)
	r.waitUntilSettled()
	for _, expected := range []error{ErrLoading, nil} {
		for index := range m.keyCount {
			_, err := r.FindRecord(newKey(index))
			require.Equal(t, expected, err)
		}
		require.LessOrEqual(t, r.nodeBudget.lookupCount, maxRunningLookups)
		r.scheduler.RunFor(time.Second)
	}
}

func TestMostUnknownProducersNeedNoRead(t *testing.T) {
	r, m := newTestReplicas(t, 1, 1)[0], newModel(5000)
	m.evictRandomKeys(m.keyCount, r)
	for range 2 { // The second filter results from the verification.
		r.waitUntilSettled()
		readCount := 0
		for index := range 1000 {
			if _, err := r.FindRecord(newKey(m.keyCount + index)); err != nil {
				readCount++
			}
		}
		require.Less(t, readCount, 40)
		r.waitUntil(func() bool { return r.nodeBudget.lookupCount == 0 })
		r.restartAfterPowerLoss()
	}
}

func TestReplicasFillEachOthersGaps(t *testing.T) {
	replicas, m := newTestReplicas(t, 1, 3), newModel(3000)
	for round := range 9 {
		m.evictRandomKeys(1500, replicas[round%3], replicas[(round+1)%3])
		absent := replicas[(round+2)%3]
		absent.SetCommitted(m.evictionCount, Expiry{})
		_, err := absent.findValue(newKey(0))
		require.ErrorIs(t, err, ErrIncomplete)
		require.False(t, absent.IsComplete())
	}
	for index, r := range replicas {
		r.peers = []*testReplica{replicas[(index+1)%3], replicas[(index+2)%3]}
	}
	for _, r := range replicas {
		r.waitUntilSettled()
		m.requireEqual(r)
		require.Zero(t, r.damageCount+r.errorCount)
	}
}

func TestDamagedRunBecomesAGapAndIsFetched(t *testing.T) {
	for name, damageFile := range map[string]func(*memfs.FS, memfs.FileInfo) error{
		"header":     func(fs *memfs.FS, file memfs.FileInfo) error { return fs.FlipBit(file.Path, 70) },
		"last block": func(fs *memfs.FS, file memfs.FileInfo) error { return fs.FlipBit(file.Path, 8*file.Size-1) },
		"truncated":  func(fs *memfs.FS, file memfs.FileInfo) error { return fs.TruncateFile(file.Path, file.Size-blockBytes) },
		"removed":    func(fs *memfs.FS, file memfs.FileInfo) error { return fs.Remove(file.Path) },
	} {
		t.Run(name, func(t *testing.T) {
			replicas, m := newTestReplicas(t, 1, 3), newModel(2000)
			damaged, intact, empty := replicas[0], replicas[1], replicas[2]
			m.evictRandomKeys(m.keyCount, damaged, intact)
			damaged.waitUntilSettled()
			require.NoError(t, damageFile(damaged.fs, damaged.fs.ListFiles()[0]))

			empty.SetCommitted(m.evictionCount, Expiry{})
			empty.peers = []*testReplica{damaged}
			empty.waitUntil(empty.HasTriedSources)
			require.True(t, empty.HasGaps())
			require.Equal(t, 1, damaged.damageCount)
			_, err := damaged.findValue(newKey(0))
			require.ErrorIs(t, err, ErrIncomplete)

			damaged.peers = []*testReplica{intact}
			for _, r := range replicas {
				r.waitUntilSettled()
				m.requireEqual(r)
				require.Len(t, r.fs.ListFiles(), 1)
			}
		})
	}
}

func TestVerificationFindsDamageThatNobodyReads(t *testing.T) {
	r, m := newTestReplicas(t, 1, 1)[0], newModel(2000)
	m.evictRandomKeys(m.keyCount, r)
	r.waitUntilSettled()
	r.restartAfterPowerLoss()
	file := r.fs.ListFiles()[0]
	require.NoError(t, r.fs.FlipBit(file.Path, 8*file.Size-1))
	r.waitUntil(func() bool { return r.damageCount == 1 })
	require.False(t, r.IsComplete())
}

func TestEvictionStaysInMemoryWhileWritesFail(t *testing.T) {
	r := newTestReplicas(t, 1, 1)[0]
	r.waitUntilSettled()
	r.fs.SetFaultHook(func(memfs.Operation, string) error { return syscall.ENOSPC })
	r.AddEviction(0, []Record{{Key: newKey(0), Value: []byte("state")}}, true)
	r.waitUntil(func() bool { return r.errorCount > 2 })
	value, err := r.findValue(newKey(0))
	require.NoError(t, err)
	require.Equal(t, "state", value)
	require.False(t, r.IsComplete(), "neither a run nor the WAL has the eviction")
	r.fs.SetFaultHook(nil)
	r.waitUntilSettled()
}

func TestUndeletableFileBlocksNoEviction(t *testing.T) {
	r, m := newTestReplicas(t, 1, 1)[0], newModel(100)
	var undeletablePath string
	r.fs.SetFaultHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Remove && (undeletablePath == "" || undeletablePath == path) {
			undeletablePath = path
			return syscall.EIO
		}
		return nil
	})
	for range 20 {
		m.evictRandomKeys(5, r)
		r.waitUntil(func() bool { return len(r.unwritten) == 0 && len(r.obsoleteNames) <= 1 })
	}
	require.Positive(t, r.errorCount)
	r.fs.SetFaultHook(nil)
	r.waitUntilSettled()
	m.requireEqual(r)
}

func TestDroppedRecordsAreHiddenAtOnceAndFreeTheirSpace(t *testing.T) {
	r, m := newTestReplicas(t, 1, 1)[0], newModel(1000)
	m.evictRandomKeys(m.keyCount, r)
	m.evictKeys([]int{0}, r)
	r.waitUntilSettled()
	storedBytes := r.GetStatus().StoredBytes
	r.SetCommitted(m.evictionCount, Expiry{KafkaBefore: 2})
	maps.DeleteFunc(m.values, func(key Key, _ string) bool { return key.ID > 0 })
	m.requireEqual(r)
	r.waitUntilSettled()
	m.requireEqual(r)
	require.Less(t, r.GetStatus().StoredBytes, storedBytes*2/3)
}

func TestRecoveryFillsGapsAndSkipsTheNumbersOfLaterRuns(t *testing.T) {
	replicas, m := newTestReplicas(t, 1, 2), newModel(3)
	r := replicas[0]
	m.evictKeys([]int{0}, r)
	m.evictKeys([]int{1}, replicas[1])
	m.evictKeys([]int{2}, r)
	r.waitUntil(r.isIdle)
	earlier := r.Store
	earlier.Close()
	r.Store = &Store{}
	r.SetCommitted(2, Expiry{})
	evictionCount, hasLoss := r.InheritEvictions(earlier)
	require.Equal(t, m.evictionCount, evictionCount)
	require.True(t, hasLoss)
	r.Start(r, &r.nodeBudget, r.fs, "/store")
	delete(m.values, newKey(1))
	m.requireEqual(r)
}

func FuzzServeChunk(f *testing.F) {
	r, m := newTestReplicas(f, 1, 1)[0], newModel(100)
	m.evictRandomKeys(m.keyCount, r)
	r.waitUntilSettled()
	for _, index := range []int64{-1, 0, 1, 1 << 40} {
		var request wire.Writer
		request.PutInt(index)
		r.runs[0].runID.encode(&request)
		f.Add(request.Buffer)
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		r.t = t
		isAnswered := false
		r.ServeChunk(request, func([]byte) { isAnswered = true })
		r.waitUntil(func() bool { return isAnswered })
		require.Zero(t, r.damageCount+r.errorCount)
	})
}
