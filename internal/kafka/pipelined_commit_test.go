package kafka

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// abandonPipelinedCommits commits offset 1. Another connection then pipelines a delayed commit of partition 1 for firstGroup
// and offsets 2 and 3 of partition 0, and closes its output. finishCommits returns once all three are answered.
func abandonPipelinedCommits(t *testing.T, firstGroup string) (c *consumer, finishCommits func()) {
	gates, gate := make(chan chan struct{}, 1), make(chan struct{})
	h := startHarness(t, func(n *fakeNode, config *Config) { config.Node = delayedConfirmationNode{n, gates} })
	c, other := h.newConsumer(), h.connect()
	requireCode(t, nil, c.commit(1))
	gates <- gate
	requests := []*kmsg.OffsetCommitRequest{c.newCommit(1), c.newCommit(2), c.newCommit(3)}
	requests[0].Group, requests[0].Topics[0].Partitions[0].Partition = firstGroup, 1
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
	c, finishCommits := abandonPipelinedCommits(t, testGroup)
	finishCommits()
	c.requireOffset(3)
}

func TestPipelinedCommitsOfAClosedConnectionDoNotReplaceALaterCommit(t *testing.T) {
	c, finishCommits := abandonPipelinedCommits(t, testGroup)
	waitForArrivalTolerance(t)
	requireCode(t, nil, c.commit(4))
	finishCommits()
	c.requireOffset(4)
	requireCode(t, nil, c.commit(2))
	c.requireOffset(2)
}

func newOffsetDeletion(partition int32) *kmsg.OffsetDeleteRequest {
	return &kmsg.OffsetDeleteRequest{Group: testGroup, Topics: []kmsg.OffsetDeleteRequestTopic{
		{Topic: testTopic, Partitions: []kmsg.OffsetDeleteRequestTopicPartition{{Partition: partition}}},
	}}
}

func deletePartitionOffset(t *testing.T, c *consumer, partition int32) {
	response := exchange[*kmsg.OffsetDeleteResponse](c.client, newOffsetDeletion(partition))
	requireCode(t, nil, response.ErrorCode)
	requireCode(t, nil, response.Topics[0].Partitions[0].ErrorCode)
}

func TestPipelinedCommitsOfAClosedConnectionDoNotUndoALaterDeletion(t *testing.T) {
	c, finishCommits := abandonPipelinedCommits(t, testGroup)
	waitForArrivalTolerance(t)
	deletePartitionOffset(t, c, 0)
	c.requireOffset(-1)
	finishCommits()
	c.requireOffset(-1)
	requireCode(t, nil, c.commit(2))
	c.requireOffset(2)
}

func TestPipelinedCommitsOfAClosedConnectionDoNotUndoALargeDeletion(t *testing.T) {
	c, finishCommits := abandonPipelinedCommits(t, "other")
	waitForArrivalTolerance(t)
	const partitionCount = 1100
	created := exchange[*kmsg.CreateTopicsResponse](c.client, &kmsg.CreateTopicsRequest{
		Version: 5, TimeoutMillis: int32(testTimeout.Milliseconds()),
		Topics: []kmsg.CreateTopicsRequestTopic{{Topic: "large", NumPartitions: partitionCount, ReplicationFactor: 3}},
	})
	requireCode(t, nil, created.Topics[0].ErrorCode)
	large := kmsg.OffsetDeleteRequestTopic{Topic: "large"}
	for partition := range int32(partitionCount) {
		large.Partitions = append(large.Partitions, kmsg.OffsetDeleteRequestTopicPartition{Partition: partition})
	}
	request := newOffsetDeletion(0)
	request.Topics = []kmsg.OffsetDeleteRequestTopic{large, request.Topics[0]}
	response := exchange[*kmsg.OffsetDeleteResponse](c.client, request)
	requireCode(t, nil, response.Topics[0].Partitions[partitionCount-1].ErrorCode)
	deletePartitionOffset(t, c, 1) // It must not evict the large one.
	finishCommits()
	c.requireOffset(-1)
}

func TestPipelinedCommitsOfAClosedConnectionDoNotRecreateADeletedGroup(t *testing.T) {
	c, finishCommits := abandonPipelinedCommits(t, "other")
	waitForArrivalTolerance(t)
	requireCode(t, nil, c.deleteGroup())
	finishCommits()
	c.requireOffset(-1)
	requireCode(t, kerr.GroupIDNotFound, c.deleteGroup())
}

// The deletion is read long after the commit has arrived, and the connection is closed between the two reads.
func TestAbandonedCommitFollowsADeletionOfItsOwnConnection(t *testing.T) {
	gates, metadataGate, deletionGate := make(chan chan struct{}, 2), make(chan struct{}), make(chan struct{})
	h := startHarness(t, func(n *fakeNode, config *Config) { config.Node = delayedConfirmationNode{n, gates} })
	reader, c := h.newConsumer(), h.newConsumer()
	requireCode(t, nil, reader.commit(1))
	gates <- metadataGate
	gates <- deletionGate
	metadata, deletion := newMetadata(12, testTopic), newOffsetDeletion(0)
	c.send(metadata)
	c.send(deletion)
	c.send(c.newCommit(3))
	waitForArrivalTolerance(t)
	close(metadataGate)
	require.Eventually(t, func() bool { return len(gates) == 0 }, testTimeout, pollInterval)
	closeClientOutput(t, h, c.client)
	close(deletionGate)
	receive[kmsg.Response](c.client, metadata)
	requireCode(t, nil, receive[*kmsg.OffsetDeleteResponse](c.client, deletion).ErrorCode)
	requireCode(t, nil, c.finishCommit())
	reader.requireOffset(3)
}

func TestPipelinedCommitsOfAClosedConnectionIgnoreTheDeletionOfAnotherOffset(t *testing.T) {
	c, finishCommits := abandonPipelinedCommits(t, "other")
	waitForArrivalTolerance(t)
	deletePartitionOffset(t, c, 1)
	finishCommits()
	c.requireOffset(3)
}

// The first commit is read long after the second has arrived, and the connection is closed between the two reads.
func TestAbandonedCommitReplacesTheEarlierOneOfItsOwnConnection(t *testing.T) {
	gates, metadataGate, commitGate := make(chan chan struct{}, 2), make(chan struct{}), make(chan struct{})
	h := startHarness(t, func(n *fakeNode, config *Config) { config.Node = delayedConfirmationNode{n, gates} })
	reader, c := h.newConsumer(), h.newConsumer()
	requireCode(t, nil, reader.commit(1))
	gates <- metadataGate
	gates <- commitGate
	metadata := newMetadata(12, testTopic)
	c.send(metadata)
	c.send(c.newCommit(2))
	c.send(c.newCommit(3))
	waitForArrivalTolerance(t)
	close(metadataGate)
	require.Eventually(t, func() bool { return len(gates) == 0 }, testTimeout, pollInterval)
	closeClientOutput(t, h, c.client)
	close(commitGate)
	receive[kmsg.Response](c.client, metadata)
	requireCode(t, nil, c.finishCommit())
	requireCode(t, nil, c.finishCommit())
	reader.requireOffset(3)
}
