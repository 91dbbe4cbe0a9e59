package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/node"
)

// delayedConfirmationNode answers one ConfirmTopics late for each channel in gates, once that channel is closed.
type delayedConfirmationNode struct {
	*fakeNode
	gates chan chan struct{}
}

func (n delayedConfirmationNode) ConfirmTopics(topics []*controller.Topic, isUrgent bool, done func(node.TopicConfirmation)) {
	select {
	case gate := <-n.gates:
		go func() {
			<-gate
			n.fakeNode.ConfirmTopics(topics, isUrgent, done)
		}()
	default:
		n.fakeNode.ConfirmTopics(topics, isUrgent, done)
	}
}

// startDelayedRequest commits offset 1, and then sends request on another connection. Its confirmation waits for openGate.
func startDelayedRequest(t *testing.T, request kmsg.Request) (c *consumer, openGate, awaitResponse func()) {
	gates, gate := make(chan chan struct{}, 1), make(chan struct{})
	h := startHarness(t, func(n *fakeNode, config *Config) { config.Node = delayedConfirmationNode{n, gates} })
	c, other := h.newConsumer(), h.connect()
	requireCode(t, nil, c.commit(1))
	gates <- gate
	other.send(request)
	require.Eventually(t, func() bool { return len(gates) == 0 }, testTimeout, pollInterval)
	return c, func() { close(gate) }, func() { receive[kmsg.Response](other, request) }
}

func TestOffsetWritesKeepTheirOrderOfArrival(t *testing.T) {
	newCommit := (&consumer{generation: -1}).newCommit
	offsetDeletion := &kmsg.OffsetDeleteRequest{
		Group: testGroup, Topics: []kmsg.OffsetDeleteRequestTopic{{Topic: testTopic, Partitions: make([]kmsg.OffsetDeleteRequestTopicPartition, 1)}},
	}
	for name, test := range map[string]struct {
		first, second  kmsg.Request
		expectedOffset int64
	}{
		"two commits":                {newCommit(2), newCommit(3), 3},
		"offset deletion and commit": {offsetDeletion, newCommit(3), 3},
		"commit and offset deletion": {newCommit(2), offsetDeletion, -1},
		"commit and group deletion":  {newCommit(2), &kmsg.DeleteGroupsRequest{Groups: []string{testGroup}}, -1},
	} {
		t.Run(name, func(t *testing.T) {
			c, openGate, awaitResponse := startDelayedRequest(t, test.first)
			c.send(test.second)
			time.Sleep(20 * pollInterval) // lets the second request overtake the first; any duration must pass
			openGate()
			awaitResponse()
			receive[kmsg.Response](c.client, test.second)
			c.requireOffset(test.expectedOffset)
		})
	}
}

func TestDelayedCommitDelaysNoOtherPartition(t *testing.T) {
	request := (&consumer{generation: -1}).newCommit(2)
	request.Topics[0].Partitions[0].Partition = 1
	c, openGate, awaitResponse := startDelayedRequest(t, request)
	requireCode(t, nil, c.commit(3))
	openGate()
	awaitResponse()
}
