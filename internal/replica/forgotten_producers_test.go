package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs/memfs"
)

// dropIdleProducers evicts all producers, and drops as many as a full store would after idleTime with a 1 s expiry.
func dropIdleProducers(t *testing.T, h *testHost, idleTime time.Duration) {
	h.evictAll()
	(&testStoreHost{t: t, fs: memfs.New(1)}).startStore(h.Replica)
	h.wallTime = h.wallTime.Add(idleTime)
	for range 100 {
		h.DropProducers(0, h.wallTime.UnixMilli(), Expiry{KafkaBefore: h.wallTime.Add(-time.Second).UnixMilli()})
		h.commit()
		h.evicted.Tick()
	}
}

func TestShortExpiryLetsNoNewProducerSkipItsFirstBatch(t *testing.T) {
	t.Parallel()
	for idleTime := time.Hour; idleTime < 4*24*time.Hour; idleTime += 5 * time.Hour {
		h := newEvictingLeader(t)
		h.wallTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
		require.NoError(t, h.appendKafka(NewProducerID(h.wallTime, 1000), 0, 0, 1).Err)
		dropIdleProducers(t, h, idleTime)
		newID := NewProducerID(h.wallTime, 5)
		require.ErrorIs(t, h.appendAfterLoad(newID, 1).Err, ErrSequenceGap, "after %v", idleTime)
		require.NoError(t, h.appendAfterLoad(newID, 0).Err, "after %v", idleTime)
	}
}

func TestRetryOfADroppedProducerIsWrittenOnlyIfForgettingIsAllowed(t *testing.T) {
	t.Parallel()
	h := newEvictingLeader(t)
	h.wallTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	droppedID := NewProducerID(h.wallTime, 1000)
	require.NoError(t, h.appendKafka(droppedID, 0, 0, 1).Err)
	dropIdleProducers(t, h, week)
	require.Zero(t, h.evicted.GetStatus().RecordCount)

	for sequence := range int32(2) {
		h.PrefetchProducer(buildBatch(droppedID, 0, sequence, 1), nil)
		firstAttempt := Proposal{Batch: buildBatch(droppedID, 0, sequence, 1)}
		require.ErrorIs(t, h.append(firstAttempt).Err, ErrSequenceGap)
		require.True(t, new(h.Deduplicate(&firstAttempt)).MayBeStored(), "the topic's settings must not call it invalid")
		require.Equal(t, ErrProducerForgotten, h.appendAfterLoad(droppedID, sequence).Err)
	}
	require.Equal(t, ErrProducerForgotten, h.appendKafka(droppedID, 1, 0, 1).Err, "a new epoch may have been dropped too")
	require.Equal(t, Outcome{BaseOffset: 1}, h.appendAfterLoad(NewProducerID(h.wallTime, 5), 0), "a new producer")
	require.Equal(t, Outcome{BaseOffset: 2}, h.append(Proposal{Batch: buildBatch(droppedID, 0, 0, 1), AllowsForgetting: true}))
}
