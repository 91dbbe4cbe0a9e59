package raft

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/wire"
)

func buildLargeBatch(buildValue func(index int) []byte) batch.Batch {
	var records []batch.Record
	for size := 0; size < MinColumnarBytes; size += len(records[len(records)-1].Value) {
		records = append(records, batch.Record{Value: buildValue(len(records))})
	}
	return batch.Build(records)
}

func buildJSONValue(index int) []byte {
	return fmt.Appendf(nil, `{"sequence":%d,"message":"the trailer door is closed"}`, index)
}

func encodeWithDraft(drafter *columnarDrafter, data batch.Batch) []byte {
	draft := Draft{columnar: drafter.startDraft(data)}
	draft.Wait()
	data.SetPosition(1000, 3)
	return drafter.encodeEntry(data, draft.columnar)
}

func TestFollowerTakesNoDamagedColumnarEntry(t *testing.T) {
	t.Parallel()
	var drafter columnarDrafter
	drafter.isAllowed.Store(true)
	data := buildLargeBatch(buildJSONValue)
	var w wire.Writer
	encodeEntries(&w, []Entry{{Kind: FirstUserEntry, compressed: compressedData{encoded: encodeWithDraft(&drafter, data), isColumnar: true}}}, nil)
	expand := func() []Entry {
		return new(dictionaries).expandEntries(decodeEntries(&wire.Reader{Buffer: w.Buffer}, 0, nil), math.MaxInt)
	}
	intact := expand()[0]
	require.Equal(t, FirstUserEntry, intact.Kind)
	require.Equal(t, []byte(data), intact.Data)
	for position := len(w.Buffer) - intact.GetStoredBytes(); position < len(w.Buffer); position++ {
		w.Buffer[position] ^= 0x10
		if entries := expand(); len(entries) > 0 { // some bits are padding
			require.Equal(t, []byte(data), entries[0].Data, "position %d", position)
		}
		w.Buffer[position] ^= 0x10
	}
}

func TestDraftsPauseAfterABatchThatHardlyShrinks(t *testing.T) {
	t.Parallel()
	var drafter columnarDrafter
	compressible := buildLargeBatch(buildJSONValue)
	require.Nil(t, encodeWithDraft(&drafter, compressible), "not allowed")
	drafter.isAllowed.Store(true)
	random := rand.New(rand.NewPCG(1, 2))
	require.Nil(t, encodeWithDraft(&drafter, buildLargeBatch(func(int) []byte {
		value := make([]byte, 1000)
		for index := range value {
			value[index] = 'A' + byte(random.IntN(58))
		}
		return value
	})))
	for range columnarSkipCount {
		require.Nil(t, encodeWithDraft(&drafter, compressible))
	}
	require.NotNil(t, encodeWithDraft(&drafter, compressible))
}
