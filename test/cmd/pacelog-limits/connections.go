package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/kafka/kafkatest"
	"pacelog/internal/retry"
)

const (
	openingConnectionCount = 256
	requestInterval        = 5 * time.Second
)

// getKafkaConnectionLimit assumes that the nodes inherit this process's limit on open files.
func getKafkaConnectionLimit(memoryBytes int) int {
	value := min(100_000, getScaled(29_127)(memoryBytes))
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil {
		value = int(min(uint64(value), files.Cur/8*7))
	}
	return value
}

// prepareKafkaConnections opens connections to one node, each of which asks for the bystander's metadata every 5 s.
func prepareKafkaConnections(_ context.Context, s *step) (workload, error) {
	return s.newSessionWorkload(openingConnectionCount, func(ctx context.Context, _ int, onSuccess func()) error {
		connection, closeConnection, err := dialNode(ctx, s.getRestartedNode().KafkaAddress)
		if err != nil {
			return err
		}
		defer closeConnection()
		client := kafkatest.NewClient(connection)
		for {
			request := &kmsg.MetadataRequest{Version: 8, Topics: []kmsg.MetadataRequestTopic{{Topic: new(bystanderTopic)}}}
			if _, err := exchangeRequest[*kmsg.MetadataResponse](client, request); err != nil {
				return err
			}
			if onSuccess(); !retry.Sleep(ctx, requestInterval) {
				return ctx.Err()
			}
		}
	}), nil
}

// newHTTPWorkload opens connections to one node, each of which gets path every 5 s, or once if the response has no end.
func (s *step) newHTTPWorkload(path string) workload {
	address := s.getRestartedNode().HTTPAddress
	return s.newSessionWorkload(openingConnectionCount, func(ctx context.Context, _ int, onSuccess func()) error {
		connection, closeConnection, err := dialNode(ctx, address)
		if err != nil {
			return err
		}
		defer closeConnection()
		reader := bufio.NewReaderSize(connection, 1024)
		for {
			if _, err := fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", path, address); err != nil {
				return err
			}
			response, err := http.ReadResponse(reader, nil)
			if err != nil {
				return err
			}
			if response.StatusCode != http.StatusOK {
				body, _ := io.ReadAll(response.Body) // the status is reported in any case
				return fmt.Errorf("%d %s", response.StatusCode, body)
			}
			onSuccess()
			if _, err := io.Copy(io.Discard, response.Body); err != nil {
				return err
			}
			if !retry.Sleep(ctx, requestInterval) {
				return ctx.Err()
			}
		}
	})
}

// prepareHTTPConnections reads an empty partition.
func prepareHTTPConnections(ctx context.Context, s *step) (workload, error) {
	return s.newHTTPWorkload("/v1/topics/" + workloadTopic + "/partitions/0/records"), s.createTopic(ctx, workloadTopic, 1)
}

// prepareHTTPTails follows a partition that gets 5 appends a second.
func prepareHTTPTails(ctx context.Context, s *step) (workload, error) {
	load := s.newHTTPWorkload("/v1/topics/" + workloadTopic + "/partitions/0/tail")
	keepTails := load.sustain
	load.sustain = func(ctx context.Context) {
		s.sustainInParallel(ctx, 1, 200*time.Millisecond, func(int) error { return s.kafka.appendBatch(ctx, workloadTopic, buildSmallBatch(), nil, 0) })
		keepTails(ctx)
	}
	return load, s.createTopic(ctx, workloadTopic, 1)
}
