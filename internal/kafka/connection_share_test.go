package kafka

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
)

func TestOneUserCannotHoldAllConnections(t *testing.T) {
	const maxConnectionCount = 8
	h := startSecureHarness(t, func(_ *fakeNode, config *Config) { config.Limits.MaxConnections = maxConnectionCount })
	for range maxConnectionCount {
		h.connectAsUser()
	}
	conn, err := tls.Dial("tcp", h.address, h.adminConfig)
	if err == nil {
		require.NoError(t, conn.Close())
	}
	expectedtest.RequireFailure(t, err, "connection reset")
}
