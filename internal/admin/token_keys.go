package admin

import (
	"context"
	"maps"
	"slices"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/transport"
)

// tokenKeysMethod is refused by release 0.5.0.
var tokenKeysMethod = method[api.Empty, auth.SharedKeys]{"admin.token-keys", transport.Bulk, statusTimeout}

func (s *Service) getLocalTokenKeys(context.Context, api.Empty) (*auth.SharedKeys, error) {
	if tokens := s.tokens.Load(); tokens != nil {
		return tokens.ShareKeys(), nil
	}
	return nil, newError(api.CodeUnavailable, "this node has no --oauth-jwks")
}

// ListPeerTokenKeys returns the token issuer's keys as the reachable nodes have them. An element may be nil.
func (s *Service) ListPeerTokenKeys(ctx context.Context) []*auth.SharedKeys {
	return slices.Collect(maps.Values(tokenKeysMethod.callAll(ctx, s, s.node.GetCatalog().GetNodeIDs(), api.Empty{})))
}
