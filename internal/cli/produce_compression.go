package cli

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	// minCompressedBatchBytes exempts small inputs from the bandwidth probe.
	minCompressedBatchBytes = 16 << 10
	// A link is slow if it cannot carry fastLinkBytes in fastLinkDuration plus fastLinkLag, which is about 45 Mbit/s.
	fastLinkBytes    = 8 << 20
	fastLinkDuration = time.Second
	fastLinkLag      = 500 * time.Millisecond
)

// slowLinkCompressor compresses only for a slow link, because the nodes compress better, but only uncompressed batches.
// It measures the link once, so a retry has the bytes of its first attempt.
type slowLinkCompressor struct {
	gzip        kgo.Compressor         // the only codec that every Kafka client reads without a plugin
	nodeAddress atomic.Pointer[string] // of the node that answered last; a Metadata response precedes any batch
	isLinkSlow  func() bool
}

func newSlowLinkCompressor(dial func(ctx context.Context, network, address string) (net.Conn, error)) (*slowLinkCompressor, error) {
	gzip, err := kgo.DefaultCompressor(kgo.GzipCompression())
	c := &slowLinkCompressor{gzip: gzip}
	c.isLinkSlow = sync.OnceValue(func() bool {
		address := c.nodeAddress.Load()
		if address == nil {
			return false
		}
		dialNode := func(ctx context.Context) (net.Conn, error) { return dial(ctx, "tcp", *address) }
		return errors.Is(probeBandwidth(context.Background(), dialNode, fastLinkBytes, fastLinkDuration, fastLinkLag), os.ErrDeadlineExceeded)
	})
	return c, err
}

// OnBrokerE2E implements kgo.HookBrokerE2E.
func (c *slowLinkCompressor) OnBrokerE2E(broker kgo.BrokerMetadata, _ int16, exchange kgo.BrokerE2E) {
	if exchange.Err() == nil {
		c.nodeAddress.Store(new(net.JoinHostPort(broker.Host, strconv.Itoa(int(broker.Port)))))
	}
}

// Compress implements kgo.Compressor.
func (c *slowLinkCompressor) Compress(buffer *bytes.Buffer, records []byte, flags ...kgo.CompressFlag) ([]byte, kgo.CompressionCodecType) {
	if len(records) < minCompressedBatchBytes || !c.isLinkSlow() {
		return records, kgo.CodecNone
	}
	return c.gzip.Compress(buffer, records, flags...)
}
