package cli

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
)

func TestProduceMeasuresTheLinkWithItsRecords(t *testing.T) {
	for packetDuration, expected := range map[time.Duration]bool{
		80 * time.Microsecond:  false, // 100 Mbit/s
		400 * time.Microsecond: true,
		64 * time.Millisecond:  true,
	} {
		synctest.Test(t, func(t *testing.T) {
			broker := &fakeBroker{packetDuration: packetDuration}
			_, err := broker.runProducer(t, strings.NewReader(buildLines("0", 18_000)), 30*time.Second)
			require.NoError(t, err)
			require.Equal(t, expected, broker.compressor.isLinkSlow.Load(), "packetDuration %s", packetDuration)
		})
	}
}

func TestProduceCompressesOnlyForASlowLink(t *testing.T) {
	p, err := newProducer(t.Context(), startLoopbackBroker(t), "events", produceOptions{format: newChoice("lines")}, false)
	require.NoError(t, err)
	defer p.client.Close()
	selectCodec := func(batchBytes int) kgo.CompressionCodecType {
		_, codec := p.client.OptValue(kgo.WithCompressor).(kgo.Compressor).Compress(&bytes.Buffer{}, make([]byte, batchBytes))
		return codec
	}
	require.Equal(t, kgo.CodecNone, selectCodec(minCompressedBatchBytes))
	p.compressor.isLinkSlow.Store(true)
	require.Equal(t, kgo.CodecNone, selectCodec(minCompressedBatchBytes-1))
	require.Equal(t, kgo.CodecGzip, selectCodec(minCompressedBatchBytes))
}

func TestLinkMeasurementEndsAfterATimeoutOrItsLastSample(t *testing.T) {
	for flushErr, expectedCount := range map[error]int{context.DeadlineExceeded: 1, nil: 6} {
		var compressor slowLinkCompressor
		flushCount := 0
		for range 1000 {
			compressor.measureLink(minSampleBytes, func(context.Context) error {
				flushCount++
				return flushErr
			})
		}
		require.Equal(t, expectedCount, flushCount, "flush error %v", flushErr)
	}
}
