package main

import (
	"context"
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
		return s.kafka.appendBatch(ctx, workloadTopic, p.buildFirstBatch(), nil, int32(index%partitionCount))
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
