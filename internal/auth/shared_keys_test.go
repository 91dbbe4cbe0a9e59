package auth_test

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"pacelog/internal/auth"
	"pacelog/internal/auth/authtest"
)

func startVerifier(t *testing.T, config auth.TokenConfig) (*auth.TokenVerifier, *auth.Authenticator) {
	verifier, err := auth.NewTokenVerifier(config, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	catalog := authtest.NewCatalog(t)
	catalog.Execute(registerBilling)
	authenticator := auth.NewAuthenticator(catalog.GetCatalog)
	authenticator.UseTokens(verifier)
	return verifier, authenticator
}

func TestNodeWithoutKeysTakesTheNewestOfItsPeers(t *testing.T) {
	t.Parallel()
	issuer := authtest.StartIssuer(t)
	shareKeys := func(source string, age time.Duration) (shared *auth.SharedKeys, token string) {
		var set jose.JSONWebKeySet
		issuer.ReplaceKey()
		require.NoError(t, json.Unmarshal(issuer.EncodeKeySet(), &set))
		return &auth.SharedKeys{Source: source, Keys: set.Keys, Age: age}, issuer.IssueToken("billing", nil)
	}
	config := issuer.GetConfig()
	outdated, withdrawnToken := shareKeys(config.KeySet, time.Hour)
	newest, token := shareKeys(config.KeySet, time.Minute)
	foreign, foreignToken := shareKeys("https://other.test/keys", 0)
	issuer.Close()
	verifier, authenticator := startVerifier(t, config)
	ctx, cancel := context.WithCancel(t.Context())
	verifier.FollowPeers(ctx, func(context.Context, bool) []*auth.SharedKeys {
		cancel()
		return []*auth.SharedKeys{outdated, nil, newest, outdated, foreign}
	})
	_, err := authenticator.CheckToken(t.Context(), token)
	require.NoError(t, err)
	require.GreaterOrEqual(t, verifier.ShareKeys().Age, time.Minute)
	for _, refused := range []string{withdrawnToken, foreignToken} {
		_, err = authenticator.CheckToken(t.Context(), refused)
		require.ErrorIs(t, err, auth.ErrBusy)
	}
}

func TestTokenIsNotRefusedByALoadThatBeganBeforeIt(t *testing.T) {
	t.Parallel()
	issuer, started, mayAnswer := authtest.StartIssuer(t), make(chan struct{}), make(chan struct{})
	reportStart := sync.OnceFunc(func() { close(started) })
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		keys := issuer.EncodeKeySet()
		reportStart()
		<-mayAnswer
		_, _ = w.Write(keys)
	}))
	t.Cleanup(slow.Close)
	config := issuer.GetConfig()
	config.KeySet = slow.URL
	verifier, authenticator := startVerifier(t, config)
	go verifier.Run(t.Context())
	<-started
	issuer.ReplaceKey()
	token := issuer.IssueToken("billing", nil)
	time.AfterFunc(200*time.Millisecond, func() { close(mayAnswer) }) // a token that arrives later passes as well
	_, err := authenticator.CheckToken(t.Context(), token)
	require.NoError(t, err)
}

func TestWithdrawalThatOneNodeLoadsReachesItsPeer(t *testing.T) {
	t.Parallel()
	issuer := authtest.StartIssuer(t)
	first, firstAuthenticator := startVerifier(t, issuer.GetConfig())
	second, secondAuthenticator := startVerifier(t, issuer.GetConfig())
	withdrawn := issuer.IssueToken("billing", nil)
	_, err := firstAuthenticator.CheckToken(t.Context(), withdrawn)
	require.NoError(t, err)
	principal, err := secondAuthenticator.CheckToken(t.Context(), withdrawn)
	require.NoError(t, err)
	for own, peer := range map[*auth.TokenVerifier]*auth.TokenVerifier{first: second, second: first} {
		go own.FollowPeers(t.Context(), func(_ context.Context, hasChanged bool) []*auth.SharedKeys {
			if hasChanged {
				peer.NotePeerChange()
			}
			return []*auth.SharedKeys{peer.ShareKeys()}
		})
	}
	issuer.ReplaceKey()
	_, err = firstAuthenticator.CheckToken(t.Context(), issuer.IssueToken("billing", nil))
	require.NoError(t, err)
	require.Eventually(t, principal.IsRevoked, 30*time.Second, time.Millisecond)
}
