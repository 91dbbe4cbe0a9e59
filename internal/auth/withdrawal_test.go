package auth_test

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/auth"
	"pacelog/internal/auth/authtest"
	"pacelog/internal/controller"
)

var registerBilling = controller.Command{PutUsers: &controller.PutUsers{Mode: controller.PutRegister, Users: []controller.User{{Name: "billing"}}}}

func TestCachedLoginGetsTheOwnerOfARecreatedUser(t *testing.T) {
	t.Parallel()
	issuer := authtest.StartIssuer(t)
	authenticator, catalog := startTokenAuthenticator(t, issuer.GetConfig())
	token := issuer.IssueToken("billing", nil)
	user, err := controller.NewUser("billing", "secret", make([]byte, controller.SaltBytes))
	require.NoError(t, err)
	for range 2 {
		catalog.Execute(controller.Command{DeleteUser: &controller.DeleteUser{Name: "billing"}})
		catalog.Execute(controller.Command{PutUsers: &controller.PutUsers{Mode: controller.PutCreate, Users: []controller.User{user}}})
		byToken, err := authenticator.CheckToken(t.Context(), token)
		require.NoError(t, err)
		byPassword, err := authenticator.CheckPassword(t.Context(), "billing", "secret")
		require.NoError(t, err)
		require.Equal(t, catalog.GetCatalog().GetNameOwner("billing"), byToken.NameOwner)
		require.Equal(t, byToken.NameOwner, byPassword.NameOwner)
	}
}

func TestWithdrawnKeyEndsItsLoginsEvenIfNoKeyRemains(t *testing.T) {
	t.Parallel()
	issuer := authtest.StartIssuer(t)
	token, original := issuer.IssueToken("billing", map[string]any{"iat": nil}), string(issuer.EncodeKeySet())
	issuer.ReplaceKey()
	for content, shouldEnd := range map[string]bool{
		original: false, `{"error": "maintenance"}`: false, `{"keys": []}`: true, string(issuer.EncodeKeySet()): true,
	} {
		synctest.Test(t, func(t *testing.T) { // the virtual clock starts long before the token expires
			config := issuer.GetConfig()
			config.KeySet = filepath.Join(t.TempDir(), "keys.json")
			require.NoError(t, os.WriteFile(config.KeySet, []byte(original), 0o600))
			verifier, err := auth.NewTokenVerifier(config, slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			catalog := authtest.NewCatalog(t)
			catalog.Execute(registerBilling)
			authenticator := catalog.StartAuthenticator()
			authenticator.UseTokens(verifier)
			go verifier.Run(t.Context())
			synctest.Wait()
			principal, err := authenticator.CheckToken(t.Context(), token)
			require.NoError(t, err)
			closed := make(chan struct{}, 1)
			authenticator.WatchRevocation(principal, func() { closed <- struct{}{} })

			require.NoError(t, os.WriteFile(config.KeySet, []byte(content), 0o600))
			time.Sleep(6 * time.Minute)
			_, err = authenticator.CheckToken(t.Context(), token)
			require.Equal(t, shouldEnd, err != nil, content)
			require.Equal(t, shouldEnd, principal.IsRevoked(), content)
			require.Equal(t, shouldEnd, len(closed) == 1, content)
		})
	}
}

func TestRemovedAuthorityEndsTheLoginOfAnOpenConnection(t *testing.T) {
	t.Parallel()
	checkAuthorityRemoval(t, authtest.NewClientAuthority(t).Install)
}

func TestEmptiedAuthorityFileEndsTheLoginOfAnOpenConnection(t *testing.T) {
	t.Parallel()
	checkAuthorityRemoval(t, func(directory string) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "client-ca.crt"), []byte("# none\r\n\r\n"), 0o600))
	})
}

func checkAuthorityRemoval(t *testing.T, removeAuthority func(nodeDirectory string)) {
	directory := createCertificates(t)
	authority, nodeDirectory := authtest.NewClientAuthority(t), auth.GetNodeDirectory(directory, 1)
	authority.Install(nodeDirectory)
	certificates, catalog := loadNode(t, directory, 1), authtest.NewCatalog(t)
	catalog.Execute(registerBilling)
	authenticator := catalog.StartAuthenticator()
	authenticator.UseCertificates(certificates)
	config := loadClient(t, directory, "one.test")
	config.Certificates = []tls.Certificate{authority.IssueCertificate("billing")}
	state, _, err := runHandshake(t, certificates.GetServerConfig(), config)
	require.NoError(t, err)
	principal, err := authenticator.CheckCertificate(&state)
	require.NoError(t, err)
	closed := make(chan struct{})
	authenticator.WatchRevocation(principal, func() { close(closed) })

	removeAuthority(nodeDirectory)
	select {
	case <-closed:
	case <-time.After(time.Minute):
		require.Fail(t, "the watch was not notified")
	}
	require.True(t, principal.IsRevoked())
}

func TestAdminCertificateEndsWithItsValidity(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		certificate := authtest.NewClientAuthority(t).IssueCertificate("admin", "pacelog-admin").Leaf
		state := &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{certificate}}}
		authenticator := auth.NewAuthenticator(authtest.NewCatalog(t).GetCatalog)
		principal, err := authenticator.CheckCertificate(state)
		require.NoError(t, err)
		require.False(t, principal.IsRevoked())
		time.Sleep(time.Until(certificate.NotAfter))
		require.True(t, principal.IsRevoked())
		_, err = authenticator.CheckCertificate(state)
		require.ErrorContains(t, err, "expired")
	})
}
