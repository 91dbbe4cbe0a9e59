package kafka

import (
	"io"
	"math"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/kafka/kafkatest"
	"pacelog/internal/memory"
)

func TestDelayedProduceIsDiscardedOnlyAfterItsTimeoutAndAClose(t *testing.T) {
	const poolBytes = 64 << 10
	for name, test := range map[string]struct {
		timeoutMillis         int32
		isClosed, isDiscarded bool
	}{
		"expired and closed": {timeoutMillis: 1, isClosed: true, isDiscarded: true},
		"only expired":       {timeoutMillis: 1},
		"only closed":        {timeoutMillis: math.MaxInt32, isClosed: true},
	} {
		t.Run(name, func(t *testing.T) {
			budget := memory.NewBudget(memory.Limits{SmallPoolBytes: poolBytes, LargePoolBytes: poolBytes, SlowDuration: time.Hour})
			h := startHarness(t, func(_ *fakeNode, config *Config) { config.Memory.Appends = budget })
			holder := budget.NewReservation(nil)
			require.NoError(t, holder.Resize(poolBytes))
			acknowledged, unacknowledged := newProduce(11, testTopic, 0, buildBatch(10)), newProduce(11, testTopic, 1, buildBatch(10))
			acknowledged.TimeoutMillis, unacknowledged.Acks = test.timeoutMillis, 0
			c := h.connect()
			c.send(acknowledged)
			c.send(acknowledged)
			c.send(unacknowledged)
			require.Eventually(t, func() bool {
				return budget.GetUsage().WaiterCount == 1 && h.server.listConnections()[0].deadline.Load() == math.MaxInt64
			}, testTimeout, pollInterval)
			time.Sleep(minAppendTimeout)
			if test.isClosed {
				closeClientOutput(t, h, c)
			}
			holder.Release()

			expectedCount := 2
			if test.isDiscarded {
				expectedCount = 0
				_, err := c.ReadFrame()
				require.ErrorIs(t, err, io.EOF)
			}
			for range expectedCount {
				requireCode(t, nil, receive[*kmsg.ProduceResponse](c, acknowledged).Topics[0].Partitions[0].ErrorCode)
			}
			require.NoError(t, c.Close())
			h.requireRequestBudgetsFree()
			require.Equal(t, expectedCount, h.node.countBatches(h.getGroup(0)))
			require.Equal(t, 1, h.node.countBatches(h.getGroup(1)))
		})
	}
}

func TestClientPauseDoesNotCountAsServerDelay(t *testing.T) {
	const poolBytes, prefixEnd, correlationEnd = 64 << 10, 8, 12
	budget := memory.NewBudget(memory.Limits{SmallPoolBytes: poolBytes, LargePoolBytes: poolBytes, SlowDuration: time.Hour})
	h := startHarness(t, func(_ *fakeNode, config *Config) { config.Memory.Appends = budget })
	holder := budget.NewReservation(nil)
	require.NoError(t, holder.Resize(poolBytes))
	c, request, start := h.connect(), newProduce(11, testTopic, 0, buildBatch(10)), time.Now()
	writeBytes := func(part []byte) {
		_, err := c.Write(part)
		require.NoError(t, err)
	}
	writeBytes(kafkatest.EncodeRequest(request, 0)[:prefixEnd])
	require.Eventually(t, func() bool {
		return budget.GetUsage().WaiterCount == 1 && h.server.listConnections()[0].deadline.Load() == math.MaxInt64
	}, testTimeout, pollInterval)
	writeBytes(kafkatest.EncodeRequest(request, 0)[prefixEnd:correlationEnd])
	require.Eventually(t, func() bool { return hasKernelInput(h.server, "\x00") }, testTimeout, pollInterval)
	holder.Release()
	require.Eventually(t, func() bool { return !hasKernelInput(h.server, "\x00") }, testTimeout, pollInterval)

	timeout := time.Since(start) + minAppendTimeout // exceeds the server's wait, which has ended
	request.TimeoutMillis = int32(timeout.Milliseconds())
	time.Sleep(timeout)
	writeBytes(kafkatest.EncodeRequest(request, 0)[correlationEnd:])
	require.NoError(t, c.Conn.(*net.TCPConn).CloseWrite())
	requireCode(t, nil, receive[*kmsg.ProduceResponse](c, request).Topics[0].Partitions[0].ErrorCode)
}
