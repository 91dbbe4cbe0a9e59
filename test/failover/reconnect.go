package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"pacelog/test/lab/sandbox"
)

const (
	fleetTopic          = "fleet"
	fleetPartitionCount = 2000
	fleetClientCount    = 5000
	linkBytesPerSecond  = 125_000_000
	// minPartitionBytes is the size in Metadata version 9 of a partition with three replicas and one of them in step.
	minPartitionBytes = 34
	// fleetTimeout is the shortest default request timeout, franz-go's.
	fleetTimeout = 10 * time.Second
)

// fleetResult describes the clients that have connected to one node at the same time.
type fleetResult struct {
	ReceivedBytes int64
	Duration      time.Duration
}

func (c *cluster) prepareFleet(ctx context.Context) (err error) {
	for _, host := range c.listHosts() {
		err = errors.Join(err, c.sandbox.SetLimits(host, sandbox.Limits{NetworkBytesPerSecond: linkBytesPerSecond}))
	}
	return errors.Join(err,
		c.retryCLI(ctx, "topic", "create", fleetTopic, "--policy", "delete", "--groups", fmt.Sprint(fleetPartitionCount)),
		c.waitUntilReady(ctx))
}

func (c *cluster) reconnectFleet(context.Context) error {
	request := kmsg.NewRequestFormatter(kmsg.FormatterClientID(fleetTopic)).AppendRequest(nil,
		&kmsg.MetadataRequest{Version: 9, Topics: []kmsg.MetadataRequestTopic{{Topic: new(fleetTopic)}}}, 0)
	var clients errgroup.Group
	var receivedBytes, failedCount atomic.Int64
	startTime := time.Now()
	for range fleetClientCount {
		clients.Go(func() error {
			size, err := fetchFleetMetadata(c.getBroker(c.affectedHosts[0]), request, startTime.Add(fleetTimeout))
			if receivedBytes.Add(size); err != nil {
				failedCount.Add(1)
			}
			return err
		})
	}
	err := clients.Wait()
	c.fleet = &fleetResult{receivedBytes.Load(), time.Since(startTime)}
	if err != nil {
		return fmt.Errorf("%d of %d clients failed, the first with: %w", failedCount.Load(), fleetClientCount, err)
	}
	return nil
}

// fetchFleetMetadata checks only the response's size: decoding it would delay the measured clients of this process.
func fetchFleetMetadata(address string, request []byte, deadline time.Time) (int64, error) {
	conn, err := net.DialTimeout("tcp", address, time.Until(deadline))
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	var size uint32
	_, err = conn.Write(request)
	if err := errors.Join(err, conn.SetDeadline(deadline), binary.Read(conn, binary.BigEndian, &size)); err != nil {
		return 0, err
	}
	if size < fleetPartitionCount*minPartitionBytes {
		return 0, fmt.Errorf("a response of %d bytes cannot list %d partitions", size, fleetPartitionCount)
	}
	return io.CopyN(io.Discard, conn, int64(size))
}
