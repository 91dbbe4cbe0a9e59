package httpapi

import (
	"bufio"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/auth"
	"pacelog/internal/ids"
)

func (c *fakeCluster) startTLSServer(limits Limits) (testServer, *tls.Config) {
	directory := c.t.TempDir()
	require.NoError(c.t, auth.CreateCertificates(directory, auth.CertificateRequest{Nodes: map[ids.Node][]string{1: {"localhost"}}}))
	certificates, err := auth.LoadCertificates(auth.GetNodeDirectory(directory, 1), slog.Default())
	require.NoError(c.t, err)
	config, err := auth.LoadClientConfig(directory)
	require.NoError(c.t, err)
	config.ServerName = "localhost"
	return c.startServer(1, Config{Certificates: certificates, Limits: limits}), config
}

func TestQuietTailOutlivesTheTimeouts(t *testing.T) {
	const timeout = 2 * time.Second
	cluster := newFakeCluster(t)
	server, config := cluster.startTLSServer(Limits{StallTimeout: timeout, IdleTimeout: timeout})
	var streams []*bufio.Reader
	for _, majorVersion := range []int{1, 2} {
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: config.Clone(), ForceAttemptHTTP2: majorVersion == 2}}
		response, err := client.Get("https://" + server.address + tailPath)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, majorVersion, response.ProtoMajor)
		streams = append(streams, bufio.NewReader(response.Body))
	}
	time.Sleep(timeout * 3 / 2)
	cluster.startServer(2, Config{}).sendPost(appendPath, "late").requireOK()
	for _, stream := range streams {
		line := ""
		for !strings.Contains(line, `"late"`) {
			var err error
			line, err = stream.ReadString('\n')
			require.NoError(t, err)
		}
	}
}

func TestUnfinishedHandshakesHoldNoCore(t *testing.T) {
	server, config := newFakeCluster(t).startTLSServer(Limits{})
	refused := config.Clone()
	refused.NextProtos = []string{"unsupported"}

	for range runtime.GOMAXPROCS(0) {
		require.ErrorContains(t, tls.Client(server.openSocket(""), refused).Handshake(), "no application protocol")
		require.ErrorIs(t, tls.Client(unreadableSocket{server.openSocket("")}, config).Handshake(), net.ErrClosed)
	}
	require.NoError(t, tls.Client(server.openSocket(""), config).Handshake())
}

// unreadableSocket makes a client stop after its ClientHello, with the connection still open.
type unreadableSocket struct{ net.Conn }

func (unreadableSocket) Read([]byte) (int, error) { return 0, net.ErrClosed }
