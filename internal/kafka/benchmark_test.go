package kafka

import (
	"fmt"
	"io"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/kafka/kafkatest"
	"pacelog/internal/node"
)

func getProcessCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// startGroupCommit completes appends on one goroutine, all that have arrived at a time, as the node does.
func startGroupCommit(b *testing.B, n *fakeNode) {
	held := n.holdAppends()
	go func() {
		for {
			select {
			case request := <-held:
				request.Done(node.AppendResult{})
			case <-b.Context().Done():
				return
			}
		}
	}()
}

// BenchmarkProduce measures the front end alone with 1 KB records. The CPU time includes the clients.
func BenchmarkProduce(b *testing.B) {
	for _, shape := range []struct {
		connectionCount, pipelineDepth int
		useTLS                         bool
	}{{200, 1, false}, {200, 1, true}, {4, 50, false}} {
		b.Run(fmt.Sprintf("connections=%d/depth=%d/tls=%t", shape.connectionCount, shape.pipelineDepth, shape.useTLS), func(b *testing.B) {
			var connect func() *client
			var n *fakeNode
			if shape.useTLS {
				h := startSecureHarness(b)
				connect, n = h.connectAsUser, h.node
			} else {
				h := startHarness(b)
				connect, n = h.connect, h.node
			}
			startGroupCommit(b, n)
			request := newProduce(11, testTopic, 0, buildBatch(1000))
			var requests []byte
			for range shape.pipelineDepth {
				requests = append(requests, kafkatest.EncodeRequest(request, 0)...)
			}
			clients := make([]*client, shape.connectionCount)
			var responseBytes int
			for index := range clients {
				clients[index] = connect()
				response := exchange[*kmsg.ProduceResponse](clients[index], request)
				requireCode(b, nil, response.Topics[0].Partitions[0].ErrorCode)
				responseBytes = 9 + len(response.AppendTo(nil))
			}
			b.ReportAllocs()
			b.ResetTimer()
			startCPU := getProcessCPU(b)
			var senders sync.WaitGroup
			for _, c := range clients {
				senders.Go(func() {
					responses := make([]byte, responseBytes*shape.pipelineDepth)
					for range b.N/(shape.connectionCount*shape.pipelineDepth) + 1 {
						_, err := c.Write(requests)
						if err == nil {
							_, err = io.ReadFull(c.Conn, responses)
						}
						if err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			senders.Wait()
			b.ReportMetric(float64(getProcessCPU(b)-startCPU)/float64(b.N), "cpu-ns/op")
		})
	}
}

// BenchmarkMetadata measures a response for 2,000 partitions, from the cache and after a leader change.
func BenchmarkMetadata(b *testing.B) {
	for _, isCached := range []bool{true, false} {
		b.Run(fmt.Sprint("cached=", isCached), func(b *testing.B) {
			h := startHarness(b)
			h.createTopic("fleet", 2000, nil)
			c := &call{connection: &connection{server: h.server, principal: auth.Anonymous, hasProduced: true}, version: 12}
			for b.Loop() {
				if !isCached {
					h.node.electLeader(1)
				}
				c.output = acquireEncoder()
				c.output.beginResponse(0, true)
				require.NoError(b, c.handleMetadata(newMetadata(12, "fleet")))
				c.output.release()
			}
		})
	}
}

// BenchmarkIdleConnection reports the memory of a connection that has produced once, without the kernel's
// buffers. The figure includes the client's end, which is under 1 KB in plaintext.
func BenchmarkIdleConnection(b *testing.B) {
	const connectionCount = 2000
	getUsedBytes := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc + stats.StackInuse
	}
	h := startHarness(b)
	startGroupCommit(b, h.node)
	before := getUsedBytes()
	for range connectionCount {
		c := h.connect()
		exchange[*kmsg.MetadataResponse](c, newMetadata(12))
		c.produce(newProduce(11, testTopic, 0, buildBatch(1000)))
		c.Reader = nil
	}
	b.ReportMetric(float64(getUsedBytes()-before)/connectionCount, "bytes/connection")
	b.ReportMetric(0, "ns/op")
}
