package auth

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"

	"pacelog/internal/controller"
)

// Errors of a login. Neither contains anything that the client sent.
var (
	ErrBadCredentials = errors.New("unknown user or wrong password")
	// ErrBusy is retriable. Kafka clients give up after an authentication error, so close instead.
	ErrBusy = errors.New("this node cannot check a login now")
)

// Authenticator logs users in. It is safe for concurrent use.
type Authenticator struct {
	getCatalog func() *controller.Catalog
	// secret keys the password cache. It never leaves the process.
	secret    [32]byte
	passwords passwordChecker

	certificates *Certificates  // may be nil
	tokens       *TokenVerifier // may be nil
	tokenCache   tokenCache

	watchMutex sync.Mutex // also orders Run with the writes of certificates and tokens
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

// findUser returns a user and the principal to grant for the user's password, or a decoy without a principal. A user
// for whom hasCredential is false counts as unknown.
func (a *Authenticator) findUser(name string, hasCredential func(*controller.User) bool) (*controller.User, *Principal, error) {
	catalog := a.getCatalog()
	if len(catalog.Nodes) == 0 {
		return nil, nil, ErrBusy
	}
	if user := catalog.GetUser(name); user != nil && hasCredential(user) {
		return user, a.newUserPrincipal(catalog, name), nil
	}
	return a.newDecoyUser(catalog, name), nil, nil
}

func (a *Authenticator) newUserPrincipal(catalog *controller.Catalog, name string) *Principal {
	return &Principal{
		Name: name, Owner: controller.ComputeOwner(name), NameOwner: catalog.GetNameOwner(name),
		getCatalog: a.getCatalog, credentialVersion: catalog.GetCredentialVersion(name),
	}
}

// findExternalUser logs in the user for whom a verified certificate or token vouches until expiry. The user must exist,
// so that a revocation ends these logins too.
func (a *Authenticator) findExternalUser(name string, expiry time.Time, isIssuerWithdrawn func() bool, credentialKind string) (*Principal, error) {
	switch catalog := a.getCatalog(); {
	case len(catalog.Nodes) == 0:
		return nil, ErrBusy
	case !time.Now().Before(expiry):
		return nil, newLoginError("the %s of user %.140q expired at %s", credentialKind, name, expiry.UTC().Format(time.RFC3339))
	case catalog.GetCredentialVersion(name) == "":
		return nil, newLoginError("the %s is valid, but user %.140q does not exist; see pacelog user register", credentialKind, name)
	default:
		principal := a.newUserPrincipal(catalog, name)
		principal.Expiry, principal.isIssuerWithdrawn = expiry, isIssuerWithdrawn
		return principal, nil
	}
}

func (a *Authenticator) computePasswordDigest(password string) [sha256.Size]byte {
	var buffer [128]byte
	return sha256.Sum256(append(append(buffer[:0], a.secret[:]...), password...))
}

// WatchRevocation calls onRevoked, on a new goroutine, once principal's credentials are withdrawn. It ignores
// the expiry, because an idle Kafka client renews its token later. The returned function ends the watch. Run must be running.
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
	if entry.principal.isWithdrawn() {
		delete(a.watches, entry)
		go entry.onRevoked()
	}
}

// Run notifies the watches until ctx ends. The channel of watchChanges must close when the catalog changes.
func (a *Authenticator) Run(ctx context.Context, watchChanges func() (uint64, <-chan struct{})) {
	reloads := time.NewTicker(reloadInterval / 2)
	defer reloads.Stop()
	var checked trustState
	for {
		_, changed := watchChanges()
		if current := a.getTrustState(); current != checked {
			checked = current
			a.watchMutex.Lock()
			for entry := range a.watches {
				a.notifyIfRevoked(entry)
			}
			a.watchMutex.Unlock()
		}
		select {
		case <-changed:
		case <-reloads.C:
			if checked.certificates != nil { // Open connections cause no handshake. A hung disk must not delay the watches.
				go checked.certificates.refreshMaterial()
			}
		case <-ctx.Done():
			return
		}
	}
}

// trustState holds all that Principal.isWithdrawn reads.
type trustState struct {
	catalog      *controller.Catalog
	certificates *Certificates
	material     *keyMaterial
	keys         *[]jose.JSONWebKey
}

func (a *Authenticator) getTrustState() trustState {
	a.watchMutex.Lock()
	defer a.watchMutex.Unlock()
	state := trustState{catalog: a.getCatalog(), certificates: a.certificates}
	if a.certificates != nil {
		state.material = a.certificates.current.Load()
	}
	if a.tokens != nil {
		state.keys = a.tokens.keys.Load()
	}
	return state
}

// newIssuerCheck returns a Principal.isIssuerWithdrawn. It calls hasIssuer once for each new value of trusted.
func newIssuerCheck[Issuers any](trusted *atomic.Pointer[Issuers], hasIssuer func(*Issuers) bool) func() bool {
	var accepted atomic.Pointer[Issuers]
	return func() bool {
		current := trusted.Load()
		if current != accepted.Load() {
			if !hasIssuer(current) {
				return true
			}
			accepted.Store(current)
		}
		return false
	}
}
