package main

import (
	"context"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
)

// workload takes a cluster to step.amount of one limit.
type workload struct {
	// build returns when the amount is reached or refused, or when ctx ends.
	build func(ctx context.Context)
	// sustain applies the load that accompanies the amount until ctx ends.
	sustain func(ctx context.Context)
	// release, if set, ends what the clients still hold after sustain.
	release func(ctx context.Context)
}

type limit struct {
	name     string
	getValue func(memoryBytes int) int
	// prepare creates what the workload needs before the measurement starts.
	prepare func(ctx context.Context, s *step) (workload, error)
}

var limits = []limit{
	{"partitions", getConstant(controller.MaxMeanReplicasPerNode), preparePartitions},
	{"topics", getConstant(controller.MaxMeanReplicasPerNode), prepareTopics},
	{"producers", getConstant(441_000), prepareProducers},
	{"active-producers", getConstant(220_000), prepareActiveProducers},
	{"transactional-ids", getScaled(290_000), prepareTransactionalIDs},
	{"transaction-partitions", getConstant(16_384), prepareTransactionPartitions},
	{"open-transactions", getConstant(4096), prepareOpenTransactions},
	{"classic-members", getConstant(5000), prepareClassicMembers},
	{"consumer-members", getConstant(5000), prepareConsumerMembers},
	{"offsets", getConstant(16 * 160_000), prepareOffsets},
	{"offset-mebibytes", getConstant(16 * 64), prepareOffsetMetadata},
	{"kafka-connections", getKafkaConnectionLimit, prepareKafkaConnections},
	{"http-connections", getConstant(10_000), prepareHTTPConnections},
	{"http-tails", getConstant(4096), prepareHTTPTails},
	{"keys", getScaled(800_000), prepareKeys},
	{"headers", getConstant(batch.MaxHeaderCount), prepareHeaders},
	{"batch-bytes", getConstant(batch.MaxBytes), prepareBatchBytes},
	{"decompressed-bytes", getConstant(32 << 20), prepareDecompressedBytes},
}

func getConstant(value int) func(int) int { return func(int) int { return value } }

// getScaled is for a limit that the manual gives for 512 MiB, and that grows in proportion to the memory limit.
func getScaled(value int) func(int) int {
	return func(memoryBytes int) int { return value * (memoryBytes >> 20) / 512 }
}
