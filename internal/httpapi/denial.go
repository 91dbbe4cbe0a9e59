package httpapi

import (
	"context"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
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

// checkRight returns nil if principal has right on a topic or, for "", on the cluster, at once or after confirmAccessRules.
// It then adds the right to the request's permit.
func (s *Server) checkRight(ctx context.Context, principal *auth.Principal, right auth.Right, topic string, newDenial func() *apiError) *apiError {
	if !principal.IsAllowed(right, topic) {
		if !s.confirmAccessRules(ctx) {
			return newUnconfirmedDenial(newDenial())
		}
		switch hasRight := principal.IsAllowed(right, topic); {
		case principal.IsRevoked(): // the right may belong to a newer user of this name
			return newError(errUnauthenticated, "user %q was revoked or has a new password", principal.Name)
		case !hasRight:
			return newDenial()
		}
	}
	resourceType, name := controller.GetTopicResource(topic)
	auth.GetPermit(ctx).AddRight(right, resourceType, name)
	return nil
}

func newUnconfirmedDenial(denial *apiError) *apiError {
	failure := newError(errUnavailable, "%s, unless this node has missed a change: no metadata leader has confirmed its users and rights", denial.message)
	failure.isUnconfirmedDenial = true
	return failure
}
