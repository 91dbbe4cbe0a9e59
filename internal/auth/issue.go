package auth

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs"
)

// The files of a certificate directory. The names are those of a Kubernetes TLS secret.
const (
	authorityFile    = "ca.crt"
	authorityKeyFile = "ca.key"
	certificateFile  = "tls.crt"
	keyFile          = "tls.key"
)

// A certificate's role is an organizational unit of its subject.
const (
	nodeRole  = "pacelog-node"
	adminRole = "pacelog-admin"
)

const (
	authorityValidity = 10 * 365 * 24 * time.Hour
	leafValidity      = 2 * 365 * 24 * time.Hour
	clockSkewMargin   = time.Hour
)

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)

// CertificateRequest lists the certificates to issue besides the administrator's.
type CertificateRequest struct {
	// Nodes gives the host names and IP addresses at which clients reach each node.
	Nodes map[ids.Node][]string
}

// GetNodeDirectory returns the directory that CreateCertificates writes for a node.
func GetNodeDirectory(directory string, id ids.Node) string {
	return filepath.Join(directory, fmt.Sprintf("node-%d", id))
}

// GetAdminDirectory returns the directory that CreateCertificates writes for the administrator.
func GetAdminDirectory(directory string) string { return filepath.Join(directory, "admin") }

// CreateCertificates issues a certificate for each requested node and one for the administrator,
// replacing earlier ones. It creates the certificate authority only if directory has none, so the same
// call adds nodes and renews certificates.
func CreateCertificates(directory string, request CertificateRequest) error {
	if path := filepath.Join(directory, authorityKeyFile); len(request.Nodes) == 0 && isMissing(path) {
		return fmt.Errorf("%s does not exist; a new authority needs at least one NODE=HOST", path)
	}
	admin := newLeafTemplate("admin", adminRole, x509.ExtKeyUsageClientAuth)
	// Revocation goes by NotBefore, which counts whole seconds.
	if previous, err := loadKeyPair(GetAdminDirectory(directory)); err == nil && admin.NotBefore.Sub(previous.Leaf.NotBefore) < time.Second {
		admin.NotBefore = previous.Leaf.NotBefore.Add(time.Second)
	}
	templates := map[string]*x509.Certificate{GetAdminDirectory(directory): admin}
	for id, hosts := range request.Nodes {
		template, err := newNodeTemplate(id, hosts)
		if err != nil {
			return err
		}
		templates[GetNodeDirectory(directory, id)] = template
	}
	authority, err := loadOrCreateAuthority(directory)
	if err != nil {
		return err
	}
	// The file may list further authorities after the signing one, during a rotation.
	trustedPEM, _, err := readPEMFile(filepath.Join(directory, authorityFile))
	if err != nil {
		return err
	}
	for leafDirectory, template := range templates {
		if err := issueCertificate(template, &authority, leafDirectory, certificateFile, keyFile); err != nil {
			return err
		}
		if err := vfs.ReplaceFile(filepath.Join(leafDirectory, authorityFile), trustedPEM, 0o644); err != nil {
			return err
		}
	}
	return nil
}

func newLeafTemplate(name, role string, usages ...x509.ExtKeyUsage) *x509.Certificate {
	return &x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: []string{role}},
		NotBefore:   GetNewCertificateStart(),
		NotAfter:    time.Now().Add(leafValidity),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: usages,
	}
}

func newNodeTemplate(id ids.Node, hosts []string) (*x509.Certificate, error) {
	if len(hosts) == 0 {
		return nil, fmt.Errorf("node %d needs at least one host name or IP address", id)
	}
	template := newLeafTemplate(fmt.Sprintf("node-%d", id), nodeRole, x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth)
	for _, host := range hosts {
		switch address := net.ParseIP(host); {
		case address != nil:
			template.IPAddresses = append(template.IPAddresses, address)
		case hostNamePattern.MatchString(host):
			template.DNSNames = append(template.DNSNames, host)
		default:
			return nil, fmt.Errorf("host %q of node %d is neither a host name nor an IP address", host, id)
		}
	}
	return template, nil
}

func loadOrCreateAuthority(directory string) (tls.Certificate, error) {
	certificatePath := filepath.Join(directory, authorityFile)
	keyPath := filepath.Join(directory, authorityKeyFile)
	if isMissing(certificatePath) && isMissing(keyPath) {
		template := &x509.Certificate{
			Subject:               pkix.Name{CommonName: "pacelog CA " + rand.Text()[:8]},
			NotBefore:             GetNewCertificateStart(),
			NotAfter:              time.Now().Add(authorityValidity),
			KeyUsage:              x509.KeyUsageCertSign,
			IsCA:                  true,
			BasicConstraintsValid: true,
			MaxPathLenZero:        true,
		}
		if err := issueCertificate(template, nil, directory, authorityFile, authorityKeyFile); err != nil {
			return tls.Certificate{}, err
		}
	}
	authority, err := loadKeyPairFiles(certificatePath, keyPath)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("load the certificate authority in %s: %w", directory, err)
	}
	return authority, nil
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// issueCertificate writes a new key and its certificate, which is self-signed if authority is nil.
func issueCertificate(template *x509.Certificate, authority *tls.Certificate, directory, certificateName, keyName string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	parent, signingKey := template, crypto.PrivateKey(key)
	if authority != nil {
		parent, signingKey = authority.Leaf, authority.PrivateKey
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signingKey)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := vfs.MakeDirectories(directory); err != nil {
		return err
	}
	if err := vfs.ReplaceFile(filepath.Join(directory, keyName), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600); err != nil {
		return err
	}
	return vfs.ReplaceFile(filepath.Join(directory, certificateName), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}), 0o644)
}

// GetNewCertificateStart returns the NotBefore of a certificate that is issued now.
func GetNewCertificateStart() time.Time { return time.Now().Add(-clockSkewMargin) }
