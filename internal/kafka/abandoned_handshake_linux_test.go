package kafka

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestOnlyAClosedHandshakeThatHasWaitedIsAbandoned(t *testing.T) {
	t.Parallel()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	connect := func(isClosed bool, requests ...kmsg.Request) *net.TCPConn {
		conn, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		require.NoError(t, err)
		c := newClient(t, conn)
		for _, request := range requests {
			c.send(request)
		}
		if isClosed {
			require.NoError(t, conn.CloseWrite())
		}
		accepted, err := listener.AcceptTCP()
		require.NoError(t, err)
		t.Cleanup(func() { accepted.Close() })
		return accepted
	}
	handshake, produce := &kmsg.ApiVersionsRequest{}, newProduce(9, testTopic, 0, buildBatch(1))
	served := map[string]*net.TCPConn{
		"open":                   connect(false, handshake),
		"append":                 connect(true, produce),
		"append after handshake": connect(true, handshake, produce),
	}
	abandoned := connect(true, handshake)
	require.Eventually(t, func() bool { return isHandshakeAbandoned(abandoned) }, testTimeout, 10*time.Millisecond)
	for name, conn := range served {
		assert.False(t, isHandshakeAbandoned(conn), name)
	}
}
