package coordinator

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// ListGroups returns the consumer groups that this node coordinates, or an error code.
func (c *Coordinator) ListGroups(ctx context.Context) ([]kmsg.ListGroupsResponseGroup, int16) {
	var groups []kmsg.ListGroupsResponseGroup
	for _, p := range c.listLedPartitions() {
		if p.lockWhenLoaded(ctx) != 0 {
			return nil, kerr.CoordinatorLoadInProgress.Code
		}
		for _, g := range p.groups {
			listed := kmsg.ListGroupsResponseGroup{Group: g.id, ProtocolType: g.protocolType, GroupState: g.getStateName(), GroupType: "classic"}
			if g.usesConsumerProtocol() {
				listed.GroupType = "consumer"
			}
			groups = append(groups, listed)
		}
		p.mutex.Unlock()
	}
	return groups, 0
}
