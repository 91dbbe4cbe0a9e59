package kafka

import (
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// metadataWindowBytes bounds the Metadata for new connections that waits in this host's transmit queues. A
	// reconnecting fleet can then fill the link, and delays other packets by 4 ms at 1 Gbit/s. Requests wait in order.
	metadataWindowBytes = 512 << 10
	// A response leaves the window once the host has transmitted it, or after the last poll.
	transmissionPollInterval = time.Millisecond
	maxTransmissionPollCount = 100
)

func (c *call) estimateMetadataBytes(request *kmsg.MetadataRequest) int64 {
	const bytesPerPartition, bytesPerBroker = 42, 40
	t := c.server.getTopology()
	size := bytesPerBroker * len(t.brokers)
	for _, topic := range c.listRequestedTopics(t, request) {
		size += bytesPerPartition * len(topic.Groups)
	}
	return int64(min(size, metadataWindowBytes))
}

// releaseAfterTransmission does not wait for a distant or stalled client, whose bytes TCP keeps out of the queues.
func (c *connection) releaseAfterTransmission(size int64, pollCount int) {
	time.AfterFunc(transmissionPollInterval, func() {
		if pollCount > 1 && hasQueuedPackets(c.socket.Socket) {
			c.releaseAfterTransmission(size, pollCount-1)
		} else {
			c.server.metadataWindow.Release(size)
		}
	})
}
