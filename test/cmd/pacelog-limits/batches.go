package main

import (
	"context"
	"crypto/rand"
	"time"

	"pacelog/internal/batch"
)

const zstdCodec = 4

// prepareBatches has 8 producers append data once a second each, to 12 partitions in turn.
func prepareBatches(ctx context.Context, s *step, data batch.Batch) (workload, error) {
	const partitionCount = 12
	appendData := func(ctx context.Context, index int) error {
		return s.kafka.appendBatch(ctx, workloadTopic, data, nil, int32(index%partitionCount))
	}
	return workload{
		build: func(ctx context.Context) {
			s.buildInParallel(ctx, 1, s.amount, func(int, int) error { return appendData(ctx, 0) })
		},
		sustain: func(ctx context.Context) {
			s.sustainInParallel(ctx, 8, time.Second, func(index int) error { return appendData(ctx, index) })
		},
	}, s.createTopic(ctx, workloadTopic, partitionCount)
}

// prepareHeaders appends batches of about 2 MB, whose records have the given number of empty headers.
func prepareHeaders(ctx context.Context, s *step) (workload, error) {
	const bytesPerHeader = 2
	headers := make([]batch.Header, s.amount)
	records := make([]batch.Record, max(1, 2_000_000/(bytesPerHeader*s.amount+16)))
	for index := range records {
		records[index] = batch.Record{Offset: int64(index), Timestamp: time.Now().UnixMilli(), Headers: headers}
	}
	return prepareBatches(ctx, s, batch.Build(records))
}

// buildBatchOfSize returns a batch of one record that is at most sizeBytes long, and only a few bytes shorter.
func buildBatchOfSize(sizeBytes int, isRandom bool) batch.Batch {
	const recordOverheadBytes = 16
	value := make([]byte, max(0, sizeBytes-batch.HeaderBytes-recordOverheadBytes))
	if isRandom {
		rand.Read(value)
	}
	return batch.Build([]batch.Record{{Timestamp: time.Now().UnixMilli(), Value: value}})
}

func prepareBatchBytes(ctx context.Context, s *step) (workload, error) {
	return prepareBatches(ctx, s, buildBatchOfSize(s.amount, true))
}

func prepareDecompressedBytes(ctx context.Context, s *step) (workload, error) {
	data, err := buildBatchOfSize(s.amount, false).Compress(zstdCodec)
	if err != nil {
		return workload{}, err
	}
	return prepareBatches(ctx, s, data)
}
