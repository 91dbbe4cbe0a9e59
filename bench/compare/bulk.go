package main

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"pacelog/internal/loadgen"
)

const (
	// bulkRecordsPerBatch values of 1,000 bytes are about a full batch of a producer with batch.size=262144.
	bulkRecordsPerBatch = 250
	replayPassCount     = 3
	replayTimeout       = 2 * time.Minute
)

// measureBulkCost reports the bytes of values per CPU second of all servers, first for large batches at a fixed rate,
// and then for replays of the whole topic.
func (t *trial) measureBulkCost(ctx context.Context) error {
	const recordBytes = 1000
	workload := loadgen.Workload{Rate: t.bulkRate, RecordBytes: recordBytes, RecordsPerBatch: bulkRecordsPerBatch, MaxPendingBytes: 1 << 30}
	summary, before, after, err := t.runFixedRate(ctx, workload)
	if err != nil {
		return err
	}
	valueBytes := float64(summary.AcknowledgedCount) * recordBytes
	t.addMetric("p99_ms", float64(summary.P99))
	t.addMetric("append_MB_per_core_s", 1e-6*valueBytes/(after.cpuSeconds-before.cpuSeconds))
	t.addMetric("written_ratio", (after.writtenBytes-before.writtenBytes)/valueBytes)
	return t.measureReplay(ctx)
}

func (t *trial) measureReplay(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, replayTimeout)
	defer cancel()
	endOffsets, err := t.driver.GetEndOffsets(ctx)
	if err != nil {
		return err
	}
	var before usage
	valueBytes := int64(0)
	for pass := 0; pass <= replayPassCount; pass++ {
		if pass == 1 { // the first pass warms a JVM up
			if before, err = t.cluster.getUsage(); err != nil {
				return err
			}
			valueBytes = 0
		}
		passBytes, err := replayTopic(ctx, t.driver, endOffsets)
		if err != nil {
			return err
		}
		valueBytes += passBytes
	}
	after, err := t.cluster.getUsage()
	if err != nil {
		return err
	}
	t.addMetric("replay_MB_per_s", 1e-6*float64(valueBytes)/after.time.Sub(before.time).Seconds())
	t.addMetric("replay_MB_per_core_s", 1e-6*float64(valueBytes)/(after.cpuSeconds-before.cpuSeconds))
	return nil
}

// replayTopic reads each group from offset 0 to its end offset with one consumer, and returns the size of the values.
func replayTopic(ctx context.Context, driver loadgen.Driver, endOffsets []int64) (int64, error) {
	positions := map[int]int64{}
	for group, endOffset := range endOffsets {
		if endOffset > 0 {
			positions[group] = 0
		}
	}
	if len(positions) == 0 {
		return 0, errors.New("the topic has no records to replay")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var openGroupCount atomic.Int64
	openGroupCount.Store(int64(len(positions)))
	groupBytes := make([]int64, len(endOffsets))
	err := driver.Read(ctx, positions, func(group int, offset int64, record loadgen.Record) {
		if groupBytes[group] += int64(len(record.Value)); offset == endOffsets[group]-1 && openGroupCount.Add(-1) == 0 {
			cancel()
		}
	})
	if count := openGroupCount.Load(); count > 0 {
		return 0, fmt.Errorf("the replay ended with %d unfinished groups: %w", count, errors.Join(err, ctx.Err()))
	}
	valueBytes := int64(0)
	for _, byteCount := range groupBytes {
		valueBytes += byteCount
	}
	return valueBytes, nil
}
