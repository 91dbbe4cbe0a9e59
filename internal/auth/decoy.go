package auth

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"math/big"
	mathrand "math/rand/v2"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/retry"
)

const (
	decoyCommandTimeout = 10 * time.Second
	decoyRetryDelay     = 100 * time.Millisecond
)

// newDecoyUser returns a user that no password matches. Like a real user's, its salts are the same on every node and
// after every restart, and they have the forms that real ones have, so logins do not reveal which names exist.
func (a *Authenticator) newDecoyUser(catalog *controller.Catalog, name string) *controller.User {
	secret := []byte(catalog.GetDecoySecret())
	if len(secret) == 0 { // until CreateDecoySecret has succeeded
		secret = a.secret[:]
	}
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte(name))
	seed := mac.Sum(nil)
	source := mathrand.NewChaCha8([32]byte(seed))
	user := &controller.User{}
	if source.Uint64()%3 == 0 { // a password from the command line
		user.SHA256 = controller.Credential{Salt: seed[:controller.SaltBytes], Iterations: controller.ScramIterations}
		user.SHA512 = user.SHA256
	} else {
		user.SHA256, user.SHA512 = drawClientCredential(source), drawClientCredential(source)
	}
	user.SHA256.StoredKey, user.SHA512.StoredKey = make([]byte, sha256.Size), make([]byte, sha512.Size)
	user.SHA256.ServerKey, user.SHA512.ServerKey = user.SHA256.StoredKey, user.SHA512.StoredKey
	return user
}

// drawClientCredential returns a salt and an iteration count such as a Kafka admin client chooses for one mechanism.
func drawClientCredential(source *mathrand.ChaCha8) controller.Credential {
	drawValue := func(values ...int) int { return values[source.Uint64()%uint64(len(values))] }
	credential := controller.Credential{Iterations: controller.ScramIterations * drawValue(1, 1, 1, 1, 2, 2, 2, 4)}
	random := make([]byte, 64)
	_, _ = source.Read(random) // it never fails
	if drawValue(0, 0, 1) == 0 {
		const javaSaltBits = 130 // which Java's client writes in base 36
		number := new(big.Int).SetBytes(random)
		credential.Salt = number.Rsh(number, uint(8*len(random)-javaSaltBits)).Append(nil, 36)
	} else {
		credential.Salt = random[:drawValue(controller.SaltBytes, 24, 32, 64)]
	}
	return credential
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
