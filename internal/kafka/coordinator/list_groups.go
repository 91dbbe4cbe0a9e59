package coordinator

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// ListGroups returns the consumer groups that this node coordinates, or an error code.
func (c *Coordinator) ListGroups(ctx context.Context) ([]kmsg.ListGroupsResponseGroup, int16) {
	var groups []kmsg.ListGroupsResponseGroup
	for _, s := range c.listLedShards() {
		if s.lockWhenLoaded(ctx) != 0 {
			return nil, kerr.CoordinatorLoadInProgress.Code
		}
		for _, g := range s.groups {
			listed := kmsg.ListGroupsResponseGroup{Group: g.id, ProtocolType: g.protocolType, GroupState: g.getStateName(), GroupType: "classic"}
			if g.usesConsumerProtocol() {
				listed.GroupType = "consumer"
			}
			groups = append(groups, listed)
		}
		s.mutex.Unlock()
	}
	return groups, 0
}
