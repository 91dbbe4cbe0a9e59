package coordinator

import (
	"encoding/binary"
	"hash/fnv"
	"maps"
	"slices"
	"time"
	"weak"

	"pacelog/internal/controller"
)

// assignPauseFactor times the duration of an assignment passes before the next. Thousands of members that join together
// then share a few assignments, which hold the mutex for at most a tenth of the time.
const assignPauseFactor = 9

// advanceEpoch records that the target assignment is outdated.
func (c *consumerMembership) advanceEpoch() {
	c.Epoch++
	c.checkedCatalog = weak.Pointer[controller.Catalog]{}
	c.markDirty()
}

// listSubscribedTopics returns the existing topics with a subscriber in the order of their names, and their indexes by name.
func (c *consumerMembership) listSubscribedTopics(catalog *controller.Catalog) (topics []assignedTopic, indexByName map[string]int) {
	indexByName = map[string]int{}
	for _, name := range slices.Sorted(maps.Keys(c.subscriberCounts)) {
		if topic := findLiveTopicByName(catalog, name); topic != nil {
			indexByName[name] = len(topics)
			topics = append(topics, assignedTopic{id: topic.ID, partitionCount: len(topic.Groups)})
		}
	}
	return topics, indexByName
}

// updateTargets computes the target assignment if the members, their subscriptions or the subscribed topics have changed.
func (c *consumerMembership) updateTargets() {
	n := c.group.partition.node
	catalog := n.GetCatalog()
	if c.checkedCatalog.Value() == catalog && c.Epoch == c.AssignmentEpoch || !n.GetCatalogStatus().IsCurrent {
		return
	}
	topics, indexByName := c.listSubscribedTopics(catalog)
	hash, partitionBytes := fnv.New64a(), 0
	for _, topic := range topics {
		hash.Write(binary.BigEndian.AppendUint32(topic.id[:], uint32(topic.partitionCount)))
		partitionBytes += topic.partitionCount * partitionOverheadBytes
	}
	c.group.addBytes(partitionBytes - c.partitionBytes)
	if c.partitionBytes = partitionBytes; hash.Sum64() != c.TopicsHash {
		c.TopicsHash = hash.Sum64()
		c.advanceEpoch()
	}
	c.checkedCatalog = weak.Make(catalog)
	if start := time.Now(); c.Epoch > c.AssignmentEpoch && !start.Before(c.nextAssignTime) {
		c.assignPartitions(catalog, topics, indexByName)
		if duration := time.Since(start); duration > time.Millisecond {
			c.nextAssignTime = time.Now().Add(min(assignPauseFactor*duration, stableHeartbeatInterval))
		}
	}
}

func (c *consumerMembership) assignPartitions(catalog *controller.Catalog, topics []assignedTopic, indexByName map[string]int) {
	members, votes := c.listMembers(), map[string]int{}
	subscribers := make([]subscriber, len(members))
	for index, m := range members {
		votes[m.Assignor]++
		subscribers[index].previous = m.Target
		for _, name := range m.listTopics() {
			if topicIndex, exists := indexByName[name]; exists {
				subscribers[index].topicIndexes = append(subscribers[index].topicIndexes, topicIndex)
			}
		}
	}
	setRacks(catalog, members, topics, subscribers)
	c.Assignor, c.AssignmentEpoch = defaultAssignor, c.Epoch
	for _, name := range slices.Sorted(maps.Keys(assignors)) {
		if votes[name] > votes[c.Assignor] {
			c.Assignor = name
		}
	}
	if c.markDirty(); len(members) == 0 {
		return
	}
	for index, target := range assignors[c.Assignor](topics, subscribers) {
		if m := members[index]; !target.isEqual(m.Target) {
			m.Target = target
			c.markDirty(m.id)
		}
	}
}

func (c *consumerMembership) isReconciled(m *consumerMember) bool {
	return m.Epoch == c.AssignmentEpoch && len(m.Revoking) == 0 && m.Assigned.isEqual(m.Target)
}

// listGrantable returns the partitions of m's target that no member owns.
func (c *consumerMembership) listGrantable(m *consumerMember) assignment {
	return m.Target.selectPartitions(func(partition partitionID) bool { return c.owners[partition] == nil })
}

func (c *consumerMembership) releaseRevoking(m *consumerMember) {
	c.setOwner(m.Revoking, nil)
	m.Revoking, m.MinCommitEpoch, m.revocationDeadline = nil, m.Epoch+1, time.Time{}
	c.markDirty(m.id)
}

// maxRepeatedGrantCount ends the repetitions for a client that reports in every heartbeat, but cannot take the partitions.
const maxRepeatedGrantCount = 8

// shouldRepeatGrant reports whether m, which reports owned (or nil) after an error, may have missed the grant of all the
// partitions that it must now give up. Their revocation would then not change its assignment, so it would never report
// their release.
func (m *consumerMember) shouldRepeatGrant(owned assignment) bool {
	revoked := m.Assigned.getDifference(m.Target)
	return len(m.Revoking) == 0 && len(revoked) > 0 && !revoked.hasOverlap(owned) && m.repeatedGrantCount < maxRepeatedGrantCount
}

// reconcileMember moves m toward its target. The member keeps its epoch until it has released the partitions that it must
// give up, and only then gains any. owned is what it reports, or nil. Unless it is joining, it may still be taking over
// partitions of an earlier response, so only a report that follows the revocation releases them.
func (c *consumerMembership) reconcileMember(m *consumerMember, knownEpoch int32, owned assignment, isJoining bool) {
	if len(m.Revoking) > 0 {
		if owned == nil || m.Revoking.hasOverlap(owned) {
			return
		}
		c.releaseRevoking(m)
	}
	m.revocationDeadline = time.Time{} // a classic member has joined, or been replaced
	if revoked := m.Assigned.getDifference(m.Target); len(revoked) > 0 {
		m.Assigned, m.Revoking, m.isAssignmentReported = m.Assigned.getDifference(revoked), revoked, false
		m.startRevocationTimer(time.Now())
		if c.markDirty(m.id); !isJoining || revoked.hasOverlap(owned) {
			return
		}
		c.releaseRevoking(m)
	}
	if granted := c.listGrantable(m); len(granted) > 0 {
		c.setOwner(granted, m)
		m.Assigned, m.isAssignmentReported = m.Assigned.getUnion(granted), false
		c.markDirty(m.id)
	}
	if m.Epoch != c.AssignmentEpoch {
		if m.Epoch <= joinEpoch {
			m.MinCommitEpoch = c.AssignmentEpoch
		}
		m.Epoch, m.PreviousEpoch = c.AssignmentEpoch, knownEpoch
		c.markDirty(m.id)
	}
}
