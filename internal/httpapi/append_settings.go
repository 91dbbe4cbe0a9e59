package httpapi

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pacelog/internal/auth"
	"pacelog/internal/batch"
	"pacelog/internal/replica"
)

// A change of a topic waits for its groups' logs, but not for the catalog of a node that only forwards appends.

// runWithConfirmedRefusal is runWithCurrentGroupCount, except that a refusal by the local catalog is final only under
// the same condition as a denial.
func (s *Server) runWithConfirmedRefusal(ctx context.Context, o *routedOperation, principal *auth.Principal, run func() *apiError) *apiError {
	refusal := s.runWithCurrentGroupCount(ctx, o, run)
	if refusal == nil || !refusal.dependsOnCatalog {
		return refusal
	}
	isFinal := s.confirmAccessRules(ctx)
	topic, failure := s.findTopic(ctx, o.topic.Name, principal, auth.Produce)
	if topic == o.topic {
		failure = refusal
	} else if failure == nil {
		o.topic = topic
		failure = s.runWithCurrentGroupCount(ctx, o, run)
	}
	if failure == nil {
		return nil
	}
	if failure.dependsOnCatalog && !isFinal {
		failure = newError(errUnavailable, "%s, unless this node has missed a change: no metadata leader has confirmed the topic", failure.message)
	}
	failure.isOutcomeUnknown = failure.isOutcomeUnknown || refusal.isOutcomeUnknown
	return failure
}

// checkForwardedBatch applies this node's settings of the topic. It returns ErrStaleGroupCount, because a sender
// of any version then repeats the append with its next catalog, which yields the refusal or finds a stored attempt.
func (s *Server) checkForwardedBatch(request *groupRequest) error {
	catalog := s.node.GetCatalog()
	placement := catalog.Groups[request.group]
	if placement == nil || catalog.Topics[placement.Topic] == nil {
		return nil
	}
	var err error
	config := s.node.GetGroupConfig(catalog.Topics[placement.Topic], request.group)
	// With the sender's time, nodes with the same config agree despite clock skew and delay.
	switch rules := config.GetRecordRules(func() time.Time { return time.UnixMilli(request.offset) }); {
	case len(request.batch) > config.MaxMessageBytes:
		err = fmt.Errorf("the encoded batch has %d bytes; max.message.bytes is %d", len(request.batch), config.MaxMessageBytes)
	case config.UsesLogAppendTime != request.batch.HasLogAppendTime():
		err = errors.New("the batch's timestamp type differs from message.timestamp.type")
	case rules != batch.Rules{}:
		_, err = rules.Validate(request.batch)
	}
	if err != nil {
		return &remoteError{"the leader's settings differ from this node's: " + err.Error(), replica.ErrStaleGroupCount}
	}
	return nil
}
