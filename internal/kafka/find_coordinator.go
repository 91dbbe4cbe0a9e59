package kafka

import (
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
)

const (
	coordinatorTypeGroup       = 0
	coordinatorTypeTransaction = 1

	// maxCoordinatorWait covers an election, or the creation of the offsets topic, and spares the client a backoff.
	maxCoordinatorWait = 2 * time.Second
)

var errNoCoordinator = refuse(kerr.CoordinatorNotAvailable, "the consumer group's part of the offsets topic has no leader")

func (c *call) handleFindCoordinator(request *kmsg.FindCoordinatorRequest) *kmsg.FindCoordinatorResponse {
	ctx, cancel := context.WithTimeout(c.ctx, maxCoordinatorWait)
	defer cancel()
	keys := request.CoordinatorKeys
	if c.version < 4 {
		keys = []string{request.CoordinatorKey}
	}
	response := &kmsg.FindCoordinatorResponse{}
	for _, key := range removeRepeats(keys, func(key string) string { return key }) {
		result := kmsg.FindCoordinatorResponseCoordinator{Key: key, NodeID: -1, Port: -1}
		if b, err := c.findCoordinator(ctx, request.CoordinatorType, key); err != nil {
			result.ErrorCode, result.ErrorMessage = describeAdminError(err)
		} else {
			address := c.getEndpoint(b)
			result.NodeID, result.Host, result.Port = int32(b.id), address.host, address.port
		}
		response.Coordinators = append(response.Coordinators, result)
		response.ErrorCode, response.ErrorMessage = result.ErrorCode, result.ErrorMessage
		response.NodeID, response.Host, response.Port = result.NodeID, result.Host, result.Port
	}
	return response
}

func (c *call) findCoordinator(ctx context.Context, coordinatorType int8, key string) (broker, error) {
	switch {
	case coordinatorType == coordinatorTypeTransaction:
		return c.findTransactionCoordinator(ctx, key)
	case coordinatorType != coordinatorTypeGroup:
		return broker{}, refuse(kerr.InvalidRequest, "only consumer groups and transactional IDs have coordinators; share groups are not supported")
	}
	if denial := c.checkAccess(auth.Describe, controller.ConsumerGroupResource, key); denial != nil {
		return broker{}, &refusal{getGroupDenialCode(denial), denial.Error()}
	}
	id := c.server.coordinator.FindNode(ctx, key)
	if b, isAlive := c.server.getTopology().findBroker(id); isAlive {
		return b, nil
	}
	return broker{}, errNoCoordinator
}
