package coordinator

import (
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
)

// An OffsetFetch gets no offset for a deleted topic. That matters only to a member that still needs the offset as its first
// position. The request has no member ID, and a lag monitor may have a member's client ID and host, so the coordinator
// tracks in awaitedOffsets which offsets a member has neither fetched nor committed since it got their partitions.

// noteAwaitedOffsets accompanies each SyncGroup response with m's assignment. It skips partitions without a committed
// offset, so the entries are bounded by the consumer group's offsets, or after a restore by the catalog's partitions.
func (g *group) noteAwaitedOffsets(m *member) {
	var assignment kmsg.ConsumerMemberAssignment
	if g.protocolType != consumerProtocolType || assignment.ReadFrom(m.assignment) != nil {
		return
	}
	var subscription kmsg.ConsumerMemberMetadata
	_ = subscription.ReadFrom(m.getMetadata(g.protocol)) // A newer version is decoded as far as it is known.

	// A cooperative consumer keeps its positions in the partitions that it owned when it joined.
	isOwned := map[topicPartition]bool{}
	for _, topic := range subscription.OwnedPartitions {
		for _, partition := range topic.Partitions {
			isOwned[topicPartition{topic.Topic, partition}] = true
		}
	}
	catalog := g.partition.node.GetCatalog()
	_, hasWildcardFallback := g.offsets[wildcardFallbackKey]
	for _, topic := range assignment.Topics {
		for _, partition := range topic.Partitions {
			key := topicPartition{topic.Topic, partition}
			_, isCommitted := g.offsets[key]
			mayHaveOffset := isCommitted || g.unstableCounts[key] > 0 || hasWildcardFallback && findLogGroup(catalog, key) != 0
			if mayHaveOffset && !isOwned[key] {
				if g.awaitedOffsets == nil {
					g.awaitedOffsets = map[topicPartition]string{}
				}
				g.awaitedOffsets[key] = m.id
			}
		}
	}
}

// pruneAwaitedOffsets deletes the entries of former members.
func (g *group) pruneAwaitedOffsets() {
	maps.DeleteFunc(g.awaitedOffsets, func(_ topicPartition, memberID string) bool { return g.members[memberID] == nil })
}

// clearAwaitedOffset records that memberID has a position in the partition.
func (g *group) clearAwaitedOffset(key topicPartition, memberID string) {
	if g.awaitedOffsets[key] == memberID {
		delete(g.awaitedOffsets, key)
	}
	if len(g.awaitedOffsets) == 0 {
		g.awaitedOffsets = nil // an empty map keeps its memory
	}
}

// noteFetchedOffsets applies the results of an OffsetFetch to the members that await them and may be client. It marks a
// member whose offset was withheld, because catalog lacks the topic.
func (p *offsetsPartition) noteFetchedOffsets(groupID string, client Client, catalog *controller.Catalog, results []kmsg.OffsetFetchResponseGroupTopic) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	g := p.groups[groupID]
	if g == nil || len(g.awaitedOffsets) == 0 {
		return
	}
	for _, topic := range results {
		isRequested := func(held kmsg.ConsumerMemberAssignmentTopic) bool { return held.Topic == topic.Topic }
		isChecked := map[*member]bool{}
		for _, result := range topic.Partitions {
			key := topicPartition{topic.Topic, result.Partition}
			memberID, isAwaited := g.awaitedOffsets[key]
			m := g.members[memberID]
			switch {
			case !isAwaited || m == nil || result.ErrorCode != 0 || m.client.ID != client.ID || m.client.Host != client.Host:
			case catalog.Topics[topic.Topic] != nil:
				g.clearAwaitedOffset(key, m.id)
			case !isChecked[m]:
				if isChecked[m] = true; slices.ContainsFunc(g.listHeldTopics(m), isRequested) {
					// A heartbeat may already have checked an undeletion that follows catalog.
					m.mayLackOffsets, m.checkedGroupEnd = true, min(m.checkedGroupEnd, catalog.NextGroup)
				}
			}
		}
	}
}
