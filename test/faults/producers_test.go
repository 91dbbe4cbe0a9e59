package faults

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/api"
	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/test/history"
)

// The probe topic has one group, which a case addresses request by request, beside the load.
const probeGroup = "probe:0"

var probe = history.TopicPartition{Topic: "probe"}

func (c *cluster) createProbeTopic(config map[string]string) (leader, firstFollower, secondFollower ids.Node) {
	c.t.Helper()
	c.CreateTopic(api.CreateTopicRequest{Name: probe.Topic, GroupCount: 1, Config: config})
	return c.getRoles(probeGroup)
}

func (c *cluster) connect(id ids.Node) *history.Connection {
	connection := &history.Connection{Address: c.GetNode(id).KafkaAddress, Timeout: time.Minute}
	c.t.Cleanup(connection.Close)
	return connection
}

func (c *cluster) allocateProducerID() int64 {
	c.t.Helper()
	id, err := c.connect(c.WaitForLeader(probeGroup)).AllocateProducerID()
	require.NoError(c.t, err)
	return id
}

func newProbeAppend(producerID int64, sequence int32, key string, value []byte) kmsg.Request {
	return probe.NewProduceRequest(producerID, sequence, 10*time.Second, batch.Record{Key: []byte(key), Value: value, Timestamp: time.Now().UnixMilli()})
}

// produce pipelines requests to each of the nodes in turn until all succeed, and returns their offsets. Only
// retriable errors may occur.
func (c *cluster) produce(nodes []ids.Node, requests ...kmsg.Request) (offsets []int64) {
	c.t.Helper()
	attemptCount := 0
	c.WaitUntil("the appends succeed", func(context.Context) error {
		attemptCount++
		connection := c.connect(nodes[attemptCount%len(nodes)])
		defer connection.Close()
		offsets = nil
		if err := connection.Send(requests...); err != nil {
			return err
		}
		var errs []error
		for _, request := range requests {
			response, err := connection.Receive(request)
			if err != nil {
				return err
			}
			offset, err := history.GetProducedOffset(response)
			require.True(c.t, err == nil || kerr.IsRetriable(err), "%v", err)
			offsets, errs = append(offsets, offset), append(errs, err)
		}
		return errors.Join(errs...)
	})
	return offsets
}

// readProbe returns the keys and values of a node's replica, up to endOffset, as "offset key=value".
func (c *cluster) readProbe(id ids.Node, endOffset int64) (records []string) {
	c.t.Helper()
	connection, offset := c.connect(id), int64(0)
	c.WaitUntil(fmt.Sprintf("node %d is read to offset %d", id, endOffset), func(context.Context) error {
		for offset < endOffset {
			page, err := connection.Fetch(probe, offset, 1<<20, true)
			if err != nil || page.NextOffset == offset {
				return errors.Join(err, fmt.Errorf("no progress at offset %d", offset))
			}
			for _, record := range page.Records {
				records = append(records, fmt.Sprintf("%d %s=%.20s", record.Offset, record.Key, record.Value))
			}
			offset = page.NextOffset
		}
		return nil
	})
	return records
}

// compactProbe commits a compaction of the whole probe group, and waits until the nodes have carried it out.
func (c *cluster) compactProbe(nodes ...ids.Node) {
	c.t.Helper()
	endOffset := c.getReplica(c.WaitForLeader(probeGroup), probeGroup).CommitOffset
	c.WaitUntil("the compaction is committed", func(ctx context.Context) error {
		_, err := c.GetClient().CompactTopic(ctx, probe.Topic, api.CompactRequest{RetainBytes: new(int64)})
		return err
	})
	for _, id := range nodes {
		c.waitForReplica(id, probeGroup, "has compacted", func(replica *node.ReplicaReport) bool { return replica.CompactedThrough >= endOffset })
	}
}

func TestF17RetryAcrossFailover(t *testing.T) {
	for name, fail := range map[string]func(*cluster, ...ids.Node){"killed": (*cluster).Kill, "paused": (*cluster).Pause} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, options{})
			c.createProbeTopic(nil)
			c.produce(c.nodes, newProbeAppend(c.allocateProducerID(), 0, "other", []byte("takes offset 0")))
			producerID := c.allocateProducerID()
			var requests []kmsg.Request
			for sequence := range int32(5) {
				requests = append(requests, newProbeAppend(producerID, sequence, "key", []byte("value")))
			}
			require.Equal(t, []int64{1, 2, 3, 4, 5}, c.produce(c.nodes, requests...))
			nodeA, nodeB, nodeC := c.getRoles(probeGroup)
			fail(c, nodeA)
			survivors := []ids.Node{nodeB, nodeC}
			require.Equal(t, []int64{1, 2, 3, 4, 5}, c.produce(survivors, requests...))
			require.Equal(t, []int64{6}, c.produce(survivors, newProbeAppend(producerID, 5, "key", []byte("value"))))
			c.Restart(nodeA)
			c.checkHistory()
		})
	}
}

