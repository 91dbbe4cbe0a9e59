package cli

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	// minCompressedBatchBytes leaves small batches to the nodes, which compress many together.
	minCompressedBatchBytes = 16 << 10
	// The first records of the input form samples of doubling size. A link is slow if one of them is not acknowledged
	// within sampleTimeout, which for maxSampleBytes is about 45 Mbit/s.
	minSampleBytes = 128 << 10
	maxSampleBytes = 4 << 20
	sampleTimeout  = 750 * time.Millisecond
)

// slowLinkCompressor compresses only for a slow link, because the nodes compress better, but only uncompressed batches.
// A node recognizes a retry by its records, so its codec may differ from that of the first attempt.
type slowLinkCompressor struct {
	gzip       kgo.Compressor // the only codec that every Kafka client reads without a plugin
	isLinkSlow atomic.Bool

	sampleIndex, sampleBytes int // belong to the caller of measureLink
}

// measureLink follows each buffered record. At the end of a sample, it waits up to sampleTimeout for flush.
// The first timeout ends the measurement, so an unavailable group delays the input only once.
func (c *slowLinkCompressor) measureLink(recordBytes int, flush func(context.Context) error) {
	sampleLimit := minSampleBytes << c.sampleIndex
	if sampleLimit > maxSampleBytes || c.isLinkSlow.Load() {
		return
	}
	if c.sampleBytes += recordBytes; c.sampleBytes < sampleLimit {
		return
	}
	c.sampleIndex, c.sampleBytes = c.sampleIndex+1, 0
	ctx, cancel := context.WithTimeout(context.Background(), sampleTimeout)
	defer cancel()
	c.isLinkSlow.Store(flush(ctx) != nil)
}

// Compress implements kgo.Compressor.
func (c *slowLinkCompressor) Compress(buffer *bytes.Buffer, records []byte, flags ...kgo.CompressFlag) ([]byte, kgo.CompressionCodecType) {
	if len(records) < minCompressedBatchBytes || !c.isLinkSlow.Load() {
		return records, kgo.CodecNone
	}
	return c.gzip.Compress(buffer, records, flags...)
}
