package transport

import (
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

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

// BenchmarkBulkBesideBusyLoop sends frames of 512 KiB within a window of 8 MiB, while each batch of one node takes 20 ms.
func BenchmarkBulkBesideBusyLoop(b *testing.B) {
	const frameBytes, windowFrameCount, batchTime = 512 << 10, 16, 20 * time.Millisecond
	for _, busySide := range []string{"sender", "receiver"} {
		b.Run(busySide, func(b *testing.B) {
			sender, receiver := newTestNode(b, 1), newTestNode(b, 2)
			receipts := make(chan struct{}, windowFrameCount)
			receiver.onFrame = func(ids.Node, Lane, []byte) { receipts <- struct{}{} }
			connectNodes(b, sender, receiver)
			busyLoop := map[string]*testNode{"sender": sender, "receiver": receiver}[busySide].loop
			var isFinished atomic.Bool
			defer isFinished.Store(true)
			var runBatch func()
			runBatch = func() {
				if time.Sleep(batchTime); !isFinished.Load() {
					busyLoop.Post(runBatch)
				}
			}
			go busyLoop.Post(runBatch)
			frame := make([]byte, frameBytes)
			b.SetBytes(frameBytes)
			b.ResetTimer()
			for index := range b.N + windowFrameCount {
				if index >= windowFrameCount {
					<-receipts
				}
				if index < b.N {
					require.True(b, sender.Send(2, Bulk, frame))
				}
			}
		})
	}
}
