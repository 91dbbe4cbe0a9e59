package replica

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/storage/segment"
)

func TestScanOfTheLogKeepsEveryProducer(t *testing.T) {
	const producerCount = 2*maxStoredProducerCount + 1
	batches := make([]segment.Batch, producerCount)
	for id := range int64(producerCount) {
		batches[id].Data = buildBatch(id, 0, 0, 1)
		binary.BigEndian.PutUint64(batches[id].Data, uint64(id)) // the base offset
	}
	state := newLeader(t).NewStoredState()
	for _, block := range (segment.Options{}).EncodeBlocks(batches, false) {
		require.NoError(t, state.AddStoredBlock(&block))
	}
	producers := state.replica.producers.byKey
	require.Contains(t, producers, producerKey{id: producerCount - maxStoredProducerCount})
	var err error
	if producers[producerKey{id: 0}] == nil {
		err = errors.New("the oldest producer is forgotten")
	}
	expectedtest.RequireFailure(t, err, "is forgotten")
}
