package cli

import (
	"fmt"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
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
		var err error
		if duration := time.Since(startTime); duration > time.Minute {
			err = fmt.Errorf("the request fails only after %v", duration)
		}
		expectedtest.RequireFailure(t, err, "fails only after")
	})
}
