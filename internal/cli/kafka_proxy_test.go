package cli

import (
	"context"
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// openProbedConnection returns a connection to serveProxy. Its probes connect to serveProbe.
func openProbedConnection(t *testing.T, transfers *transferMonitor, serveProxy, serveProbe func(net.Conn)) net.Conn {
	var hasDialed atomic.Bool
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel() // a connection outlives the context of its dial
	conn, err := openKafkaConnection(ctx, func(context.Context) (net.Conn, error) {
		socket, peer := net.Pipe()
		if hasDialed.Swap(true) {
			go serveProbe(peer)
		} else {
			go serveProxy(peer)
		}
		return socket, nil
	}, transfers)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, conn.Close())
		time.Sleep(time.Hour) // lets the probes and serveProxy end
	})
	return conn
}

// throttledConnection reads full packets at half of minLinkBytesPerSecond, and smaller ones without a delay.
type throttledConnection struct{ net.Conn }

func (c throttledConnection) Read(buffer []byte) (int, error) {
	time.Sleep(time.Duration(len(buffer)/packetBytes) * 2 * packetBytes * time.Second / minLinkBytesPerSecond)
	return c.Conn.Read(buffer)
}

func discardRequests(peer net.Conn) {
	_, _ = io.Copy(io.Discard, peer) // ends when the client closes the connection
}

// exchangeRequest applies franz-go's deadlines for a produce request.
func exchangeRequest(t *testing.T, conn net.Conn, requestBytes int) error {
	require.NoError(t, conn.SetWriteDeadline(time.Now().Add(10*time.Second)))
	if _, err := conn.Write(make([]byte, requestBytes)); err != nil {
		return err
	}
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(20*time.Second)))
	_, err := io.ReadFull(conn, make([]byte, sizePrefixBytes))
	return err
}

// A proxy's buffers take 2 MiB at once, which then need 34 s at 500 kbit/s.
func TestReadOutlastsTheBuffersOfAProxyBeforeASlowLink(t *testing.T) {
	const bufferBytes = 2 << 20
	for _, bufferCount := range []int{1, 2} { // with 2, the write blocks too
		synctest.Test(t, func(t *testing.T) {
			transfers, startTime := &transferMonitor{}, time.Now()
			conn := openProbedConnection(t, transfers, func(peer net.Conn) {
				for range bufferCount {
					_, _ = io.CopyN(io.Discard, peer, bufferBytes) // the write reports a failure
					time.Sleep(34 * time.Second)
				}
				_, _ = peer.Write(make([]byte, sizePrefixBytes)) // the read reports a failure
			}, (&fakeBroker{}).serveConnection)
			require.NoError(t, exchangeRequest(t, conn, bufferCount*bufferBytes))
			require.False(t, transfers.hasTimedOut(startTime, 30*time.Second))
			time.Sleep(31 * time.Second)
			require.True(t, transfers.hasTimedOut(startTime, 30*time.Second), "an answered request must not extend the timeout")
		})
	}
}

func TestProbesDoNotExtendTheDeadlineOfASilentNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transfers, startTime := &transferMonitor{}, time.Now()
		conn := openProbedConnection(t, transfers, discardRequests, discardRequests)
		require.ErrorIs(t, exchangeRequest(t, conn, 8<<20), os.ErrDeadlineExceeded)
		require.Equal(t, 20*time.Second, time.Since(startTime))
		require.True(t, transfers.hasTimedOut(startTime, 19*time.Second))
	})
}

// The probes cross a link that is too slow for a bandwidth probe to show the loss.
func TestRequestSizeBoundsTheWaitOnABrokenConnection(t *testing.T) {
	for requestBytes, expected := range map[int]time.Duration{1 << 10: 20 * time.Second, 400 << 10: 139 * time.Second, 8 << 20: 637 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var hasProbed atomic.Bool
			startTime := time.Now()
			conn := openProbedConnection(t, &transferMonitor{}, discardRequests, func(peer net.Conn) {
				hasProbed.Store(true)
				(&fakeBroker{}).serveConnection(throttledConnection{peer})
			})
			require.ErrorIs(t, exchangeRequest(t, conn, requestBytes), os.ErrDeadlineExceeded)
			require.Equal(t, expected, time.Since(startTime), "the deadline is 40 s after the last probe")
			require.Equal(t, requestBytes > 1<<10, hasProbed.Load())
		})
	}
}

func TestProbeFailsWhileItsConnectionRetransmits(t *testing.T) {
	connection := startLoopbackBroker(t)
	dial := func(ctx context.Context) (net.Conn, error) {
		return connection.dialKafka(ctx, "tcp", connection.brokers[0])
	}
	dialed, err := dial(t.Context())
	require.NoError(t, err)
	defer dialed.Close()
	conn := dialed.(*kafkaConnection)
	require.NoError(t, conn.probeNode(t.Context(), dial))

	socket, err := conn.Conn.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		dropFilter := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}} // drops this socket's incoming ACKs
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropFilter))
	}))
	_, err = conn.Write([]byte{0})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return isRetransmitting(conn.Conn) }, time.Minute, 10*time.Millisecond)
	require.ErrorContains(t, conn.probeNode(t.Context(), dial), "does not acknowledge")
}
