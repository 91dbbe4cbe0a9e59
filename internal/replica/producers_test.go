package replica

import (
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/wire"
)

const week = 7 * 24 * time.Hour

func TestChosenProducerIDDoesNotLetNewProducersSkipSequences(t *testing.T) {
	h := newLeader(t)
	h.wallTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	issuedID := NewProducerID(h.wallTime, 5)
	for _, id := range []int64{issuedID, NewProducerID(h.wallTime.Add(3*week), 0), math.MaxInt64} {
		require.NoError(t, h.appendKafka(id, 0, 0, 1).Err)
	}
	h.wallTime = h.wallTime.Add(3 * week)
	h.replayExpiry(Expiry{KafkaBefore: h.wallTime.Add(-week).UnixMilli()})
	h.commit()
	require.Zero(t, h.GetProducerCount())
	require.Equal(t, issuedID, h.GetState().MaxExpiredProducerID)
	for _, bound := range []int64{issuedID, math.MaxInt64} { // Version 0.1.0 may have stored the second.
		h.state.MaxExpiredProducerID = bound
		require.Equal(t, Outcome{Err: ErrSequenceGap}, h.appendKafka(NewProducerID(h.wallTime, 0), 0, 3, 1))
		require.True(t, h.MayHaveExpired(issuedID))
	}
	require.NoError(t, h.appendKafka(issuedID, 0, 1, 1).Err)
}

func TestGroupCountIsOrderedWithAppendsAndSurvivesABase(t *testing.T) {
	h := newLeader(t)
	newProducer := func(sequence int64, groupCount int) *NamedProducer {
		return &NamedProducer{Name: "truck", Sequence: sequence, GroupCount: groupCount}
	}
	startAppend := func(sequence int64, groupCount int) *Outcome {
		return h.start(Proposal{Batch: buildBatch(-1, -1, -1, 1), Named: newProducer(sequence, groupCount)})
	}
	startAppend(1, 2)
	_, isReady, _ := h.ResolvePreviousAppend(newProducer(1, 3), 0)
	require.False(t, isReady, "the first attempt is uncommitted")
	require.ErrorIs(t, startAppend(2, 2).Err, ErrStaleGroupCount, "so is the count")
	for sequence := range int64(2 * windowLength) {
		startAppend(10+sequence, 3) // with a key that still maps here
	}
	h.ProposeSettings(Settings{Version{0, 2}, "newer"})
	h.ProposeSettings(Settings{Version{0, 1}, "older"})
	h.commit()

	var w wire.Writer
	h.encodeBase(&w)
	restored, err := DecodeBase(h, &wire.Reader{Buffer: w.Buffer})
	require.NoError(t, err)
	require.Equal(t, h.GetState(), restored.GetState())
	require.Equal(t, "newer", restored.GetState().Settings.Data)
	previous, isReady, err := restored.ResolvePreviousAppend(newProducer(2, 3), 0)
	require.True(t, isReady)
	require.NoError(t, err, "appends after the count do not make sequence 2 too old")
	require.Equal(t, PreviousAppend{Last: newProducer(1, 0)}, previous)
	_, _, err = restored.ResolvePreviousAppend(newProducer(1, 3), 0)
	require.ErrorIs(t, err, ErrSequenceTooOld)

	h.generation, h.topicGroupCount = h.generation+1, 3
	require.ErrorIs(t, startAppend(30, 2).Err, ErrStaleGroupCount, "the next generation's catalog still has three groups")

	h.topicGroupCount = 2 // A recovered catalog may have forgotten the third group.
	recovered := startAppend(30, 2)
	h.commit()
	require.NoError(t, recovered.Err)
}

// BenchmarkProducerMemory is the source of producerBytes. A map's load varies with its size.
func BenchmarkProducerMemory(b *testing.B) {
	getHeapBytes := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc)
	}
	for _, nameBytes := range []int{0, 16} {
		for _, count := range []int{1000, 20_000, 60_000, 100_000} {
			b.Run(fmt.Sprintf("name=%d/count=%d", nameBytes, count), func(b *testing.B) {
				for b.Loop() {
					var table producerTable
					before := getHeapBytes()
					for index := range int64(count) {
						s := producerSequence{key: producerKey{id: NewProducerID(time.Now(), index)}, check: 1}
						if nameBytes > 0 {
							s.key, s.check = producerKey{-1, fmt.Sprintf("%0*d", nameBytes, index)}, math.MaxUint64
						}
						for s.sequence = range int64(windowLength) {
							table.getOrCreate(s.key).record(&s, s.sequence*int64(count)+index, time.Now().UnixMilli())
						}
					}
					b.ReportMetric((getHeapBytes()-before)/float64(count), "heap-B/producer")
					var w wire.Writer
					table.encode(&w, false)
					b.ReportMetric(float64(len(w.Buffer))/float64(count), "encoded-B/producer")
				}
			})
		}
	}
}
