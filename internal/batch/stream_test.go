package batch

import (
	"bytes"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

var streamedCodecs = slices.DeleteFunc(slices.Clone(codecCases), func(c codecCase) bool { return c.codec == codecNone || c.codec == codecSnappy })

// compressRecords returns plain, whose records may be malformed, in the codec of c.
func (c codecCase) compressRecords(plain Batch) Batch {
	b := append(slices.Clone(plain[:HeaderBytes]), c.compress(plain[HeaderBytes:])...)
	b.setCodec(uint16(c.codec))
	b.finishHeader(b.GetRecordCount(), b.GetMaxTimestamp())
	return b
}

func buildExpandingBatch() Batch {
	large := bytes.Repeat([]byte("telemetry"), commonOutputBytes/20)
	return Build([]Record{
		{Key: []byte("a"), Value: []byte("small"), Timestamp: 5},
		{Key: large, Timestamp: 900, Headers: []Header{{Key: "null"}, {Key: "large", Value: large}}},
		{Key: []byte{}, Value: large, Timestamp: 2},
		{Key: []byte("b"), Timestamp: 7},
	})
}

func TestExpandingBatchIsValidatedWithoutItsWholeOutput(t *testing.T) {
	plain := Build([]Record{{Value: make([]byte, MaxDecompressedBytes-100)}})
	expected, err := Validate(codecCases[codecSnappy].compressRecords(plain), false)
	require.NoError(t, err)
	for _, c := range streamedCodecs {
		b := c.compressRecords(plain)
		runtime.GC() // releases the idle decompressors
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		fingerprints, err := Validate(b, false)
		runtime.ReadMemStats(&after)
		require.NoError(t, err, c.name)
		require.Equal(t, expected, fingerprints, c.name)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(MaxDecompressedBytes*3/4), c.name)

		_, err = Validate(b, true)
		require.ErrorContains(t, err, "no key", c.name)
		for maxBytes, expected := range map[int]error{len(plain) - HeaderBytes - 1: ErrInvalidRecord, len(plain) - HeaderBytes: nil} {
			_, err := Rules{MaxRecordBytes: maxBytes}.Validate(b)
			require.ErrorIs(t, err, expected, c.name)
		}
	}
}

func TestStreamAndMemoryAgreeOnDamagedRecords(t *testing.T) {
	original, random := buildExpandingBatch(), rand.New(rand.NewPCG(1, 2))
	var positions []int // of everything but the large fields
	for position := HeaderBytes; position < len(original); position++ {
		if !bytes.ContainsRune([]byte("telemetry"), rune(original[position])) {
			positions = append(positions, position)
		}
	}
	validCount := 0
	for round := range 4 * len(positions) {
		plain, position, c := slices.Clone(original), positions[round/4], streamedCodecs[round%len(streamedCodecs)]
		switch round % 4 {
		case 0:
			plain[position] ^= 1 << random.IntN(8)
		case 1:
			plain[position] = byte(random.IntN(4))
		case 2:
			plain = slices.Insert(plain, position+1, 0)
		case 3:
			plain = plain[:position]
		}
		plain.finishHeader(plain.GetRecordCount(), plain.GetMaxTimestamp())
		compressed := c.compressRecords(plain)
		expected, expectedErr := Validate(plain, true)
		fingerprints, err := Validate(compressed, true)
		require.Equal(t, expectedErr, err, "round %d", round)
		require.Equal(t, expected, fingerprints, "round %d", round)
		require.Equal(t, plain.GetMaxTimestamp(), compressed.GetMaxTimestamp())
		if err == nil {
			validCount++
		}
	}
	require.Positive(t, validCount)
}

func TestFrameWithALargerWindowEndsTheStreamWithoutRepeatingRecords(t *testing.T) {
	plain := buildExpandingBatch()
	compressWith := func(windowBytes int, data []byte) []byte {
		return compressStream(func(w io.Writer) io.WriteCloser {
			writer, err := zstd.NewWriter(w, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(windowBytes))
			require.NoError(t, err)
			return writer
		})(data)
	}
	b := codecCase{codec: codecZstd, compress: func(data []byte) []byte {
		return append(compressWith(64<<10, data[:len(data)/2]), compressWith(MaxDecompressedBytes, data[len(data)/2:])...)
	}}.compressRecords(plain)
	visitedCount, err := b.streamRecords(&fingerprinter{}, func(parsedRecord) bool { return true })
	require.ErrorIs(t, err, errNotStreamed)
	require.Positive(t, visitedCount)
	expected, err := Validate(plain, true)
	require.NoError(t, err)
	fingerprints, err := Validate(b, true)
	require.NoError(t, err)
	require.Equal(t, expected, fingerprints)
}

func TestStreamAcceptsNoFramesThatReadsRefuse(t *testing.T) {
	plain := buildExpandingBatch()
	for _, c := range streamedCodecs {
		for name, compress := range map[string]func([]byte) []byte{
			"two frames": func(data []byte) []byte {
				return append(c.compress(data[:len(data)-3]), c.compress(data[len(data)-3:])...)
			},
			"trailing bytes": func(data []byte) []byte { return append(c.compress(data), 1, 2, 3) },
			"truncated":      func(data []byte) []byte { frame := c.compress(data); return frame[:len(frame)-2] },
		} {
			b := codecCase{codec: c.codec, compress: compress}.compressRecords(plain)
			_, err := Validate(b, true)
			require.Equal(t, scanAllRecords(b) == nil, err == nil, "%s, %s: %v", c.name, name, err)
		}
	}
}
