package replica

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/raft"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/producerstore"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// testStoreHost runs each job of a producer store at once.
type testStoreHost struct {
	t     *testing.T
	fs    *memfs.FS
	nonce uint64
}

func (h *testStoreHost) Now() time.Duration                  { return time.Hour }
func (h *testStoreHost) NewNonce() uint64                    { h.nonce++; return h.nonce }
func (h *testStoreHost) SubmitJob(job iosched.Job)           { job.Run(); job.Done() }
func (h *testStoreHost) StartJob(job iosched.Job)            { h.SubmitJob(job) }
func (h *testStoreHost) HasDiskSpace() bool                  { return true }
func (h *testStoreHost) ListSources() []producerstore.Source { return nil }
func (h *testStoreHost) HandleChange()                       {}
func (h *testStoreHost) HandleDamage(_ string, err error)    { h.t.Error(err) }
func (h *testStoreHost) HandleError(err error)               { h.t.Error(err) }

func (h *testStoreHost) startStore(r *Replica) {
	r.evicted.Start(h, &producerstore.Budget{}, h.fs, "/store")
	r.evicted.Tick()
}

func newEvictingLeader(t testing.TB) *testHost {
	h := newLeader(t)
	h.wallTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	h.ProposeClusterVersion(version.Cluster3)
	h.commit()
	return h
}

func (h *testHost) evictAll() {
	h.EvictProducers(0, 0)
	h.commit()
}

// appendAfterLoad makes a second attempt if the first only started a read.
func (h *testHost) appendAfterLoad(id int64, sequence int32) Outcome {
	h.PrefetchProducer(buildBatch(id, 0, sequence, 1), nil)
	return h.appendKafka(id, 0, sequence, 1)
}

func TestAppendBehindAnUncommittedEvictionKeepsTheWindow(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		h := newEvictingLeader(t)
		h.appendKafka(7, 0, 0, 1)
		h.EvictProducers(0, 0)
		if changesLeader {
			h.proposedEviction = proposedEviction{}
			h.NewLeaderEntry(raft.Cause{})
		}
		require.Equal(t, Outcome{BaseOffset: 1}, h.appendKafka(7, 0, 1, 1))
		require.Equal(t, Outcome{IsDuplicate: true}, h.appendKafka(7, 0, 0, 1))
		require.Empty(t, h.pendingProducers)
	}
}

func TestEvictionTakesTheOldestProducersInBoundedSteps(t *testing.T) {
	const producerCount, limit = 10_000, 1000
	h := newEvictingLeader(t)
	for id := range int64(producerCount) {
		require.NoError(t, h.appendKafka(id, 0, 0, 1).Err)
	}
	h.appendKafka(0, 0, 1, 1)
	for count := producerCount; count > limit; count = h.GetProducerCount() {
		h.EvictProducers(limit, math.MaxInt)
		h.commit()
		require.Less(t, h.GetProducerCount(), count)
		require.GreaterOrEqual(t, h.GetProducerCount(), max(count-maxEvictionLength, limit/2))
	}
	require.NotNil(t, h.producers.byKey.findProducer(producerKey{id: 0}))
	require.Nil(t, h.producers.byKey.findProducer(producerKey{id: 1}))
	require.Equal(t, Outcome{BaseOffset: 1, IsDuplicate: true}, h.appendKafka(1, 0, 0, 1))
}

func TestUnwrittenEvictionIsInABaseButNotInACheckpoint(t *testing.T) {
	h := newEvictingLeader(t)
	h.append(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: &NamedProducer{Name: "truck", Sequence: 5}})
	h.evictAll()
	var w wire.Writer
	h.encodeBaseWithoutBatches(&w)
	restored, err := DecodeBase(h, &wire.Reader{Buffer: w.Buffer})
	require.NoError(t, err)
	last, _, err := restored.FindProducer("truck", 0, 0)
	require.NoError(t, err)
	require.EqualValues(t, 5, last.Sequence)

	rejoined, err := h.decodeDetachedState(h.EncodeState())
	require.NoError(t, err)
	_, _, err = rejoined.FindProducer("truck", 0, 0)
	require.Error(t, err)
}

func TestGroupCountAppliesToAnEvictedProducer(t *testing.T) {
	for _, isCountCommitted := range []bool{false, true} {
		h := newEvictingLeader(t)
		newProducer := func(sequence int64, groupCount int) *NamedProducer {
			return &NamedProducer{Name: "truck", Sequence: sequence, GroupCount: groupCount}
		}
		requirePrevious := func() {
			previous, _, err := h.ResolvePreviousAppend(newProducer(2, 3), 0)
			require.NoError(t, err)
			require.Equal(t, PreviousAppend{Last: newProducer(1, 0)}, previous)
		}
		h.append(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: newProducer(1, 2)})
		h.evictAll()
		_, isReady, _ := h.ResolvePreviousAppend(newProducer(2, 3), 0)
		require.False(t, isReady)
		if isCountCommitted {
			h.commit()
			requirePrevious()
		}
		require.NoError(t, h.append(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: newProducer(3, 3)}).Err)
		requirePrevious()
	}
}

