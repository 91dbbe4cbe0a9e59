package batch

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

func isAfterFirstOffset(record KeyedRecord) bool { return record.Offset > 0 }

func TestFilteredBatchKeepsItsCodec(t *testing.T) {
	records := make([]Record, 500)
	for index := range records {
		records[index] = Record{Offset: int64(index), Key: fmt.Append(nil, index), Value: bytes.Repeat([]byte("speed,"), 100)}
	}
	for _, c := range codecCases {
		original := c.build(records)
		filtered, err := original.AppendFiltered([]byte("prefix"), isAfterFirstOffset)
		require.NoError(t, err)
		filtered, hasPrefix := bytes.CutPrefix(filtered, []byte("prefix"))
		require.True(t, hasPrefix)
		var kept []Record
		for part := range Split(filtered) {
			require.LessOrEqual(t, len(part), len(original), c.name)
			require.EqualValues(t, c.codec, part.getAttributes(), c.name)
			kept = append(kept, listRecords(t, part)...)
		}
		require.Equal(t, records[1:], kept, c.name)
	}
}

func TestFilteredBatchIsSplitIfTheClientCompressedBetter(t *testing.T) {
	// The values repeat at a distance that only the client's window covers.
	const distinctCount = 5
	records := make([]Record, 2*distinctCount)
	for index := range records {
		value := make([]byte, zstdWindowBytes/4)
		_, err := rand.NewChaCha8([32]byte{byte(index % distinctCount)}).Read(value)
		require.NoError(t, err)
		records[index] = Record{
			Offset: int64(index), Timestamp: int64(100 - index), Key: fmt.Append(nil, index), Value: value,
			Headers: []Header{{"name", nil}},
		}
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	require.NoError(t, err)
	original := codecCase{codec: codecZstd, compress: func(data []byte) []byte { return encoder.EncodeAll(data, nil) }}.build(records)
	copy(original[producerFieldStart:], "\x00\x00\x00\x00\x00\x00\x00\x09\x00\x02\x7f\xff\xff\xfe")

	filtered, err := original.AppendFiltered(nil, func(record KeyedRecord) bool { return record.Offset%9 != 0 })
	require.NoError(t, err)
	parts := slices.Collect(Split(filtered))
	require.Equal(t, 2, len(parts))
	for index, expected := range [][]int64{{0, 5, 9, math.MaxInt32 - 1, 99}, {5, 10, 9, 3, 95}} {
		part := parts[index]
		require.LessOrEqual(t, len(part), len(original))
		require.Equal(t, part.computeChecksum(), part.GetChecksum())
		require.Equal(t, expected, []int64{
			part.GetBaseOffset(), part.GetNextOffset(), part.GetProducerID(), int64(part.GetBaseSequence()), part.GetMaxTimestamp(),
		})
		require.Equal(t, records[1+4*index:][:4], listRecords(t, part))
	}
}
