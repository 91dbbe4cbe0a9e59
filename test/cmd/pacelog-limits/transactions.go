package main

import (
	"context"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/kafka/kafkatest"
	"pacelog/internal/retry"
)

func getTransactionalID(index int) *string { return new(fmt.Sprintf("transaction-%07d", index)) }

// prepareCoordinators creates the workload's topic, and the coordinators' with a first request.
func (s *step) prepareCoordinators(ctx context.Context, partitionCount int) error {
	if err := s.createTopic(ctx, workloadTopic, partitionCount); err != nil {
		return err
	}
	return waitUntil(ctx, func() error {
		_, err := s.kafka.initProducer(ctx, getTransactionalID(0))
		return err
	})
}

// openTransaction appends one batch to each of partitions. It aborts the previous transaction of the ID.
func (s *step) openTransaction(ctx context.Context, index int, partitions ...int32) (producer, error) {
	p, err := s.kafka.initProducer(ctx, getTransactionalID(index))
	if err != nil {
		return p, err
	}
	response, err := (&kmsg.AddPartitionsToTxnRequest{
		TransactionalID: *p.transactionalID, ProducerID: p.id, ProducerEpoch: p.epoch,
		Topics: []kmsg.AddPartitionsToTxnRequestTopic{{Topic: workloadTopic, Partitions: partitions}},
	}).RequestWith(ctx, s.kafka)
	if err != nil {
		return p, err
	}
	for _, topic := range response.Topics {
		for _, partition := range topic.Partitions {
			if partition.ErrorCode != 0 {
				return p, getKafkaError(partition.ErrorCode, nil)
			}
		}
	}
	data := p.buildBatch(0)
	// Like a real producer, it repeats only the failed partitions, for as long as each attempt completes some.
	for {
		failed, err := s.kafka.appendToPartitions(ctx, workloadTopic, data, p.transactionalID, partitions)
		if err == nil || len(failed) == len(partitions) || !retry.Sleep(ctx, pollInterval) {
			return p, err
		}
		partitions = failed
	}
}

func (s *step) commitTransaction(ctx context.Context, index int, partitions ...int32) error {
	p, err := s.openTransaction(ctx, index, partitions...)
	if err != nil {
		return err
	}
	request := &kmsg.EndTxnRequest{TransactionalID: *p.transactionalID, ProducerID: p.id, ProducerEpoch: p.epoch, Commit: true}
	response, err := request.RequestWith(ctx, s.kafka)
	if err != nil {
		return err
	}
	return getKafkaError(response.ErrorCode, nil)
}

// initTransactionalIDs opens connections of its own, because a node answers one such request per connection at a time.
func (s *step) initTransactionalIDs(ctx context.Context, first, count int) error {
	lookup := &kmsg.FindCoordinatorRequest{CoordinatorType: 1}
	for index := range count {
		lookup.CoordinatorKeys = append(lookup.CoordinatorKeys, *getTransactionalID(first + index))
	}
	found, err := lookup.RequestWith(ctx, s.kafka)
	if err != nil {
		return err
	}
	clients := map[int32]*kafkatest.Client{}
	for _, coordinator := range found.Coordinators {
		if coordinator.ErrorCode != 0 {
			return getKafkaError(coordinator.ErrorCode, coordinator.ErrorMessage)
		}
		if clients[coordinator.NodeID] == nil {
			connection, closeConnection, err := dialNode(ctx, s.cluster.Nodes[coordinator.NodeID-1].KafkaAddress)
			if err != nil {
				return err
			}
			defer closeConnection()
			clients[coordinator.NodeID] = kafkatest.NewClient(connection)
		}
		response, err := exchangeRequest[*kmsg.InitProducerIDResponse](clients[coordinator.NodeID], &kmsg.InitProducerIDRequest{
			Version: 4, TransactionalID: &coordinator.Key, TransactionTimeoutMillis: 60_000, ProducerID: -1, ProducerEpoch: -1,
		})
		if err != nil {
			return err
		}
		if response.ErrorCode != 0 {
			return getKafkaError(response.ErrorCode, nil)
		}
	}
	return nil
}

// prepareTransactionalIDs initializes the IDs, and then commits 200 transactions a second with them.
func prepareTransactionalIDs(ctx context.Context, s *step) (workload, error) {
	return workload{
		build: func(ctx context.Context) {
			s.buildInParallel(ctx, 128, 100, func(first, count int) error { return s.initTransactionalIDs(ctx, first, count) })
		},
		sustain: func(ctx context.Context) {
			s.sustainInParallel(ctx, 20, 100*time.Millisecond, func(index int) error { return s.commitTransaction(ctx, s.getReachedIndex(index), 0) })
		},
	}, s.prepareCoordinators(ctx, 1)
}

// prepareTransactionPartitions commits a transaction over all partitions, and then another every 5 s.
func prepareTransactionPartitions(ctx context.Context, s *step) (workload, error) {
	partitions := make([]int32, s.amount)
	for index := range partitions {
		partitions[index] = int32(index)
	}
	return workload{
		build: func(ctx context.Context) {
			s.buildInParallel(ctx, 1, s.amount, func(int, int) error { return s.commitTransaction(ctx, 0, partitions...) })
		},
		sustain: func(ctx context.Context) {
			s.sustainInParallel(ctx, 1, 5*time.Second, func(int) error { return s.commitTransaction(ctx, 0, partitions...) })
		},
	}, s.prepareCoordinators(ctx, s.amount)
}

// prepareOpenTransactions opens transactions in one partition, replaces 200 a second, and finally aborts all.
func prepareOpenTransactions(ctx context.Context, s *step) (workload, error) {
	const workerCount = 32
	open := func(ctx context.Context, index int) error {
		_, err := s.openTransaction(ctx, index, 0)
		return err
	}
	return workload{
		build: func(ctx context.Context) {
			s.buildInParallel(ctx, workerCount, 1, func(index, _ int) error { return open(ctx, index) })
		},
		sustain: func(ctx context.Context) {
			s.sustainInParallel(ctx, 20, 100*time.Millisecond, func(index int) error { return open(ctx, s.getReachedIndex(index)) })
		},
		release: func(ctx context.Context) {
			runWorkers(workerCount, func(worker int) {
				for index := worker; index < s.amount; index += workerCount {
					s.countOutcome(ctx, measureCall(func() error {
						_, err := s.kafka.initProducer(ctx, getTransactionalID(index))
						return err
					}))
				}
			})
		},
	}, s.prepareCoordinators(ctx, 1)
}
