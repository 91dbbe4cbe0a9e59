package walwriter

import (
	"bytes"
	"testing"
	"time"

	"pacelog/internal/loop/looptest"
	"pacelog/internal/node/process"

	"github.com/stretchr/testify/require"
)

func TestOnlyASlowWriteTurnsOnWALCompression(t *testing.T) {
	for _, test := range []struct {
		duration    time.Duration
		storedBytes int
		expected    bool
	}{{300 * time.Microsecond, 4096, false}, {8 * time.Millisecond, 8 << 20, false}, {10 * time.Millisecond, 1 << 20, true}} {
		var c compressor
		c.observeWrite(time.Second, test.duration, test.storedBytes, false)
		require.Equal(t, test.expected, c.isDiskSlow, "%+v", test)
	}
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

func TestOnlyAFastWALStaysCompressedAfterASlowWrite(t *testing.T) {
	scheduler := looptest.NewScheduler()
	w := Writer{Context: &process.Context{Loop: scheduler.NewLoop()}}
	w.compressor.observeWrite(w.Now(), 10*time.Millisecond, 1<<20, false)
	w.compressor.observeWrite(w.Now(), time.Millisecond, 1<<20, false)
	require.False(t, w.shouldCompress(nil))
	w.byteRate.PerSecond = minHoldBytesPerSecond
	require.True(t, w.shouldCompress(nil))
	scheduler.RunFor(compressionHold)
	w.ClearCachedTime()
	require.False(t, w.shouldCompress(nil))
}
