package main

import (
	"context"
	"crypto/rand"
	"log"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	congestionTopic     = "congestion"
	deferredBytesMetric = "pacelog_deferred_flush_bytes"
	retainedBytesMetric = "pacelog_wal_retained_bytes"
)

// deferFlush runs a round while the nodes hold batches only in retained WAL files. All nodes then lose power while they
// copy those batches to segments, after which the files must be deleted.
func deferFlush(runRound func(*cluster)) func(*cluster) {
	return func(c *cluster) {
		endCongestion := c.congestDisks()
		runRound(c)
		endCongestion()
		sleepRandomly(4 * time.Second)
		log.Printf("deferred bytes before the power loss: %.0f", c.readMetrics(deferredBytesMetric))
		c.injectFault("power-loss", c.nodes...)()
		c.waitUntilRepaired()
		isDeleted := waitUntil(recoveryTimeout, func() bool { return slices.Max(c.readMetrics(retainedBytesMetric)) == 0 })
		c.history.addAssertion(promiseDeferral, "retained WAL files are deleted after the congestion", true, isDeleted)
		c.mustRunCLI("topic delete --force " + congestionTopic)
	}
}

// congestDisks appends up to 16 MB/s of random bytes, which are not part of the history, to disks that write 24 MiB/s.
// It returns once every node depends on retained WAL files.
func (c *cluster) congestDisks() (endCongestion func()) {
	c.mustRunCLI("topic create --groups 1 --policy delete --set retention.bytes=67108864 " + congestionTopic)
	recordEnd := c.recordFault("congestion", c.nodes)
	restoreSpeed := applyToEach(c.nodes, func(n *node) { n.disk.byteRate.Store(24 << 20) }, func(n *node) { n.disk.byteRate.Store(0) })
	client := c.newKafkaClient(retryUnknownTopic, kgo.MaxBufferedRecords(50), kgo.ProducerBatchCompression(kgo.NoCompression()))
	ctx, cancel := context.WithCancel(context.Background())
	var producer sync.WaitGroup
	producer.Go(func() {
		for sleepUnlessDone(ctx, 8*time.Millisecond) {
			value := make([]byte, 128_000)
			_, _ = rand.Read(value) // Never fails.
			client.Produce(ctx, &kgo.Record{Topic: congestionTopic, Value: value}, nil)
		}
	})
	isDeferred := waitUntil(recoveryTimeout, func() bool {
		return slices.Min(c.readMetrics(retainedBytesMetric)) > 0 && slices.Min(c.readMetrics(deferredBytesMetric)) > 0
	})
	c.history.addAssertion(promiseDeferral, "every node retains WAL files", true, isDeferred)
	sleepRandomly(4 * time.Second)
	log.Printf("deferred bytes: %.0f, retained bytes: %.0f", c.readMetrics(deferredBytesMetric), c.readMetrics(retainedBytesMetric))
	return func() {
		cancel()
		producer.Wait()
		client.Close()
		restoreSpeed()
		recordEnd()
	}
}

func (c *cluster) readMetrics(series string) (values []float64) {
	for _, n := range c.nodes {
		values = append(values, readMetric(n, series))
	}
	return values
}

// damageWALFiles makes one node repair itself from replicas whose flush is deferred.
func damageWALFiles(c *cluster) {
	n := c.pickNode()
	restart := c.injectFault("kill", n)
	damageFiles(n, "/wal/", 0.25)
	restart()
	time.Sleep(5 * time.Second)
}

func fillAllDisks(c *cluster) {
	defer c.injectFault("disk-full", c.nodes...)()
	time.Sleep(4 * time.Second)
	c.injectFault("kill", c.pickNode())()
	time.Sleep(4 * time.Second)
}
