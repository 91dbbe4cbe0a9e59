package transport

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

type wrappedListener struct{ net.Listener }

func (l wrappedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return struct{ net.Conn }{conn}, err
}

func getCPUNanoseconds(b *testing.B) int64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkRoundTrip echoes one 1 KiB frame at a time, with inline writes and with the writer goroutine.
func BenchmarkRoundTrip(b *testing.B) {
	wrapListener := func(config *TCPConfig) { config.Listener = wrappedListener{config.Listener} }
	for name, options := range map[string][]func(*TCPConfig){"inline": nil, "writer": {withWrappedDial, wrapListener}} {
		b.Run(name, func(b *testing.B) {
			client, server := newTestNode(b, 1, options...), newTestNode(b, 2, options...)
			remainingCount, done := b.N, make(chan struct{})
			server.onFrame = func(peer ids.Node, lane Lane, payload []byte) { server.Send(peer, lane, payload) }
			client.onFrame = func(peer ids.Node, lane Lane, payload []byte) {
				if remainingCount--; remainingCount == 0 {
					close(done)
				} else {
					client.Send(peer, lane, payload)
				}
			}
			connectNodes(b, client, server)
			b.ReportAllocs()
			b.ResetTimer()
			startCPU := getCPUNanoseconds(b)
			client.Send(2, Live, make([]byte, 1024))
			<-done
			b.ReportMetric(float64(getCPUNanoseconds(b)-startCPU)/float64(b.N), "cpu-ns/op")
		})
	}
}
