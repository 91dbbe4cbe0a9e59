package kafka

import (
	"context"
	"fmt"
	"math"
	"net"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

var (
	errCatalogLoading    = refuse(kerr.NotLeaderForPartition, "this node is still loading the list of topics")
	errInternalTopic     = refuse(kerr.InvalidTopicException, "the topic is internal, and written by the server only")
	errRightsUnconfirmed = fmt.Errorf("the user lacks the right in this node's catalog, which may be outdated: %w", node.ErrUnavailable)
)

// resetIfDenialMayBeOutdated precedes a denial, which clients take for final. A metadata leader behind a partition may
// have added the user or the right, so the client must ask another node. A connection with acks=0 is exempt: a reset would
// discard its input uncounted.
func (c *connection) resetIfDenialMayBeOutdated() {
	if !c.socket.expectsNoResponse.Load() && c.server.node.GetCatalogStatus().MayHaveMissedChanges {
		c.abortWithReset(closeIsolated)
	}
}

// denyRequest returns denial, or the retriable errRightsUnconfirmed if the right may have been granted. Only a user
// without any right is also reset, because the permitted requests of another would fail with each reset.
func (c *connection) denyRequest(denial error) error {
	c.auditDenial(denial)
	if !c.server.node.GetCatalogStatus().MayHaveMissedChanges {
		return denial
	}
	if !c.principal.IsAllowedAny(auth.Produce) && !c.principal.IsAllowedAny(auth.Consume) {
		c.resetIfDenialMayBeOutdated()
	}
	return errRightsUnconfirmed
}

var denialErrors = map[controller.ResourceType]*kerr.Error{
	controller.TopicResource: kerr.TopicAuthorizationFailed, controller.ConsumerGroupResource: kerr.GroupAuthorizationFailed,
	controller.TransactionalIDResource: kerr.TransactionalIDAuthorizationFailed, controller.ClusterResource: kerr.ClusterAuthorizationFailed,
}

// checkAccess returns the result of denyRequest unless the user has right on the resource. A listing filters with
// Principal.HasRight instead, because an omitted entry is no denial.
func (c *connection) checkAccess(right auth.Right, resourceType controller.ResourceType, name string) error {
	if c.principal.HasRight(right, resourceType, name) {
		c.permit.AddRight(right, resourceType, name)
		return nil
	}
	return c.denyRight(right, resourceType, name)
}

// checkNoDenial guards what every user may see, unless an ACL denies right on the cluster.
func (c *connection) checkNoDenial(right auth.Right) error {
	if c.principal.IsDenied(right, controller.ClusterResource, "") {
		return c.denyRight(right, controller.ClusterResource, "")
	}
	return nil
}

func (c *connection) denyRight(right auth.Right, resourceType controller.ResourceType, name string) error {
	denial := refuse(denialErrors[resourceType], fmt.Sprintf("user %q lacks the %s right on this %s", c.principal.Name, right, resourceType))
	return c.denyRequest(resourceDenial{denial, controller.Resource{Type: resourceType, Name: name}})
}

// checkRight is called before a topic is looked up, so that a refusal does not reveal whether it exists.
func (c *connection) checkRight(right auth.Right, topicName string) error {
	return c.checkAccess(right, controller.TopicResource, topicName)
}

func (c *connection) checkDescribeRight(topicName string) error {
	return c.checkRight(auth.Describe, topicName)
}

// closeIfRevoked precedes each request, because a revocation can succeed before its watch has closed the connection.
func (c *connection) closeIfRevoked() error {
	// An idle client renews its token only before its next request, which may be after the expiry.
	if c.principal == nil || !c.principal.IsRevoked() || c.getRequestKey() == kmsg.SASLHandshake {
		return nil
	}
	c.abort(closeRevoked)
	return net.ErrClosed
}

// checkPermit precedes the response to any request but an administrative change, whose result is sent even if it has
// ended its own access. After the reset, the client repeats the request and gets a denial, or logs in again.
func (c *connection) checkPermit() error {
	// A SASL exchange replaces the login by which it was admitted.
	switch key := c.getRequestKey(); {
	case key == kmsg.SASLHandshake || isAuditedByKey[key]:
		return nil
	case !c.awaitLoginLease():
		c.abortWithReset(closeIsolated)
	case c.permit.Check() != nil:
		c.abortWithReset(closeRevoked)
	default:
		return nil
	}
	return net.ErrClosed
}

// awaitLoginLease returns false if the node is still without its login lease after node.MaxLoginLeaseDelay. It may then
// have missed a revocation that has succeeded, which no permit shows.
func (c *connection) awaitLoginLease() bool {
	s := c.server
	if !s.node.GetCatalogStatus().HasLoginLeaseExpired {
		return true
	}
	c.prepareToBlock()
	c.beginServerWait()
	defer c.endServerWait()
	ctx, cancel := context.WithTimeout(s.ctx, node.MaxLoginLeaseDelay)
	defer cancel()
	for {
		_, changed := s.node.WatchTopology() // the lease's return changes the topology
		if !s.node.GetCatalogStatus().HasLoginLeaseExpired {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// recheckFetchRights answers a right that was lost during a fetch's wait with a denial, and so spares it checkPermit's reset.
func (c *call) recheckFetchRights(request *kmsg.FetchRequest, partitions []fetchPartition) error {
	c.permit = c.principal.NewPermit()
	for _, requested := range request.Topics {
		if _, err := c.findFetchTopic(&requested); err != nil {
			for index := range requested.Partitions {
				partitions[index].err = err
			}
		}
		partitions = partitions[len(requested.Partitions):]
	}
	return c.closeIfRevoked()
}

// findTopic returns the topic on which the user has right.
func (c *connection) findTopic(right auth.Right, name string) (*controller.Topic, error) {
	if err := c.checkRight(right, name); err != nil {
		return nil, err
	}
	return c.server.getTopic(name)
}

// findVisibleTopic returns the topic on which the user has any right.
func (c *connection) findVisibleTopic(name string) (*controller.Topic, error) {
	if err := c.checkDescribeRight(name); err != nil {
		return nil, err
	}
	return c.server.getTopic(name)
}

func (s *Server) getTopic(name string) (*controller.Topic, error) {
	if topic := s.node.GetCatalog().Topics[name]; topic != nil && !controller.IsHiddenName(name) {
		return topic, nil
	}
	return nil, newMissingTopic(name)
}

// getGroup returns the log group of a partition, or topicErr if the topic was not found. A response uses resolveGroup.
func getGroup(topic *controller.Topic, topicErr error, partition int32) (ids.Group, error) {
	if topicErr != nil {
		return 0, topicErr
	}
	if partition < 0 || int(partition) >= len(topic.Groups) {
		return 0, &localAbsence{name: topic.Name, partition: new(partition)}
	}
	return topic.Groups[partition], nil
}

// operationsNotRequested is the protocol's value of an authorized operations field that was not asked for.
const operationsNotRequested = math.MinInt32

// getTopicOperations returns the user's rights as the protocol's bit set of ACL operations.
func (c *connection) getTopicOperations(name string) int32 {
	return c.getOperations(controller.TopicResource, name)
}

func (c *connection) getOperations(resourceType controller.ResourceType, name string) (operations int32) {
	for right, operation := range operationsByRight {
		if right != auth.Admin && right.IsApplicable(resourceType) && c.principal.HasRight(right, resourceType, name) {
			operations |= 1 << operation
		}
	}
	return operations
}

func (c *connection) getClusterOperations(isRequested bool) int32 {
	if !isRequested {
		return operationsNotRequested
	}
	operations := c.getOperations(controller.ClusterResource, "")
	if !c.principal.IsDenied(auth.DescribeConfigs, controller.ClusterResource, "") { // any other user may read the broker settings
		operations |= 1 << kmsg.ACLOperationDescribeConfigs
	}
	if c.principal.IsAllowedAny(auth.Produce) {
		operations |= 1 << kmsg.ACLOperationIdempotentWrite
	}
	return operations
}
