package coordinator

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// A consumer identifies a partition by its topic's name. If it still holds a partition of a deleted topic when that name
// is used again, it would read the successor from its old position, and commit that position. An undeleted topic counts
// as a successor only if another topic has had its name meanwhile. Otherwise its consumers have valid positions, which
// they would lose with their membership.

// removeMemberOfDeletedTopic ends the membership of such a consumer, which then discards its positions and joins again.
// It precedes each heartbeat and commit, but no JoinGroup or SyncGroup: kafka-python keeps its positions if those fail. g may be nil.
func (g *group) removeMemberOfDeletedTopic(memberID string) {
	if g == nil {
		return
	}
	if m := g.members[memberID]; m != nil && !g.checkHeldTopics(m) {
		g.writeUndeletionFallbacks(m)
		g.deleteMember(m)
		g.rebalance(time.Now())
	}
}

// writeUndeletionFallbacks precedes the removal of m. If that is only because a recovery may have forgotten a successor, m
// probably loses valid positions, and could reset to the log end. Its partitions without a commit then get fallback offsets.
func (g *group) writeUndeletionFallbacks(m *member) {
	catalog, heldTopics := g.partition.node.GetCatalog(), g.listHeldTopics(m)
	if !slices.ContainsFunc(heldTopics, func(held kmsg.ConsumerMemberAssignmentTopic) bool {
		topic := catalog.Topics[held.Topic]
		return topic != nil && topic.MayHaveForgottenSuccessor && topic.GetFirstPublicationGroup() >= m.checkedGroupEnd
	}) {
		return
	}
	var records []batch.Record
	for _, held := range heldTopics {
		for _, partition := range held.Partitions {
			key := topicPartition{held.Topic, partition}
			fallback, stored := committedOffset{leaderEpoch: -1, logGroup: findLogGroup(catalog, key)}, g.offsets.getOffset(key)
			isCommitted := stored.logGroup == fallback.logGroup && stored.offset >= 0 || g.unstableCounts[key] > 0
			if fallback.logGroup != 0 && !isCommitted && g.hasRoom(countOffsetBytes(key, fallback)) {
				g.setOffset(key, fallback, 0) // at once, so that it is served even if the write fails
				records = append(records, encodeOffset(g.id, key, fallback))
			}
		}
	}
	if len(records) > 0 {
		g.write(records, func(int16) {})
	}
}

// maxRefusedCommitCount bounds the rejoins of a member that commits more often than it sends heartbeats.
const maxRefusedCommitCount = 3

// deferRemovalToHeartbeat reports whether a commit of kafka-python is to be refused without the removal of its member. After
// the removal it could return as a new member with its old positions. After ILLEGAL_GENERATION it keeps its member ID, so
// that its next heartbeat can remove it.
func (g *group) deferRemovalToHeartbeat(memberID string) bool {
	m := g.members[memberID]
	if m == nil || m.refusedCommitCount >= maxRefusedCommitCount || g.checkHeldTopics(m) {
		return false
	}
	m.refusedCommitCount++
	return true
}

// checkHeldTopics advances m.checkedGroupEnd and returns true, unless the name of one of m's topics has been reused since.
// It must also precede each new assignment, which may name a successor.
func (g *group) checkHeldTopics(m *member) bool {
	end := g.partition.node.GetCatalog().NextGroup
	if end > m.checkedGroupEnd && g.findFirstSuccessor(m, m.checkedGroupEnd, 0) != 0 {
		return false
	}
	m.checkedGroupEnd = max(m.checkedGroupEnd, end)
	return true
}

// isDeletedSinceCheck reports whether the name has had no topic at some time since m.checkedGroupEnd last advanced.
func (m *member) isDeletedSinceCheck(catalog *controller.Catalog, name string) bool {
	topic := catalog.Topics[name]
	return topic == nil || topic.GetPublicationGroup() >= m.checkedGroupEnd
}

func (g *group) replaceAssignment(m *member, encoded []byte) {
	g.checkHeldTopics(m)
	g.noteUnreleasedTopics(m)
	m.assignment = bytes.Clone(encoded)
}

// noteUnreleasedTopics precedes each new assignment. kafka-python may never apply that, and keep its positions. It sends
// heartbeats only once it has applied one, so its deleted topics count as held until then.
func (g *group) noteUnreleasedTopics(m *member) {
	if !m.client.KeepsPositionsInRejoin {
		return
	}
	catalog, names := g.partition.node.GetCatalog(), map[string]bool{}
	for _, held := range g.listHeldTopics(m) {
		if m.isDeletedSinceCheck(catalog, held.Topic) {
			names[held.Topic] = true
		}
	}
	m.unreleasedTopics = slices.Sorted(maps.Keys(names))
}

