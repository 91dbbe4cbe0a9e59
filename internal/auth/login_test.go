package auth_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"pacelog/internal/auth"
	"pacelog/internal/auth/authtest"
	"pacelog/internal/controller"
)

func newMechanisms(authorizationID, name, password string) []sasl.Mechanism {
	credentials := scram.Auth{Zid: authorizationID, User: name, Pass: password}
	return []sasl.Mechanism{
		credentials.AsSha256Mechanism(), credentials.AsSha512Mechanism(),
		plain.Auth{Zid: authorizationID, User: name, Pass: password}.AsMechanism(),
	}
}

// logIn runs franz-go's client against a conversation, and calls betweenSteps before the client's proof.
func logIn(t *testing.T, authenticator *auth.Authenticator, mechanism sasl.Mechanism, betweenSteps func()) (*auth.Principal, error) {
	conversation, err := authenticator.StartSASL(mechanism.Name())
	require.NoError(t, err)
	session, message, err := mechanism.Authenticate(t.Context(), "")
	require.NoError(t, err)
	for {
		reply, principal, err := conversation.Step(t.Context(), message)
		if err != nil {
			return nil, err
		}
		var isDone bool
		isDone, message, err = session.Challenge(reply)
		require.NoError(t, err)
		if principal != nil {
			require.True(t, isDone)
			return principal, nil
		}
		betweenSteps()
	}
}

func TestSASLAcceptsOnlyTheUsersPassword(t *testing.T) {
	catalog := authtest.NewCatalog(t)
	catalog.PutUser("truck-1", "correct horse, =")
	catalog.PutUser("operator", "other")
	authenticator := catalog.StartAuthenticator()
	for _, mechanism := range newMechanisms("", "truck-1", "correct horse, =") {
		principal, err := logIn(t, authenticator, mechanism, func() {})
		require.NoError(t, err, mechanism.Name())
		require.Equal(t, "truck-1", fmt.Sprintf("%+v", principal))
		require.Equal(t, uint64(0x8d4c2f8373d80af), principal.Owner, "the owner is stored in producer tables")
	}
	for _, login := range [][3]string{{"", "truck-1", "wrong"}, {"", "nobody", "other"}, {"operator", "truck-1", "correct horse, ="}} {
		for _, mechanism := range newMechanisms(login[0], login[1], login[2]) {
			_, err := logIn(t, authenticator, mechanism, func() {})
			require.Equal(t, auth.ErrBadCredentials, err, "%s %v", mechanism.Name(), login)
		}
	}
	_, err := authenticator.StartSASL("GSSAPI")
	require.ErrorContains(t, err, "SCRAM-SHA-256, SCRAM-SHA-512, PLAIN")
}

func TestUnknownUserGetsAStableChallenge(t *testing.T) {
	authenticator := authtest.NewCatalog(t).StartAuthenticator()
	getSalt := func(name string) string {
		conversation, err := authenticator.StartSASL("SCRAM-SHA-256")
		require.NoError(t, err)
		reply, _, err := conversation.Step(t.Context(), []byte("n,,n="+name+",r=nonce"))
		require.NoError(t, err)
		return strings.Split(string(reply), ",")[1]
	}
	firstSalt := getSalt("nobody")
	require.Equal(t, firstSalt, getSalt("nobody"))
	require.NotEqual(t, firstSalt, getSalt("somebody"))
}

func TestRevocationDuringSCRAMFailsTheLogin(t *testing.T) {
	catalog := authtest.NewCatalog(t)
	catalog.PutUser("truck-1", "secret")
	_, err := logIn(t, catalog.StartAuthenticator(), newMechanisms("", "truck-1", "secret")[0], func() {
		catalog.Execute(controller.Command{DeleteUser: &controller.DeleteUser{Name: "truck-1"}})
	})
	require.Equal(t, auth.ErrBadCredentials, err)
}

func TestLoginBeforeTheCatalogLoadsIsRetriable(t *testing.T) {
	authenticator := auth.NewAuthenticator(controller.NewCatalog)
	for _, mechanism := range newMechanisms("", "truck-1", "secret") {
		_, err := logIn(t, authenticator, mechanism, func() {})
		require.Equal(t, auth.ErrBusy, err, mechanism.Name())
	}
}

func TestRotationInvalidatesTheCacheAndNotifiesOnlyThatUser(t *testing.T) {
	catalog := authtest.NewCatalog(t)
	authenticator := catalog.StartAuthenticator()
	revokedNames := make(chan string, 3)
	principals := map[string]*auth.Principal{}
	for _, name := range []string{"truck-1", "truck-2"} {
		catalog.PutUser(name, "old")
		principal, err := authenticator.CheckPassword(t.Context(), name, "old")
		require.NoError(t, err)
		principals[name] = principal
		authenticator.WatchRevocation(principal, func() { revokedNames <- name })
	}
	authenticator.WatchRevocation(principals["truck-1"], func() { revokedNames <- "stopped watch" })()
	_, err := authenticator.CheckPassword(t.Context(), "truck-1", "wrong")
	require.Equal(t, auth.ErrBadCredentials, err, "a cached user still needs the password")

	catalog.PutUser("truck-1", "new")
	require.Equal(t, "truck-1", <-revokedNames)
	_, err = authenticator.CheckPassword(t.Context(), "truck-1", "old")
	require.Equal(t, auth.ErrBadCredentials, err)
	_, err = authenticator.CheckPassword(t.Context(), "truck-1", "new")
	require.NoError(t, err)

	authenticator.WatchRevocation(principals["truck-1"], func() { revokedNames <- "late watch" })
	require.Equal(t, "late watch", <-revokedNames)
	require.Empty(t, revokedNames)
}

