package kafka

import (
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/expectedtest"
)

// abandonPipelinedCommits commits offset 1. Another connection then pipelines a delayed commit of partition 1 and
// offsets 2 and 3 of partition 0, and closes its output. finishCommits returns once all three are answered.
func abandonPipelinedCommits(t *testing.T) (c *consumer, finishCommits func()) {
	gates, gate := make(chan chan struct{}, 1), make(chan struct{})
	h := startHarness(t, func(n *fakeNode, config *Config) { config.Node = delayedConfirmationNode{n, gates} })
	c, other := h.newConsumer(), h.connect()
	requireCode(t, nil, c.commit(1))
	gates <- gate
	requests := []*kmsg.OffsetCommitRequest{c.newCommit(1), c.newCommit(2), c.newCommit(3)}
	requests[0].Topics[0].Partitions[0].Partition = 1
	for _, request := range requests {
		other.send(request)
	}
	require.Eventually(t, func() bool { return len(gates) == 0 }, testTimeout, pollInterval)
	require.NoError(t, other.Conn.(*net.TCPConn).CloseWrite())
	require.Eventually(t, func() bool { return hasClosedClient(h.server) }, testTimeout, pollInterval)
	return c, func() {
		close(gate)
		for _, request := range requests {
			receive[kmsg.Response](other, request)
		}
	}
}

func hasClosedClient(server *Server) bool {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	for c := range server.connections {
		if c.socket.isClosedByClient() {
			return true
		}
	}
	return false
}

func TestPipelinedCommitsOfAClosedConnectionAreStored(t *testing.T) {
	c, finishCommits := abandonPipelinedCommits(t)
	finishCommits()
	c.requireOffset(3)
}

func TestPipelinedCommitsOfAClosedConnectionDoNotReplaceALaterCommit(t *testing.T) {
	c, finishCommits := abandonPipelinedCommits(t)
	requireCode(t, nil, c.commit(4))
	finishCommits()
	c.requireOffset(4)
	requireCode(t, nil, c.commit(2))
	c.requireOffset(2)
}

func TestPipelinedCommitsOfAClosedConnectionDoNotUndoALaterDeletion(t *testing.T) {
	c, finishCommits := abandonPipelinedCommits(t)
	response := exchange[*kmsg.OffsetDeleteResponse](c.client, &kmsg.OffsetDeleteRequest{
		Group: testGroup, Topics: []kmsg.OffsetDeleteRequestTopic{{Topic: testTopic, Partitions: make([]kmsg.OffsetDeleteRequestTopicPartition, 1)}},
	})
	requireCode(t, nil, response.ErrorCode)
	c.requireOffset(-1)
	finishCommits()
	var err error
	if offset := c.fetchOffset().Offset; offset != -1 {
		err = fmt.Errorf("offset %d is stored after the deletion", offset)
	}
	expectedtest.RequireFailure(t, err, "offset 3 is stored")
}
