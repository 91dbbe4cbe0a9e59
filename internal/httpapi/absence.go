package httpapi

import (
	"context"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// A client takes 404 for final, so the local catalog, which may be old, is not enough evidence for it.

// catalogCheckTimeout applies only if the node's loop does not answer; ConfirmTopics has a shorter timeout.
const catalogCheckTimeout = 3 * time.Second

// findConfirmedTopic returns nil without an error if the topic is absent from a catalog that the metadata leader has
// confirmed, or that cannot change because there is no such leader.
func (s *Server) findConfirmedTopic(name string) (*controller.Topic, *apiError) {
	isConfirmed := false
	if s.node.IsCatalogCurrent() {
		ctx, cancel := context.WithTimeout(context.Background(), catalogCheckTimeout)
		defer cancel()
		result, err := node.Await(ctx, func(done func(node.TopicConfirmation)) { s.node.ConfirmTopics(nil, false, done) })
		isLeaderless := s.node.GetGroupView(ids.MetadataGroup).Leader == ids.NoNode
		isConfirmed = result.IsCatalogConfirmed || err == nil && isLeaderless && !result.IsCatalogBehind
	}
	if isConfirmed {
		return s.node.GetCatalog().Topics[name], nil
	}
	return nil, newError(errUnavailable, "this node has not loaded the current topics yet")
}

// checkPartitionAbsent returns a retriable error unless the current topic of that name, if any, lacks the partition.
func (s *Server) checkPartitionAbsent(name string, index int64) *apiError {
	topic, failure := s.findConfirmedTopic(name)
	if topic != nil && index < int64(len(topic.Groups)) {
		return newError(errUnavailable, "topic %q has just grown, or been deleted and created again; retry", name)
	}
	return failure
}
