package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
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

// reconnectFleet uses another process, whose goroutines cannot delay those of the measured clients.
func (c *cluster) reconnectFleet(ctx context.Context) error {
	command := exec.CommandContext(ctx, os.Args[0], "-fleet", c.getBroker(c.affectedHosts[0]))
	output, err := command.CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return json.Unmarshal(output, &c.fleet)
}

// runFleet writes a fleetResult as JSON. Its two threads leave the machine's other cores to the nodes.
func runFleet(w io.Writer, address string) error {
	runtime.GOMAXPROCS(2)
	request := kmsg.NewRequestFormatter(kmsg.FormatterClientID(fleetTopic)).AppendRequest(nil,
		&kmsg.MetadataRequest{Version: 9, Topics: []kmsg.MetadataRequestTopic{{Topic: new(fleetTopic)}}}, 0)
	var clients errgroup.Group
	var receivedBytes, failedCount atomic.Int64
	startTime := time.Now()
	for range fleetClientCount {
		clients.Go(func() error {
			size, err := fetchFleetMetadata(address, request, startTime.Add(fleetTimeout))
			if receivedBytes.Add(size); err != nil {
				failedCount.Add(1)
			}
			return err
		})
	}
	if err := clients.Wait(); err != nil {
		return fmt.Errorf("%d of %d clients failed, the first with: %w", failedCount.Load(), fleetClientCount, err)
	}
	return json.NewEncoder(w).Encode(fleetResult{receivedBytes.Load(), time.Since(startTime)})
}

// fetchFleetMetadata checks only the response's size: decoding it would make the fleet the bottleneck.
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
