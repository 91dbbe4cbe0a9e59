package authtest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/stretchr/testify/require"

	"pacelog/internal/auth"
)

// Issuer is an OAuth server on loopback. It serves its key set at /keys, and at /token the client credentials grant,
// for any secret.
type Issuer struct {
	*httptest.Server
	// TokenLifetime applies to tokens that are issued later.
	TokenLifetime atomic.Int64
	// KeyRequestCount and TokenRequestCount count the requests to the two paths.
	KeyRequestCount, TokenRequestCount atomic.Int64

	t   testing.TB
	key atomic.Pointer[jose.JSONWebKey]
}

// StartIssuer returns an issuer that runs until the test ends.
func StartIssuer(t testing.TB) *Issuer {
	issuer, router := &Issuer{t: t}, http.NewServeMux()
	issuer.TokenLifetime.Store(int64(time.Hour))
	issuer.ReplaceKey()
	router.HandleFunc("GET /keys", func(w http.ResponseWriter, _ *http.Request) {
		issuer.KeyRequestCount.Add(1)
		_, _ = w.Write(issuer.EncodeKeySet())
	})
	router.HandleFunc("POST /token", func(w http.ResponseWriter, r *http.Request) {
		issuer.TokenRequestCount.Add(1)
		clientID, _, _ := r.BasicAuth()
		_ = json.NewEncoder(w).Encode(map[string]any{"access_token": issuer.IssueToken(clientID, nil), "token_type": "Bearer"})
	})
	issuer.Server = httptest.NewServer(router)
	t.Cleanup(issuer.Close)
	return issuer
}

// ReplaceKey withdraws the signing key, and publishes a new one.
func (i *Issuer) ReplaceKey() { i.ReplaceKeyWithID(rand.Text()) }

// ReplaceKeyWithID is ReplaceKey for a keyID, which may be empty.
func (i *Issuer) ReplaceKeyWithID(keyID string) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(i.t, err)
	i.key.Store(&jose.JSONWebKey{Key: key, KeyID: keyID, Algorithm: string(jose.ES256), Use: "sig"})
}

// EncodeKeySet returns the document at /keys.
func (i *Issuer) EncodeKeySet() []byte {
	encoded, err := json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{i.key.Load().Public()}})
	require.NoError(i.t, err)
	return encoded
}

// GetConfig returns the configuration that accepts the issuer's tokens.
func (i *Issuer) GetConfig() auth.TokenConfig {
	return auth.TokenConfig{KeySet: i.URL + "/keys", Issuer: i.URL, Audience: "pacelog", UserClaim: "sub"}
}

// GetServeArguments is GetConfig as flags of pacelog serve.
func (i *Issuer) GetServeArguments() []string {
	config := i.GetConfig()
	return []string{"--oauth-jwks", config.KeySet, "--oauth-issuer", config.Issuer, "--oauth-audience", config.Audience}
}

// IssueToken signs a token for user, in which overrides replace the usual claims.
func (i *Issuer) IssueToken(user string, overrides map[string]any) string {
	claims := map[string]any{
		"iss": i.URL, "aud": "pacelog", "sub": user, "iat": time.Now().Unix(), "exp": time.Now().Add(time.Duration(i.TokenLifetime.Load())).Unix(),
	}
	maps.Copy(claims, overrides)
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.ES256, Key: i.key.Load()}, nil)
	require.NoError(i.t, err)
	token, err := jwt.Signed(signer).Claims(claims).Serialize()
	require.NoError(i.t, err)
	return token
}
