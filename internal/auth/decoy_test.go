package auth_test

import (
	"encoding/base64"
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/auth/authtest"
	"pacelog/internal/controller"
)

func TestUnknownUsersHaveTheSaltsOfEveryKindOfClient(t *testing.T) {
	t.Parallel()
	catalog := authtest.NewCatalog(t)
	catalog.Execute(controller.Command{OfferDecoySecret: new("fixed")})
	authenticator, challengePattern := catalog.StartAuthenticator(), regexp.MustCompile(`,s=([^,]+),i=(\d+)$`)
	forms := map[string]bool{}
	for index := range 500 {
		conversation, err := authenticator.StartSASL("SCRAM-SHA-512")
		require.NoError(t, err)
		challenge, _, err := conversation.Step(t.Context(), fmt.Appendf(nil, "n,,n=absent-%d,r=0123456789abcdef", index))
		require.NoError(t, err)
		fields := challengePattern.FindSubmatch(challenge)
		salt, err := base64.StdEncoding.DecodeString(string(fields[1]))
		require.NoError(t, err)
		forms[fmt.Sprintf("%d bytes, text: %v, %s iterations", len(salt), regexp.MustCompile(`^[0-9a-z]+$`).Match(salt), fields[2])] = true
	}
	for _, form := range []string{
		"16 bytes, text: false, 4096 iterations", "25 bytes, text: true, 4096 iterations", "26 bytes, text: true, 8192 iterations",
		"24 bytes, text: false, 4096 iterations", "64 bytes, text: false, 8192 iterations",
	} {
		require.Contains(t, forms, form)
	}
}
