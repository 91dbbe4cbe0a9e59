package auth

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/retry"
)

const (
	decoyCommandTimeout = 10 * time.Second
	decoyRetryDelay     = 100 * time.Millisecond
)

// newDecoyUser returns a user that no password matches. Like a real user's, its salt is the same on every node
// and after every restart, so logins do not reveal which names exist.
func (a *Authenticator) newDecoyUser(catalog *controller.Catalog, name string) *controller.User {
	secret := []byte(catalog.GetDecoySecret())
	if len(secret) == 0 { // until CreateDecoySecret has succeeded
		secret = a.secret[:]
	}
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte(name))
	salt := mac.Sum(nil)[:controller.SaltBytes]
	newCredential := func(keyBytes int) controller.Credential {
		key := make([]byte, keyBytes)
		return controller.Credential{Salt: salt, Iterations: controller.ScramIterations, StoredKey: key, ServerKey: key}
	}
	return &controller.User{SHA256: newCredential(sha256.Size), SHA512: newCredential(sha512.Size)}
}

// CreateDecoySecret returns once the catalog has a decoy secret, or ctx ends. Every node offers one, and the
// first stays. execute is the node's Execute.
func (a *Authenticator) CreateDecoySecret(ctx context.Context, execute func(controller.Command, time.Duration, func(error))) {
	for delay := decoyRetryDelay; a.getCatalog().GetDecoySecret() == ""; {
		if len(a.getCatalog().Nodes) > 0 {
			// A failure needs no report: the metadata group is down, or its leader runs an older version.
			execute(controller.Command{OfferDecoySecret: new(rand.Text())}, decoyCommandTimeout, func(error) {})
			delay = min(2*delay, decoyCommandTimeout)
		}
		if !retry.Sleep(ctx, delay) {
			return
		}
	}
}
