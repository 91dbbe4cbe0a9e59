package kafka

import (
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/kafka/kafkatest"
)

func TestClosingConnectionDiscardsNoRequestWithAcksZero(t *testing.T) {
	h := startHarness(t)
	c, request := h.connect(), newProduce(11, testTopic, 9, buildBatch(10))
	request.Acks = 0
	c.send(request)
	c.requireClosed()

	request.Topics[0].Partitions[0].Partition = 0
	frame := kafkatest.EncodeRequest(request, 0)
	const prefixBytes = 20
	_, err := c.Write(frame[:prefixBytes])
	require.NoError(t, err)
	require.Eventually(t, func() bool { return h.server.config.Memory.Appends.GetUsage().UsedBytes > 0 }, testTimeout, pollInterval)
	h.server.listConnections()[0].stopReading() // as at the end of dropGracePeriod
	time.Sleep(10 * pollInterval)
	_, err = c.Write(slices.Concat(frame[prefixBytes:], frame))
	require.NoError(t, err)

	require.Eventually(t, func() bool { return len(h.server.listConnections()) == 0 }, testTimeout, pollInterval)
	require.Equal(t, 2, h.node.countBatches(h.getGroup(0)))
}

func TestRequestAfterADroppedBatchDiscardsNoLaterBatch(t *testing.T) {
	h := startHarness(t)
	dropped, stored := newProduce(11, testTopic, 9, buildBatch(10)), newProduce(11, testTopic, 0, buildBatch(10))
	dropped.Acks, stored.Acks = 0, 0
	c := h.connect()
	require.NoError(t, c.SendRequests(dropped, newMetadata(12, testTopic), stored))
	c.requireClosed()
	require.Eventually(t, func() bool { return h.node.countBatches(h.getGroup(0)) == 1 }, testTimeout, pollInterval)
}

func TestIsolationDiscardsNoRequestWithAcksZero(t *testing.T) {
	h := startHarness(t)
	c, request := h.connect(), newProduce(11, testTopic, 0, buildBatch(10))
	request.Acks = 0
	c.send(request)
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(h.server.listConnections(), func(c *connection) bool { return c.socket.expectsNoResponse.Load() })
	}, testTimeout, pollInterval)
	require.Eventually(t, func() bool { return h.server.config.Memory.Appends.GetUsage().UsedBytes == 0 }, testTimeout, pollInterval)
	frame := kafkatest.EncodeRequest(request, 0)
	const prefixBytes = 20
	_, err := c.Write(frame[:prefixBytes])
	require.NoError(t, err)
	require.Eventually(t, func() bool { return h.server.config.Memory.Appends.GetUsage().UsedBytes > 0 }, testTimeout, pollInterval)
	h.node.changeTopology(func() { h.node.isIsolated.Store(true) })
	c.requireClosed()
	_, err = c.Write(frame[prefixBytes:])
	require.NoError(t, err)

	require.Eventually(t, func() bool { return len(h.server.listConnections()) == 0 }, testTimeout, pollInterval)
	require.Equal(t, 2, h.node.countBatches(h.getGroup(0)))
}

func TestRefusedMetadataRequestAdmitsExactlyTheBatchesWithAcksZero(t *testing.T) {
	unacknowledged, acknowledged := newProduce(11, "healthy", 0, buildBatch(10)), newProduce(11, "healthy", 0, buildBatch(10))
	unacknowledged.Acks = 0
	metadata := newMetadata(12, testTopic)
	for name, test := range map[string]struct {
		requests      []kmsg.Request
		expectedCount int
	}{
		"before the first batch": {[]kmsg.Request{metadata, unacknowledged, unacknowledged}, 2},
		"mixed acks before it":   {[]kmsg.Request{unacknowledged, acknowledged, metadata, acknowledged, unacknowledged}, 3},
		"mixed acks after it":    {[]kmsg.Request{unacknowledged, metadata, acknowledged, unacknowledged}, 2},
		"without acks=0":         {[]kmsg.Request{metadata, acknowledged}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h, _ := startOutageHarness(t, useRackNode)
			h.setPartition(true, time.Hour)
			c := h.connect()
			require.NoError(t, c.SendRequests(test.requests...))
			_, err := io.Copy(io.Discard, c.Conn)
			require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
			require.NoError(t, c.Close())

			require.Eventually(t, func() bool { return len(h.server.listConnections()) == 0 }, testTimeout, pollInterval)
			require.Equal(t, test.expectedCount, h.node.countBatches(h.node.GetCatalog().Topics["healthy"].Groups[0]))
		})
	}
}

func TestAcknowledgedProduceAfterADroppedBatchDiscardsNoLaterBatch(t *testing.T) {
	h := startHarness(t)
	dropped, stored := newProduce(11, testTopic, 9, buildBatch(10)), newProduce(11, testTopic, 0, buildBatch(10))
	dropped.Acks = 0
	c := h.connect()
	c.send(dropped)
	c.requireClosed()
	acknowledged := kafkatest.EncodeRequest(stored, 0)
	stored.Acks = 0
	frame := kafkatest.EncodeRequest(stored, 0)
	const prefixBytes = 20 // an incomplete request outlasts dropGracePeriod
	_, err := c.Write(slices.Concat(acknowledged, frame[:prefixBytes]))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		isAnswering := func(c *connection) bool { return !c.responses.isEmpty() }
		return h.node.countBatches(h.getGroup(0)) == 1 && !slices.ContainsFunc(h.server.listConnections(), isAnswering)
	}, testTimeout, pollInterval)
	_, err = c.Write(frame[prefixBytes:])
	require.NoError(t, err)
	require.NoError(t, c.Close())

	require.Eventually(t, func() bool { return len(h.server.listConnections()) == 0 }, testTimeout, pollInterval)
	require.Equal(t, 2, h.node.countBatches(h.getGroup(0)))
}
