package main

import (
	"context"
	"sync/atomic"
	"time"
)

// prepareProducers has each new idempotent producer append one batch, and then adds 2,000 producers a second. At
// the limit, the partitions are too many for their own bound to keep the producers within the node's.
func prepareProducers(ctx context.Context, s *step) (workload, error) {
	const partitionCount = 140
	addProducer := func(ctx context.Context, index int) error {
		p, err := s.kafka.initProducer(ctx, nil)
		if err != nil {
			return err
		}
		return s.kafka.appendBatch(ctx, workloadTopic, p.buildBatch(0), nil, int32(index%partitionCount))
	}
	return workload{
		build: func(ctx context.Context) {
			s.buildInParallel(ctx, 256, 1, func(index, _ int) error { return addProducer(ctx, index) })
		},
		sustain: func(ctx context.Context) {
			s.sustainInParallel(ctx, 100, 50*time.Millisecond, func(index int) error { return addProducer(ctx, index) })
		},
	}, s.createTopic(ctx, workloadTopic, partitionCount)
}

// prepareActiveProducers counts a producer once for each of its 140 partitions. All of them keep appending, 20,000
// times a second in all, and in turn, so that past the limit each append finds its producer evicted.
func prepareActiveProducers(ctx context.Context, s *step) (workload, error) {
	const partitionCount, partitionsPerRequest = 140, 10
	producers, sequences := make([]producer, s.amount/partitionCount+1), make([]atomic.Uint32, s.amount/partitionsPerRequest+1)
	for index := range producers {
		var err error
		if producers[index], err = s.kafka.initProducer(ctx, nil); err != nil {
			return workload{}, err
		}
	}
	appendNext := func(ctx context.Context, first int) error {
		partitions, sequence := make([]int32, partitionsPerRequest), &sequences[first/partitionsPerRequest]
		for index := range partitions {
			partitions[index] = int32((first + index) % partitionCount)
		}
		err := s.kafka.appendBatch(ctx, workloadTopic, producers[first/partitionCount].buildBatch(sequence.Load()), nil, partitions...)
		if err == nil {
			sequence.Add(1)
		}
		return err
	}
	return workload{
		build: func(ctx context.Context) {
			s.buildInParallel(ctx, 50, partitionsPerRequest, func(first, _ int) error { return appendNext(ctx, first) })
		},
		sustain: func(ctx context.Context) {
			s.sustainInParallel(ctx, 100, 50*time.Millisecond, func(index int) error {
				return appendNext(ctx, s.getReachedIndex(index*partitionsPerRequest)/partitionsPerRequest*partitionsPerRequest)
			})
		},
	}, s.createTopic(ctx, workloadTopic, partitionCount)
}
