package auth_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/auth/authtest"
)

func TestRotationOfAKeyWithoutAnIDRefusesNoNewToken(t *testing.T) {
	t.Parallel()
	issuer := authtest.StartIssuer(t)
	issuer.ReplaceKeyWithID("")
	authenticator, _ := startTokenAuthenticator(t, issuer.GetConfig())
	for range 2 {
		_, err := authenticator.CheckToken(t.Context(), issuer.IssueToken("billing", nil))
		require.NoError(t, err)
		issuer.ReplaceKeyWithID("")
	}
}
