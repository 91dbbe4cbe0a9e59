package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// prepareOffsets has each consumer group commit 1,000 offsets without metadata.
func prepareOffsets(ctx context.Context, s *step) (workload, error) {
	const partitionCount = 1000
	return prepareCommits(ctx, s, partitionCount, partitionCount, "")
}

// prepareOffsetMetadata has each consumer group commit 1 MiB, most of which is metadata.
func prepareOffsetMetadata(ctx context.Context, s *step) (workload, error) {
	const partitionCount = 232 // a coordinator counts about 400 bytes per offset besides the metadata
	return prepareCommits(ctx, s, partitionCount, 1, strings.Repeat("m", 4096))
}

// prepareCommits commits all partitions for many consumer groups, and then 100 single offsets a second.
func prepareCommits(ctx context.Context, s *step, partitionCount, amountPerGroup int, metadata string) (workload, error) {
	commit := func(ctx context.Context, index, offsetCount int) error {
		partitions := make([]kmsg.OffsetCommitRequestTopicPartition, offsetCount)
		for partition := range partitions {
			partitions[partition] = kmsg.OffsetCommitRequestTopicPartition{Partition: int32(partition), LeaderEpoch: -1, Metadata: &metadata}
		}
		request := kmsg.NewPtrOffsetCommitRequest()
		request.Group, request.Topics = fmt.Sprintf("group-%d", index), []kmsg.OffsetCommitRequestTopic{{Topic: workloadTopic, Partitions: partitions}}
		response, err := request.RequestWith(ctx, s.kafka)
		if err != nil {
			return err
		}
		for _, topic := range response.Topics {
			for _, partition := range topic.Partitions {
				if partition.ErrorCode != 0 {
					return getKafkaError(partition.ErrorCode, nil)
				}
			}
		}
		return nil
	}
	_, err := s.prepareGroupCoordinators(ctx, partitionCount)
	return workload{
		build: func(ctx context.Context) {
			s.buildInParallel(ctx, 2, amountPerGroup, func(first, _ int) error { return commit(ctx, first/amountPerGroup, partitionCount) })
		},
		sustain: func(ctx context.Context) {
			s.sustainInParallel(ctx, 10, 100*time.Millisecond, func(index int) error { return commit(ctx, s.getReachedIndex(index*amountPerGroup)/amountPerGroup, 1) })
		},
	}, err
}
