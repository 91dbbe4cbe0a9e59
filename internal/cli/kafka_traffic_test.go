package cli

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// inspectedConnection passes what it reads to inspectInput, and fails with its error.
type inspectedConnection struct {
	net.Conn
	inspectInput func([]byte) error
}

func (c inspectedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if err := c.inspectInput(buffer[:byteCount]); err != nil {
		return 0, err
	}
	return byteCount, err
}

func TestProduceSendsLittleMoreThanItsInput(t *testing.T) {
	var receivedBytes atomic.Int64
	connection := startWrappedBroker(t, func(socket net.Conn) net.Conn {
		return inspectedConnection{socket, func(input []byte) error {
			receivedBytes.Add(int64(len(input)))
			return nil
		}}
	})
	p, err := newProducer(t.Context(), connection, "events", produceOptions{format: newChoice("lines")}, false)
	require.NoError(t, err)
	_, err = p.run(t.Context(), strings.NewReader(strings.Repeat("x", 20_000)), time.Minute)
	require.NoError(t, err)
	require.Less(t, receivedBytes.Load(), int64(25_000))
}

func TestConnectionLossDuringLoginNamesThePassword(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	connection := startWrappedBroker(t, func(socket net.Conn) net.Conn {
		return inspectedConnection{tls.Server(socket, certificateSource.TLS), func(input []byte) error {
			if bytes.Contains(input, []byte("n=writer")) {
				return io.EOF
			}
			return nil
		}}
	})
	connection.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	connection.tlsConfig.RootCAs.AddCert(certificateSource.Certificate())
	require.NoError(t, connection.flags.Set("user", "writer"))
	t.Setenv("PACELOG_PASSWORD", "wrong")
	_, _, err := connection.openTopic(t.Context(), "events")
	require.ErrorContains(t, err, "login of user writer; check the password")
}
