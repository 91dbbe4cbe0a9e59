package test

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/auth"
	"pacelog/test/testcluster"
)

// reissueCertificate signs the certificate in directory again after change, with the same key.
func reissueCertificate(t *testing.T, cluster *testcluster.Cluster, directory string, change func(*x509.Certificate)) {
	authority, err := tls.LoadX509KeyPair(filepath.Join(cluster.CertificateDirectory, "ca.crt"), filepath.Join(cluster.CertificateDirectory, "ca.key"))
	require.NoError(t, err)
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, "tls.crt"), filepath.Join(directory, "tls.key"))
	require.NoError(t, err)
	change(pair.Leaf)
	encoded, err := x509.CreateCertificate(rand.Reader, pair.Leaf, authority.Leaf, pair.Leaf.PublicKey, authority.PrivateKey)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "tls.crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
}

func TestStatusWarnsOfExpiringAndInvalidCertificates(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, UseTLS: true})
	require.NotContains(t, cluster.MustRun("", "cluster", "status", "--wait", "2m"), "certificate")
	waitForWarning := func(expected string) {
		cluster.WaitUntil("the status says "+expected, func(context.Context) error {
			if status := cluster.MustRun("", "cluster", "status", "--wait", "2m"); !strings.Contains(status, expected) {
				return errors.New(status)
			}
			return nil
		})
	}
	expiry, nodeDirectory := time.Now().Add(10*24*time.Hour).UTC(), auth.GetNodeDirectory(cluster.CertificateDirectory, 1)
	for _, directory := range []string{nodeDirectory, auth.GetAdminDirectory(cluster.CertificateDirectory)} {
		reissueCertificate(t, cluster, directory, func(certificate *x509.Certificate) { certificate.NotAfter = expiry })
	}
	waitForWarning("the node certificate or its authority expires on " + expiry.Format(time.DateOnly))
	waitForWarning(`your certificate "admin" or its authority expires on ` + expiry.Format(time.DateOnly))
	require.NoError(t, os.Truncate(filepath.Join(nodeDirectory, "tls.key"), 40))
	waitForWarning("a restart would fail")
}
