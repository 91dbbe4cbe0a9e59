package replica

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
)

// scanProducers adds two batches of each of producerCount producers to state. The highest ID appends first.
func scanProducers(t *testing.T, state SharedState, producerCount int64) {
	for offset := range 2 * producerCount {
		data := buildBatch(producerCount-1-offset%producerCount, 0, int32(offset/producerCount), 1)
		binary.BigEndian.PutUint64(data, uint64(offset))
		require.NoError(t, state.AddStoredBlock(&(segment.Options{}).EncodeBlocks([]segment.Batch{{Data: data}}, false)[0]))
		require.LessOrEqual(t, len(state.replica.producers.list), 2*state.scan.keptCount)
	}
}

func TestTruncatedScanKeepsTheNewestProducers(t *testing.T) {
	const keptCount = 10
	state := newLeader(t).NewStoredState(keptCount)
	scanProducers(t, state, 5*keptCount)
	require.True(t, state.IsTruncated())
	for id := range int64(keptCount) {
		require.NotNil(t, state.replica.producers.byKey.findProducer(producerKey{id: id}))
	}
}

func TestScansByIDFindEachProducerOnce(t *testing.T) {
	const producerCount = 55
	foundIDs := map[int64]bool{}
	for maxID := int64(math.MaxInt64); maxID >= 0; {
		state := newLeader(t).NewStoredStateThroughID(10, maxID)
		scanProducers(t, state, producerCount)
		for _, p := range state.replica.producers.list {
			require.NotContains(t, foundIDs, p.key.id)
			require.Equal(t, 2, p.windowCount)
			foundIDs[p.key.id] = true
		}
		maxID = state.GetOmittedID()
		require.Equal(t, maxID >= 0, state.IsTruncated())
	}
	require.Len(t, foundIDs, producerCount)
}
