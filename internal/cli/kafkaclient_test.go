package cli

import (
	"bufio"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
)

// startLoopbackBroker returns the flags that reach a new fakeBroker over TCP.
func startLoopbackBroker(t *testing.T) *connectionFlags {
	return startWrappedBroker(t, func(socket net.Conn) net.Conn { return socket })
}

// startWrappedBroker is startLoopbackBroker, with wrapSocket applied to each accepted socket.
func startWrappedBroker(t *testing.T, wrapSocket func(net.Conn) net.Conn) *connectionFlags {
	listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	broker := &fakeBroker{port: int32(listener.Addr().(*net.TCPAddr).Port)}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go broker.serveConnection(wrapSocket(socket))
		}
	}()
	connection := addKafkaFlags(&cobra.Command{})
	require.NoError(t, connection.flags.Set("brokers", listener.Addr().String()))
	return connection
}

// connectionRecorder keeps the first connection of a client.
type connectionRecorder chan net.Conn

func (r connectionRecorder) OnBrokerConnect(_ kgo.BrokerMetadata, _ time.Duration, conn net.Conn, _ error) {
	select {
	case r <- conn:
	default:
	}
}

func TestKafkaClientsUseIdleTimeouts(t *testing.T) {
	connection, recorder := startLoopbackBroker(t), make(connectionRecorder, 1)
	client, err := kgo.NewClient(append(connection.getKafkaOptions(), kgo.WithHooks(recorder))...)
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.Ping(t.Context()))
	conn := <-recorder
	require.IsType(t, &kafkaConnection{}, conn)
	require.Same(t, &connection.transfers, conn.(*kafkaConnection).transfers)
}

func TestProducerLimitsItsBufferedBytes(t *testing.T) {
	p, err := newProducer(t.Context(), startLoopbackBroker(t), "events", produceOptions{format: newChoice("lines")}, false)
	require.NoError(t, err)
	defer p.client.Close()
	require.EqualValues(t, 64<<20, p.client.OptValue(kgo.MaxBufferedBytes))
}

func TestFetchLimitDoublesUpToItsMaximum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchCount = 12
		broker := &fakeBroker{packetDuration: 750 * time.Millisecond} // a round trip of 1.5 s
		client := broker.newClient(t)
		for range batchCount {
			require.NoError(t, client.ProduceSync(t.Context(), kgo.StringRecord("0")).FirstErr())
		}
		c := &consumer{
			client: (&fakeBroker{}).newClient(t), // keeps the fetches of finishEmptyRanges out of broker.fetchLimits
			poller: broker.newClient(t), transfers: &broker.transfers, topic: &topicInfo{name: "events"},
			timeout: 30 * time.Second, ranges: map[int32]*offsetRange{0: {end: batchCount}}, output: bufio.NewWriter(io.Discard),
		}
		require.NoError(t, c.run(t.Context()))
		broker.mutex.Lock()
		defer broker.mutex.Unlock()
		for i, limits := range broker.fetchLimits[:batchCount] {
			// The client may build a fetch before run has doubled the limit for the previous response.
			previous, current := int32(256<<10)<<max(i-1, 0), int32(256<<10)<<i
			require.Contains(t, []int32{min(previous, 50<<20), min(current, 50<<20)}, limits[0], "fetch %d", i)
			require.Contains(t, []int32{min(previous, 1<<20), min(current, 1<<20)}, limits[1], "fetch %d", i)
		}
	})
}
