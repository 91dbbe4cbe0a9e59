package httpapi

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if socket, isOpen := <-l; isOpen {
		return socket, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error { close(l); return nil }
func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// slowReader transfers up to 100 bytes per interval.
type slowReader struct {
	io.Reader
	interval time.Duration
}

func (r slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(r.interval)
	return r.Reader.Read(buffer[:min(len(buffer), 100)])
}

// runSlowClient calls check in virtual time, with an interval below the stall timeout and with one above it.
func runSlowClient(t *testing.T, check func(t *testing.T, server *Server, socket net.Conn, interval time.Duration, isStalled bool)) {
	for interval, isStalled := range map[time.Duration]bool{28 * time.Second: false, 33 * time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			server, _ := startBubbleServers(t, newFakeCluster(t))
			client, accepted := net.Pipe()
			defer client.Close()
			listener := make(pipeListener, 1)
			listener <- accepted
			go func() { assert.NoError(t, server.Serve(listener)) }()
			check(t, server, client, interval, isStalled)
		})
	}
}

func TestOnlyAPauseEndsAChunkedUpload(t *testing.T) {
	runSlowClient(t, func(t *testing.T, _ *Server, socket net.Conn, interval time.Duration, isStalled bool) {
		const bodyBytes = 20_000
		defer time.Sleep(2 * interval) // for the sender's last pause
		_, err := fmt.Fprintf(socket, "POST %s HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n", appendPath, bodyBytes)
		require.NoError(t, err)
		go func() { // The response tells the outcome.
			_, _ = io.Copy(socket, slowReader{strings.NewReader(strings.Repeat("v", bodyBytes) + "\r\n0\r\n\r\n"), interval})
		}()
		if response := readSocketResponse(t, socket); isStalled {
			response.requireError(errRequestTimeout, "stalled")
		} else {
			response.requireOK()
		}
	})
}

func TestOnlyAPauseEndsADownload(t *testing.T) {
	runSlowClient(t, func(t *testing.T, server *Server, socket net.Conn, interval time.Duration, isStalled bool) {
		value := strings.Repeat("v", 20_000)
		appendLocally(t, server, value)
		_, err := fmt.Fprintf(socket, "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", readPath)
		require.NoError(t, err)
		reader := &slowReader{Reader: socket}
		response, err := http.ReadResponse(bufio.NewReader(reader), nil)
		require.NoError(t, err)
		defer response.Body.Close()
		reader.interval = interval
		if body, err := io.ReadAll(response.Body); isStalled {
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		} else {
			require.NoError(t, err)
			require.Contains(t, string(body), value)
		}
	})
}
