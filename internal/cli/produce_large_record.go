package cli

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/batch"
)

// max.message.bytes limits a batch as its producer compressed it, so a topic can hold a larger record. franz-go applies
// its limit before compression. A copy therefore sends such a record alone, through a client with a higher limit.

const (
	// maxRecordLineBytes fits the largest record with every byte escaped as \u0000, and the field names of its headers.
	maxRecordLineBytes = 7 * batch.MaxDecompressedBytes
	maxLargeBatchBytes = batch.MaxDecompressedBytes + 1<<20
)

// zstdWindowBytes is the largest window that every zstd decoder must accept. That of franz-go has 64 KiB.
const zstdWindowBytes = 8 << 20

// fittingCompressor tries slower codecs until a batch fits maxBatchBytes, because the record's producer may have used any.
type fittingCompressor struct{ maxBatchBytes int }

// Compress implements kgo.Compressor. It returns the smallest result if none fits.
func (c fittingCompressor) Compress(_ *bytes.Buffer, records []byte, _ ...kgo.CompressFlag) ([]byte, kgo.CompressionCodecType) {
	smallest, smallestCodec := records, kgo.CodecNone
	for _, candidate := range []struct {
		codec kgo.CompressionCodecType
		level int
	}{
		{kgo.CodecZstd, int(zstd.SpeedDefault)},
		{kgo.CodecZstd, int(zstd.SpeedBetterCompression)},
		{kgo.CodecZstd, int(zstd.SpeedBestCompression)},
		{kgo.CodecGzip, gzip.BestCompression},
	} {
		compressed, err := compressRecords(records, candidate.codec, candidate.level)
		if err == nil && len(compressed) < len(smallest) {
			smallest, smallestCodec = compressed, candidate.codec
		}
		if batch.HeaderBytes+len(smallest) <= c.maxBatchBytes {
			break
		}
	}
	return smallest, smallestCodec
}

func compressRecords(records []byte, codec kgo.CompressionCodecType, level int) ([]byte, error) {
	if codec == kgo.CodecZstd {
		encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.EncoderLevel(level)), zstd.WithWindowSize(zstdWindowBytes),
			zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true))
		if err != nil {
			return nil, err
		}
		return encoder.EncodeAll(records, nil), encoder.Close()
	}
	var compressed bytes.Buffer
	writer, err := gzip.NewWriterLevel(&compressed, level)
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(records)
	err = errors.Join(err, writer.Close())
	return compressed.Bytes(), err
}

func newLargeRecordClient(options []kgo.Opt, maxBatchBytes int) (*kgo.Client, error) {
	return kgo.NewClient(append(options,
		kgo.ProducerBatchMaxBytes(maxLargeBatchBytes), kgo.BrokerMaxWriteBytes(2*maxLargeBatchBytes),
		kgo.WithCompressor(fittingCompressor{maxBatchBytes}), kgo.ProducerLinger(0),
	)...)
}

// checkLargeRecord refuses a record whose content alone exceeds a limit. The node decides on the exact size.
func checkLargeRecord(record *kgo.Record, maxBatchBytes int) error {
	content := slices.Concat(record.Key, record.Value)
	for _, header := range record.Headers {
		content = append(append(content, header.Key...), header.Value...)
	}
	if len(content) > batch.MaxDecompressedBytes {
		return fmt.Errorf("has %d bytes with its key; a record has at most %d", len(content), batch.MaxDecompressedBytes)
	}
	if compressed, _ := (fittingCompressor{maxBatchBytes}).Compress(nil, content); len(compressed) > maxBatchBytes {
		return fmt.Errorf("has %d bytes with its key, and %d after compression; the topic's max.message.bytes allows %d",
			len(content), len(compressed), maxBatchBytes)
	}
	return nil
}

// sendLargeRecord has no other record in flight, which keeps the order between the two clients. It reports whether the run continues.
func (p *producer) sendLargeRecord(ctx context.Context, lineNumber int, record *kgo.Record) bool {
	if p.client.Flush(ctx) != nil || !p.startLine(lineNumber) {
		return false
	}
	p.largeRecordClient.Produce(context.Background(), record, func(_ *kgo.Record, err error) { p.finishLine(lineNumber, err) })
	return p.largeRecordClient.Flush(ctx) == nil
}
