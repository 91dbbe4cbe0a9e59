package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"pacelog/internal/controller"
)

// importPageSize keeps each entry of an import near 200 KB: the metadata leader sends it to every node.
const importPageSize = 500

// Login is a user name with its password. The client derives the credentials: no password is sent.
type Login struct {
	Name     string `json:"name"`
	Password string `json:"password"`
}

// PutUsersRequest stores credentials atomically.
type PutUsersRequest = controller.PutUsers

// Users lists user names in ascending order.
type Users struct {
	Users         []string `json:"users"`
	IsUnconfirmed bool     `json:"is_unconfirmed,omitempty"` // as in Topics
}

// ACL grants a right on topics or consumer groups.
type ACL = controller.ACL

// ACLs lists ACLs by user.
type ACLs struct {
	ACLs          []ACL `json:"acls"`
	IsUnconfirmed bool  `json:"is_unconfirmed,omitempty"` // as in Topics
}

// CreateUser adds a user, who has no right until an ACL grants one.
func (c *Client) CreateUser(ctx context.Context, login Login) error {
	return c.putUsers(ctx, []Login{login}, controller.PutCreate)
}

// RotateUser replaces an existing user's password.
func (c *Client) RotateUser(ctx context.Context, login Login) error {
	return c.putUsers(ctx, []Login{login}, controller.PutRotate)
}

// ImportUsers creates users or replaces their passwords. It validates all logins before it stores any,
// and is safe to repeat after a failure. It calls onProgress, if not nil, after each stored page.
func (c *Client) ImportUsers(ctx context.Context, logins []Login, onProgress func(storedCount int)) error {
	names := make(map[string]bool, len(logins))
	for _, login := range logins {
		if err := controller.ValidateLogin(login.Name, login.Password); err != nil {
			return err
		}
		if names[login.Name] {
			return fmt.Errorf("user %q is listed twice", login.Name)
		}
		names[login.Name] = true
	}
	// The page with c.user invalidates c.password, so it must be the last.
	if index := slices.IndexFunc(logins, func(login Login) bool { return login.Name == c.user }); index >= 0 {
		logins = slices.Concat(logins[:index], logins[index+1:], logins[index:index+1])
	}
	storedCount := 0
	var unconfirmed error
	for page := range slices.Chunk(logins, importPageSize) {
		err := c.putUsers(ctx, page, controller.PutUpsert)
		if failure, isFailure := errors.AsType[*Error](err); isFailure && failure.Code == CodeOutcomeUnknown {
			// One unreachable node must not leave the later pages with their previous passwords.
			unconfirmed = cmp.Or(unconfirmed, fmt.Errorf("sent all %d users, but the outcome is unknown for some: %w", len(logins), err))
		} else if err != nil {
			return fmt.Errorf("import stopped after %d of %d users: %w", storedCount, len(logins), err)
		}
		storedCount += len(page)
		if onProgress != nil {
			onProgress(storedCount)
		}
	}
	return unconfirmed
}

func (c *Client) putUsers(ctx context.Context, logins []Login, mode controller.PutMode) error {
	users := make([]controller.User, len(logins))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i, login := range logins {
		workers.Go(func() (err error) {
			salt := make([]byte, controller.SaltBytes)
			_, _ = rand.Read(salt) // documented never to fail
			users[i], err = controller.NewUser(login.Name, login.Password, salt)
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return send(ctx, c, http.MethodPost, "/users", PutUsersRequest{Users: users, Mode: mode})
}

// RegisterUsers creates users without a password. It changes no existing user, so it is safe to repeat.
func (c *Client) RegisterUsers(ctx context.Context, names []string) error {
	request := PutUsersRequest{Mode: controller.PutRegister}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		request.Users = append(request.Users, controller.User{Name: name})
	}
	return send(ctx, c, http.MethodPost, "/users", request)
}

// ListUsers returns all user names.
func (c *Client) ListUsers(ctx context.Context) (*Users, error) {
	return call[Users](ctx, c, http.MethodGet, "/users", nil)
}

// RevokeUser deletes a user and the ACLs that name exactly that user, and closes the user's connections.
func (c *Client) RevokeUser(ctx context.Context, name string) error {
	if err := controller.ValidateUserName(name); err != nil {
		return err
	}
	return send(ctx, c, http.MethodDelete, "/users/"+url.PathEscape(name), nil)
}

// RevokeAll deletes every user and ACL, and revokes the admin certificates before the client's. It is idempotent.
func (c *Client) RevokeAll(ctx context.Context) error {
	return send(ctx, c, http.MethodPost, "/users/revoke-all", nil)
}

// CredentialPolicy decides on the credentials of a recovered or restored catalog, which may lack any later revocation.
type CredentialPolicy string

// The policies.
const (
	KeepCredentials  CredentialPolicy = "keep"
	ResetCredentials CredentialPolicy = "reset" // as by RevokeAll

	// CredentialPolicyHelp describes the policies in a message.
	CredentialPolicyHelp = "keep (a revoked user, password, ACL or admin certificate may be valid again) " +
		"or reset (delete all users and ACLs, and revoke the admin certificates before yours)"
)

// AddACL grants a right. It is idempotent.
func (c *Client) AddACL(ctx context.Context, acl ACL) error {
	return send(ctx, c, http.MethodPost, "/acls", acl)
}

// ListACLs returns all ACLs.
func (c *Client) ListACLs(ctx context.Context) (*ACLs, error) {
	return call[ACLs](ctx, c, http.MethodGet, "/acls", nil)
}

// RemoveACL removes the ACL that equals acl.
func (c *Client) RemoveACL(ctx context.Context, acl ACL) error {
	return send(ctx, c, http.MethodPost, "/acls/remove", acl)
}
