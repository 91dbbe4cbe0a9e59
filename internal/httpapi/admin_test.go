package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/memory"
	"pacelog/internal/node"
)

// respondAfter fails like the admin API if the request is cancelled within delay.
func respondAfter(w http.ResponseWriter, r *http.Request, delay time.Duration) {
	select {
	case <-time.After(delay):
		writeJSON(w, http.StatusOK, "done")
	case <-r.Context().Done():
		w.WriteHeader(http.StatusServiceUnavailable)
	}
}

func TestOnlyAPauseEndsAnAdminUpload(t *testing.T) {
	runSlowClient(t, func(t *testing.T, server *Server, socket net.Conn, interval time.Duration, isStalled bool) {
		const bodyBytes = 20_000
		defer time.Sleep(2 * interval) // for the sender's last pause
		server.config.Admin = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if _, err := io.ReadAll(r.Body); err != nil {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			_, _ = r.Body.Read(make([]byte, 1)) // as a JSON decoder does after the end
			respondAfter(w, r, adminTimeout/2)
		})
		_, err := fmt.Fprintf(socket, "POST /v1/admin/restore HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n", bodyBytes)
		require.NoError(t, err)
		go func() { // The response tells the outcome.
			_, _ = io.Copy(socket, slowReader{strings.NewReader(strings.Repeat("v", bodyBytes)), interval})
		}()
		require.Equal(t, isStalled, readSocketResponse(t, socket).status != http.StatusOK)
	})
}

func TestAdminDownloadMayExceedTheAdminTimeout(t *testing.T) {
	runSlowClient(t, func(t *testing.T, server *Server, socket net.Conn, _ time.Duration, _ bool) {
		const bodyBytes = 500_000
		server.config.Admin = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, bodyBytes)) })
		_, err := fmt.Fprint(socket, "GET /v1/admin/backup HTTP/1.1\r\nHost: localhost\r\n\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(slowReader{socket, time.Second}), nil)
		require.NoError(t, err)
		require.Len(t, readResponse(t, response).requireOK(), bodyBytes)
	})
}

// delayedNode answers asynchronously, as the real node does.
type delayedNode struct{ fakeNode }

func (n delayedNode) ConfirmTopics(topics []*controller.Topic, isUrgent bool, done func(node.TopicConfirmation)) {
	time.AfterFunc(time.Millisecond, func() { n.fakeNode.ConfirmTopics(topics, isUrgent, done) })
}

func (delayedNode) GetReport(_ func(ids.Group) bool, done func(*node.Report)) {
	time.AfterFunc(time.Millisecond, func() { done(&node.Report{IsReady: true}) })
}

func newOperatorServer(t *testing.T, cluster *fakeCluster, admin http.HandlerFunc) *Server {
	cluster.PutUser("operator", "secret")
	cluster.AddACL("operator", auth.Admin, "")
	server := New(Config{
		Node: delayedNode{fakeNode{cluster, 1}}, Memory: memory.NewClientBudgets(512 << 20), Authenticator: cluster.StartAuthenticator(), Admin: admin,
	})
	t.Cleanup(server.Close)
	return server
}

func TestOnlyAChangeOfCredentialsIsAnsweredAfterItsCallerIsRevoked(t *testing.T) {
	for path, isAnswered := range map[string]bool{"users": true, "users/operator": true, "cluster/config": true, "groups/1/recover": false} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newFakeCluster(t)
			server := newOperatorServer(t, cluster, func(w http.ResponseWriter, r *http.Request) {
				cluster.PutUser("operator", "replaced")
				respondAfter(w, r, time.Second)
			})
			client, accepted := net.Pipe()
			defer client.Close()
			listener := make(pipeListener, 1)
			listener <- accepted
			go func() { assert.NoError(t, server.Serve(listener)) }()
			request := httptest.NewRequest(http.MethodPost, "http://localhost/v1/admin/"+path, nil)
			request.SetBasicAuth("operator", "secret")
			require.NoError(t, request.Write(client))
			start := time.Now()
			response, err := io.ReadAll(client)
			require.NoError(t, err)
			require.Equal(t, isAnswered, strings.Contains(string(response), "done"), path)
			require.LessOrEqual(t, time.Since(start), time.Second, "the connection closes with the response")
		})
	}
}

func TestHalfClosedClientGetsTheSameStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newOperatorServer(t, newFakeCluster(t), func(w http.ResponseWriter, r *http.Request) { respondAfter(w, r, time.Second) })
		socket, _ := net.Pipe()
		ctx, cancel := context.WithCancel(attachConnection(t.Context(), &connection{Conn: socket, server: server}))
		cancel() // as net/http does at the end of the input
		for password, expected := range map[string]int{"secret": http.StatusOK, "wrong": http.StatusUnauthorized} {
			for _, path := range []string{"/v1/topics/events", "/v1/admin/nodes"} {
				request, response := httptest.NewRequestWithContext(ctx, http.MethodGet, "http://localhost"+path, nil), httptest.NewRecorder()
				request.SetBasicAuth("operator", password)
				server.httpServer.Handler.ServeHTTP(deadlineIgnoringWriter{response}, request)
				assert.Equal(t, expected, response.Code, path)
			}
		}
		require.Nil(t, server.getReadiness(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "/readyz", nil), nil))
	})
}

type deadlineIgnoringWriter struct{ http.ResponseWriter }

func (deadlineIgnoringWriter) SetWriteDeadline(time.Time) error { return nil }