func TestF18SnapshotKeepsProducerState(t *testing.T) {
	c := startCluster(t, options{})
	nodeA, nodeB, nodeC := c.createProbeTopic(map[string]string{"cleanup.policy": "compact"})
	producerID, otherID := c.allocateProducerID(), c.allocateProducerID()
	c.Kill(nodeC)
	survivors := []ids.Node{nodeA, nodeB}
	c.produce(survivors, newProbeAppend(otherID, 0, "key", []byte("first")))
	original := newProbeAppend(producerID, 0, "key", []byte("original"))
	require.Equal(t, []int64{1}, c.produce(survivors, original))
	for round := range int32(4) {
		c.transferLeader(probeGroup, survivors[(round+1)%2])
		c.produce(survivors, newProbeAppend(otherID, 1+round, "key", []byte("later")))
	}
	c.compactProbe(nodeA, nodeB)
	// Restarts empty the tails, so that C cannot be served from memory.
	for _, id := range survivors {
		c.Restart(id)
		c.waitUntilInStep(id)
	}
	c.Restart(nodeC)
	c.transferLeader(probeGroup, nodeC)
	require.Positive(t, c.getReport(nodeC).CatchUp.SnapshotBytes)
	require.Equal(t, []int64{1}, c.produce([]ids.Node{nodeC}, original))
	require.Equal(t, []int64{6}, c.produce([]ids.Node{nodeC}, newProbeAppend(producerID, 1, "key", []byte("next"))))
	for _, id := range c.nodes {
		require.Equal(t, []string{"5 key=later", "6 key=next"}, c.readProbe(id, 7), "node %d", id)
	}
	c.checkHistory()
}

func TestF19ExpiredProducerContinues(t *testing.T) {
	c := startCluster(t, options{isLong: true, settings: map[string]string{"producer.expiry": "5s"}})
	nodeA, _, _ := c.createProbeTopic(nil)
	client := c.NewKafkaClient(kgo.DefaultProduceTopic(probe.Topic), kgo.StopProducerOnDataLossDetected())
	require.NoError(t, client.ProduceSync(t.Context(), kgo.KeyStringRecord("key", "before")).FirstErr())
	c.waitForReplica(nodeA, probeGroup, "has expired the producer", func(replica *node.ReplicaReport) bool {
		return replica.CommitOffset == 1 && replica.ProducerCount == 0
	})
	require.NoError(t, client.ProduceSync(t.Context(), kgo.KeyStringRecord("key", "after")).FirstErr())
	require.Equal(t, []string{"0 key=before", "1 key=after"}, c.readProbe(nodeA, 2))
	c.checkHistory()
}

func TestF19NoProducerIsForgottenAmongMany(t *testing.T) {
	const producerCount, requestCount = 20000, 500
	c := startCluster(t, options{isLong: true, memoryLimit: smallMemory})
	nodeA, _, nodeC := c.createProbeTopic(nil)
	longLivedID := c.allocateProducerID()
	original := newProbeAppend(longLivedID, 0, "key", []byte("original"))
	require.Equal(t, []int64{0}, c.produce(c.nodes, original))
	c.Kill(nodeC)
	survivors := c.getOthers(nodeC)
	for firstID := int64(1); firstID < producerCount; firstID += requestCount {
		var requests []kmsg.Request
		for id := firstID; id < min(firstID+requestCount, producerCount); id++ {
			requests = append(requests, newProbeAppend(id, 0, "key", []byte("once")))
		}
		c.produce(survivors, requests...)
		require.Equal(t, []int64{0}, c.produce(survivors, original))
	}
	c.Restart(nodeC)
	c.transferLeader(probeGroup, nodeC)
	require.Equal(t, []int64{0, producerCount}, c.produce([]ids.Node{nodeC}, original, newProbeAppend(longLivedID, 1, "key", []byte("next"))))
	require.Equal(t, []int64{producerCount + 1}, c.produce([]ids.Node{nodeC}, newProbeAppend(producerCount, 0, "key", []byte("new"))))
	require.Less(t, c.getReplica(nodeA, probeGroup).ProducerCount, producerCount/2)
	c.requireBoundedMemory(smallMemoryBytes, c.nodes...)
	c.checkHistory()
}
