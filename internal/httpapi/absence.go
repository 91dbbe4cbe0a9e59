package httpapi

import (
	"context"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/node"
	"pacelog/internal/version"
)

// A client takes 404 for final, so the local catalog, which may be old, is not enough evidence for it.

// catalogCheckTimeout applies only if the node's loop does not answer; ConfirmTopics has a shorter timeout.
const catalogCheckTimeout = 3 * time.Second

// findConfirmedTopic returns nil without an error if the topic is absent from a catalog that the metadata leader has
// confirmed, and no group of a deleted one can acknowledge an append.
func (s *Server) findConfirmedTopic(name string) (*controller.Topic, *apiError) {
	if !s.node.GetCatalogStatus().IsCurrent {
		return nil, newError(errUnavailable, "this node has not loaded the current topics yet")
	}
	catalog, err := node.GetConfirmedCatalog(context.Background(), s.node)
	if err != nil {
		return nil, newError(errUnavailable, "this node may not have loaded the current topics yet: %v", err)
	}
	if refusal := catalog.CheckNameIsFree(name); refusal != nil {
		return nil, newError(errUnavailable, "%v", refusal)
	}
	return catalog.Topics[name], nil
}

// confirmTopic returns the topic that has the name of known now, with all its groups. Either the metadata group or one
// of the topic's groups must have a leader, unless all missing nodes have stopped.
func (s *Server) confirmTopic(ctx context.Context, known *controller.Topic) (*controller.Topic, *apiError) {
	if !node.MayTopicBeOutdated(s.node, known) {
		return known, nil
	}
	ctx, cancel := detachContext(ctx, catalogCheckTimeout)
	defer cancel()
	result, _ := node.Await(ctx, func(done func(node.TopicConfirmation)) { // the result of an error confirms nothing
		s.node.ConfirmTopics([]*controller.Topic{known}, false, done)
	})
	topic, failure := s.findCatalogTopic(known.Name)
	if failure == nil && !result.IsConfirmed(topic) && node.MayTopicBeOutdated(s.node, known) {
		return nil, newError(errUnavailable, "no leader has confirmed this node's description of topic %q", known.Name)
	}
	return topic, failure
}

// confirmPartitionCount is confirmTopic for an answer that depends on the topic having no further partition. A new partition
// takes appends before the earlier ones know of it, so only the metadata leader can confirm that.
func (s *Server) confirmPartitionCount(ctx context.Context, known *controller.Topic) (*controller.Topic, *apiError) {
	ctx, cancel := detachContext(ctx, catalogCheckTimeout)
	defer cancel()
	if _, err := node.GetConfirmedCatalog(ctx, s.node); err != nil {
		return nil, newError(errUnavailable, "no metadata leader has confirmed the partition count of topic %q; retry, or give the partition", known.Name)
	}
	return s.findCatalogTopic(known.Name)
}

// requireClusterVersion refuses feature for good only if a confirmed catalog is below required.
func (s *Server) requireClusterVersion(ctx context.Context, required version.Cluster, feature string) *apiError {
	switch isFinalized, err := node.HasClusterVersion(ctx, s.node, required); {
	case err != nil:
		return newError(errUnavailable, "%s needs cluster version %d, and %v", feature, required, err)
	case !isFinalized:
		return newError(errInvalid, "%s needs cluster version %d; run 'pacelog cluster finalize-upgrade'", feature, required)
	}
	return nil
}

// checkPartitionAbsent returns a retriable error unless the current topic of that name, if any, lacks the partition.
func (s *Server) checkPartitionAbsent(name string, index int64) *apiError {
	topic, failure := s.findConfirmedTopic(name)
	if topic != nil && index < int64(len(topic.Groups)) {
		return newError(errUnavailable, "topic %q has just grown, or been deleted and created again; retry", name)
	}
	return failure
}
