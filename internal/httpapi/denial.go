package httpapi

import (
	"context"

	"pacelog/internal/auth"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// A client takes 401 and 403 for final, and a change of users or rights does not wait for an unreachable node.

// confirmAccessRules waits for the changes that have committed, but for no election. It reports whether a denial by
// the catalog is final afterwards: the metadata leader has confirmed it, or every missing node has stopped.
func (s *Server) confirmAccessRules(ctx context.Context) bool {
	ctx, cancel := detachContext(ctx, catalogCheckTimeout)
	defer cancel()
	isUrgent := s.node.GetGroupView(ids.MetadataGroup).Leader == ids.NoNode // an urgent check without topics ends at once
	result, err := node.Await(ctx, func(done func(node.TopicConfirmation)) { s.node.ConfirmTopics(nil, isUrgent, done) })
	return result.IsCatalogConfirmed ||
		err == nil && !result.IsCatalogBehind && !s.node.GetCatalogStatus().MayHaveMissedChanges && !node.HasSilentNode(s.node)
}

// checkRight returns nil if isAllowed holds in the local catalog, at once or after confirmAccessRules.
func (s *Server) checkRight(ctx context.Context, principal *auth.Principal, isAllowed func() bool, newDenial func() *apiError) *apiError {
	if isAllowed() {
		return nil
	}
	if !s.confirmAccessRules(ctx) {
		return newUnconfirmedDenial(newDenial())
	}
	switch hasRight := isAllowed(); {
	case principal.IsRevoked(): // the right may belong to a newer user of this name
		return newError(errUnauthenticated, "user %q was revoked or has a new password", principal.Name)
	case hasRight:
		return nil
	}
	return newDenial()
}

// recheckRight follows a wait for records or for a request's body, during which a revocation may have succeeded.
func recheckRight(principal *auth.Principal, right auth.Right, topic string) *apiError {
	if principal.IsRevoked() || !principal.IsAllowed(right, topic) {
		return newError(errForbidden, "user %q lost the %s right on topic %q", principal.Name, right, topic)
	}
	return nil
}

func newUnconfirmedDenial(denial *apiError) *apiError {
	failure := newError(errUnavailable, "%s, unless this node has missed a change: no metadata leader has confirmed its users and rights", denial.message)
	failure.isUnconfirmedDenial = true
	return failure
}
