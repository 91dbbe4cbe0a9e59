package coordinator

import (
	"cmp"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/controller"
)

// A consumer asks for its offset once, and then waits for the topic. If it got none for a deleted topic, it would reset
// after an undeletion. It therefore gets the offset, provided that it would not use it in another topic of that name:
// a member is removed when its topic gets a successor, and some clients check the offset's leader epoch, which a
// successor's epochs exceed. To all other requests, the offsets are deleted with their topic.

// offsetReader describes an OffsetFetch.
type offsetReader struct {
	namesPartitions bool // a consumer does
	// validatesEpoch means that a consumer may have sent it, which then checks the leader epoch at the partition's leader.
	validatesEpoch bool
}

// deletedTopicOffsets serves one OffsetFetch. It computes its maps only if the request names a deleted topic.
type deletedTopicOffsets struct {
	partition *offsetsPartition
	catalog   *controller.Catalog
	reader    offsetReader
	// getTopics has, by public name, each deleted topic that was the last to have that name.
	getTopics func() map[string]*controller.Topic
	// getHeldNames has the public names of the topics in which members have partitions.
	getHeldNames func() map[string]bool
}

func (p *offsetsPartition) newDeletedTopicOffsets(groupID string, catalog *controller.Catalog, reader offsetReader) deletedTopicOffsets {
	getTopics := sync.OnceValue(func() map[string]*controller.Topic { return mapLastDeletedTopics(catalog) })
	return deletedTopicOffsets{
		partition: p, catalog: catalog, reader: reader, getTopics: getTopics,
		getHeldNames: sync.OnceValue(func() map[string]bool { return p.listHeldNames(groupID, getTopics()) }),
	}
}

func mapLastDeletedTopics(catalog *controller.Catalog) map[string]*controller.Topic {
	topics := map[string]*controller.Topic{}
	for _, topic := range catalog.Topics {
		if topic.Deletion == nil || topic.Deletion.HasSuccessor {
			continue
		}
		// Release 0.5.0 does not set HasSuccessor.
		name := topic.GetPublicName()
		if other := topics[name]; catalog.Topics[name] == nil && (other == nil || other.Deletion.DeletedMillis < topic.Deletion.DeletedMillis) {
			topics[name] = topic
		}
	}
	return topics
}

// listHeldNames locks the mutex.
func (p *offsetsPartition) listHeldNames(groupID string, deletedTopics map[string]*controller.Topic) map[string]bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	g, names := p.groups[groupID], map[string]bool{}
	if g == nil {
		return nil
	}
	for _, m := range g.members {
		for _, held := range g.listHeldTopics(m) {
			names[held.Topic] = true
		}
	}
	if g.consumers == nil {
		return names
	}
	isHeld := map[topicID]bool{}
	for _, m := range g.consumers.members {
		for _, held := range []assignment{m.Assigned, m.Revoking} {
			for id := range held {
				isHeld[id] = true
			}
		}
	}
	for name, topic := range deletedTopics {
		names[name] = isHeld[topic.ID]
	}
	return names
}

// resolveOffset returns what the reader gets for a partition that the confirmed catalog lacks. stored is from selectOffsets.
func (d deletedTopicOffsets) resolveOffset(key topicPartition, stored committedOffset) (_ committedOffset, isServed bool, code int16) {
	if !d.reader.namesPartitions {
		return stored, false, 0
	}
	topic := d.getTopics()[key.topic]
	if topic == nil || key.partition < 0 || int(key.partition) >= len(topic.Groups) {
		return stored, false, 0
	}
	logGroup := topic.Groups[key.partition]
	if stored.logGroup == 0 && d.catalog.Restore.HasGroup(logGroup) { // from wildcardFallbackKey
		stored.logGroup = logGroup
	}
	if stored.logGroup != logGroup || d.getHeldNames()[key.topic] {
		return stored, stored.logGroup == logGroup, 0
	}
	term := d.partition.node.GetGroupView(logGroup).Term
	if term == 0 && d.reader.validatesEpoch { // No leader has announced the partition since this node started.
		return stored, false, kerr.CoordinatorLoadInProgress.Code
	}
	if stored.leaderEpoch <= 0 || uint64(stored.leaderEpoch) > term {
		stored.leaderEpoch = getLastEpoch(topic, term)
	}
	return stored, d.reader.validatesEpoch && stored.leaderEpoch > 0, 0
}

// getLastEpoch returns an epoch for any offset in a deleted topic's partition whose term is groupTerm, or -1. The log has no
// record of a later term, so only in a successor does this epoch end below the offset.
func getLastEpoch(deleted *controller.Topic, groupTerm uint64) int32 {
	return cmp.Or(int32(min(groupTerm, deleted.Deletion.Term)), -1)
}
