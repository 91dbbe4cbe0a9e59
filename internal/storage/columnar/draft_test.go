package columnar

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
)

func TestDraftEncodesItsBatchAtAnyPosition(t *testing.T) {
	t.Parallel()
	for _, workload := range workloads {
		raw, _ := generateLog(workload.generateValue, 50, 50, true)
		data := batch.Batch(raw)
		draft, err := NewDraft(data)
		require.NoError(t, err)
		require.LessOrEqual(t, draft.GetEncodedBytes(), len(checkRoundTrip(t, raw))+32, workload.name)
		for _, offset := range []int64{0, 1, 1<<32 + 5, math.MaxInt64 - 50} {
			for _, epoch := range []int32{-1, 0, 7, math.MaxInt32} {
				data.SetPosition(offset, epoch)
				encoded := draft.AppendEncoded([]byte("prefix"), data)[len("prefix"):]
				require.Len(t, encoded, draft.GetEncodedBytes())
				decoded, err := AppendDecoded(nil, encoded, len(data))
				require.NoError(t, err)
				require.Equal(t, raw, decoded)
			}
		}
	}
}

func TestDraftRefusesAnyOtherBatch(t *testing.T) {
	t.Parallel()
	raw, _ := generateLog(generateTelemetry, 3, 3, false)
	draft, err := NewDraft(raw)
	require.NoError(t, err)
	for position := lengthPosition; position < len(raw); position++ {
		changed := slices.Clone(raw)
		changed[position] ^= 1
		isLeaderEpoch := position >= leaderEpochPosition && position < magicPosition
		require.Equal(t, isLeaderEpoch, draft.AppendEncoded(nil, changed) != nil, "position %d", position)
	}
	require.Nil(t, new(Draft).AppendEncoded(nil, raw))

	_, err = NewDraft(slices.Concat(raw, raw))
	require.ErrorIs(t, err, ErrUnsupported)
	raw[checksumPosition]++
	_, err = NewDraft(raw)
	require.ErrorIs(t, err, ErrVerification)
}
