package replica

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/wire"
)

// testHost runs the only voter of a group. Entries commit when the test calls commit.
type testHost struct {
	*Replica
	sequence           uint64
	generation         uint64
	topicGroupCount    int
	hasRetainedGroups  bool
	elapsedTime        time.Duration
	wallTime           time.Time
	predecessorEndTime int64
}

func (h *testHost) Now() time.Duration                         { return time.Hour + h.elapsedTime }
func (h *testHost) GetAppendTime() time.Time                   { return h.wallTime }
func (h *testHost) GetWallTime() time.Time                     { return h.wallTime }
func (h *testHost) GetJitter(time.Duration) time.Duration      { return 0 }
func (h *testHost) GetLink(ids.Node) *raft.Link                { return &raft.Link{} }
func (h *testHost) CanFillDisk() bool                          { return true }
func (h *testHost) GetElectionPriority() raft.ElectionPriority { return raft.NormalPriority }
func (h *testHost) GetEpoch() uint64                           { return 1 }
func (h *testHost) GetQuiescenceKey() uint64                   { return 0 }
func (h *testHost) MayPrecedeRecovery() bool                   { return false }
func (h *testHost) GetCatalogGeneration() uint64               { return h.generation }
func (h *testHost) GetTopicGroupCount() int                    { return h.topicGroupCount }
func (h *testHost) HasRetainedGroups(Version) bool             { return h.hasRetainedGroups }
func (h *testHost) ReserveProducerMemory(int) error            { return nil }
func (h *testHost) GetPredecessorEndTime() int64               { return h.predecessorEndTime }
func (h *testHost) AdvanceEpoch()                              {}
func (h *testHost) Send(ids.Node, *raft.Message)               {}
func (h *testHost) GetOpenSequence() uint64                    { return 0 }
func (h *testHost) AddOmittedBytes(int)                        {}
func (h *testHost) BeginRecord() *wire.Writer                  { return &wire.Writer{} }
func (h *testHost) MarkDirty()                                 {}
func (h *testHost) EndRecord(bool) uint64                      { h.sequence++; return h.sequence }

func newLeader(t testing.TB) *testHost {
	h := &testHost{wallTime: time.UnixMilli(1000)}
	self := raft.Member{ID: 1, IsVoter: true}
	var err error
	h.Replica, err = New(h, self, NewFirstCheckpoint(&raft.Membership{NextID: 2, Members: []raft.Member{self}}))
	require.NoError(t, err)
	h.consensus.Tick(math.MaxInt)
	h.consensus.HandleSynced(h.sequence)
	h.commit()
	require.True(t, h.consensus.IsEstablishedLeader())
	return h
}

func (h *testHost) commit() {
	h.consensus.Flush()
	h.consensus.HandleSynced(h.sequence)
	h.ResolveWaiters()
}

func buildBatch(producerID int64, epoch int16, sequence int32, recordCount int) batch.Batch {
	data := batch.Build(make([]batch.Record, recordCount))
	binary.BigEndian.PutUint64(data[43:], uint64(producerID))
	binary.BigEndian.PutUint16(data[51:], uint16(epoch))
	binary.BigEndian.PutUint32(data[53:], uint32(sequence))
	return data
}

// start returns where the outcome will be; its BaseOffset is -1 until then.
func (h *testHost) start(proposal Proposal) *Outcome {
	result := &Outcome{BaseOffset: -1}
	proposal.Completer = CompleterFunc(func(outcome Outcome) { *result = outcome })
	switch checked := h.Deduplicate(&proposal); checked.Classification {
	case NewBatch:
		h.Propose(&proposal, &checked)
	case DuplicateBatch, RefusedBatch:
		h.AnswerUnproposed(&proposal, &checked)
	}
	return result
}

func (h *testHost) append(proposal Proposal) Outcome {
	result := h.start(proposal)
	h.commit()
	return *result
}

