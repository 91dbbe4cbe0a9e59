package auth

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"sync"

	"pacelog/internal/controller"
)

const (
	// maxCachedPasswords holds a whole fleet, at about 200 bytes each.
	maxCachedPasswords = 1 << 16
	// maxQueuedChecks is a few seconds of work for one core.
	maxQueuedChecks = 2048
)

// passwordChecker bounds the cost of plain passwords. Deriving a key takes about a millisecond, and
// HTTP sends the password with every request.
type passwordChecker struct {
	queueSlots chan struct{}

	mutex sync.RWMutex
	cache map[string]cachedPassword
}

type cachedPassword struct {
	digest    [sha256.Size]byte
	principal *Principal
}

func (c *passwordChecker) initialize() {
	c.queueSlots = make(chan struct{}, maxQueuedChecks)
	c.cache = map[string]cachedPassword{}
}

// CheckPassword logs a user in for SASL PLAIN and HTTP basic authentication. The error is
// ErrBadCredentials, ErrBusy or that of ctx. Repeated logins usually return the same principal.
func (a *Authenticator) CheckPassword(ctx context.Context, name, password string) (*Principal, error) {
	if controller.ValidateLogin(name, password) != nil {
		return nil, ErrBadCredentials
	}
	digest := a.computePasswordDigest(password)
	if principal := a.passwords.findCached(name, digest); principal != nil {
		return principal, nil
	}
	if err := a.passwords.waitForCore(ctx); err != nil {
		return nil, err
	}
	defer ReleaseCore()
	if principal := a.passwords.findCached(name, digest); principal != nil {
		return principal, nil
	}
	user, principal, err := a.findUser(name, func(user *controller.User) bool { return !user.SHA256.IsZero() || !user.SHA512.IsZero() })
	if err != nil {
		return nil, err
	}
	if !user.HasPassword(password) || principal == nil {
		return nil, ErrBadCredentials
	}
	a.passwords.addCached(cachedPassword{digest, principal})
	return principal, nil
}

func (c *passwordChecker) waitForCore(ctx context.Context) error {
	select {
	case c.queueSlots <- struct{}{}:
		defer func() { <-c.queueSlots }()
		return AcquireCore(ctx)
	default:
		return ErrBusy
	}
}

func (c *passwordChecker) findCached(name string, digest [sha256.Size]byte) *Principal {
	c.mutex.RLock()
	entry, isCached := c.cache[name]
	c.mutex.RUnlock()
	if !isCached || subtle.ConstantTimeCompare(entry.digest[:], digest[:]) != 1 || !entry.principal.isReusable() {
		return nil
	}
	return entry.principal
}

func (c *passwordChecker) addCached(entry cachedPassword) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	evictIfFull(c.cache, maxCachedPasswords)
	c.cache[entry.principal.Name] = entry
}

func evictIfFull[Key comparable, Value any](cache map[Key]Value, maxCount int) {
	if len(cache) >= maxCount {
		for key := range cache { // Map order makes this a random eviction.
			delete(cache, key)
			break
		}
	}
}
