package main

import (
	"context"
	"fmt"
	"net/url"
	"time"

	"pacelog/internal/batch"
)

// prepareKeys appends distinct keys to one partition, looks up a sample of them, and then 200 a second.
func prepareKeys(ctx context.Context, s *step) (workload, error) {
	const keysPerBatch, sampleCount = 5000, 200
	getKey := func(index int) string { return fmt.Sprintf("key-%09d", index) }
	lookUp := func(ctx context.Context, index int) error {
		const stride = 7919 // a prime, so that the lookups cover the whole log
		_, err := s.getAdminClient().GetLatestRecord(ctx, workloadTopic, url.Values{"key": {getKey(s.getReachedIndex(index * stride * sampleCount))}, "partition": {"0"}})
		return err
	}
	return workload{
		build: func(ctx context.Context) {
			s.buildInParallel(ctx, 2, keysPerBatch, func(first, count int) error {
				records, timestamp := make([]batch.Record, count), time.Now().UnixMilli()
				for index := range records {
					records[index] = batch.Record{Offset: int64(index), Timestamp: timestamp, Key: []byte(getKey(first + index)), Value: []byte("value")}
				}
				return s.kafka.appendBatch(ctx, workloadTopic, batch.Build(records), nil, 0)
			})
			for index := 0; index < sampleCount && s.attemptUntilRefused(ctx, func() error { return lookUp(ctx, index) }); {
				index++
			}
		},
		sustain: func(ctx context.Context) {
			s.sustainInParallel(ctx, 20, 100*time.Millisecond, func(index int) error { return lookUp(ctx, index) })
		},
	}, s.createTopic(ctx, workloadTopic, 1)
}