func (h *testHost) appendKafka(producerID int64, epoch int16, sequence int32, recordCount int) Outcome {
	return h.append(Proposal{Batch: buildBatch(producerID, epoch, sequence, recordCount), MayResume: true})
}

func TestInheritedProducerStartsAtSequenceZero(t *testing.T) {
	const inheritedCount = 7
	h := newLeader(t)
	for sequence := range int32(inheritedCount) {
		require.NoError(t, h.appendKafka(7, 0, sequence, 1).Err)
	}
	appendToCopy := func(sequence int32, recordCount int) Outcome {
		return h.append(Proposal{Batch: buildBatch(7, 0, sequence, recordCount), InheritedEnd: inheritedCount})
	}
	require.Equal(t, Outcome{Err: ErrSequenceGap}, appendToCopy(inheritedCount, 1), "it has overtaken the first batch")
	require.Equal(t, Outcome{BaseOffset: inheritedCount}, appendToCopy(0, inheritedCount))
	require.Equal(t, Outcome{BaseOffset: inheritedCount, IsDuplicate: true}, appendToCopy(0, inheritedCount))
	require.Equal(t, Outcome{BaseOffset: 2 * inheritedCount}, appendToCopy(inheritedCount, 1))
}

func TestKafkaSequences(t *testing.T) {
	h := newLeader(t)
	require.Equal(t, Outcome{Err: ErrSequenceGap}, h.appendKafka(7, 0, 2, 2), "a new producer starts at 0")
	for i := range int32(7) {
		require.Equal(t, Outcome{BaseOffset: int64(2 * i)}, h.appendKafka(7, 0, 2*i, 2))
	}
	require.Equal(t, Outcome{BaseOffset: 4, IsDuplicate: true}, h.appendKafka(7, 0, 4, 2))
	require.Equal(t, Outcome{Err: ErrDuplicate, BaseOffset: 4}, h.appendKafka(7, 0, 2, 2), "outside the window")
	require.Equal(t, Outcome{Err: ErrSequenceReused, BaseOffset: 12}, h.appendKafka(7, 0, 12, 3), "partly unwritten")
	require.Equal(t, Outcome{Err: ErrSequenceGap}, h.appendKafka(7, 0, 15, 1))
	require.Equal(t, Outcome{Err: ErrSequenceGap}, h.appendKafka(7, 1, 14, 1), "a new epoch starts at 0")
	require.Equal(t, Outcome{BaseOffset: 14}, h.appendKafka(7, 1, 0, 1))
	require.Equal(t, Outcome{Err: ErrFencedEpoch}, h.appendKafka(7, 0, 14, 1))
	require.Equal(t, Outcome{BaseOffset: 15}, h.append(Proposal{Batch: buildBatch(7, 1, 1, 1), Owner: 4}), "its first user")
	require.Equal(t, Outcome{Err: ErrProducerOwner}, h.append(Proposal{Batch: buildBatch(7, 1, 2, 1), Owner: 5}))
}

func TestRetryOfAnUncommittedBatchWaitsForIt(t *testing.T) {
	h := newLeader(t)
	first, retry := h.start(Proposal{Batch: buildBatch(7, 0, 0, 1)}), h.start(Proposal{Batch: buildBatch(7, 0, 0, 1)})
	require.EqualValues(t, -1, retry.BaseOffset)
	h.commit()
	require.Equal(t, Outcome{}, *first)
	require.Equal(t, Outcome{IsDuplicate: true}, *retry)
	require.EqualValues(t, 1, h.GetState().NextOffset)
}

func TestExpiredProducerResumesAndWraps(t *testing.T) {
	h := newLeader(t)
	h.appendKafka(7, 0, 0, 1)
	h.replayExpiry(Expiry{KafkaBefore: 1001})
	h.commit()
	require.Zero(t, h.GetProducerCount())
	require.Equal(t, Outcome{Err: ErrSequenceGap}, h.append(Proposal{Batch: buildBatch(7, 0, 9, 1)}), "after a refusal on its connection")
	require.Equal(t, Outcome{BaseOffset: 1}, h.appendKafka(7, 0, math.MaxInt32-1, 3))
	require.Equal(t, Outcome{BaseOffset: 4}, h.appendKafka(7, 0, 1, 1))
	require.Equal(t, Outcome{Err: ErrDuplicate, BaseOffset: 1}, h.appendKafka(7, 0, math.MaxInt32-5, 1), "the node searches the log below that offset")
}

