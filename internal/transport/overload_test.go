package transport

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowReconnectionOfAnOverloadedPeerIsNoRefusal(t *testing.T) {
	extendTimeout(t, &overloadExtension)
	b := newTestNode(t, 2, withoutDial).start()
	a := newTestNode(t, 1, func(config *TCPConfig) {
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			time.Sleep(10 * minReconnectTimeout)
			return dialTCP(ctx, address)
		}
	}).start(b.address)
	a.SetKeepaliveMode(2, KeepaliveMode{IsTimeoutExtended: true})
	a.waitForEvent(t, "connect 2 0", 1)
	for _, c := range a.getConnections() {
		c.cancel()
	}
	a.waitForEvent(t, "connect 2 0", 2)
	require.NotContains(t, a.getEvents(), "refusal 2")
}
