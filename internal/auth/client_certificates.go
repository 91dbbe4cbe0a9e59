package auth

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"pacelog/internal/controller"
)

// clientAuthorityFile is optional. Its authorities vouch for users only, so that a company's authority cannot issue the
// certificate of a node or an administrator.
const clientAuthorityFile = "client-ca.crt"

// UseCertificates turns on logins by the certificates of clientAuthorityFile. It must precede the first login.
func (a *Authenticator) UseCertificates(certificates *Certificates) {
	a.watchMutex.Lock()
	defer a.watchMutex.Unlock()
	a.certificates = certificates
}

// selectChains returns the verified chains that end at one of roots.
func selectChains(state *tls.ConnectionState, roots []*x509.Certificate) [][]*x509.Certificate {
	return slices.DeleteFunc(slices.Clone(state.VerifiedChains), func(chain []*x509.Certificate) bool {
		return !slices.ContainsFunc(roots, chain[len(chain)-1].Equal)
	})
}

// HasAdminCertificate reports whether the connection presented an admin certificate of the cluster's authority. state may be nil.
func (a *Authenticator) HasAdminCertificate(state *tls.ConnectionState) bool {
	return state != nil && len(state.VerifiedChains) > 0 && hasRole(state.VerifiedChains[0][0], adminRole) &&
		(a.certificates == nil || len(selectChains(state, a.certificates.current.Load().clusterRoots)) > 0)
}

// GetCertificatePrincipal returns the principal of the connection's certificate, or nil. state may be nil.
func (a *Authenticator) GetCertificatePrincipal(state *tls.ConnectionState) *Principal {
	principal, _ := a.CheckCertificate(state)
	return principal
}

// CheckCertificate logs in an operator by an admin certificate that is not revoked, or the user whose name is the common
// name of a client certificate. The former needs no catalog, so it is how the first administrator logs in. The error is
// ErrBusy, or wraps ErrBadCredentials.
func (a *Authenticator) CheckCertificate(state *tls.ConnectionState) (*Principal, error) {
	if state == nil || len(state.VerifiedChains) == 0 {
		return nil, newLoginError("the connection has no client certificate")
	}
	certificate := state.VerifiedChains[0][0]
	if a.HasAdminCertificate(state) {
		return a.checkAdminCertificate(state)
	}
	var chains [][]*x509.Certificate
	if a.certificates != nil && !hasRole(certificate, nodeRole) {
		chains = selectChains(state, a.certificates.current.Load().clientRoots)
	}
	if len(chains) == 0 {
		return nil, newLoginError("certificate %.200q is neither an admin certificate nor a user's from an authority in %s", certificate.Subject, clientAuthorityFile)
	}
	isWithdrawn := a.newAuthorityCheck(chains, func(material *keyMaterial) []*x509.Certificate { return material.clientRoots })
	return a.findExternalUser(certificate.Subject.CommonName, ComputeExpiry(chains), isWithdrawn, "certificate")
}

// newAuthorityCheck returns the Principal.isIssuerWithdrawn of a certificate with the verified chains.
func (a *Authenticator) newAuthorityCheck(chains [][]*x509.Certificate, getRoots func(*keyMaterial) []*x509.Certificate) func() bool {
	if a.certificates == nil {
		return nil
	}
	return newIssuerCheck(&a.certificates.current, func(material *keyMaterial) bool {
		return slices.ContainsFunc(chains, func(chain []*x509.Certificate) bool {
			return slices.ContainsFunc(getRoots(material), chain[len(chain)-1].Equal)
		})
	})
}

func (a *Authenticator) checkAdminCertificate(state *tls.ConnectionState) (*Principal, error) {
	certificate := state.VerifiedChains[0][0]
	name := "certificate:" + certificate.Subject.CommonName // no user name has a colon
	owner := controller.ComputeOwner(name)
	principal := &Principal{Name: name, Owner: owner, NameOwner: owner, certificateStart: certificate.NotBefore, isCertificateRevoked: func() bool {
		return certificate.NotBefore.Before(a.getCatalog().Settings.AdminCertificateCutoff)
	}}
	principal.Expiry = ComputeExpiry(state.VerifiedChains)
	principal.isIssuerWithdrawn = a.newAuthorityCheck(state.VerifiedChains, func(material *keyMaterial) []*x509.Certificate { return material.clusterRoots })
	switch {
	case principal.isWithdrawn():
		return nil, newLoginError("the admin certificate is revoked")
	case principal.IsRevoked():
		return nil, newLoginError("the admin certificate expired at %s", principal.Expiry.UTC().Format(time.RFC3339))
	}
	return principal, nil
}

// loginError is ErrBadCredentials with its cause, which quotes only what a trusted authority or issuer has signed.
type loginError string

func newLoginError(format string, arguments ...any) error {
	return loginError(fmt.Sprintf(format, arguments...))
}

func (e loginError) Error() string { return string(e) }

func (loginError) Unwrap() error { return ErrBadCredentials }
