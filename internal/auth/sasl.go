package auth

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/xdg-go/scram"

	"pacelog/internal/controller"
)

const (
	scramSHA256 = "SCRAM-SHA-256"
	scramSHA512 = "SCRAM-SHA-512"
	plain       = "PLAIN"
	// OAuthBearer is the only mechanism whose logins expire, and that a connection may therefore repeat.
	OAuthBearer = "OAUTHBEARER"

	maxSASLMessageBytes = 4 << 10
)

// Mechanisms are the SASL mechanisms that take a password.
var Mechanisms = []string{scramSHA256, scramSHA512, plain}

// ListMechanisms returns the SASL mechanisms that StartSASL accepts.
func (a *Authenticator) ListMechanisms() []string {
	if a.tokens == nil {
		return slices.Clone(Mechanisms)
	}
	return append(slices.Clone(Mechanisms), OAuthBearer)
}

// Conversation is the server's side of one SASL login.
type Conversation struct {
	Mechanism string
	// RequiredName, if set, refuses the token of any other user.
	RequiredName string

	authenticator *Authenticator
	scram         *scram.ServerConversation // nil for the other mechanisms
	exchange      scramExchange
	candidate     *Principal // granted once the client has proved the password
	claimedName   string
}

// GetUserName returns the name that the client has claimed if that user exists, and otherwise "". Any other name may
// be a password that was typed in the wrong field.
func (c *Conversation) GetUserName() string {
	if c.authenticator.getCatalog().GetCredentialVersion(c.claimedName) == "" {
		return ""
	}
	return c.claimedName
}

// StartSASL begins a login with one of ListMechanisms.
func (a *Authenticator) StartSASL(mechanism string) (*Conversation, error) {
	if !slices.Contains(a.ListMechanisms(), mechanism) {
		return nil, fmt.Errorf("SASL mechanism %.64q is not one of %s", mechanism, strings.Join(a.ListMechanisms(), ", "))
	}
	conversation := &Conversation{Mechanism: mechanism, authenticator: a}
	if mechanism == plain || mechanism == OAuthBearer {
		return conversation, nil
	}
	hash := scram.SHA256
	if mechanism == scramSHA512 {
		hash = scram.SHA512
	}
	conversation.exchange.newHash = hash
	server, err := hash.NewServer(func(name string) (scram.StoredCredentials, error) {
		return conversation.findCredentials(name, mechanism)
	})
	if err != nil {
		return nil, err
	}
	conversation.scram = server.NewConversation()
	return conversation, nil
}

func (c *Conversation) findCredentials(name, mechanism string) (scram.StoredCredentials, error) {
	c.claimedName = name
	getCredential := func(user *controller.User) controller.Credential {
		if mechanism == scramSHA512 {
			return user.SHA512
		}
		return user.SHA256
	}
	user, principal, err := c.authenticator.findUser(name, func(user *controller.User) bool { return !getCredential(user).IsZero() })
	if err != nil {
		return scram.StoredCredentials{}, err
	}
	credential := getCredential(user)
	c.candidate, c.exchange.credential = principal, credential
	return scram.StoredCredentials{
		KeyFactors: scram.KeyFactors{Salt: string(credential.Salt), Iters: credential.Iterations},
		StoredKey:  credential.StoredKey,
		ServerKey:  credential.ServerKey,
	}, nil
}

// Step answers one message of the client. The principal is not nil once the login has succeeded. An
// error, which is one of CheckPassword's, ends the conversation.
func (c *Conversation) Step(ctx context.Context, message []byte) (reply []byte, principal *Principal, err error) {
	if c.Mechanism == OAuthBearer {
		principal, err = c.checkBearerMessage(ctx, string(message))
		return nil, principal, err
	}
	if len(message) > maxSASLMessageBytes {
		return nil, nil, ErrBadCredentials
	}
	if c.scram == nil {
		fields := strings.Split(string(message), "\x00") // authorization ID, name, password
		if len(fields) != 3 || !isOwnIdentity(fields[0], fields[1]) {
			return nil, nil, ErrBadCredentials
		}
		c.claimedName = fields[1]
		principal, err = c.authenticator.CheckPassword(ctx, fields[1], fields[2])
		return nil, principal, err
	}
	if c.exchange.serverFirst != "" {
		reply, isValid := c.exchange.verifyProof(string(message))
		if !isValid || c.candidate == nil || c.authenticator.getCatalog().GetCredentialVersion(c.candidate.Name) == "" {
			return nil, nil, ErrBadCredentials
		}
		if c.candidate.IsRevoked() { // An import may have stored the same password with another salt.
			return nil, nil, ErrBusy
		}
		return reply, c.candidate, nil
	}
	// The library's errors are dropped because they can quote the message.
	response, err := c.scram.Step(string(message))
	switch {
	case errors.Is(err, ErrBusy):
		return nil, nil, ErrBusy
	case err != nil || !isOwnIdentity(c.scram.AuthzID(), c.scram.Username()):
		return nil, nil, ErrBadCredentials
	}
	c.exchange.clientFirst, c.exchange.serverFirst = string(message), response
	return []byte(response), nil, nil
}

func (c *Conversation) checkBearerMessage(ctx context.Context, message string) (*Principal, error) {
	authorizationID, token := parseBearerMessage(message)
	principal, err := c.authenticator.CheckToken(ctx, token)
	if err != nil {
		return nil, err
	}
	if c.claimedName = principal.Name; !isOwnIdentity(authorizationID, principal.Name) || !isOwnIdentity(c.RequiredName, principal.Name) {
		return nil, newLoginError("the token is for user %q, and the connection is or asks to be another's", principal.Name)
	}
	return principal, nil
}

// isOwnIdentity reports that a client does not ask to act as another user.
func isOwnIdentity(authorizationID, name string) bool {
	return authorizationID == "" || authorizationID == name
}
