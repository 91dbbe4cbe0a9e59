package cli

import (
	"bytes"
	"context"
	"fmt"
	"slices"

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

func newZstdCompressor() (kgo.Compressor, error) { return kgo.DefaultCompressor(kgo.ZstdCompression()) }

func newLargeRecordClient(options []kgo.Opt) (*kgo.Client, error) {
	compressor, err := newZstdCompressor()
	if err != nil {
		return nil, err
	}
	return kgo.NewClient(append(options,
		kgo.ProducerBatchMaxBytes(maxLargeBatchBytes), kgo.BrokerMaxWriteBytes(2*maxLargeBatchBytes),
		kgo.WithCompressor(compressor), kgo.ProducerLinger(0),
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
	compressor, err := newZstdCompressor()
	if err != nil {
		return err
	}
	if compressed, _ := compressor.Compress(new(bytes.Buffer), content); min(len(content), len(compressed)) > maxBatchBytes {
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
