package kafka

import (
	"maps"
	"net"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/batch"
	"pacelog/internal/kafka/kafkatest"
	"pacelog/internal/memory"
)

// revokeTransfer waits for a large transfer of budget, and takes its memory.
func revokeTransfer(t *testing.T, budget *memory.Budget) {
	require.Eventually(t, func() bool {
		if budget.GetUsage().UsedBytes > memory.SmallBytes {
			waiter := budget.NewReservation(nil)
			_ = waiter.Resize(1 << 30) // a reservation without a client cannot fail
			waiter.Release()
		}
		return budget.GetUsage().RevocationCount > 0
	}, testTimeout, pollInterval)
}

func TestRevokedUploadWithAcksZeroDropsExactlyItsRecords(t *testing.T) {
	for _, version := range []int16{3, 11, 13} {
		h, budgets := startHarnessWithMemory(t, 8<<20)
		records := batch.Build(slices.Repeat([]batch.Record{{Timestamp: 1, Value: make([]byte, 40_000)}}, 7))
		revoked, later := newProduce(version, testTopic, 1, records), newProduce(version, testTopic, 0, buildBatch(10))
		revoked.Topics[0].TopicID, later.Topics[0].TopicID = h.getTopicID(), h.getTopicID()
		revoked.Topics = append(revoked.Topics, revoked.Topics[0])
		revoked.Topics[0].Partitions = append(revoked.Topics[0].Partitions, kmsg.ProduceRequestTopicPartition{Partition: 2, Records: buildBatch(10)})
		revoked.Acks, later.Acks = 0, 0
		c, input := h.connect(), slices.Concat(kafkatest.EncodeRequest(revoked, 0), kafkatest.EncodeRequest(later, 1))
		const prefixBytes = 50_000
		_, err := c.Write(input[:prefixBytes])
		require.NoError(t, err)
		revokeTransfer(t, budgets.Appends)
		c.requireClosed()
		_, err = c.Write(input[prefixBytes:])
		require.NoError(t, err)
		require.NoError(t, c.Close())

		require.Eventually(t, func() bool { return len(h.server.listConnections()) == 0 }, testTimeout, pollInterval)
		h.server.Close()
		require.Equal(t, []int{7 + 1 + 7}, slices.Collect(maps.Values(h.server.metrics.unscrapedDrops)))
		require.Equal(t, 1, h.node.countBatches(h.getGroup(0)))
	}
}

func TestBatchBehindAnUnreadFetchResponseIsStored(t *testing.T) {
	h, budgets := startHarnessWithMemory(t, 64<<20)
	c := h.connect()
	require.Zero(t, c.produce(newProduce(11, testTopic, 1, buildBatch(1_000_000))).ErrorCode)
	require.NoError(t, c.Conn.(*net.TCPConn).SetReadBuffer(64<<10))
	request := newProduce(11, testTopic, 0, buildBatch(10))
	request.Acks = 0
	const fetchCount = 100 // their responses exceed the socket's send buffer
	require.NoError(t, c.SendRequests(append(slices.Repeat([]kmsg.Request{h.newFetch(12, 1, 0)}, fetchCount), request)...))
	revokeTransfer(t, budgets.Responses)
	_ = c.Conn.(*net.TCPConn).CloseWrite() // only shortens dropGracePeriod

	require.Eventually(t, func() bool { return len(h.server.listConnections()) == 0 }, testTimeout, pollInterval)
	require.Equal(t, 1, h.node.countBatches(h.getGroup(0)))
}

func TestRevokedUploadBehindAnUnreadResponseReleasesItsMemory(t *testing.T) {
	h, budgets := startHarnessWithMemory(t, 8<<20)
	client, input := h.connect(), kafkatest.EncodeRequest(newProduce(11, testTopic, 1, buildBatch(300_000)), 0)
	require.NoError(t, client.Conn.(*net.TCPConn).SetReadBuffer(64<<10))
	const prefixBytes = 50_000
	_, err := client.Write(input[:prefixBytes])
	require.NoError(t, err)
	isReserved := func() bool { return budgets.Appends.GetUsage().UsedBytes > memory.SmallBytes }
	require.Eventually(t, isReserved, testTimeout, pollInterval)

	serverSocket := h.server.listConnections()[0].socket
	_, err = serverSocket.Write(make([]byte, 64<<20)) // exceeds the send buffer
	require.NoError(t, err)
	_, err = client.Write(input[prefixBytes : prefixBytes+1]) // the reader then waits for the backlog
	require.NoError(t, err)

	waiter := budgets.Appends.NewReservation(nil)
	require.Eventually(t, func() bool {
		_ = waiter.Resize(1 << 30) // a reservation without a client cannot fail
		waiter.Release()
		return !isReserved()
	}, testTimeout, pollInterval)
	require.NotErrorIs(t, serverSocket.Flush(), os.ErrDeadlineExceeded, "the reader waited for the write stall timeout")
}

func TestAcksZeroBatchBehindARevokedUploadIsStored(t *testing.T) {
	h, budgets := startHarnessWithMemory(t, 8<<20)
	request := newProduce(11, testTopic, 0, buildBatch(10))
	request.Acks = 0
	small, revoked := kafkatest.EncodeRequest(request, 0), kafkatest.EncodeRequest(newProduce(11, testTopic, 1, buildBatch(300_000)), 1)
	later := kafkatest.EncodeRequest(newProduce(11, testTopic, 1, buildBatch(10)), 2)
	c, input := h.connect(), slices.Concat(small, revoked, later, small)
	const prefixBytes = 50_000
	_, err := c.Write(input[:prefixBytes])
	require.NoError(t, err)
	revokeTransfer(t, budgets.Appends)
	_, err = c.Write(input[prefixBytes:])
	require.NoError(t, err)
	c.requireClosed()
	require.NoError(t, c.Close())

	require.Eventually(t, func() bool { return len(h.server.listConnections()) == 0 }, testTimeout, pollInterval)
	require.Equal(t, 2, h.node.countBatches(h.getGroup(0)))
	require.Zero(t, h.node.countBatches(h.getGroup(1)), "a batch overtook the retry of the revoked one")
}

// The node cannot know that the connection will use acks=0, and must reset it so that the client retries the upload.
func TestRevokedUploadResetsAConnectionBeforeItsFirstAcksZeroBatch(t *testing.T) {
	h, budgets := startHarnessWithMemory(t, 8<<20)
	revoked, later := newProduce(11, testTopic, 1, buildBatch(300_000)), newProduce(11, testTopic, 0, buildBatch(10))
	later.Acks = 0
	c, input := h.connect(), slices.Concat(kafkatest.EncodeRequest(revoked, 0), kafkatest.EncodeRequest(later, 1))
	const prefixBytes = 50_000
	_, err := c.Write(input[:prefixBytes])
	require.NoError(t, err)
	revokeTransfer(t, budgets.Appends)
	_, _ = c.Write(input[prefixBytes:]) // on a slow link, this input is in the client's send buffer before the reset
	c.requireClosed()

	require.Eventually(t, func() bool { return len(h.server.listConnections()) == 0 }, testTimeout, pollInterval)
	h.server.Close()
	require.Zero(t, h.node.countBatches(h.getGroup(0))+h.node.countBatches(h.getGroup(1)))
	require.Empty(t, h.server.metrics.unscrapedDrops)
}
