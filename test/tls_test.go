package test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/auth"
	"pacelog/test/testcluster"
)

func TestListenersRefuseWhatTheyDoNotTrust(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t, testcluster.Options{})
	response, err := http.Get("http://" + cluster.GetNode(1).HTTPAddress + "/healthz")
	if err == nil { // The refusal may be cut short by a reset.
		response.Body.Close()
		require.Equal(t, http.StatusBadRequest, response.StatusCode)
	}
	for _, config := range []*tls.Config{cluster.userTLS, cluster.TLSConfig} {
		connection, err := tls.Dial("tcp", cluster.GetNode(1).PeerAddress, config)
		require.NoError(t, err) // In TLS 1.3 the server verifies the client after the client has finished.
		require.NoError(t, connection.SetDeadline(time.Now().Add(testcluster.Timeout)))
		_, err = io.ReadAll(connection)
		connection.Close()
		require.ErrorContains(t, err, "certificate", "only a node certificate opens the peer listener")
	}
}

func TestNodeOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t, testcluster.Options{})
	foreignCertificates := t.TempDir()
	testcluster.RunCommand(t, testcluster.NewCommand(t, "cert", "create", foreignCertificates, "9=127.0.0.1"), "")
	logPath := filepath.Join(t.TempDir(), "node.log")
	logFile, err := os.Create(logPath)
	require.NoError(t, err)
	defer logFile.Close()
	foreign := testcluster.NewCommand(t, "serve", "--node-id", "9", "--data-dir", t.TempDir(), "--tls-dir", auth.GetNodeDirectory(foreignCertificates, 9),
		"--seeds", cluster.GetNode(1).PeerAddress, "--kafka-addr", "127.0.0.1:0", "--peer-addr", "127.0.0.1:0", "--http-addr", "127.0.0.1:0")
	foreign.Stderr = logFile
	require.NoError(t, foreign.Start())
	defer func() { _, _ = foreign.Process.Kill(), foreign.Wait() }()

	cluster.WaitUntil("the foreign node logs the cause", func(context.Context) error {
		content, err := os.ReadFile(logPath)
		if err == nil && !strings.Contains(string(content), "is not valid in this cluster") {
			err = fmt.Errorf("its log is:\n%s", content)
		}
		return err
	})
	nodes, err := cluster.GetClient().ListNodes(t.Context())
	require.NoError(t, err)
	require.Len(t, nodes.Nodes, 3)
}

func TestCertificatesReloadWithoutARestart(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t, testcluster.Options{})
	// Replacing the authority too shows that the trusted certificates reload, not only the node's own.
	for _, name := range []string{"ca.crt", "ca.key"} {
		require.NoError(t, os.Remove(filepath.Join(cluster.CertificateDirectory, name)))
	}
	cluster.MustRun("", "cert", "create", cluster.CertificateDirectory, "1=127.0.0.1", "2=127.0.0.1", "3=127.0.0.1")
	renewed, err := auth.LoadClientConfig(auth.GetAdminDirectory(cluster.CertificateDirectory))
	require.NoError(t, err)
	for _, node := range cluster.Nodes {
		for _, address := range []string{node.KafkaAddress, node.HTTPAddress} {
			cluster.WaitUntil(address+" presents the new certificate", func(ctx context.Context) error {
				connection, err := (&tls.Dialer{Config: renewed}).DialContext(ctx, "tcp", address)
				if err == nil {
					connection.Close()
				}
				return err
			})
		}
	}
	oldAdmin := cluster.TLSConfig.Clone()
	oldAdmin.RootCAs = renewed.RootCAs
	transport := cluster.HTTPClient.Transport.(*http.Transport)
	transport.TLSClientConfig = oldAdmin
	_, err = cluster.GetClient().ListNodes(t.Context())
	require.ErrorContains(t, err, "certificate")

	transport.TLSClientConfig = renewed
	cluster.Restart(3) // It makes new peer connections to nodes that have not restarted.
	cluster.WaitUntilHealthy()
}