func TestRightsFollowTheCatalog(t *testing.T) {
	catalog := authtest.NewCatalog(t)
	catalog.PutUser("truck-1", "secret")
	principal, err := catalog.StartAuthenticator().CheckPassword(t.Context(), "truck-1", "secret")
	require.NoError(t, err)
	require.False(t, principal.IsAllowedAny(auth.Produce))
	require.False(t, principal.CanDescribe("telemetry"))

	catalog.AddACL("truck-*", auth.Produce, "tele")
	require.True(t, principal.IsAllowed(auth.Produce, "telemetry"))
	require.True(t, principal.CanDescribe("telemetry"))
	require.False(t, principal.IsAllowed(auth.Consume, "telemetry"))
	require.False(t, principal.IsAllowed(auth.Produce, "billing"))

	catalog.AddACL("truck-1", auth.Admin, "tele")
	require.False(t, principal.IsOperator())
	catalog.AddACL("truck-1", auth.Admin, "")
	require.True(t, principal.IsOperator())
}

func FuzzConversation(f *testing.F) {
	catalog := authtest.NewCatalog(f)
	catalog.PutUser("truck-1", rand.Text())
	authenticator := catalog.StartAuthenticator()
	f.Add(uint8(0), []byte("n,,n=truck-1,r=nonce"), []byte("c=biws,r=nonce,p=AAAA"))
	f.Add(uint8(2), []byte("\x00truck-1\x00"), []byte("truck-1\x00truck-1\x00guess"))
	f.Fuzz(func(t *testing.T, mechanismIndex uint8, first, second []byte) {
		conversation, err := authenticator.StartSASL(auth.Mechanisms[int(mechanismIndex)%len(auth.Mechanisms)])
		require.NoError(t, err)
		for _, message := range [][]byte{first, second} {
			_, principal, _ := conversation.Step(context.Background(), message)
			require.Nil(t, principal)
		}
	})
}

func BenchmarkCheckCachedPassword(b *testing.B) {
	catalog := authtest.NewCatalog(b)
	catalog.PutUser("truck-1", "secret")
	authenticator := catalog.StartAuthenticator()
	for b.Loop() {
		if _, err := authenticator.CheckPassword(b.Context(), "truck-1", "secret"); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkCheckWrongPassword(b *testing.B) {
	authenticator := authtest.NewCatalog(b).StartAuthenticator()
	for b.Loop() {
		if _, err := authenticator.CheckPassword(b.Context(), "truck-1", "secret"); err == nil {
			b.Fatal("an unknown user logged in")
		}
	}
}

func TestSCRAMProofIsValidInItsOwnConversationOnly(t *testing.T) {
	catalog := authtest.NewCatalog(t)
	catalog.PutUser("truck-1", "secret")
	authenticator, mechanism := catalog.StartAuthenticator(), newMechanisms("", "truck-1", "secret")[0]
	session, clientFirst, err := mechanism.Authenticate(t.Context(), "")
	require.NoError(t, err)
	start := func() (*auth.Conversation, []byte) {
		conversation, err := authenticator.StartSASL(mechanism.Name())
		require.NoError(t, err)
		serverFirst, _, err := conversation.Step(t.Context(), clientFirst)
		require.NoError(t, err)
		return conversation, serverFirst
	}
	original, serverFirst := start()
	_, clientFinal, err := session.Challenge(serverFirst)
	require.NoError(t, err)
	for _, message := range [][]byte{clientFinal, nil, []byte("c=biws,r=,p=")} {
		other, _ := start()
		_, _, err = other.Step(t.Context(), message)
		require.Equal(t, auth.ErrBadCredentials, err)
	}
	for _, expected := range []error{nil, auth.ErrBadCredentials} {
		_, _, err = original.Step(t.Context(), clientFinal)
		require.Equal(t, expected, err)
	}
}

func TestReplacedCredentialsDuringSCRAMAreRetriable(t *testing.T) {
	catalog := authtest.NewCatalog(t)
	catalog.PutUser("truck-1", "secret")
	_, err := logIn(t, catalog.StartAuthenticator(), newMechanisms("", "truck-1", "secret")[0], func() {
		catalog.PutUser("truck-1", "secret")
	})
	require.Equal(t, auth.ErrBusy, err)
}
