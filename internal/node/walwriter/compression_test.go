package walwriter

import (
	"bytes"
	"testing"

	"pacelog/internal/node/process"

	"github.com/stretchr/testify/require"
)

func TestAnIncompressiblePayloadPausesCompressionInProportionToItsSize(t *testing.T) {
	w := Writer{Context: &process.Context{Limits: process.NewLimits(512 << 20)}}
	payload := make([]byte, w.Limits.WALCompressBytes)
	require.False(t, w.shouldCompress(payload[1:]))
	require.True(t, w.shouldCompress(payload))
	w.compressor.observeWrite(len(payload), true)
	for range incompressibleSkipFactor {
		require.False(t, w.shouldCompress(payload))
		w.compressor.observeWrite(len(payload), false)
	}
	require.True(t, w.shouldCompress(payload))
}

func FuzzExpandWALPayload(f *testing.F) {
	f.Add(bytes.Repeat([]byte("record"), 100))
	f.Add(new(compressor).compressPayload(make([]byte, 1000)))
	f.Fuzz(func(t *testing.T, input []byte) {
		_, _ = expandPayload(input) // must not panic
		if stored := new(compressor).compressPayload(input); len(stored) != len(input) {
			expanded, err := expandPayload(stored)
			require.NoError(t, err)
			require.Equal(t, input, expanded)
		}
	})
}
