package kafka

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefusedMetadataRequestDiscardsNoBatchWithAcksZero(t *testing.T) {
	h, _ := startOutageHarness(t, useRackNode)
	h.setPartition(true, time.Hour)
	produce := newProduce(11, "healthy", 0, buildBatch(10))
	produce.Acks = 0
	// The long name makes the request reserve memory.
	metadata := newMetadata(12, testTopic, strings.Repeat("x", unreservedRequestBytes))
	c := h.connect()
	require.NoError(t, c.SendRequests(produce, metadata, produce, metadata, produce))
	c.requireClosed()
	require.NoError(t, c.Close())

	require.Eventually(t, func() bool { return len(h.server.listConnections()) == 0 }, testTimeout, pollInterval)
	require.Equal(t, 3, h.node.countBatches(h.node.GetCatalog().Topics["healthy"].Groups[0]))
	require.Zero(t, h.server.config.Memory.Requests.GetUsage().UsedBytes)
}
