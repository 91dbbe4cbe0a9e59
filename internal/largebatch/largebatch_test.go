package largebatch

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
)

func buildLargeBatch(buildValue func(index int) []byte) batch.Batch {
	var records []batch.Record
	for size := 0; size < MinBytes; size += len(records[len(records)-1].Value) {
		records = append(records, batch.Record{Value: buildValue(len(records))})
	}
	return batch.Build(records)
}

func buildJSONValue(index int) []byte {
	return fmt.Appendf(nil, `{"sequence":%d,"message":"the trailer door is closed"}`, index)
}

func encodeWithDraft(drafter *Drafter, data batch.Batch) []byte {
	draft := drafter.StartDraft(data)
	draft.Wait()
	data.SetPosition(1000, 3)
	return draft.Encode(data)
}

func TestDamagedEncodingYieldsNoOtherBatch(t *testing.T) {
	t.Parallel()
	var drafter Drafter
	drafter.SetEnabled(true)
	data := buildLargeBatch(buildJSONValue)
	encoded := encodeWithDraft(&drafter, data)
	decoded, err := Decode(encoded)
	require.NoError(t, err)
	require.Equal(t, []byte(data), decoded)
	for position := range encoded {
		encoded[position] ^= 0x10
		if decoded, err = Decode(encoded); err == nil { // some bits are padding
			require.Equal(t, []byte(data), decoded, "position %d", position)
		}
		encoded[position] ^= 0x10
	}
}

func TestDraftsPauseAfterABatchThatHardlyShrinks(t *testing.T) {
	t.Parallel()
	var drafter Drafter
	compressible := buildLargeBatch(buildJSONValue)
	require.Nil(t, encodeWithDraft(&drafter, compressible), "not enabled")
	drafter.SetEnabled(true)
	random := rand.New(rand.NewPCG(1, 2))
	require.Nil(t, encodeWithDraft(&drafter, buildLargeBatch(func(int) []byte {
		value := make([]byte, 1000)
		for index := range value {
			value[index] = 'A' + byte(random.IntN(58))
		}
		return value
	})))
	for range skippedBatchCount {
		require.Nil(t, encodeWithDraft(&drafter, compressible))
	}
	require.NotNil(t, encodeWithDraft(&drafter, compressible))
}
