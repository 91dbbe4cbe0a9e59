package authtest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// ClientAuthority stands for a company's certificate authority.
type ClientAuthority struct {
	t    testing.TB
	root *tls.Certificate
}

// NewClientAuthority returns an authority that no node trusts yet.
func NewClientAuthority(t testing.TB) *ClientAuthority {
	authority := &ClientAuthority{t: t}
	authority.root = authority.signTemplate(&x509.Certificate{
		Subject: pkix.Name{CommonName: "company CA"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	})
	return authority
}

func (a *ClientAuthority) signTemplate(template *x509.Certificate) *tls.Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(a.t, err)
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(24*time.Hour)
	parent := a.root
	if parent == nil {
		parent = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, parent.Leaf, key.Public(), parent.PrivateKey)
	require.NoError(a.t, err)
	leaf, err := x509.ParseCertificate(encoded)
	require.NoError(a.t, err)
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf}
}

// IssueCertificate returns a client certificate with the common name name.
func (a *ClientAuthority) IssueCertificate(name string, organizationalUnits ...string) tls.Certificate {
	return *a.signTemplate(&x509.Certificate{
		Subject: pkix.Name{CommonName: name, OrganizationalUnit: organizationalUnits}, KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	})
}

// Install makes the node with the certificate directory trust the authority for users.
func (a *ClientAuthority) Install(directory string) {
	content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: a.root.Leaf.Raw})
	require.NoError(a.t, os.WriteFile(filepath.Join(directory, "client-ca.crt"), content, 0o600))
}
