package kafka

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	adminapi "pacelog/internal/api"
	"pacelog/internal/expectedtest"
)

const tlsRecord = "\x16\x03\x01\x00\x0b\x01\x00\x00\x07\x03\x03\x00\x00\x01"

// startQueueFixture is a startQueue whose loop is late until inputDelay is cleared.
type startQueueFixture struct {
	startQueue
	t                *testing.T
	listener         *net.TCPListener
	inputDelay       atomic.Int64
	started, dropped chan *net.TCPConn
}

func newStartQueueFixture(t *testing.T) *startQueueFixture {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	f := &startQueueFixture{t: t, listener: listener, started: make(chan *net.TCPConn, 100), dropped: make(chan *net.TCPConn, 100)}
	f.startQueue = startQueue{
		ctx: t.Context(), getInputDelay: func() time.Duration { return time.Duration(f.inputDelay.Load()) }, goroutines: &sync.WaitGroup{},
		startConnection: func(conn *net.TCPConn) { f.started <- conn }, dropConnection: func(conn *net.TCPConn) { f.dropped <- conn },
	}
	f.inputDelay.Store(int64(maxInputDelay))
	t.Cleanup(func() {
		f.goroutines.Wait()
		listener.Close()
	})
	return f
}

// acceptClient returns both ends of a connection that has received input.
func (f *startQueueFixture) acceptClient(input []byte) (accepted *net.TCPConn, client net.Conn) {
	client, err := net.Dial("tcp", f.listener.Addr().String())
	require.NoError(f.t, err)
	accepted, err = f.listener.AcceptTCP()
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _, _ = client.Close(), accepted.Close() })
	_, err = client.Write(input)
	require.NoError(f.t, err)
	return accepted, client
}

func waitForInput(t *testing.T, conn *net.TCPConn, byteCount int) {
	require.Eventually(t, func() bool {
		received, _ := peekInput(conn)
		return len(received) == byteCount
	}, time.Minute, time.Millisecond)
}

func encodeEmptyProduce(acks int16, timeout time.Duration) []byte {
	request := &kmsg.ProduceRequest{Version: 9, Acks: acks, TimeoutMillis: int32(timeout.Milliseconds())}
	return kmsg.NewRequestFormatter().AppendRequest(nil, request, 1)
}

func TestLateLoopStartsHealthProbesFirstAndThenTheNewestConnections(t *testing.T) {
	t.Parallel()
	f := newStartQueueFixture(t)
	probe, _ := f.acceptClient([]byte(adminapi.HealthProbe))
	older, _ := f.acceptClient(encodeEmptyProduce(-1, time.Second))
	newer, _ := f.acceptClient(encodeEmptyProduce(-1, time.Second))
	f.count, f.arrivals = 3, []startWaiter{{conn: probe, acceptTime: time.Now()}, {conn: older, acceptTime: time.Now()}, {conn: newer, acceptTime: time.Now()}}
	f.releaseWaiters()
	for _, expected := range []*net.TCPConn{probe, newer, older} {
		require.Same(t, expected, <-f.started)
	}

	require.True(t, f.tryAdd(older))
	require.Same(t, older, <-f.started)
	f.goroutines.Wait()
	f.inputDelay.Store(0)
	require.False(t, f.tryAdd(newer))
}

func TestNewClientStartsBeforeTheNewerRetriesOfOthers(t *testing.T) {
	t.Parallel()
	encodeRequest := func(clientID string) string {
		return string(kmsg.NewRequestFormatter(kmsg.FormatterClientID(clientID)).AppendRequest(nil, &kmsg.ApiVersionsRequest{}, 1))
	}
	encodeProxyHeader := func(host byte) string {
		return proxySignature + string([]byte{proxyCommandRelay, 0x11, 0, 12, 192, 0, 2, host, 192, 0, 2, 1, 1, 1, 1, 1})
	}
	for name, test := range map[string]struct {
		newInput    string
		retryInputs [2]string
	}{
		"client ID":                {encodeRequest("new"), [2]string{encodeRequest("old"), encodeRequest("old")}},
		"client ID behind a proxy": {encodeProxyHeader(7) + encodeRequest("new"), [2]string{encodeProxyHeader(7) + encodeRequest("old"), encodeProxyHeader(7) + encodeRequest("old")}},
		"address with TLS":         {encodeProxyHeader(8) + tlsRecord + "a", [2]string{encodeProxyHeader(7) + tlsRecord + "b", encodeProxyHeader(7) + tlsRecord + "c"}},
	} {
		f, acceptTime := newStartQueueFixture(t), time.Now()
		for _, input := range []string{test.newInput, test.retryInputs[0], test.retryInputs[1], test.retryInputs[0], test.retryInputs[1]} {
			accepted, _ := f.acceptClient([]byte(input))
			waitForInput(t, accepted, len(input))
			f.arrivals = append(f.arrivals, startWaiter{conn: accepted, acceptTime: acceptTime})
			acceptTime = acceptTime.Add(time.Second)
		}
		newClient := f.arrivals[0].conn
		f.releaseWaiters()
		require.Same(t, newClient, <-f.started, name)
	}
}

// TLS hides the client IDs, and all clients have one address.
func TestNewClientOnTheHostOfRetryingOnesStartsFirst(t *testing.T) {
	t.Parallel()
	f := newStartQueueFixture(t)
	for range 1 + 2*retryRatio {
		accepted, _ := f.acceptClient([]byte(tlsRecord))
		waitForInput(t, accepted, len(tlsRecord))
		f.arrivals = append(f.arrivals, startWaiter{conn: accepted, acceptTime: time.Now()})
	}
	newClient := f.arrivals[0].conn
	f.releaseWaiters()
	var err error
	if <-f.started != newClient {
		err = errors.New("a retry starts first")
	}
	expectedtest.RequireFailure(t, err, "a retry starts first")
}

func TestTruncatedInputHasASource(t *testing.T) {
	t.Parallel()
	accepted, _ := newStartQueueFixture(t).acceptClient(nil)
	input := append([]byte(ipv4ProxyHeader), encodeEmptyProduce(-1, time.Second)...)
	for length := range len(input) {
		require.NotPanics(t, func() { hashSource(accepted, input[:length:length]) }, "%d bytes", length)
	}
}

func TestDelayedConnectionIsDroppedOnlyAfterItsClientHasGivenUp(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		acks                int16
		timeout             time.Duration
		isClosed, isStarted bool
	}{
		"timed out and closed":      {-1, time.Second, true, false},
		"timed out, but still open": {-1, time.Second, false, true},
		"half-closed":               {-1, time.Hour, true, true},
		"without acknowledgements":  {0, time.Second, true, true},
	} {
		f := newStartQueueFixture(t)
		accepted, client := f.acceptClient(encodeEmptyProduce(test.acks, test.timeout))
		if test.isClosed {
			client.Close()
		}
		require.Eventually(t, func() bool {
			input, isClosed := peekInput(accepted)
			return len(input) > 0 && isClosed == test.isClosed
		}, time.Minute, time.Millisecond)
		require.Equal(t, test.isStarted, f.releaseWaiter(startWaiter{conn: accepted, acceptTime: time.Now().Add(-maxStartDelay)}), name)
	}
}
