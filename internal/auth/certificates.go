package auth

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// reloadInterval is the least time between two reads of a certificate directory.
const reloadInterval = time.Second

// rewriteDelay precedes the second read that confirms the removal of all client authorities.
const rewriteDelay = 100 * time.Millisecond

// Certificates is a node's certificate, key and trusted authorities. Handshakes use the files' current
// content. A change ends the logins of a removed authority, but no connection between nodes.
type Certificates struct {
	directory string
	logger    *slog.Logger
	current   atomic.Pointer[keyMaterial]

	reloadMutex    sync.Mutex
	lastReloadTime time.Time
	lastFailure    string
}

type keyMaterial struct {
	certificate tls.Certificate
	authorities *x509.CertPool
	expiry      time.Time
	// clientAuthorities holds clusterRoots, which are those of authorities, and clientRoots.
	clientAuthorities         *x509.CertPool
	clusterRoots, clientRoots []*x509.Certificate
}

// LoadCertificates reads ca.crt, tls.crt and tls.key of a node from directory, and client-ca.crt if it exists.
func LoadCertificates(directory string, logger *slog.Logger) (*Certificates, error) {
	material, err := loadNodeMaterial(directory)
	if err != nil {
		return nil, err
	}
	certificates := &Certificates{directory: directory, logger: logger, lastReloadTime: time.Now()}
	certificates.current.Store(material)
	return certificates, nil
}

// LoadClientConfig returns a configuration that trusts ca.crt in directory, and presents tls.crt if
// the directory has one.
func LoadClientConfig(directory string) (*tls.Config, error) {
	roots, err := loadCertificateFile(filepath.Join(directory, authorityFile))
	if err != nil {
		return nil, err
	}
	config := &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: newCertificatePool(roots)}
	if !isMissing(filepath.Join(directory, certificateFile)) {
		certificate, err := loadKeyPair(directory)
		if err != nil {
			return nil, err
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	return config, nil
}

// GetServerConfig returns the configuration of a client-facing listener that offers the given ALPN
// protocols. A client certificate is optional; see Authenticator.GetCertificatePrincipal.
func (c *Certificates) GetServerConfig(protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		NextProtos: protocols,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			material := c.refreshMaterial()
			return &tls.Config{
				MinVersion:   tls.VersionTLS12,
				NextProtos:   protocols,
				Certificates: []tls.Certificate{material.certificate},
				ClientAuth:   tls.VerifyClientCertIfGiven,
				ClientCAs:    material.clientAuthorities,
			}, nil
		},
	}
}

// GetPeerConfig returns the configuration of both ends of a connection between nodes. Each end must
// present a node certificate from a trusted authority. Host names are not compared.
func (c *Certificates) GetPeerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		ClientAuth:             tls.RequireAnyClientCert,
		InsecureSkipVerify:     true, //nolint:gosec // VerifyConnection verifies, against the reloaded authorities.
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &c.refreshMaterial().certificate, nil
		},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &c.refreshMaterial().certificate, nil
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := verifyNodeChain(state.PeerCertificates, c.refreshMaterial().authorities)
			return err
		},
	}
}

// GetExpiry returns when the node's current certificate, or an authority that it depends on, expires.
func (c *Certificates) GetExpiry() time.Time { return c.refreshMaterial().expiry }

// GetReloadFailure returns why the files were refused when they were last read, or "".
func (c *Certificates) GetReloadFailure() string {
	c.reloadMutex.Lock()
	defer c.reloadMutex.Unlock()
	return c.lastFailure
}

// refreshMaterial reloads the directory if that is due. Concurrent handshakes do not wait for the disk.
func (c *Certificates) refreshMaterial() *keyMaterial {
	if c.reloadMutex.TryLock() {
		if time.Since(c.lastReloadTime) >= reloadInterval {
			c.reloadMaterial()
			c.lastReloadTime = time.Now()
		}
		c.reloadMutex.Unlock()
	}
	return c.current.Load()
}

