package cli

import (
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/auth/authtest"
)

// The start of a user's certificate says nothing about the admin certificates that are to stay valid.
func TestCertRevokeRefusesAUserCertificate(t *testing.T) {
	directory, certificate := t.TempDir(), authtest.NewClientAuthority(t).IssueCertificate("operator")
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	require.NoError(t, err)
	certificateBlock := &pem.Block{Type: "CERTIFICATE", Bytes: certificate.Leaf.Raw}
	for name, block := range map[string]*pem.Block{"ca.crt": certificateBlock, "tls.crt": certificateBlock, "tls.key": {Type: "PRIVATE KEY", Bytes: key}} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), pem.EncodeToMemory(block), 0o600))
	}
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	exitCode, _, stderr := runCommand(t, "", "cert", "revoke", "--force", "--tls-dir", directory, "--server", server.URL, "--timeout", "1s")
	require.NotZero(t, exitCode)
	require.Contains(t, stderr, "must hold the admin certificate")
}
