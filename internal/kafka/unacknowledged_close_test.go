package kafka

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
