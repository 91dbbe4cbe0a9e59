package coordinator

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// A consumer identifies a partition by its topic's name. If it still holds a partition of a deleted topic when that name
// is used again, it would read the successor from its old position, and commit that position.

// removeMembersOfDeletedTopics ends the membership of such consumers. Their commits are then refused, and they discard
// their positions before they join again. It must precede every request of a member, and every new assignment.
func (g *group) removeMembersOfDeletedTopics() {
	catalog, checkedEnd := g.shard.node.GetCatalog(), g.checkedGroupEnd
	if catalog.NextGroup <= checkedEnd {
		return
	}
	g.checkedGroupEnd = catalog.NextGroup
	if checkedEnd == 0 || g.protocolType != consumerProtocolType { // 0 is from an earlier release, or precedes the first assignment
		return
	}
	isSuccessor := func(name string) bool {
		topic := catalog.Topics[name]
		return topic != nil && topic.Groups[0] >= checkedEnd && catalog.GetNameReleaseTime(name) != 0
	}
	memberCount := len(g.members)
	for _, m := range g.members {
		if slices.ContainsFunc(m.listHeldTopics(g.protocol), isSuccessor) {
			g.deleteMember(m)
		}
	}
	if len(g.members) < memberCount {
		g.rebalance(time.Now())
	}
}

// listHeldTopics returns the topics of the member's assignment, and those that it held when it joined. A cooperative
// consumer keeps the latter until it has processed the assignment, and then joins again.
func (m *member) listHeldTopics(protocol string) (names []string) {
	var assignment kmsg.ConsumerMemberAssignment
	var subscription kmsg.ConsumerMemberMetadata
	// An unknown format names no topic, and a newer version is decoded as far as it is known.
	_, _ = assignment.ReadFrom(m.assignment), subscription.ReadFrom(m.getMetadata(protocol))
	for _, topic := range assignment.Topics {
		names = append(names, topic.Topic)
	}
	for _, topic := range subscription.OwnedPartitions {
		names = append(names, topic.Topic)
	}
	return names
}
