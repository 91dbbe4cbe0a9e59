package kafka

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/batch"
	"pacelog/internal/kafka/kafkatest"
	"pacelog/internal/memory"
)

func startHarnessWithMemory(t *testing.T, memoryLimitBytes int64) (*harness, *memory.ClientBudgets) {
	budgets := memory.NewClientBudgets(memoryLimitBytes)
	return startHarness(t, func(_ *fakeNode, config *Config) { config.Memory = budgets }), budgets
}

func TestIncompleteUploadsBlockNoProduce(t *testing.T) {
	h, budgets := startHarnessWithMemory(t, 8<<20)
	large := newProduce(11, testTopic, 0, buildBatch(1_000_000))
	announced, stalled, healthy := h.connect(), h.connect(), h.connect()
	_, err := announced.Write(kafkatest.EncodeRequest(large, 0)[:8])
	require.NoError(t, err)
	_, err = stalled.Write(kafkatest.EncodeRequest(large, 0)[:50_000])
	require.NoError(t, err)
	require.Eventually(t, func() bool { return budgets.Appends.GetUsage().UsedBytes > 1_000_000 }, testTimeout, pollInterval)

	require.Zero(t, healthy.produce(newProduce(11, testTopic, 0, buildBatch(20_000))).ErrorCode)
	require.Zero(t, budgets.Appends.GetUsage().RevocationCount)
	require.Zero(t, healthy.produce(large).ErrorCode)
	require.Equal(t, 1, budgets.Appends.GetUsage().RevocationCount)
	stalled.requireClosed()

	announced.Close()
	healthy.Close()
	h.requireRequestBudgetsFree()
	require.Equal(t, 2, h.node.countBatches(h.getGroup(0)))
}

func TestWaitingConnectionsLeaveTheirInputInTheKernel(t *testing.T) {
	h, budgets := startHarnessWithMemory(t, 64<<20)
	holder := budgets.Appends.NewReservation(nil)
	require.NoError(t, holder.Resize(64<<20))
	request := newProduce(11, testTopic, 0, buildBatch(200_000))
	frame := kafkatest.EncodeRequest(request, 0)
	const sentBytes = 50_000
	startUpload := func(expectedWaiterCount int) *client {
		c := h.connect()
		_, err := c.Write(frame[:sentBytes])
		require.NoError(t, err)
		require.Eventually(t, func() bool { return budgets.Appends.GetUsage().WaiterCount == expectedWaiterCount }, testTimeout, pollInterval)
		return c
	}
	buffered := startUpload(1)
	retainedBytes := h.server.retainedInputBytes.Add(maxRetainedInputBytes + 1) // as many more such connections would
	unbuffered := startUpload(2)
	require.Equal(t, retainedBytes, h.server.retainedInputBytes.Load())

	holder.Release()
	for _, c := range []*client{buffered, unbuffered} {
		_, err := c.Write(frame[sentBytes:])
		require.NoError(t, err)
		require.Zero(t, receive[*kmsg.ProduceResponse](c, request).Topics[0].Partitions[0].ErrorCode)
	}
	require.EqualValues(t, maxRetainedInputBytes+1, h.server.retainedInputBytes.Load())
}

func TestFetchOfALargeBatchWaitsForMemory(t *testing.T) {
	h, budgets := startHarnessWithMemory(t, 8<<20)
	waiting, other, large := h.connect(), h.connect(), buildBatch(1_000_000)
	other.produce(newProduce(11, testTopic, 0, large))
	other.produce(newProduce(11, testTopic, 1, buildBatch(10)))
	holder := budgets.Responses.NewReservation(nil)
	require.NoError(t, holder.Resize(1<<20))

	request := h.newFetch(12, 0, 0)
	request.MaxBytes = 1 // the first batch is returned whatever its size
	waiting.send(request)
	require.Eventually(t, func() bool { return budgets.Responses.GetUsage().WaiterCount == 1 }, testTimeout, pollInterval)
	require.NotEmpty(t, other.fetch(h.newFetch(12, 1, 0)).RecordBatches)
	holder.Release()
	require.Len(t, receive[*kmsg.FetchResponse](waiting, request).Topics[0].Partitions[0].RecordBatches, len(large))
}

func TestLargeZstdWindowIsAccepted(t *testing.T) {
	plain := buildBatch(10)
	records := plain[batch.HeaderBytes:]
	const windowLog, isLastBlock = 27, 1
	frameHeader := []byte{0x28, 0xb5, 0x2f, 0xfd, 0, (windowLog - 10) << 3, byte(len(records)<<3 | isLastBlock), 0, 0} // one raw block
	var decoded kmsg.RecordBatch
	require.NoError(t, decoded.ReadFrom(plain))
	decoded.Attributes, decoded.Length = 4, decoded.Length+int32(len(frameHeader))
	decoded.Records = append(frameHeader, records...)
	compressed := decoded.AppendTo(nil)
	binary.BigEndian.PutUint32(compressed[17:], crc32.Checksum(compressed[21:], crc32.MakeTable(crc32.Castagnoli)))

	h := startHarness(t)
	c, request := h.connect(), newProduce(11, testTopic, 0, compressed)
	require.Zero(t, c.produce(request).ErrorCode)
}

func TestRevokedUploadWithAcksZeroCountsAsDropped(t *testing.T) {
	for acks, expectedCount := range map[int16]int{0: 1, -1: 0} {
		h, budgets := startHarnessWithMemory(t, 8<<20)
		request := newProduce(11, testTopic, 0, buildBatch(1_000_000))
		request.Acks = acks
		stalled := h.connect()
		_, err := stalled.Write(kafkatest.EncodeRequest(request, 0)[:50_000])
		require.NoError(t, err)
		require.Eventually(t, func() bool { return budgets.Appends.GetUsage().UsedBytes > 1_000_000 }, testTimeout, pollInterval)

		request.Acks = -1
		require.Zero(t, h.connect().produce(request).ErrorCode)
		stalled.requireClosed()
		h.server.Close()
		require.Len(t, h.server.metrics.unscrapedDrops, expectedCount)
	}
}
