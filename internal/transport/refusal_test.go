package transport

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireRefusalBehindProxy stops a connected peer, whose address is then served by serveProxy.
func requireRefusalBehindProxy(t *testing.T, serveProxy func(*net.TCPConn)) {
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { proxy.Close() })
	go func() {
		for conn, err := proxy.Accept(); err == nil; conn, err = proxy.Accept() {
			serveProxy(conn.(*net.TCPConn))
			conn.Close()
		}
	}()
	var isPeerStopped atomic.Bool
	b := newTestNode(t, 2, withoutDial).start()
	a := newTestNode(t, 1, func(config *TCPConfig) {
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if isPeerStopped.Load() {
				address = proxy.Addr().String()
			}
			return dialTCP(ctx, address)
		}
	}).start(b.address)
	a.waitForEvent(t, "connect 2 0", 1)
	isPeerStopped.Store(true)
	b.close()
	a.waitForEvent(t, "refusal 2", 1)
}

func TestProxyThatResetsCountsAsRefusal(t *testing.T) {
	extendTimeout(t, &minReconnectTimeout)
	requireRefusalBehindProxy(t, func(conn *net.TCPConn) { _ = conn.SetLinger(0) })
}

func TestProxyThatClosesCountsAsRefusal(t *testing.T) {
	extendTimeout(t, &minReconnectTimeout)
	requireRefusalBehindProxy(t, func(conn *net.TCPConn) {
		_ = conn.CloseWrite()
		_, _ = io.Copy(io.Discard, conn)
	})
}

func TestProxyThatHoldsTheConnectionCountsAsRefusal(t *testing.T) {
	requireRefusalBehindProxy(t, func(conn *net.TCPConn) { _, _ = io.Copy(io.Discard, conn) })
}

func TestOnlyARefusalOfTheLatestDialShowsAStoppedPeer(t *testing.T) {
	var dialErr atomic.Pointer[error]
	b := newTestNode(t, 2, withoutDial).start()
	a := newTestNode(t, 1, func(config *TCPConfig) {
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if err := dialErr.Load(); err != nil {
				return nil, *err
			}
			return dialTCP(ctx, address)
		}
	}).start(b.address)
	a.waitForEvent(t, "connect 2 0", 1)
	dialErr.Store(&context.DeadlineExceeded)
	b.close()
	a.waitForEvent(t, "refusal 2", 1)
	require.False(t, a.IsRefusingDials(2))

	dialErr.Store(new(error(syscall.ECONNREFUSED)))
	waitUntil(t, "a refused dial counts", func() bool { return a.IsRefusingDials(2) })
	dialErr.Store(&context.DeadlineExceeded)
	waitUntil(t, "a timeout ends the refusal", func() bool { return !a.IsRefusingDials(2) })
}
