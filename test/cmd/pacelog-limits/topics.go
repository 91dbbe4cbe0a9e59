package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/api"
)

// workloadTopic is the topic of a workload that needs only one.
const workloadTopic = "workload"

// preparePartitions creates topics of 500 partitions, and then appends to all partitions in turn, 500 times a second.
func preparePartitions(_ context.Context, s *step) (workload, error) {
	const partitionsPerTopic = 500
	return workload{
		build: func(ctx context.Context) { s.createTopics(ctx, 1, partitionsPerTopic) },
		sustain: func(ctx context.Context) {
			s.sustainInParallel(ctx, 50, 100*time.Millisecond, func(index int) error {
				index = s.getReachedIndex(index)
				partition := index % partitionsPerTopic
				return s.kafka.appendBatch(ctx, getTopicName(index-partition), buildSmallBatch(), nil, int32(partition))
			})
		},
	}, nil
}

// prepareTopics creates topics of one partition from 64 clients, and then lists all topics twice a second.
func prepareTopics(_ context.Context, s *step) (workload, error) {
	return workload{
		build: func(ctx context.Context) { s.createTopics(ctx, 64, 1) },
		sustain: func(ctx context.Context) {
			s.sustainInParallel(ctx, 1, 500*time.Millisecond, func(int) error {
				_, err := kmsg.NewPtrMetadataRequest().RequestWith(ctx, s.kafka)
				return err
			})
		},
	}, nil
}

func getTopicName(firstPartition int) string { return fmt.Sprintf("topic-%06d", firstPartition) }

// createTopics counts the bystander's partitions toward the amount, as the cluster does.
func (s *step) createTopics(ctx context.Context, workerCount, partitionsPerTopic int) {
	s.amount = max(1, s.amount-nodeCount)
	s.buildInParallel(ctx, workerCount, partitionsPerTopic, func(first, count int) error {
		err := s.createTopic(ctx, getTopicName(first), count)
		if refusal, isRefusal := errors.AsType[*api.Error](err); isRefusal && refusal.Code == "exists" {
			return nil // created by an earlier attempt with an unknown outcome
		}
		return err
	})
}