// releaseDeletedTopics follows a heartbeat in a stable consumer group. Without its write, the next coordinator would remove m needlessly.
func (g *group) releaseDeletedTopics(m *member) {
	if len(m.unreleasedTopics) == 0 {
		return
	}
	if m.unreleasedTopics = nil; g.queuedIDWrites[m] == nil {
		g.storeMemberID(m, func(int16) {})
	}
}

// findFirstSuccessor returns the lowest publication group, from minGroup on, among m's topics whose name was released after
// sinceMillis. It returns 0 if there is none.
func (g *group) findFirstSuccessor(m *member, minGroup ids.Group, sinceMillis int64) (first ids.Group) {
	catalog := g.partition.node.GetCatalog()
	for _, held := range g.listHeldTopics(m) {
		topic := catalog.Topics[held.Topic]
		if topic == nil || catalog.GetNameReleaseTime(held.Topic) <= sinceMillis {
			continue
		}
		if publication := topic.GetFirstPublicationGroup(); publication >= minGroup && (first == 0 || publication < first) {
			first = publication
		}
	}
	return first
}

// listHeldTopics returns the topics of the member's assignment and, without partitions, those that it held when it joined.
// A cooperative consumer keeps the latter until it has processed the assignment, and then joins again.
func (g *group) listHeldTopics(m *member) []kmsg.ConsumerMemberAssignmentTopic {
	var assignment kmsg.ConsumerMemberAssignment
	var subscription kmsg.ConsumerMemberMetadata
	if g.protocolType != consumerProtocolType || len(m.assignment) > 0 && assignment.ReadFrom(m.assignment) != nil {
		return nil
	}
	_ = subscription.ReadFrom(m.getMetadata(g.protocol)) // A newer version is decoded as far as it is known.
	for _, owned := range subscription.OwnedPartitions {
		assignment.Topics = append(assignment.Topics, kmsg.ConsumerMemberAssignmentTopic{Topic: owned.Topic})
	}
	for _, name := range m.unreleasedTopics {
		assignment.Topics = append(assignment.Topics, kmsg.ConsumerMemberAssignmentTopic{Topic: name})
	}
	return assignment.Topics
}

// mayCommitOldPositionWithoutMember reports whether a commit that names no member, as the transactional ones of KafkaJS and
// aiokafka and the last one of aiokafka, may hold a position in a deleted topic of the same name. Its sender may be any current or recent member.
func (g *group) mayCommitOldPositionWithoutMember(offsets map[topicPartition]committedOffset) bool {
	catalog := g.partition.node.GetCatalog()
	hasCurrentHolder := map[string]bool{} // by reused name
	for key, offset := range offsets {
		topic, releaseMillis := catalog.Topics[key.topic], catalog.GetNameReleaseTime(key.topic)
		if topic == nil || releaseMillis == 0 {
			continue
		}
		if _, isChecked := hasCurrentHolder[key.topic]; !isChecked {
			var hasOldHolder bool
			if hasOldHolder, hasCurrentHolder[key.topic] = g.findHolders(catalog, topic); hasOldHolder {
				return true
			}
		}
		previous := g.offsets.getOffset(key)
		hasReadTopic := hasCurrentHolder[key.topic] || previous.logGroup == offset.logGroup && previous.commitMillis >= releaseMillis
		if !hasReadTopic && g.mayFormerMemberHoldPredecessor(catalog, topic) {
			return true
		}
	}
	return false
}

// findHolders reports whether a member holds partitions of a predecessor of topic, and whether one holds those of topic itself.
func (g *group) findHolders(catalog *controller.Catalog, topic *controller.Topic) (hasOldHolder, hasCurrentHolder bool) {
	if g.consumers != nil {
		for id, m := range g.consumers.members {
			hasOldHolder = hasOldHolder || m.isClassic() && g.mayCommitToDeletedTopic(catalog, id, topic)
			hasCurrentHolder = hasCurrentHolder || m.Assigned[topic.ID] != nil || m.Revoking[topic.ID] != nil
		}
		return hasOldHolder, hasCurrentHolder
	}
	for _, m := range g.members {
		isCurrent := m.checkedGroupEnd > topic.GetFirstPublicationGroup()
		if isCurrent && hasCurrentHolder {
			continue // spares the decoding of its assignment
		}
		if slices.ContainsFunc(g.listHeldTopics(m), func(held kmsg.ConsumerMemberAssignmentTopic) bool { return held.Topic == topic.Name }) {
			hasOldHolder, hasCurrentHolder = hasOldHolder || !isCurrent, hasCurrentHolder || isCurrent
		}
	}
	return hasOldHolder, hasCurrentHolder
}
