package auth

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"sync"

	"pacelog/internal/controller"
)

// Errors of a login. Neither contains anything that the client sent.
var (
	ErrBadCredentials = errors.New("unknown user or wrong password")
	// ErrBusy is retriable. Kafka clients give up after an authentication error, so close instead.
	ErrBusy = errors.New("this node cannot check a password now")
)

// Authenticator logs users in. It is safe for concurrent use.
type Authenticator struct {
	getCatalog func() *controller.Catalog
	// secret keys the password cache. It never leaves the process.
	secret    [32]byte
	passwords passwordChecker

	watchMutex sync.Mutex
	watches    map[*watch]struct{}
}

type watch struct {
	principal *Principal
	onRevoked func()
}

// NewAuthenticator returns an authenticator of the users in the catalog.
func NewAuthenticator(getCatalog func() *controller.Catalog) *Authenticator {
	a := &Authenticator{getCatalog: getCatalog, watches: map[*watch]struct{}{}}
	a.passwords.initialize()
	rand.Read(a.secret[:])
	return a
}

// GetCertificatePrincipal returns an operator if the connection presented a verified admin certificate that
// is not revoked, and otherwise nil. It needs no catalog, so it is how the first administrator logs in.
func (a *Authenticator) GetCertificatePrincipal(state *tls.ConnectionState) *Principal {
	if state == nil || len(state.VerifiedChains) == 0 || !hasRole(state.VerifiedChains[0][0], adminRole) {
		return nil
	}
	certificate := state.VerifiedChains[0][0]
	name := "certificate:" + certificate.Subject.CommonName // no user name has a colon
	owner := controller.ComputeOwner(name)
	principal := &Principal{Name: name, Owner: owner, NameOwner: owner, certificateStart: certificate.NotBefore, isCertificateRevoked: func() bool {
		return certificate.NotBefore.Before(a.getCatalog().Settings.AdminCertificateCutoff)
	}}
	if principal.IsRevoked() {
		return nil
	}
	return principal
}

// findUser returns a user and the principal to grant for the user's password, or a decoy without a principal. A user
// for whom hasCredential is false counts as unknown.
func (a *Authenticator) findUser(name string, hasCredential func(*controller.User) bool) (*controller.User, *Principal, error) {
	catalog := a.getCatalog()
	if len(catalog.Nodes) == 0 {
		return nil, nil, ErrBusy
	}
	if user := catalog.GetUser(name); user != nil && hasCredential(user) {
		return user, &Principal{
			Name: name, Owner: controller.ComputeOwner(name), NameOwner: catalog.GetNameOwner(name),
			getCatalog: a.getCatalog, credentialVersion: catalog.GetCredentialVersion(name),
		}, nil
	}
	return a.newDecoyUser(catalog, name), nil, nil
}

func (a *Authenticator) computePasswordDigest(password string) [sha256.Size]byte {
	var buffer [128]byte
	return sha256.Sum256(append(append(buffer[:0], a.secret[:]...), password...))
}

// WatchRevocation calls onRevoked, on a new goroutine, once principal's user is revoked or its password
// is rotated. The returned function ends the watch. Run must be running.
func (a *Authenticator) WatchRevocation(principal *Principal, onRevoked func()) (stop func()) {
	entry := &watch{principal, onRevoked}
	a.watchMutex.Lock()
	defer a.watchMutex.Unlock()
	a.watches[entry] = struct{}{}
	a.notifyIfRevoked(entry)
	return func() {
		a.watchMutex.Lock()
		defer a.watchMutex.Unlock()
		delete(a.watches, entry)
	}
}

func (a *Authenticator) notifyIfRevoked(entry *watch) {
	if entry.principal.IsRevoked() {
		delete(a.watches, entry)
		go entry.onRevoked()
	}
}

// Run notifies the watches until ctx ends. The channel of watchChanges must close when the catalog changes.
func (a *Authenticator) Run(ctx context.Context, watchChanges func() (uint64, <-chan struct{})) {
	var checkedCatalog *controller.Catalog
	for {
		_, changed := watchChanges()
		if catalog := a.getCatalog(); catalog != checkedCatalog {
			checkedCatalog = catalog
			a.watchMutex.Lock()
			for entry := range a.watches {
				a.notifyIfRevoked(entry)
			}
			a.watchMutex.Unlock()
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
