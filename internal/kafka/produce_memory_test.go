package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/node"
)

func TestWaitingRequestOfSeveralPartitionsHoldsItsBatchesOnce(t *testing.T) {
	const requestCount, valueBytes = 16, 250_000
	h := startHarness(t)
	c, held := h.connect(), h.node.holdAppends()
	request := newProduce(11, testTopic, 0, buildBatch(valueBytes))
	request.Topics[0].Partitions = append(request.Topics[0].Partitions,
		kmsg.ProduceRequestTopicPartition{Partition: 1, Records: buildBatch(valueBytes)})
	initialBytes := measureHeap()
	var appends []*node.AppendRequest
	for range requestCount {
		c.send(request)
		appends = append(appends, <-held, <-held)
	}
	heldBytes := measureHeap() - initialBytes
	for _, waiting := range appends {
		waiting.Done(node.AppendResult{})
	}
	require.Less(t, heldBytes, len(appends)*valueBytes*3/2)
}
