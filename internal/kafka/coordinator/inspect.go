package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// InspectShard describes the consumer group called name in an offsets partition, or all of them if name is empty. It leaves log
// ends and lag unset, and does not confirm the term. isLoaded is false unless this node holds the offsets partition in memory.
func (c *Coordinator) InspectShard(logGroup ids.Group, name string) (groups []api.ConsumerGroupDetail, isLoaded bool) {
	p := c.ensurePartition(logGroup)
	if p == nil {
		return nil, false
	}
	catalog := c.node.GetCatalog()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isLoaded {
		return nil, false
	}
	for _, g := range p.groups {
		if name == "" || g.id == name {
			groups = append(groups, g.buildDetail(catalog))
		}
	}
	return groups, true
}

func (g *group) buildDetail(catalog *controller.Catalog) api.ConsumerGroupDetail {
	detail := api.ConsumerGroupDetail{Members: []api.ConsumerMember{}, ConsumerGroup: api.ConsumerGroup{
		Name: g.id, State: g.getStateName(), Coordinator: g.partition.node.GetID(), MemberCount: g.countMembers(),
	}}
	partitions := map[ids.Group]api.ConsumerPartition{}
	for _, m := range g.listMembers() {
		host := strings.TrimPrefix(m.client.Host, "/")
		detail.Members = append(detail.Members, api.ConsumerMember{ID: m.id, ClientID: m.client.ID, Host: host})
		if g.state == stateStable && g.protocolType == consumerProtocolType {
			m.addAssignedPartitions(catalog, partitions)
		}
	}
	if g.usesConsumerProtocol() {
		for _, m := range g.consumers.listMembers() {
			detail.Members = append(detail.Members, api.ConsumerMember{ID: m.id, ClientID: m.ClientID, Host: strings.TrimPrefix(m.ClientHost, "/")})
			for _, topic := range m.Assigned.getUnion(m.Revoking).listNamedTopics(catalog) {
				addOwnedPartitions(catalog.Topics[topic.Topic], topic.Partitions, m.id, partitions)
			}
		}
	}
	for key, committed := range g.offsets.iterateOffsets() {
		if committed.offset < 0 || committed.isFallback() || committed.isOrphaned(catalog) {
			continue
		}
		partitions[committed.logGroup] = api.ConsumerPartition{
			Topic: key.topic, Partition: key.partition, Group: committed.logGroup,
			MemberID: partitions[committed.logGroup].MemberID, CommittedOffset: new(committed.offset),
		}
		if commitTime := time.UnixMilli(committed.commitMillis).UTC(); commitTime.After(detail.LastCommitTime) {
			detail.LastCommitTime = commitTime
		}
	}
	detail.Partitions = slices.AppendSeq([]api.ConsumerPartition{}, maps.Values(partitions))
	slices.SortFunc(detail.Partitions, func(a, b api.ConsumerPartition) int {
		return cmp.Or(cmp.Compare(a.Topic, b.Topic), cmp.Compare(a.Partition, b.Partition))
	})
	return detail
}

// addAssignedPartitions skips what is malformed or unknown: a client wrote the assignment, and nothing validated it.
func (m *member) addAssignedPartitions(catalog *controller.Catalog, partitions map[ids.Group]api.ConsumerPartition) {
	var assignment kmsg.ConsumerMemberAssignment
	if assignment.ReadFrom(m.assignment) != nil {
		return
	}
	for _, assigned := range assignment.Topics {
		addOwnedPartitions(catalog.Topics[assigned.Topic], assigned.Partitions, m.id, partitions)
	}
}

// addOwnedPartitions accepts a nil topic.
func addOwnedPartitions(topic *controller.Topic, indexes []int32, memberID string, partitions map[ids.Group]api.ConsumerPartition) {
	for _, index := range indexes {
		if topic != nil && index >= 0 && int(index) < len(topic.Groups) {
			id := topic.Groups[index]
			partitions[id] = api.ConsumerPartition{Topic: topic.Name, Partition: index, Group: id, MemberID: memberID}
		}
	}
}
