package admin

import (
	"context"
	"maps"
	"slices"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/transport"
)

type tokenKeysRequest struct {
	// HasChanged says that the sender has loaded a different set.
	HasChanged bool `json:"has_changed,omitempty"`
}

// tokenKeysMethod is refused by release 0.5.0.
var tokenKeysMethod = method[tokenKeysRequest, auth.SharedKeys]{"admin.token-keys", transport.Bulk, statusTimeout}

func (s *Service) getLocalTokenKeys(_ context.Context, request tokenKeysRequest) (*auth.SharedKeys, error) {
	if tokens := s.tokens.Load(); tokens != nil {
		if request.HasChanged {
			tokens.NotePeerChange()
		}
		return tokens.ShareKeys(), nil
	}
	return nil, newError(api.CodeUnavailable, "this node has no --oauth-jwks")
}

// ListPeerTokenKeys returns the token issuer's keys as the reachable nodes have them. An element may be nil.
func (s *Service) ListPeerTokenKeys(ctx context.Context, hasChanged bool) []*auth.SharedKeys {
	return slices.Collect(maps.Values(tokenKeysMethod.callAll(ctx, s, s.node.GetCatalog().GetNodeIDs(), tokenKeysRequest{hasChanged})))
}
