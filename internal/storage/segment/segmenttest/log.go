// Package segmenttest generates logs and reads stores back, for tests.
package segmenttest

import (
	"fmt"
	"math/rand/v2"
	"sort"

	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
)

// Log is a committed log from offset 0, with its running digest.
type Log struct {
	Batches []segment.Batch
	End     int64
	digest  uint64
}

// Append adds one batch.
func (l *Log) Append(records []batch.Record, appendTime int64) {
	data := batch.Build(records)
	data.SetPosition(l.End, int32(len(l.Batches)/100))
	l.Batches = append(l.Batches, segment.Batch{Data: data, AppendTime: appendTime, DigestBefore: l.digest})
	l.End, l.digest = data.GetNextOffset(), data.ExtendDigest(l.digest)
}

// Shape describes the batches that AppendRandom generates.
type Shape struct {
	KeyCount         int // 0 makes every key distinct
	MaxRecordCount   int
	ValueBytes       int
	IsCompressible   bool
	TombstonePercent int
}

// AppendRandom adds batchCount batches, appended one second apart, with record timestamps out of order.
func (l *Log) AppendRandom(random *rand.Rand, batchCount int, shape Shape) {
	for range batchCount {
		appendTime := int64(len(l.Batches)+1) * 1000
		records := make([]batch.Record, 1+random.IntN(shape.MaxRecordCount))
		for index := range records {
			keyNumber := l.End + int64(index)
			if shape.KeyCount > 0 {
				keyNumber = int64(random.IntN(shape.KeyCount))
			}
			records[index] = batch.Record{Timestamp: appendTime + random.Int64N(20000), Key: fmt.Appendf(nil, "key-%d", keyNumber)}
			if random.IntN(100) >= shape.TombstonePercent {
				records[index].Value = generateValue(random, shape)
			}
		}
		l.Append(records, appendTime)
	}
}

func generateValue(random *rand.Rand, shape Shape) []byte {
	value := make([]byte, shape.ValueBytes)
	for index := range value {
		if !shape.IsCompressible || index%16 == 0 {
			value[index] = byte(random.Uint32())
		}
	}
	return value
}

// GetBoundary returns the base offset of the batch at index, or the log end.
func (l *Log) GetBoundary(index int) int64 {
	if index >= len(l.Batches) {
		return l.End
	}
	return l.Batches[index].Data.GetBaseOffset()
}

// FindBatch returns the index of the batch that covers offset.
func (l *Log) FindBatch(offset int64) int {
	return sort.Search(len(l.Batches), func(index int) bool { return l.Batches[index].Data.GetNextOffset() > offset })
}

// GetBatches returns the batches that overlap bounds.
func (l *Log) GetBatches(bounds segment.Range) []segment.Batch {
	return l.Batches[l.FindBatch(bounds.Start):min(len(l.Batches), l.FindBatch(bounds.End-1)+1)]
}

// GetBytes returns the concatenation of the batches that overlap bounds.
func (l *Log) GetBytes(bounds segment.Range) []byte {
	var data []byte
	for _, entry := range l.GetBatches(bounds) {
		data = append(data, entry.Data...)
	}
	return data
}

// ReadRange returns the batches of bounds, read maxBytes at a time, and checks the limits of each read.
func ReadRange(store *segment.Store, bounds segment.Range, maxBytes int) ([]byte, error) {
	var result []byte
	for bounds.Start < bounds.End {
		data, nextOffset, _, err := store.ReadBatches(bounds, maxBytes)
		if err != nil {
			return nil, err
		}
		if nextOffset <= bounds.Start || nextOffset > bounds.End || len(data) > maxBytes && batch.Batch(data).GetSize() != len(data) {
			return nil, fmt.Errorf("read of %v with maxBytes %d returned %d bytes and next offset %d", bounds, maxBytes, len(data), nextOffset)
		}
		result, bounds.Start = append(result, data...), nextOffset
	}
	return result, nil
}

// CopyRange backfills bounds from source to destination through the wire form of blocks.
func CopyRange(destination, source *segment.Store, bounds segment.Range, maxBytes int) error {
	for bounds.Start < bounds.End {
		blocks, _, err := source.ReadBlocks(bounds, maxBytes)
		if err != nil {
			return err
		}
		var encoded []byte
		for _, block := range blocks {
			if block.Start != bounds.Start || block.End > bounds.End {
				return fmt.Errorf("read of %v returned block %v", bounds, block.Range)
			}
			encoded, bounds.Start = append(encoded, block.Encoded...), block.End
		}
		if len(blocks) == 0 || len(blocks) > 1 && len(encoded) > maxBytes {
			return fmt.Errorf("read with maxBytes %d returned %d blocks of %d bytes", maxBytes, len(blocks), len(encoded))
		}
		if blocks, err = segment.DecodeBlocks(encoded); err != nil {
			return err
		}
		if _, err = destination.Write(blocks); err != nil {
			return err
		}
	}
	return nil
}

// ListMissing returns the parts of bounds outside held, which is sorted.
func ListMissing(bounds segment.Range, held []segment.Range) []segment.Range {
	var missing []segment.Range
	for _, current := range held {
		if end := min(current.Start, bounds.End); bounds.Start < end {
			missing = append(missing, segment.Range{Start: bounds.Start, End: end})
		}
		bounds.Start = max(bounds.Start, current.End)
	}
	if bounds.Start < bounds.End {
		missing = append(missing, bounds)
	}
	return missing
}
