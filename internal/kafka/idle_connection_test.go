package kafka

import (
	"crypto/tls"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// The test counts the goroutines of the process, so it does not run in parallel.
func TestIdleConnectionsHoldNoGoroutines(t *testing.T) {
	const connectionCount = 600
	h := startHarness(t)
	initialCount := runtime.NumGoroutine()
	var clients []*client
	for range connectionCount {
		clients = append(clients, h.connect())
		exchange[*kmsg.ApiVersionsResponse](clients[len(clients)-1], &kmsg.ApiVersionsRequest{})
	}
	require.Less(t, runtime.NumGoroutine()-initialCount, connectionCount/2)
	for _, c := range clients {
		exchange[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{})
	}
}

func TestHandshakeBeyondTheQueueIsRefused(t *testing.T) {
	t.Parallel()
	h := startHarness(t, func(_ *fakeNode, config *Config) { config.TLS = &tls.Config{MinVersion: tls.VersionTLS12} })
	h.server.handshakeCount.Store(int32(handshakesPerSlot * cap(h.server.cpuSlots)))
	_, err := tls.Dial("tcp", h.address, &tls.Config{ServerName: "node", MinVersion: tls.VersionTLS12})
	require.ErrorIs(t, err, syscall.ECONNRESET)
}
