package cli

import (
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
)

// A proxy's buffers take 2 MiB at once, which then need 34 s at 500 kbit/s.
func TestReadOutlastsTheBuffersOfAProxyBeforeASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestBytes = 2 << 20
		socket, peer := net.Pipe()
		var proxy sync.WaitGroup
		defer proxy.Wait()
		defer socket.Close()
		proxy.Go(func() {
			_, _ = io.CopyN(io.Discard, peer, requestBytes) // the write reports a failure
			time.Sleep(34 * time.Second)
			_, _ = peer.Write(make([]byte, sizePrefixBytes)) // the read reports a failure
		})
		conn := newKafkaConnection(socket, &transferMonitor{})
		_, err := conn.Write(make([]byte, requestBytes))
		require.NoError(t, err)
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(20*time.Second)))
		_, err = io.ReadFull(conn, make([]byte, sizePrefixBytes))
		expectedtest.RequireFailure(t, err, "i/o timeout")
	})
}
