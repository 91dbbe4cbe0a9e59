package coordinator

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// DescribeGroup reports an unknown consumer group as "Dead", like Kafka.
func (c *Coordinator) DescribeGroup(ctx context.Context, groupID string) kmsg.DescribeGroupsResponseGroup {
	description := kmsg.DescribeGroupsResponseGroup{Group: groupID}
	p, code := c.lockPartition(ctx, groupID)
	if code != 0 {
		description.ErrorCode = code
		return description
	}
	defer p.mutex.Unlock()
	g, code := p.findGroup(ctx, groupID)
	if code == kerr.GroupIDNotFound.Code {
		description.State = string(stateDead)
		return description
	}
	if description.ErrorCode = code; code != 0 {
		return description
	}
	evict, code := g.loadSubscriptions(ctx)
	if description.ErrorCode = code; code != 0 {
		return description
	}
	defer evict()
	if g.usesConsumerProtocol() {
		return g.consumers.describeAsClassic()
	}
	description.State, description.ProtocolType = string(g.state), g.protocolType
	for _, m := range g.listMembers() {
		described := kmsg.DescribeGroupsResponseGroupMember{MemberID: m.id, InstanceID: m.instanceID, ClientID: m.client.ID, ClientHost: m.client.Host}
		if g.state == stateStable {
			description.Protocol, described.ProtocolMetadata, described.MemberAssignment = g.protocol, m.getMetadata(g.protocol), m.assignment
		}
		description.Members = append(description.Members, described)
	}
	return description
}
