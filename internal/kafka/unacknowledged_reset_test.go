package kafka

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/kafka/kafkatest"
)

// checkBatchIsStoredOrCounted closes the server. earlierDropCount records were dropped before the batch.
func (h *harness) checkBatchIsStoredOrCounted(earlierDropCount int) error {
	require.Eventually(h.t, func() bool { return len(h.server.listConnections()) == 0 }, testTimeout, pollInterval)
	h.server.Close()
	recordCount := h.node.countBatches(h.getGroup(0))
	for _, dropCount := range h.server.metrics.unscrapedDrops {
		recordCount += dropCount
	}
	require.GreaterOrEqual(h.t, recordCount, earlierDropCount)
	if recordCount == earlierDropCount {
		return errors.New("the batch with acks=0 is neither stored nor counted")
	}
	return nil
}

// A node receives nothing after its reset, so the client's failing writes are the only sign of such a batch.
func TestWritesWithAcksZeroFailAfterTheGracePeriod(t *testing.T) {
	h := startHarness(t)
	dropped, delayed := newProduce(11, testTopic, 9, buildBatch(10)), newProduce(11, testTopic, 0, buildBatch(10))
	dropped.Acks, delayed.Acks = 0, 0
	c := h.connect()
	c.send(dropped)
	c.requireClosed()
	for _, connection := range h.server.listConnections() {
		connection.stopReading() // as at the end of dropGracePeriod
	}
	require.Eventually(t, func() bool { return len(h.server.listConnections()) == 0 }, testTimeout, pollInterval)
	require.Eventually(t, func() bool { // a write succeeds until the reset arrives
		_, err := c.Write(kafkatest.EncodeRequest(delayed, 0))
		return err != nil
	}, testTimeout, pollInterval)
	require.ErrorContains(t, h.checkBatchIsStoredOrCounted(1), "neither stored nor counted")
}

func TestBatchBehindARevokedResponseIsStoredOrCounted(t *testing.T) {
	gates, gate := make(chan chan struct{}, 1), make(chan struct{})
	h := startHarness(t, func(n *fakeNode, config *Config) { config.Node = delayedConfirmationNode{n, gates} })
	request := newProduce(11, testTopic, 0, buildBatch(10))
	request.Acks = 0
	gates <- gate
	require.NoError(t, h.connect().SendRequests(newMetadata(12, testTopic), request))
	require.Eventually(t, func() bool { return len(gates) == 0 }, testTimeout, pollInterval)
	h.server.listConnections()[0].AbortTransfer() // as when an unread response loses its memory
	close(gate)
	require.NoError(t, h.checkBatchIsStoredOrCounted(0))
}
