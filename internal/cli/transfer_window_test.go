package cli

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestProduceBuffersOnlyTheWindowBeforeAnAcknowledgement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, err := kgo.NewClient(kgo.DefaultProduceTopic("events"), kgo.Dialer(func(ctx context.Context, _, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}))
		require.NoError(t, err)
		p := &producer{
			client: client, topic: &topicInfo{maxBatchBytes: defaultMaxBatchBytes}, options: produceOptions{format: newChoice("lines")},
			failed: make(chan struct{}), pendingLines: map[int]int64{}, requests: &produceRequestCounter{}, window: newTransferWindow(),
		}
		result, err := p.run(t.Context(), strings.NewReader(strings.Repeat(strings.Repeat("x", 1024)+"\n", 4096)), time.Second)
		require.ErrorContains(t, err, "no append was acknowledged")
		require.Equal(t, minTransferBytes/(1024+maxRecordHeaderBytes), result.LastSentLine)
		time.Sleep(time.Minute) // lets the client's goroutines end
	})
}

func TestTransferWindowAdmitsOneOversizedRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := newTransferWindow()
		generation := window.acquireBytes(8 << 20)
		var isAcquired atomic.Bool
		go func() {
			window.acquireBytes(8 << 20)
			isAcquired.Store(true)
		}()
		synctest.Wait()
		require.False(t, isAcquired.Load())
		window.releaseBytes(8<<20, generation)
		synctest.Wait()
		require.True(t, isAcquired.Load())
	})
}

func TestStalledRecordsLeaveTheTransferWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window, start := newTransferWindow(), time.Now()
		stalledGeneration := window.acquireBytes(minTransferBytes)
		window.acquireBytes(minTransferBytes)
		require.Equal(t, stallTimeout, time.Since(start))

		window.releaseBytes(minTransferBytes, stalledGeneration)
		window.acquireBytes(minTransferBytes)
		require.Equal(t, 2*stallTimeout, time.Since(start), "a stalled record's release must not free the window twice")
	})
}

func TestFetchLimitFollowsTheTransferRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := newTransferWindow()
		require.EqualValues(t, minTransferBytes, window.getFetchLimit(1))
		for range 10 {
			time.Sleep(rateInterval)
			window.OnBrokerE2E(kgo.BrokerMetadata{}, kmsg.Fetch.Int16(), kgo.BrokerE2E{BytesRead: 3 << 20})
		}
		require.EqualValues(t, 2<<20, window.getFetchLimit(3))
		time.Sleep(2 * rateInterval)
		require.EqualValues(t, minTransferBytes, window.getFetchLimit(1))
	})
}
