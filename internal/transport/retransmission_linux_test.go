package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestShortRetransmissionNeedsBothPeers(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	if !supportsShortRetransmission(conn) {
		t.Skip("needs Linux 6.15")
	}
	current := hello{minVersion: 4, maxVersion: 4, hasShortRetransmission: true}.encode()
	for _, payload := range [][]byte{current[:len(current)-1], current} {
		remote, err := decodeHello(payload, 1)
		require.NoError(t, err)
		require.NoError(t, configureSocket(conn, Live, remote.hasShortRetransmission))
		require.NoError(t, controlSocket(conn, func(descriptor uintptr) {
			timeoutMicros, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
			require.NoError(t, err)
			require.Equal(t, len(payload) == len(current), timeoutMicros < 100_000)
		}))
	}
}
