package auth

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
)

const (
	// maxTokenBytes fits a SASL request and an HTTP header.
	maxTokenBytes = 12 << 10
	// maxCachedTokens equals maxCachedPasswords, and for the same reason.
	maxCachedTokens = maxCachedPasswords
)

// signatureAlgorithms are asymmetric, so that a public key cannot be used to sign.
var signatureAlgorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// TokenConfig describes the issuer whose JSON Web Tokens log users in. Its zero value turns that off.
type TokenConfig struct {
	// KeySet is the https URL or the path of the issuer's JSON Web Key Set.
	KeySet string
	// Issuer and Audience are the required values of the claims iss and aud.
	Issuer, Audience string
	// UserClaim names the claim that holds the user's name.
	UserClaim string
}

// TokenVerifier checks tokens against the issuer's current keys. It is safe for concurrent use.
type TokenVerifier struct {
	config TokenConfig
	*keySet
}

// tokenCache spares HTTP, which sends the token with every request, a signature check of about 50 µs.
type tokenCache struct {
	mutex   sync.RWMutex
	entries map[[sha256.Size]byte]*Principal
}

// UseTokens turns on logins by token. It must precede the first login.
func (a *Authenticator) UseTokens(verifier *TokenVerifier) {
	a.watchMutex.Lock()
	defer a.watchMutex.Unlock()
	a.tokens, a.tokenCache.entries = verifier, map[[sha256.Size]byte]*Principal{}
}

// CheckToken logs in the user whom a token names, until it expires. The error is that of ctx, or wraps
// ErrBadCredentials or ErrBusy.
func (a *Authenticator) CheckToken(ctx context.Context, token string) (*Principal, error) {
	if a.tokens == nil {
		return nil, newLoginError("this node accepts no tokens, because it has no --oauth-jwks")
	}
	digest := a.computePasswordDigest(token)
	a.tokenCache.mutex.RLock()
	cached := a.tokenCache.entries[digest]
	a.tokenCache.mutex.RUnlock()
	if cached != nil && cached.isReusable() {
		return cached, nil
	}
	principal, err := a.verifyToken(ctx, token)
	if err == nil {
		a.tokenCache.mutex.Lock()
		defer a.tokenCache.mutex.Unlock()
		evictIfFull(a.tokenCache.entries, maxCachedTokens)
		a.tokenCache.entries[digest] = principal
	}
	return principal, err
}

// verifyToken drops the library's errors, because they can quote the token.
func (a *Authenticator) verifyToken(ctx context.Context, token string) (*Principal, error) {
	if len(token) > maxTokenBytes {
		return nil, newLoginError("the token has %d bytes, above the limit of %d", len(token), maxTokenBytes)
	}
	parsed, err := jwt.ParseSigned(token, signatureAlgorithms)
	if err != nil {
		return nil, newLoginError("the token is not a JSON Web Token with an RSA, ECDSA or EdDSA signature")
	}
	principal, err := a.verifySignedToken(ctx, parsed, false)
	if errors.Is(err, errSignerUnidentified) {
		return a.verifySignedToken(ctx, parsed, true)
	}
	return principal, err
}

// errSignerUnidentified means that no known key has signed a token, and that no key ID shows whether the issuer has a new one.
var errSignerUnidentified = errors.New("no key without an ID has signed the token")

// verifySignedToken returns errSignerUnidentified only without needsReload.
func (a *Authenticator) verifySignedToken(ctx context.Context, parsed *jwt.JSONWebToken, needsReload bool) (*Principal, error) {
	keyID := parsed.Headers[0].KeyID
	keys, err := a.tokens.findKeys(ctx, keyID, needsReload)
	if err == nil {
		err = a.passwords.waitForCore(ctx)
	}
	if err != nil {
		return nil, err
	}
	defer ReleaseCore()
	for _, key := range keys {
		var claims jwt.Claims
		var members map[string]any
		if (key.Algorithm == "" || key.Algorithm == parsed.Headers[0].Algorithm) && parsed.Claims(key.Key, &claims, &members) == nil {
			name, expiry, err := a.tokens.checkClaims(&claims, members)
			if err != nil {
				return nil, err
			}
			return a.findExternalUser(name, expiry, a.tokens.newKeyCheck(key), "token")
		}
	}
	hasKeyID := func(key jose.JSONWebKey) bool { return keyID != "" && key.KeyID == keyID }
	if !needsReload && len(keys) > 0 && !slices.ContainsFunc(keys, hasKeyID) {
		return nil, errSignerUnidentified
	}
	return nil, newLoginError("no key of the issuer has signed the token, or its claims are malformed")
}

func (v *TokenVerifier) checkClaims(claims *jwt.Claims, members map[string]any) (name string, expiry time.Time, _ error) {
	name, _ = members[v.config.UserClaim].(string)
	expiry = claims.Expiry.Time()
	// The library's leeway of a minute covers a token from a faster clock. It does not extend the expiry.
	switch err := claims.Validate(jwt.Expected{Issuer: v.config.Issuer, AnyAudience: jwt.Audience{v.config.Audience}}); {
	case errors.Is(err, jwt.ErrInvalidIssuer):
		return "", expiry, newLoginError("the token's issuer is %.200q, expected %q", claims.Issuer, v.config.Issuer)
	case errors.Is(err, jwt.ErrInvalidAudience):
		return "", expiry, newLoginError("the token's audience is %.200q, expected %q", strings.Join(claims.Audience, " "), v.config.Audience)
	case claims.Expiry == nil:
		return "", expiry, newLoginError("the token has no expiry")
	case err != nil && !errors.Is(err, jwt.ErrExpired):
		return "", expiry, newLoginError("the token is not valid yet; compare the clocks of this node and the issuer")
	case name == "":
		return "", expiry, newLoginError("the token has no string claim %q with the user's name", v.config.UserClaim)
	}
	return name, expiry, nil // findExternalUser checks the expiry
}

// parseBearerMessage takes the client's first OAUTHBEARER message (RFC 7628, section 3.1), and ignores its extensions.
func parseBearerMessage(message string) (authorizationID, token string) {
	header, members, _ := strings.Cut(message, "\x01")
	_, authorizationID, _ = strings.Cut(strings.TrimSuffix(header, ","), ",a=")
	for member := range strings.SplitSeq(members, "\x01") {
		if value, isAuthorization := strings.CutPrefix(member, "auth="); isAuthorization {
			token, _ = CutBearerScheme(value)
		}
	}
	return authorizationID, token
}

// CutBearerScheme returns the token of an Authorization header's value.
func CutBearerScheme(value string) (token string, isBearer bool) {
	scheme, token, _ := strings.Cut(value, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return "", false
	}
	return strings.TrimSpace(token), true
}
