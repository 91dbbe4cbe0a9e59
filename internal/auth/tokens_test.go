package auth_test

import (
	"encoding/base64"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pacelog/internal/auth"
	"pacelog/internal/auth/authtest"
	"pacelog/internal/controller"
)

func startTokenAuthenticator(t *testing.T, config auth.TokenConfig) (*auth.Authenticator, *authtest.Catalog) {
	catalog := authtest.NewCatalog(t)
	catalog.Execute(controller.Command{PutUsers: &controller.PutUsers{Mode: controller.PutRegister, Users: []controller.User{{Name: "billing"}, {Name: "other"}}}})
	verifier, err := auth.NewTokenVerifier(config, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	authenticator := catalog.StartAuthenticator()
	authenticator.UseTokens(verifier)
	return authenticator, catalog
}

func TestInvalidTokenIsRefusedWithItsCause(t *testing.T) {
	t.Parallel()
	issuer := authtest.StartIssuer(t)
	authenticator, catalog := startTokenAuthenticator(t, issuer.GetConfig())
	valid := issuer.IssueToken("billing", map[string]any{"aud": []string{"another", "pacelog"}})
	parts, otherParts := strings.Split(valid, "."), strings.Split(issuer.IssueToken("other", nil), ".")
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.HS256, Key: issuer.EncodeKeySet()}, nil)
	require.NoError(t, err)
	symmetric, err := jwt.Signed(signer).Claims(map[string]any{"sub": "billing"}).Serialize()
	require.NoError(t, err)
	for token, cause := range map[string]string{
		issuer.IssueToken("billing", map[string]any{"iss": "another"}):                        "issuer is",
		issuer.IssueToken("billing", map[string]any{"aud": "another"}):                        "audience is",
		issuer.IssueToken("billing", map[string]any{"exp": nil}):                              "no expiry",
		issuer.IssueToken("billing", map[string]any{"exp": time.Now().Unix() - 1}):            "expired at",
		issuer.IssueToken("billing", map[string]any{"nbf": time.Now().Add(time.Hour).Unix()}): "not valid yet",
		issuer.IssueToken("", nil):                                                            "no string claim",
		issuer.IssueToken("stranger", nil):                                                    "does not exist",
		parts[0] + "." + otherParts[1] + "." + parts[2]:                                       "no key of the issuer",
		base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + parts[1] + ".": "not a JSON Web Token",
		symmetric: "not a JSON Web Token",
	} {
		_, err := authenticator.CheckToken(t.Context(), token)
		require.ErrorIs(t, err, auth.ErrBadCredentials)
		require.ErrorContains(t, err, cause)
	}

	principal, err := authenticator.CheckToken(t.Context(), valid)
	require.NoError(t, err)
	catalog.Execute(controller.Command{DeleteUser: &controller.DeleteUser{Name: "billing"}})
	require.True(t, principal.IsRevoked())
	_, err = authenticator.CheckToken(t.Context(), valid)
	require.ErrorIs(t, err, auth.ErrBadCredentials, "the cache keeps no revoked user")
}

func TestRenewalCannotChangeTheUser(t *testing.T) {
	t.Parallel()
	issuer := authtest.StartIssuer(t)
	authenticator, _ := startTokenAuthenticator(t, issuer.GetConfig())
	for user, isAccepted := range map[string]bool{"billing": true, "other": false} {
		conversation, err := authenticator.StartSASL(auth.OAuthBearer)
		require.NoError(t, err)
		conversation.RequiredName = "billing"
		_, principal, _ := conversation.Step(t.Context(), []byte("n,,\x01auth=Bearer "+issuer.IssueToken(user, nil)+"\x01traceId=1\x01\x01"))
		require.Equal(t, isAccepted, principal != nil, user)
	}
}

func TestKeyRotationCostsOneRequestAndAnOutageIsRetriable(t *testing.T) {
	t.Parallel()
	issuer := authtest.StartIssuer(t)
	authenticator, _ := startTokenAuthenticator(t, issuer.GetConfig())
	checkToken := func(token string) error {
		_, err := authenticator.CheckToken(t.Context(), token)
		return err
	}
	withdrawn := issuer.IssueToken("billing", nil)
	require.NoError(t, checkToken(withdrawn))
	issuer.ReplaceKey()
	current := issuer.IssueToken("billing", nil)
	var logins sync.WaitGroup
	for range 20 {
		logins.Go(func() { assert.NoError(t, checkToken(current)) })
	}
	logins.Wait()
	require.EqualValues(t, 2, issuer.KeyRequestCount.Load())

	issuer.Close()
	require.ErrorIs(t, checkToken(withdrawn), auth.ErrBusy)
	require.NoError(t, checkToken(issuer.IssueToken("other", nil)))
}

func TestKeySetSourceIsChecked(t *testing.T) {
	t.Parallel()
	issuer, path := authtest.StartIssuer(t), filepath.Join(t.TempDir(), "keys.json")
	config := issuer.GetConfig()
	config.KeySet = path
	require.NoError(t, os.WriteFile(path, []byte(`{"keys":[{"kty":"oct","k":"c2VjcmV0"}]}`), 0o600))
	_, err := auth.NewTokenVerifier(config, slog.Default())
	require.ErrorContains(t, err, "no public signing key")

	withUnknownType := strings.Replace(string(issuer.EncodeKeySet()), "[", `[{"kty":"future"},`, 1)
	require.NoError(t, os.WriteFile(path, slices.Concat([]byte("\ufeff"), []byte(withUnknownType)), 0o600))
	authenticator, _ := startTokenAuthenticator(t, config)
	_, err = authenticator.CheckToken(t.Context(), issuer.IssueToken("billing", nil))
	require.NoError(t, err)

	config.KeySet = strings.Replace(issuer.URL, "127.0.0.1", "localhost", 1)
	_, err = auth.NewTokenVerifier(config, slog.Default())
	require.ErrorContains(t, err, "must use https")
}
