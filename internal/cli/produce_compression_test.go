package cli

import (
	"bytes"
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
)

func TestProduceCompressesOnlyForASlowLink(t *testing.T) {
	for packetDuration, expected := range map[time.Duration]kgo.CompressionCodecType{
		80 * time.Microsecond:  kgo.CodecNone, // 100 Mbit/s
		800 * time.Microsecond: kgo.CodecGzip,
		64 * time.Millisecond:  kgo.CodecGzip,
	} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute) // lets the broker end
			dialCount, startTime := 0, time.Now()
			compressor, err := newSlowLinkCompressor(func(context.Context, string, string) (net.Conn, error) {
				dialCount++
				socket, peer := net.Pipe()
				go (&fakeBroker{packetDuration: packetDuration}).serveConnection(peer)
				return socket, nil
			})
			require.NoError(t, err)
			compressor.OnBrokerE2E(kgo.BrokerMetadata{}, 0, kgo.BrokerE2E{})
			_, codec := compressor.Compress(&bytes.Buffer{}, make([]byte, minCompressedBatchBytes-1))
			require.Equal(t, kgo.CodecNone, codec)
			require.Zero(t, dialCount)
			for range 2 {
				_, codec = compressor.Compress(&bytes.Buffer{}, make([]byte, minCompressedBatchBytes))
				require.Equal(t, expected, codec)
			}
			require.Equal(t, 1, dialCount)
			require.LessOrEqual(t, time.Since(startTime), fastLinkDuration+fastLinkLag)
		})
	}
}

func TestProducerTellsItsCompressorWhichNodeToProbe(t *testing.T) {
	connection := startLoopbackBroker(t)
	p, err := newProducer(t.Context(), connection, "events", produceOptions{format: newChoice("lines")}, false)
	require.NoError(t, err)
	defer p.client.Close()
	require.NoError(t, p.client.Ping(t.Context()))
	compressor := p.client.OptValue(kgo.WithCompressor)
	require.IsType(t, &slowLinkCompressor{}, compressor)
	require.Equal(t, &connection.brokers[0], compressor.(*slowLinkCompressor).nodeAddress.Load())
}
