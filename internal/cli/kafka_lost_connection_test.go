package cli

import (
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The first request shows that the link is fast. The proxy accepts the second one, which never reaches the node.
func TestConnectionLostBeyondAProxyFailsWithinAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestBytes = 4 << 20
		conn := openProbedConnection(t, &transferMonitor{}, func(peer net.Conn) {
			_, _ = io.CopyN(io.Discard, peer, requestBytes)  // the write reports a failure
			_, _ = peer.Write(make([]byte, sizePrefixBytes)) // the read reports a failure
			discardRequests(peer)
		}, (&fakeBroker{}).serveConnection)
		require.NoError(t, exchangeRequest(t, conn, requestBytes))

		startTime := time.Now()
		require.Error(t, exchangeRequest(t, conn, requestBytes))
		require.LessOrEqual(t, time.Since(startTime), time.Minute)
	})
}

// A probe takes 52 s. The first one that may take that long starts after at most four times that.
func TestTransferTimeBoundsTheWaitOnALostConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := openProbedConnection(t, &transferMonitor{}, discardRequests, (&fakeBroker{packetDuration: 10 * time.Millisecond}).serveConnection)
		startTime := time.Now()
		require.ErrorIs(t, exchangeRequest(t, conn, 4<<20), os.ErrDeadlineExceeded)
		require.Less(t, time.Since(startTime), 5*52*time.Second)
	})
}

type readCountingConnection struct {
	net.Conn
	readBytes *atomic.Int64
}

func (c readCountingConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.readBytes.Add(int64(byteCount))
	return byteCount, err
}

func TestBandwidthProbesNeitherFailNorSaturateASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestBytes, packetDuration = 2 << 20, 64 * time.Millisecond
		var probeBytes atomic.Int64
		conn := openProbedConnection(t, &transferMonitor{}, func(peer net.Conn) {
			_, _ = io.CopyN(io.Discard, peer, requestBytes) // the write reports a failure
			time.Sleep(requestBytes / packetBytes * packetDuration)
			_, _ = peer.Write(make([]byte, sizePrefixBytes)) // the read reports a failure
		}, func(peer net.Conn) {
			(&fakeBroker{packetDuration: packetDuration}).serveConnection(readCountingConnection{peer, &probeBytes})
		})
		require.NoError(t, exchangeRequest(t, conn, requestBytes))
		require.Less(t, probeBytes.Load(), int64(requestBytes/5))
	})
}

func TestFastProbesDoNotFailAConnectionThatMakesProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunkCount = 64
		conn := openProbedConnection(t, &transferMonitor{}, func(peer net.Conn) {
			for range chunkCount {
				time.Sleep(5 * time.Second)
				_, _ = io.CopyN(io.Discard, peer, writeChunkBytes) // the write reports a failure
			}
			_, _ = peer.Write(make([]byte, sizePrefixBytes)) // the read reports a failure
		}, (&fakeBroker{}).serveConnection)
		require.NoError(t, exchangeRequest(t, conn, chunkCount*writeChunkBytes))
	})
}
