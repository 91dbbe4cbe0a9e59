package httpapi

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/memory"
)

func (s testServer) openSocket(request string) net.Conn {
	socket, err := net.Dial("tcp", s.address)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { socket.Close() })
	require.NoError(s.t, socket.SetDeadline(time.Now().Add(conditionTimeout)))
	_, err = io.WriteString(socket, request)
	require.NoError(s.t, err)
	return socket
}

func readSocketResponse(t *testing.T, socket net.Conn) testResponse {
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	require.NoError(t, err)
	return readResponse(t, response)
}

func formatAppendHeader(contentLength int) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n", appendPath, contentLength)
}

func TestOversizedRequestsAreRefused(t *testing.T) {
	server := newFakeCluster(t).startServer(1, Config{})
	readSocketResponse(t, server.openSocket(formatAppendHeader(1<<30))).requireError(errTooLarge, "1073741824 bytes")

	chunked := fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n",
		appendPath, batch.MaxBytes+1, strings.Repeat("v", batch.MaxBytes+1))
	readSocketResponse(t, server.openSocket(chunked)).requireError(errTooLarge, "4194304 bytes")

	require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, server.sendGet("/healthz", "Padding", strings.Repeat("v", 2*maxHeaderBytes)).status)
}

func TestTruncatedBodyIsNotAppended(t *testing.T) {
	cluster := newFakeCluster(t)
	socket := cluster.startServer(1, Config{}).openSocket(formatAppendHeader(10) + "12345")
	require.NoError(t, socket.(*net.TCPConn).CloseWrite())
	readSocketResponse(t, socket).requireError(errInvalid, "ended after 5 bytes")
	require.Empty(t, cluster.appendRequests)
}

func TestConnectionLimitIsExplainedAndRecovers(t *testing.T) {
	const request = "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n"
	server := newFakeCluster(t).startServer(1, Config{Limits: Limits{MaxConnections: 1}})
	first := server.openSocket(request)
	readSocketResponse(t, first).requireOK()
	readSocketResponse(t, server.openSocket(request)).requireError(errConnectionLimit, "limit of 1")

	first.Close()
	require.Eventually(t, func() bool { return server.connectionCount.Load() == 0 }, conditionTimeout, pollInterval)
	readSocketResponse(t, server.openSocket(request)).requireOK()
}

func TestStalledUploadsHoldOnlyWhatTheySent(t *testing.T) {
	budgets := memory.NewClientBudgets(8 << 20)
	server := newFakeCluster(t).startServer(1, Config{Memory: budgets})
	var sockets []net.Conn
	for range 10 {
		// The interim response follows the reservation.
		socket := server.openSocket(strings.Replace(formatAppendHeader(batch.MaxBytes), "\r\n", "\r\nExpect: 100-continue\r\n", 1) + "v")
		require.Equal(t, http.StatusContinue, readSocketResponse(t, socket).status)
		sockets = append(sockets, socket)
	}
	require.Equal(t, len(sockets)*(16<<10+requestOverheadBytes), budgets.Appends.GetUsage().UsedBytes)
	server.sendPost(appendPath, "small").requireOK()
	large := strings.Repeat("v", 300_000)
	server.sendPost(appendPath, large).requireOK()

	committing := budgets.Appends.NewReservation(nil)
	require.NoError(t, committing.Resize(8<<20))
	require.Equal(t, "unwritten", server.sendPost(appendPath+"?timeout_ms=1", large[:100_000]).requireError(errOverloaded, "memory").Outcome)
	committing.Release()
	server.sendGet(readPath + "?max_bytes=900000").requireOK()
	for _, socket := range sockets {
		socket.Close()
	}
	require.Eventually(t, func() bool { return budgets.Appends.GetUsage().UsedBytes == 0 }, conditionTimeout, pollInterval)
}

func TestStalledAndIdleClientsAreDisconnected(t *testing.T) {
	cluster := newFakeCluster(t)
	writer := cluster.startServer(1, Config{})
	for range 40 { // more than the kernel buffers
		writer.sendPost(appendPath, strings.Repeat("v", 1_000_000)).requireOK()
	}
	server := cluster.startServer(2, Config{Limits: Limits{StallTimeout: time.Second, IdleTimeout: time.Second}})
	upload := server.openSocket(formatAppendHeader(10) + "12345")
	server.openSocket("GET " + tailPath + "?offset=0 HTTP/1.1\r\nHost: localhost\r\n\r\n")
	server.openSocket("GET /healthz HTTP/1.1\r\nHost: loc")
	server.openSocket("")
	readSocketResponse(t, server.openSocket("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")).requireOK()

	readSocketResponse(t, upload).requireError(errRequestTimeout, "after 5 bytes")
	require.Eventually(t, func() bool {
		return server.connectionCount.Load() == 0 && server.config.Memory.Responses.GetUsage().UsedBytes == 0
	}, conditionTimeout, pollInterval)
}
