package test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// adminConnection is one HTTP/1 connection with the admin certificate.
type adminConnection struct {
	t      *testing.T
	socket net.Conn
	reader *bufio.Reader
}

func openAdminConnection(t *testing.T, cluster *testcluster.Cluster) *adminConnection {
	config := cluster.TLSConfig.Clone()
	config.NextProtos = nil
	socket, err := tls.Dial("tcp", strings.TrimPrefix(cluster.GetURL(1), "https://"), config)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	return &adminConnection{t, socket, bufio.NewReader(socket)}
}

// sendRequest takes a line such as "GET /version". Each line of headers ends with CRLF.
func (c *adminConnection) sendRequest(line, headers, body string) *http.Response {
	method, path, _ := strings.Cut(line, " ")
	_, err := fmt.Fprintf(c.socket, "%s %s%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n%s\r\n%s", method, api.PathPrefix, path, len(body), headers, body)
	require.NoError(c.t, err)
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.t, err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(c.t, err)
	return response
}

// To a node, a request whose connection's close is lost looks like one on these open connections.
func TestDelayedRequestUndoesNoLaterChangeOfUsers(t *testing.T) {
	t.Parallel()
	const grant = `{"user": "analyst", "right": "consume", "topic_prefix": ""}`
	cluster := testcluster.Start(t, testcluster.Options{UseTLS: true})
	cluster.MustRun("", "user", "register", "analyst")
	versioned, unversioned, granting := openAdminConnection(t, cluster), openAdminConnection(t, cluster), openAdminConnection(t, cluster)
	condition := "If-Match: " + versioned.sendRequest("GET /version", "", "").Header.Get("ETag") + "\r\n"
	// A connection without a first request would be closed after 10 s.
	require.Equal(t, http.StatusOK, unversioned.sendRequest("GET /nodes", "", "").StatusCode)
	for _, line := range []string{"POST /acls", "POST /acls/remove", "POST /acls"} {
		require.Equal(t, http.StatusOK, granting.sendRequest(line, "", grant).StatusCode, line)
	}
	cluster.MustRun("", "user", "revoke-all", "--force")
	cluster.MustRun("", "user", "register", "analyst")

	require.Equal(t, http.StatusPreconditionFailed, versioned.sendRequest("POST /users/revoke-all", condition, "").StatusCode)
	for _, response := range []*http.Response{unversioned.sendRequest("POST /users/revoke-all", "", ""), granting.sendRequest("POST /acls", "", grant)} {
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
		require.True(t, response.Close)
	}
	require.Contains(t, cluster.MustRun("", "user", "list"), "analyst")
	require.NotContains(t, cluster.MustRun("", "acl", "list"), "analyst")
	require.Equal(t, http.StatusOK, openAdminConnection(t, cluster).sendRequest("POST /acls", "", grant).StatusCode)
}