func (c *Certificates) reloadMaterial() {
	material, err := loadNodeMaterial(c.directory)
	if err == nil && len(material.clientRoots) == 0 && len(c.current.Load().clientRoots) > 0 {
		time.Sleep(rewriteDelay) // A file is empty for a moment while it is overwritten.
		material, err = loadNodeMaterial(c.directory)
	}
	if err != nil {
		if err.Error() != c.lastFailure {
			c.logger.Warn("cannot reload certificates; the previous ones stay in use", "error", err)
		}
		c.lastFailure = err.Error()
		return
	}
	c.lastFailure = ""
	if !material.isEqual(c.current.Load()) {
		c.current.Store(material)
		c.logger.Info("reloaded certificates", "directory", c.directory, "expiry", material.expiry)
	}
}

func (m *keyMaterial) isEqual(other *keyMaterial) bool {
	return slices.EqualFunc(m.certificate.Certificate, other.certificate.Certificate, bytes.Equal) && m.expiry.Equal(other.expiry) &&
		slices.EqualFunc(m.clusterRoots, other.clusterRoots, (*x509.Certificate).Equal) &&
		slices.EqualFunc(m.clientRoots, other.clientRoots, (*x509.Certificate).Equal)
}

func loadNodeMaterial(directory string) (*keyMaterial, error) {
	clusterRoots, err := loadCertificateFile(filepath.Join(directory, authorityFile))
	var clientRoots []*x509.Certificate
	if path := filepath.Join(directory, clientAuthorityFile); err == nil && !isMissing(path) {
		clientRoots, err = loadOptionalCertificates(path)
	}
	if err != nil {
		return nil, err
	}
	authorities := newCertificatePool(clusterRoots)
	certificate, err := loadKeyPair(directory)
	if err != nil {
		return nil, err
	}
	chain, err := x509.ParseCertificates(slices.Concat(certificate.Certificate...))
	var expiry time.Time
	if err == nil {
		expiry, err = verifyNodeChain(chain, authorities)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(directory, certificateFile), err)
	}
	return &keyMaterial{
		certificate: certificate, authorities: authorities, expiry: expiry,
		clientAuthorities: newCertificatePool(slices.Concat(clusterRoots, clientRoots)), clusterRoots: clusterRoots, clientRoots: clientRoots,
	}, nil
}

func loadKeyPair(directory string) (tls.Certificate, error) {
	certificate, err := loadKeyPairFiles(filepath.Join(directory, certificateFile), filepath.Join(directory, keyFile))
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("load %s and %s in %s: %w", certificateFile, keyFile, directory, err)
	}
	return certificate, nil
}

// verifyNodeChain returns when the last path from chain[0] to one of authorities expires.
func verifyNodeChain(chain []*x509.Certificate, authorities *x509.CertPool) (expiry time.Time, _ error) {
	if len(chain) == 0 {
		return expiry, errors.New("the peer presented no certificate")
	}
	options := x509.VerifyOptions{Roots: authorities, Intermediates: x509.NewCertPool()}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	if !hasRole(chain[0], nodeRole) {
		return expiry, fmt.Errorf("certificate %q is not a node certificate: expected OU=%s", chain[0].Subject, nodeRole)
	}
	paths, err := chain[0].Verify(options)
	if err != nil {
		return expiry, fmt.Errorf("certificate %q from %q is not valid in this cluster: %w", chain[0].Subject, chain[0].Issuer, err)
	}
	return ComputeExpiry(paths), nil
}

// ComputeExpiry returns when the last of a certificate's verified paths expires.
func ComputeExpiry(paths [][]*x509.Certificate) (expiry time.Time) {
	for _, path := range paths {
		first := slices.MinFunc(path, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(expiry) {
			expiry = first.NotAfter
		}
	}
	return expiry
}

// IsAdminCertificate reports whether certificate has the administrator's role. It does not verify the certificate.
func IsAdminCertificate(certificate *x509.Certificate) bool { return hasRole(certificate, adminRole) }

func hasRole(certificate *x509.Certificate, role string) bool {
	return slices.Contains(certificate.Subject.OrganizationalUnit, role)
}
