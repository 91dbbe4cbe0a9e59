package coordinator

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
)

// A running consumer group changes to the consumer protocol when the first such member joins, and back after the last has
// left. In between, classic_adapter.go serves its classic members.

// upgradeToConsumerProtocol returns nil or a refusal. It waits for the end of a rebalance, during which the coordinator
// does not know who owns a partition. The subscriptions must be in memory.
func (g *group) upgradeToConsumerProtocol() *kmsg.ConsumerGroupHeartbeatResponse {
	if g.state != stateEmpty && g.state != stateStable || g.pendingStateCount > 0 {
		return RefuseConsumerHeartbeat(kerr.CoordinatorLoadInProgress.Code, "the classic members are rebalancing")
	}
	catalog := g.partition.node.GetCatalog()
	var members []*consumerMember
	for _, old := range g.listMembers() {
		if !g.checkHeldTopics(old) {
			return RefuseConsumerHeartbeat(kerr.CoordinatorLoadInProgress.Code, "a classic member holds partitions of a deleted topic")
		}
		m := g.convertClassicMember(catalog, old)
		if m == nil {
			return RefuseConsumerHeartbeat(kerr.GroupIDNotFound.Code,
				"the consumer group has classic members that are not consumers, or whose assignor sends custom data; stop them first")
		}
		members = append(members, m)
	}
	for _, old := range g.members {
		g.deleteMember(old)
	}
	g.setStoredState(&kmsg.GroupMetadataValue{})
	g.protocolType, g.protocol, g.leaderID = consumerProtocolType, "", ""
	c := g.ensureConsumers()
	c.Epoch, c.AssignmentEpoch = g.generation+1, g.generation+1
	for _, m := range members {
		m.Assigned = m.Assigned.selectPartitions(func(partition partitionID) bool { return c.owners[partition] == nil })
		m.Target = m.Assigned
		c.setOwner(m.Assigned, m)
	}
	for _, m := range members {
		// A cooperative member may still hold partitions that the last rebalance took from it and gave to nobody.
		m.Revoking = m.Revoking.selectPartitions(func(partition partitionID) bool { return c.owners[partition] == nil })
		c.setOwner(m.Revoking, m)
		c.indexMember(m)
		c.markDirty(m.id)
	}
	c.advanceEpoch()
	return nil
}

// convertClassicMember returns nil if the coordinator cannot take over the work of the member's assignor.
func (g *group) convertClassicMember(catalog *controller.Catalog, old *member) *consumerMember {
	var assigned kmsg.ConsumerMemberAssignment
	if g.protocolType != consumerProtocolType || len(old.assignment) > 0 && assigned.ReadFrom(old.assignment) != nil || len(assigned.UserData) > 0 {
		return nil
	}
	settings, owned, isValid := parseClassicProtocols(catalog, old.protocols, old.findProtocol(g.protocol))
	if !isValid {
		return nil
	}
	settings.InstanceID, settings.ClientID, settings.ClientHost = old.instanceID, old.client.ID, old.client.Host
	settings.SessionTimeoutMillis, settings.RebalanceTimeoutMillis = int32(old.sessionTimeout.Milliseconds()), int32(old.rebalanceTimeout.Milliseconds())
	m := &consumerMember{id: old.id, sessionDeadline: old.sessionDeadline, storedMember: storedMember{
		memberSettings: settings, Epoch: g.generation, MinCommitEpoch: g.generation, Assigned: assignment{}, Revoking: owned,
	}}
	for _, topic := range assigned.Topics {
		m.Assigned.addNamedPartitions(catalog, topic.Topic, topic.Partitions)
	}
	m.Assigned.sortPartitions()
	return m
}

// findCommonProtocol returns the first of protocols that every classic member but excluded supports.
func (c *consumerMembership) findCommonProtocol(protocols []classicProtocol, excluded *consumerMember) (name string, exists bool) {
	index := slices.IndexFunc(protocols, func(protocol classicProtocol) bool {
		for _, m := range c.members {
			if m != excluded && m.isClassic() && m.findProtocol(protocol.Name) < 0 {
				return false
			}
		}
		return true
	})
	if index < 0 {
		return "", false
	}
	return protocols[index].Name, true
}

func (m *consumerMember) findProtocol(name string) int {
	return slices.IndexFunc(m.ClassicProtocols, func(protocol classicProtocol) bool { return protocol.Name == name })
}

// downgradeIfClassic returns a consumer group to the classic protocol once all members are classic and reconciled. Their
// common epoch becomes the generation, so their commits stay valid. Memory changes only after the write has committed.
func (c *consumerMembership) downgradeIfClassic() {
	if len(c.members) == 0 || !c.isCommitted() || c.Epoch != c.AssignmentEpoch {
		return
	}
	for _, m := range c.members {
		if !m.isClassic() || !c.isReconciled(m) {
			return
		}
	}
	g, members := c.group, c.listMembers()
	protocol, exists := c.findCommonProtocol(members[0].ClassicProtocols, nil)
	if !exists {
		return // admission prevents this, and the members are served as they are
	}
	catalog := g.partition.node.GetCatalog()
	value := kmsg.GroupMetadataValue{
		Version: groupValueVersion, ProtocolType: consumerProtocolType, Generation: c.Epoch, Protocol: &protocol, Leader: &members[0].id,
		CurrentStateTimestamp: g.partition.getStateTime(stateStable).UnixMilli(),
	}
	setLogGroupTag(&value.UnknownTags, catalog.NextGroup)
	g.formerMembers.setTag(&value.UnknownTags)
	for _, m := range members {
		value.Members = append(value.Members, kmsg.GroupMetadataValueMember{
			MemberID: m.id, InstanceID: m.InstanceID, ClientID: m.ClientID, ClientHost: m.ClientHost,
			RebalanceTimeoutMillis: m.RebalanceTimeoutMillis, SessionTimeoutMillis: m.SessionTimeoutMillis,
			Subscription: m.ClassicProtocols[m.findProtocol(protocol)].Metadata, Assignment: m.Assigned.encodeClassic(catalog),
		})
	}
	state := batch.Record{Key: encodeGroupKey(g.id), Value: value.AppendTo(nil)}
	records := append([]batch.Record{state}, g.encodeMemberTombstones()...)
	c.isDowngrading = true
	g.write(records, func(code int16) {
		if c.isDowngrading, state.Offset = false, records[0].Offset; code != 0 {
			return
		}
		if g.partition.replayGroup(&state) != nil {
			g.partition.cancel() // the load reports the error
			return
		}
		for _, m := range g.members {
			m.renewSession(time.Now())
		}
		g.rebalance(time.Now()) // no member has been the leader, which watches the partition counts
	})
}
