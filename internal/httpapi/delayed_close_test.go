package httpapi

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
)

type recorderWithDeadlines struct{ *httptest.ResponseRecorder }

func (recorderWithDeadlines) SetReadDeadline(time.Time) error  { return nil }
func (recorderWithDeadlines) SetWriteDeadline(time.Time) error { return nil }

var errAbandonedRequestRan = errors.New("the abandoned request ran")

// serveBeforeDelayedClose serves an admin request whose client's FIN arrives closeDelay of virtual time later.
func serveBeforeDelayedClose(t *testing.T, method, path, body string, closeDelay time.Duration) error {
	return serveAbandonedRequest(t, method, path, body, closeDelay, false)
}

// With isStreamReset, serveAbandonedRequest cancels the context and leaves the socket open, as net/http does for HTTP/2.
func serveAbandonedRequest(t *testing.T, method, path, body string, closeDelay time.Duration, isStreamReset bool) (result error) {
	server := newFakeCluster(t).startServer(1, Config{})
	server.config.Admin = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if _, err := io.ReadAll(r.Body); err == nil {
			result = errAbandonedRequestRan
		}
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialTime := time.Now()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	handler := server.guardRequests(server.newRouter())
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(attachConnection(t.Context(), &connection{Conn: socket, server: server.Server}))
		defer cancel()
		request := httptest.NewRequestWithContext(ctx, method, "http://localhost/v1/admin"+path, strings.NewReader(body))
		go handler(recorderWithDeadlines{httptest.NewRecorder()}, request.Clone(ctx))
		time.Sleep(closeDelay)
		if isStreamReset {
			cancel()
		} else {
			require.NoError(t, client.Close())
			for !isClosedByClient(request) {
				runtime.Gosched()
			}
		}
		time.Sleep(time.Second) // for the handler's end
	})
	// The kernel measures the input's age in real time, so after a stall of the host the request rightly does not wait.
	if time.Since(dialTime) > 150*time.Millisecond {
		return serveAbandonedRequest(t, method, path, body, closeDelay, isStreamReset)
	}
	return result
}

func TestCommandDoesNotRunIfTheCloseFollowsItByARoundTrip(t *testing.T) {
	assert.NoError(t, serveBeforeDelayedClose(t, http.MethodDelete, "/topics/events", "", time.Millisecond))
	assert.NoError(t, serveBeforeDelayedClose(t, http.MethodPatch, "/topics/events", "{}", time.Millisecond))
}

func TestReadsAndBackupTransfersDoNotWaitForAClose(t *testing.T) {
	for path, method := range map[string]string{
		"/topics/events": http.MethodGet, "/backup/groups/1/blocks": http.MethodPost, "/restore/id/groups/1/blocks": http.MethodPost,
	} {
		require.ErrorIs(t, serveBeforeDelayedClose(t, method, path, "{}", time.Nanosecond), errAbandonedRequestRan, path)
	}
}

func TestCommandDoesNotRunIfItsCloseIsLost(t *testing.T) {
	expectedtest.RequireFailure(t, serveBeforeDelayedClose(t, http.MethodDelete, "/topics/events", "", time.Second), "the abandoned request ran")
}

func TestCommandDoesNotRunIfItsStreamResetIsParsedLate(t *testing.T) {
	require.NoError(t, serveAbandonedRequest(t, http.MethodPatch, "/topics/events", "{}", time.Millisecond, true))
	err := serveAbandonedRequest(t, http.MethodPatch, "/topics/events", "{}", 350*time.Millisecond, true)
	expectedtest.RequireFailure(t, err, "the abandoned request ran")
}
