package coordinator

import (
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// TopicCheck returns 0 if the caller may use a topic's offsets, and otherwise the error code.
type TopicCheck func(topic string) int16

type topicPartition struct {
	topic     string
	partition int32
}

type committedOffset struct {
	offset       int64
	leaderEpoch  int32
	evictedBytes int32 // the length of metadata that only the record holds
	metadata     string
	commitMillis int64
	logGroup     ids.Group
	recordOffset int64 // in the offsets topic
	// awaitedCommitTime is the latest CommitArrival.Time of a commit that was not abandoned. It is not stored.
	awaitedCommitTime time.Duration
}

// isOrphaned reports that the offset's topic was deleted, even if another now has its name. It serves
// monitoring only, because a catalog that is behind reports an undeleted topic as deleted.
func (o committedOffset) isOrphaned(catalog *controller.Catalog) bool {
	return catalog.IsDeleted(o.logGroup) || catalog.IsHiddenGroup(o.logGroup)
}

func countOffsetBytes(key topicPartition, offset committedOffset) int {
	// A record's key also holds the consumer group's name.
	return offsetOverheadBytes + maxNameBytes + len(key.topic) + len(offset.metadata) + int(offset.evictedBytes)
}

func (g *group) getOffsetBytes(key topicPartition) int {
	if offset, exists := g.offsets.findOffset(key); exists {
		return countOffsetBytes(key, offset)
	}
	return 0
}

func (o committedOffset) evictLargeMetadata() committedOffset {
	if len(o.metadata) > maxResidentMetadataBytes {
		return o.evictMetadata()
	}
	return o
}

func (o committedOffset) evictMetadata() committedOffset {
	o.metadata, o.evictedBytes = "", o.evictedBytes+int32(len(o.metadata))
	return o
}

// countResidentBytes returns the memory that the offset's metadata takes.
func (o committedOffset) countResidentBytes() int {
	if o.metadata == "" {
		return 0
	}
	return metadataOverheadBytes + len(o.metadata)
}

// setOffsetIfNewer lets the later record win, as in compaction, although a transaction's offsets take effect at its marker.
func (g *group) setOffsetIfNewer(key topicPartition, offset committedOffset, recordOffset int64) {
	if recordOffset >= g.offsets.getOffset(key).recordOffset {
		g.setOffset(key, offset, recordOffset)
	}
}

func (g *group) setOffset(key topicPartition, offset committedOffset, recordOffset int64) {
	p, previous := g.partition, g.offsets.getOffset(key)
	p.metadataBytes -= previous.countResidentBytes()
	if offset = offset.evictLargeMetadata(); p.metadataBytes+offset.countResidentBytes() > maxPartitionMetadataBytes {
		offset = offset.evictMetadata()
	}
	p.metadataBytes += offset.countResidentBytes()
	offset.recordOffset, offset.awaitedCommitTime = recordOffset, max(offset.awaitedCommitTime, previous.awaitedCommitTime)
	g.addBytes(countOffsetBytes(key, offset) - g.getOffsetBytes(key))
	g.offsets.putOffset(key, offset)
}

func (g *group) deleteOffset(key topicPartition) {
	g.partition.metadataBytes -= g.offsets.getOffset(key).countResidentBytes()
	g.addBytes(-g.getOffsetBytes(key))
	g.offsets.removeOffset(key)
}

func (g *group) encodeOffsetTombstones(keys []topicPartition) []batch.Record {
	records := make([]batch.Record, len(keys))
	for index, key := range keys {
		records[index].Key = encodeOffsetKey(g.id, key)
	}
	return records
}

// writeOffsetDeletion requires that no offset of keys is unstable. onDeleted runs under the mutex, if the write succeeds.
func (g *group) writeOffsetDeletion(keys []topicPartition, onDeleted func()) <-chan int16 {
	g.pendingDeletionCount++
	return g.write(g.encodeOffsetTombstones(keys), func(code int16) {
		if g.pendingDeletionCount--; code == 0 {
			for _, key := range keys {
				g.deleteOffset(key)
			}
			onDeleted()
		}
	})
}

// writeDeletion deletes a consumer group that is empty and has no pending write. onDeleted is as for writeOffsetDeletion.
func (g *group) writeDeletion(onDeleted func()) <-chan int16 {
	keys := g.offsets.listKeys()
	g.state = stateDead
	return g.write(append(g.encodeOffsetTombstones(keys), batch.Record{Key: encodeGroupKey(g.id)}), func(code int16) {
		g.state = stateEmpty
		if code == 0 {
			for _, key := range keys {
				g.deleteOffset(key)
			}
			for memberID := range g.invitedMembers {
				g.deleteInvitation(memberID)
			}
			g.isStored, g.storedState = false, nil
			g.dropConsumers()
			g.removeIfUnused()
			onDeleted()
		}
	})
}