func TestOnlyTheOldestExpiredProducersAreDroppedAndOnlyAboveTheBound(t *testing.T) {
	h := newEvictingLeader(t)
	var producerIDs []int64
	h.append(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: &NamedProducer{Name: "truck"}})
	for range 3 {
		h.wallTime = h.wallTime.Add(10 * week)
		producerIDs = append(producerIDs, NewProducerID(h.wallTime, 0))
		h.appendKafka(NewProducerID(h.wallTime, 0), 0, 0, 1)
	}
	h.evictAll()
	(&testStoreHost{t: t, fs: memfs.New(1)}).startStore(h.Replica)
	dropProducers := func(maxBytes int64) (recordCount int64) {
		h.DropProducers(maxBytes, h.wallTime.UnixMilli(), Expiry{KafkaBefore: h.wallTime.Add(-week).UnixMilli()})
		h.commit()
		h.evicted.Tick()
		return h.evicted.GetStatus().RecordCount
	}
	for range 100 {
		require.EqualValues(t, 4, dropProducers(1<<20))
	}
	for attempt := 0; dropProducers(0) == 4; attempt++ {
		require.Less(t, attempt, 100)
	}
	require.True(t, h.appendAfterLoad(producerIDs[1], 0).IsDuplicate, "expired, but not the oldest")
	for range 100 {
		dropProducers(0)
	}
	require.EqualValues(t, 2, dropProducers(0))
	require.True(t, h.appendAfterLoad(producerIDs[2], 0).IsDuplicate)
	resuming := Proposal{Batch: buildBatch(producerIDs[0], 0, 1, 1), MayResume: true, AllowsForgetting: true}
	h.PrefetchProducer(resuming.Batch, nil)
	require.Equal(t, Outcome{BaseOffset: 4}, h.append(resuming), "a dropped producer resumes")
	require.ErrorIs(t, h.appendAfterLoad(producerIDs[2]+1, 1).Err, ErrSequenceGap)
}

func TestRecoveryPrefersAStoredProducerToTheStateOfATruncatedWAL(t *testing.T) {
	h, storeHost := newEvictingLeader(t), &testStoreHost{t: t, fs: memfs.New(1)}
	h.appendKafka(7, 0, 0, 1)
	var w wire.Writer
	h.encodeBase(&w)
	h.appendKafka(7, 0, 1, 1)
	h.evictAll()
	storeHost.startStore(h.Replica)

	truncated, err := DecodeBase(h, &wire.Reader{Buffer: w.Buffer})
	require.NoError(t, err)
	truncated.noteUnappliedEntries(1)
	truncated.state.NextOffset = 2 // as if from its segments
	storeHost.startStore(truncated)
	recovered, err := truncated.PlanRecovery(h, raft.Member{}, 0)
	require.NoError(t, err)
	storeHost.startStore(recovered)
	recovered.PrefetchProducer(buildBatch(7, 0, 1, 1), nil)
	found, err := recovered.findCommitted(producerKey{id: 7})
	require.NoError(t, err)
	require.EqualValues(t, 2, found.getNextSequence())
}

func TestStoredProducerDoesNotConfirmAnAppendThatARecoveryLost(t *testing.T) {
	for _, isEvictedInBase := range []bool{false, true} {
		h, storeHost := newEvictingLeader(t), &testStoreHost{t: t, fs: memfs.New(1)}
		h.appendKafka(7, 0, 0, 1)
		if isEvictedInBase {
			h.evictAll()
		}
		var w wire.Writer
		h.encodeBase(&w)
		h.appendKafka(7, 0, 1, 1)
		h.appendKafka(6, 0, 0, 1)
		h.evictAll()
		storeHost.startStore(h.Replica)

		truncated, err := DecodeBase(h, &wire.Reader{Buffer: w.Buffer})
		require.NoError(t, err)
		storeHost.startStore(truncated)
		recovered, err := truncated.PlanRecovery(h, raft.Member{}, 0)
		require.NoError(t, err)
		storeHost.startStore(recovered)
		findProducer := func(id int64) *producer {
			recovered.PrefetchProducer(buildBatch(id, 0, 0, 1), nil)
			found, err := recovered.findCommitted(producerKey{id: id})
			require.NoError(t, err)
			return found
		}
		require.EqualValues(t, 1, findProducer(7).getNextSequence())
		require.Nil(t, findProducer(6))
	}
}

// BenchmarkFullTable measures the longest steps on the loop, for a table of the largest size that a node allows.
func BenchmarkFullTable(b *testing.B) {
	const producerCount = 4096
	h := newEvictingLeader(b)
	for index := range producerCount * windowLength {
		h.appendKafka(int64(index%producerCount), 0, int32(index/producerCount), 1)
	}
	encoded := h.EncodeState()
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			h.EncodeState()
		}
	})
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			_, err := h.DecodeState(encoded)
			require.NoError(b, err)
		}
	})
}
