package server

import (
	"math"
	"syscall"
)

const (
	// The memory of a connection between requests, as measured by BenchmarkConnectionMemory, with room for the kernel's
	// socket. An HTTP connection also keeps a goroutine and two buffers.
	kafkaConnectionBytes, kafkaTLSConnectionBytes, httpConnectionBytes = 6 << 10, 16 << 10, 16 << 10
	// connectionMemoryDivisor of the memory limit is for the connections of one front end.
	connectionMemoryDivisor                         = 3
	maxKafkaConnectionCount, maxHTTPConnectionCount = 100_000, 10_000
	// reservedDescriptorDivisor of the limit on open files stays free of client connections, for segments and peers.
	reservedDescriptorDivisor = 8
)

// connectionLimits bounds the open connections of each front end.
type connectionLimits struct{ kafkaCount, httpCount int }

func computeConnectionLimits(memoryLimitBytes int64, descriptorLimit uint64, usesTLS bool) connectionLimits {
	budgetBytes, connectionBytes := int(memoryLimitBytes/connectionMemoryDivisor), kafkaConnectionBytes
	if usesTLS {
		connectionBytes = kafkaTLSConnectionBytes
	}
	descriptorCount := int(min(descriptorLimit-descriptorLimit/reservedDescriptorDivisor, maxKafkaConnectionCount))
	return connectionLimits{
		kafkaCount: min(budgetBytes/connectionBytes, descriptorCount),
		httpCount:  min(budgetBytes/httpConnectionBytes, descriptorCount, maxHTTPConnectionCount),
	}
}

// computeDescriptorShare returns how many connections a front end may have beside otherCount of the other one. It is
// never 0, so that Kafka clients cannot lock out an operator, nor HTTP clients all producers.
func computeDescriptorShare(descriptorLimit uint64, otherCount int) int {
	limit := int(min(descriptorLimit, math.MaxInt32))
	reservedCount := limit / reservedDescriptorDivisor
	return max(limit-reservedCount-otherCount, reservedCount/reservedDescriptorDivisor)
}

// getDescriptorLimit reads the limit on open files, which the Go runtime has raised to its hard limit.
func getDescriptorLimit() uint64 {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for an invalid argument
	return limit.Cur
}
