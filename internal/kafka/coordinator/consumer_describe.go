package coordinator

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// The values of MemberType in ConsumerGroupDescribe.
const (
	classicMemberType  = 0
	consumerMemberType = 1
)

// DescribeConsumerGroup reports a classic consumer group as not found, like Kafka. Clients then send DescribeGroups.
func (c *Coordinator) DescribeConsumerGroup(ctx context.Context, groupID string) kmsg.ConsumerGroupDescribeResponseGroup {
	description := kmsg.ConsumerGroupDescribeResponseGroup{Group: groupID}
	p, code := c.lockPartition(ctx, groupID)
	if description.ErrorCode = code; code != 0 {
		return description
	}
	defer p.mutex.Unlock()
	g, code := p.findGroup(ctx, groupID)
	if code == 0 && g.consumers == nil {
		code, description.ErrorMessage = kerr.GroupIDNotFound.Code, new("the consumer group uses the classic protocol")
	}
	if description.ErrorCode = code; code != 0 {
		return description
	}
	consumers, catalog := g.consumers, c.node.GetCatalog()
	description.State, description.AssignorName = consumers.getStateName(), consumers.Assignor
	description.Epoch, description.AssignmentEpoch = consumers.Epoch, consumers.AssignmentEpoch
	for _, m := range consumers.listMembers() {
		described := kmsg.ConsumerGroupDescribeResponseGroupMember{
			MemberID: m.id, InstanceID: m.InstanceID, RackID: m.RackID, MemberEpoch: m.Epoch, ClientID: m.ClientID, ClientHost: m.ClientHost,
			SubscribedTopics: m.Topics, SubscribedTopicRegex: new(m.Regex), MemberType: consumerMemberType,
			Assignment:       kmsg.Assignment{TopicPartitions: m.Assigned.listNamedTopics(catalog)},
			TargetAssignment: kmsg.Assignment{TopicPartitions: m.Target.listNamedTopics(catalog)},
		}
		if m.isClassic() {
			described.MemberType = classicMemberType
		}
		description.Members = append(description.Members, described)
	}
	return description
}

// describeAsClassic serves the tools that know only DescribeGroups, to which Kafka reports such a consumer group as dead.
func (c *consumerMembership) describeAsClassic() kmsg.DescribeGroupsResponseGroup {
	description := kmsg.DescribeGroupsResponseGroup{Group: c.group.id, State: c.getStateName(), ProtocolType: consumerProtocolType, Protocol: c.Assignor}
	if description.State != string(c.group.state) {
		description.State = string(stateCompleting)
	}
	catalog := c.group.partition.node.GetCatalog()
	for _, m := range c.listMembers() {
		description.Members = append(description.Members, kmsg.DescribeGroupsResponseGroupMember{
			MemberID: m.id, InstanceID: m.InstanceID, ClientID: m.ClientID, ClientHost: m.ClientHost,
			ProtocolMetadata: (&kmsg.ConsumerMemberMetadata{Topics: m.listTopics()}).AppendTo(nil), MemberAssignment: m.Assigned.encodeClassic(catalog),
		})
	}
	return description
}
