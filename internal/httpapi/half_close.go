package httpapi

import (
	"context"
	"errors"
	"time"

	"pacelog/internal/auth"
)

// net/http cancels a request's context at the end of its input, although a client that has only half-closed its
// connection still reads the response.

// halfClosedLoginTimeout is short, so that an overloaded node still drops the logins of clients that have left.
const halfClosedLoginTimeout = 500 * time.Millisecond

// detachContext returns a context that only timeout ends.
func detachContext(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), timeout)
}

// delayCancellation returns a context that ends delay after parent.
func delayCancellation(parent context.Context, delay time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	stop := context.AfterFunc(parent, func() { time.AfterFunc(delay, cancel) })
	return ctx, func() { stop(); cancel() }
}

func (s *Server) checkPassword(ctx context.Context, name, password string) (*auth.Principal, error) {
	return runLogin(ctx, func(ctx context.Context) (*auth.Principal, error) {
		return s.config.Authenticator.CheckPassword(ctx, name, password)
	})
}

func (s *Server) checkToken(ctx context.Context, token string) (*auth.Principal, error) {
	return runLogin(ctx, func(ctx context.Context) (*auth.Principal, error) {
		return s.config.Authenticator.CheckToken(ctx, token)
	})
}

func runLogin(ctx context.Context, checkLogin func(context.Context) (*auth.Principal, error)) (*auth.Principal, error) {
	principal, err := checkLogin(ctx)
	if !errors.Is(err, context.Canceled) {
		return principal, err
	}
	ctx, cancel := detachContext(ctx, halfClosedLoginTimeout)
	defer cancel()
	return checkLogin(ctx)
}
