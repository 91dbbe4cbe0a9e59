package server

import (
	"context"
	"errors"

	"pacelog/internal/auth"
	"pacelog/internal/node"
)

// loadTokenVerifier sets s.tokens if the configuration has an issuer.
func (s *server) loadTokenVerifier() (err error) {
	switch config := s.config.Tokens; {
	case config.KeySet == "" && config.Issuer == "" && config.Audience == "":
		return nil
	case s.certificates == nil:
		return errors.New("--oauth-jwks, --oauth-issuer and --oauth-audience need --tls-dir, which turns on authentication")
	}
	s.tokens, err = auth.NewTokenVerifier(s.config.Tokens, s.dependencies.Logger)
	return err
}

// startAuthenticator requires TLS. The authenticator works until ctx ends.
func (s *server) startAuthenticator(ctx context.Context, n *node.Node) *auth.Authenticator {
	authenticator := auth.NewAuthenticator(n.GetCatalog)
	authenticator.UseCertificates(s.certificates)
	if s.tokens != nil {
		authenticator.UseTokens(s.tokens)
		go s.tokens.Run(ctx)
	}
	go authenticator.Run(ctx, n.WatchTopology)
	go authenticator.CreateDecoySecret(ctx, n.Execute)
	return authenticator
}
