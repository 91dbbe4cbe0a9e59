package kafka

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/kafka/coordinator"
)

func (c *call) mayDescribeTopic(name string) bool {
	return c.principal.HasRight(auth.Describe, controller.TopicResource, name)
}

const hiddenTopicMessage = "the user lacks the describe right on a topic of this consumer group"

// revealsHiddenTopic reports whether description is of a group of the consumer protocol, and names a topic that the user
// may not describe. The bytes of a classic group are its clients' own, and are passed on as in Kafka.
func (c *call) revealsHiddenTopic(description *kmsg.DescribeGroupsResponseGroup) bool {
	hasHiddenTopic := func(m kmsg.DescribeGroupsResponseGroupMember) bool {
		var subscription kmsg.ConsumerMemberMetadata
		var assignment kmsg.ConsumerMemberAssignment
		_, _ = subscription.ReadFrom(m.ProtocolMetadata), assignment.ReadFrom(m.MemberAssignment) // either may be empty
		for _, assigned := range assignment.Topics {
			subscription.Topics = append(subscription.Topics, assigned.Topic)
		}
		return slices.ContainsFunc(subscription.Topics, func(name string) bool { return !c.mayDescribeTopic(name) })
	}
	return c.permit != nil && description.ProtocolType == "consumer" && slices.ContainsFunc(description.Members, hasHiddenTopic) &&
		c.server.coordinator.DescribeConsumerGroup(c.ctx, description.Group).ErrorCode != kerr.GroupIDNotFound.Code
}

func (c *call) handleConsumerGroupHeartbeat(request *kmsg.ConsumerGroupHeartbeatRequest) *kmsg.ConsumerGroupHeartbeatResponse {
	if code := c.checkConsumerGroup(auth.Consume, request.Group); code != 0 {
		return coordinator.RefuseConsumerHeartbeat(code, "")
	}
	for _, name := range request.SubscribedTopicNames {
		if err := c.checkDescribeRight(name); err != nil {
			return coordinator.RefuseConsumerHeartbeat(getGroupDenialCode(err), err.Error())
		}
	}
	return c.server.coordinator.HandleConsumerHeartbeat(c.ctx, request, c.getGroupClient(), c.mayDescribeTopic)
}

func (c *call) handleConsumerGroupDescribe(request *kmsg.ConsumerGroupDescribeRequest) *kmsg.ConsumerGroupDescribeResponse {
	isHidden := func(topic kmsg.AssignmentTopicPartition) bool { return !c.mayDescribeTopic(topic.Topic) }
	hasHiddenTopic := func(m kmsg.ConsumerGroupDescribeResponseGroupMember) bool {
		return slices.ContainsFunc(m.Assignment.TopicPartitions, isHidden) || slices.ContainsFunc(m.TargetAssignment.TopicPartitions, isHidden)
	}
	response := &kmsg.ConsumerGroupDescribeResponse{}
	for _, groupID := range removeRepeats(request.Groups, func(groupID string) string { return groupID }) {
		description := kmsg.ConsumerGroupDescribeResponseGroup{Group: groupID, ErrorCode: c.checkConsumerGroup(auth.Describe, groupID)}
		if description.ErrorCode == 0 {
			description = c.describeConsumerGroup(groupID)
		}
		if slices.ContainsFunc(description.Members, hasHiddenTopic) {
			description = kmsg.ConsumerGroupDescribeResponseGroup{
				Group: groupID, ErrorCode: kerr.TopicAuthorizationFailed.Code, ErrorMessage: new(hiddenTopicMessage),
			}
		}
		description.AuthorizedOperations = operationsNotRequested
		if request.IncludeAuthorizedOperations && description.ErrorCode == 0 {
			description.AuthorizedOperations = c.getOperations(controller.ConsumerGroupResource, groupID)
		}
		response.Groups = append(response.Groups, description)
	}
	return response
}
