//go:build external

package clients_test

import (
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/localcluster"
)

// responsesPerConnection is how many reads of responses a lossyProxy forwards before it drops one.
const responsesPerConnection = 40

// lossyProxy serves the nodes' advertised Kafka addresses. While it is enabled, it ends each connection by dropping
// a response, which leaves the client with stored batches of unknown outcome.
type lossyProxy struct {
	isEnabled atomic.Bool
	dropCount atomic.Int64
	// resetSignal, unless nil, withholds every response. Its closing ends the connections that had one.
	resetSignal atomic.Pointer[chan struct{}]
}

func (p *lossyProxy) addNode(t testing.TB, node *localcluster.Node) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	node.Arguments = append(node.Arguments, "--advertise-kafka-addr", listener.Addr().String())
	go func() {
		for {
			client, err := listener.AcceptTCP()
			if err != nil {
				return
			}
			go p.forwardConnection(client, node.KafkaAddress)
		}
	}()
}

func (p *lossyProxy) forwardConnection(client *net.TCPConn, address string) {
	_ = client.SetLinger(0) // franz-go may fail its records after an orderly close
	defer client.Close()
	server, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, client) // ends when either side closes
	}()
	buffer := make([]byte, 64<<10)
	for readCount := 0; ; readCount++ {
		size, err := server.Read(buffer)
		if err != nil {
			return
		}
		if signal := p.resetSignal.Load(); signal != nil {
			<-*signal
			return
		}
		if readCount >= responsesPerConnection && p.isEnabled.Load() {
			p.dropCount.Add(1)
			return
		}
		if _, err := client.Write(buffer[:size]); err != nil {
			return
		}
	}
}
