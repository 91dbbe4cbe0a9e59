package httpapi

import (
	"crypto/tls"
	"log/slog"
	"net"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/auth"
	"pacelog/internal/ids"
)

func TestUnfinishedHandshakesHoldNoCore(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, auth.CreateCertificates(directory, auth.CertificateRequest{Nodes: map[ids.Node][]string{1: {"localhost"}}}))
	certificates, err := auth.LoadCertificates(auth.GetNodeDirectory(directory, 1), slog.Default())
	require.NoError(t, err)
	server := newFakeCluster(t).startServer(1, Config{Certificates: certificates})
	config, err := auth.LoadClientConfig(directory)
	require.NoError(t, err)
	config.ServerName = "localhost"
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