// replayExpiry logs the entry with which version.Cluster2 forgot producers.
func (h *testHost) replayExpiry(expiry Expiry) {
	var w wire.Writer
	expiry.Encode(&w)
	h.consensus.Propose(raft.Entry{Kind: entryExpiry, Data: w.Buffer})
}

func TestNamedProducerSurvivesABase(t *testing.T) {
	h := newLeader(t)
	appendNamed := func(epoch, sequence int64, fingerprint uint64) Outcome {
		return h.append(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: &NamedProducer{Name: "truck", Epoch: epoch, Sequence: sequence, Fingerprint: fingerprint}})
	}
	require.Equal(t, Outcome{}, appendNamed(0, 10, 1))
	require.Equal(t, Outcome{BaseOffset: 1}, appendNamed(0, 20, 2))
	require.Equal(t, Outcome{IsDuplicate: true}, appendNamed(0, 10, 1))
	require.Equal(t, Outcome{Err: ErrSequenceConflict}, appendNamed(0, 10, 3))
	require.Equal(t, Outcome{Err: ErrSequenceTooOld}, appendNamed(0, 15, 3))
	require.Equal(t, Outcome{BaseOffset: 2}, appendNamed(1, 5, 4))

	var w wire.Writer
	h.encodeBase(&w)
	restored, err := DecodeBase(h, &wire.Reader{Buffer: w.Buffer})
	require.NoError(t, err)
	producer, offset, err := restored.FindProducer("truck", 0, 0)
	require.NoError(t, err)
	require.Equal(t, &NamedProducer{Name: "truck", Epoch: 1, Sequence: 5, Fingerprint: 4}, producer)
	require.EqualValues(t, 2, offset)
	require.Equal(t, h.GetState(), restored.GetState())
	require.Equal(t, h.GetRecentBytes(), restored.GetRecentBytes())
}

func TestGapsAreWhatNeitherMemoryNorTheStoreHolds(t *testing.T) {
	h := newLeader(t)
	for range 10 {
		h.appendKafka(-1, -1, -1, 1)
	}
	stored := []segment.Range{{Start: 0, End: 8}}
	h.RefreshGaps(&segment.Coverage{Written: stored})
	h.TrimRecent(10)
	require.Zero(t, h.GetRecentStart(), "batches stay in memory until they are durable")

	h.RefreshGaps(&segment.Coverage{Written: stored, Durable: stored})
	h.TrimRecent(10)
	require.EqualValues(t, 8, h.GetRecentStart())

	damaged := []segment.Range{{Start: 0, End: 2}, {Start: 5, End: 8}}
	h.RefreshGaps(&segment.Coverage{Written: damaged, Durable: damaged})
	require.Equal(t, []segment.Range{{Start: 2, End: 5}}, h.GetGaps())
	_, appliedOffset := h.GetAppliedPoint()
	require.EqualValues(t, 2, appliedOffset)

	h.ProposeRetention(Retention{LogStart: 5}, time.Hour, CompleterFunc(func(Outcome) {}))
	h.commit()
	h.RefreshGaps(nil)
	require.Empty(t, h.GetGaps(), "the log start clips gaps")
}

func FuzzBase(f *testing.F) {
	h := newLeader(f)
	h.appendKafka(7, 0, 0, 1)
	var w wire.Writer
	h.encodeBase(&w)
	f.Add(w.Buffer)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := DecodeBase(h, &wire.Reader{Buffer: encoded})
		if err != nil {
			return
		}
		_, err = decoded.DecodeState(decoded.EncodeState())
		require.NoError(t, err)
	})
}
