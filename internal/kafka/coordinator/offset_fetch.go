package coordinator

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
)

// FetchOffsets returns a consumer group's committed offsets, reflecting every acknowledged commit. Nil
// topics select all those that pass checkTopic. With an error code, the result is nil. With requiresStable, an offset that
// an open transaction may replace gets UNSTABLE_OFFSET_COMMIT.
func (c *Coordinator) FetchOffsets(
	ctx context.Context, request kmsg.OffsetFetchRequestGroup, client Client, requiresStable bool, checkTopic TopicCheck,
) ([]kmsg.OffsetFetchResponseGroupTopic, int16) {
	groupID, topics := request.Group, request.Topics
	p, code := c.lockPartition(ctx, groupID)
	if code != 0 {
		return nil, code
	}
	code = p.relockAfterConfirming(ctx)
	// As in Kafka, only a member of the consumer protocol that sends its epoch is checked.
	if g := p.groups[groupID]; code == 0 && g != nil && g.consumers != nil && request.MemberID != nil && request.MemberEpoch >= 0 {
		code = g.consumers.checkCommitter(*request.MemberID, nil, request.MemberEpoch)
	}
	// After a grant between the two checks, an offset that selectOffsets dropped would look uncommitted.
	checkTopic = memoizeDenials(checkTopic)
	offsets := p.groups[groupID].selectOffsets(topics, checkTopic)
	var unstableCounts map[topicPartition]int
	if g := p.groups[groupID]; g != nil && requiresStable {
		unstableCounts = maps.Clone(g.unstableCounts)
	}
	p.mutex.Unlock()
	var catalog *controller.Catalog
	if code == 0 {
		// Admin clients do not require stable offsets by default.
		reader := offsetReader{namesPartitions: topics != nil, validatesEpoch: requiresStable && client.ValidatesFetchedEpoch}
		catalog, code = p.dropStaleOffsets(ctx, groupID, reader, offsets)
	}
	if code == 0 {
		code = p.loadMetadata(ctx, offsets)
	}
	if code == 0 {
		code = c.raiseRestoredOffsets(ctx, catalog, offsets)
	}
	if code != 0 {
		return nil, code
	}
	if topics == nil {
		for key := range unstableCounts {
			if checkTopic(key.topic) == 0 {
				offsets[key] = committedOffset{} // only listed
			}
		}
		for _, key := range slices.SortedFunc(maps.Keys(offsets), compareTopicPartitions) {
			if len(topics) == 0 || topics[len(topics)-1].Topic != key.topic {
				topics = append(topics, kmsg.OffsetFetchRequestGroupTopic{Topic: key.topic})
			}
			last := &topics[len(topics)-1]
			last.Partitions = append(last.Partitions, key.partition)
		}
	}
	results := make([]kmsg.OffsetFetchResponseGroupTopic, len(topics))
	isListed := map[topicPartition]bool{} // a repeated partition must not multiply its metadata
	for index, topic := range topics {
		results[index].Topic, results[index].TopicID = topic.Topic, topic.TopicID
		topicCode := checkTopic(topic.Topic)
		switch current := findLiveTopicByName(catalog, topic.Topic); {
		case topic.TopicID == topicID{} && current != nil:
			results[index].TopicID = current.ID
		case topic.TopicID != topicID{} && (current == nil || current.ID != topic.TopicID):
			topicCode = cmp.Or(topicCode, kerr.UnknownTopicID.Code)
		}
		for _, partition := range topic.Partitions {
			key := topicPartition{topic.Topic, partition}
			if isListed[key] && topicCode != kerr.UnknownTopicID.Code { // unknown IDs share a name
				continue
			}
			isListed[key] = true
			offset, exists := offsets[key]
			code := topicCode
			if code == 0 && unstableCounts[key] > 0 {
				code = kerr.UnstableOffsetCommit.Code
			}
			if !exists || code != 0 {
				offset = committedOffset{offset: -1, leaderEpoch: -1}
			} else if offset.leaderEpoch > 0 && uint64(offset.leaderEpoch) > c.node.GetGroupView(offset.logGroup).Term {
				// The epoch may be from a deleted topic of this name. Java would ignore all Metadata with a lower one.
				offset.leaderEpoch = -1
			}
			results[index].Partitions = append(results[index].Partitions, kmsg.OffsetFetchResponseGroupTopicPartition{
				Partition: partition, Offset: offset.offset, LeaderEpoch: offset.leaderEpoch, Metadata: &offset.metadata, ErrorCode: code,
			})
		}
	}
	return results, 0
}

// memoizeDenials returns a check that repeats the first error code of each topic. A revocation still takes effect.
func memoizeDenials(checkTopic TopicCheck) TopicCheck {
	codes := map[string]int16{}
	return func(topic string) int16 {
		if codes[topic] == 0 {
			codes[topic] = checkTopic(topic)
		}
		return codes[topic]
	}
}

// selectOffsets copies the requested offsets that pass checkTopic. It keeps those of a hidden topic for dropStaleOffsets,
// because the topic may have been undeleted. g may be nil.
func (g *group) selectOffsets(topics []kmsg.OffsetFetchRequestGroupTopic, checkTopic TopicCheck) map[topicPartition]committedOffset {
	if g == nil {
		return nil
	}
	catalog, offsets := g.partition.node.GetCatalog(), map[topicPartition]committedOffset{}
	if topics == nil {
		maps.Insert(offsets, g.offsets.iterateOffsets())
	}
	_, hasWildcardFallback := g.offsets.findOffset(wildcardFallbackKey)
	for _, topic := range topics {
		for _, partition := range topic.Partitions {
			key := topicPartition{topic.Topic, partition}
			offset, exists := g.offsets.findOffset(key)
			// A commit since the restore for a log group unknown here is for a recreated topic, which needs no fallback.
			isCatalogBehind := offset.logGroup >= catalog.NextGroup && !catalog.Restore.HasTime(offset.commitMillis)
			if fallback, isNeeded := g.findFallback(catalog, key); isNeeded && hasWildcardFallback && !isCatalogBehind {
				offsets[key] = fallback
			} else if exists {
				offsets[key] = offset
			} else if hasWildcardFallback && fallback.logGroup == 0 {
				offsets[key] = fallback // the partition needs one if it exists after all
			}
		}
	}
	maps.DeleteFunc(offsets, func(key topicPartition, offset committedOffset) bool {
		return key == wildcardFallbackKey || offset.logGroup != 0 && catalog.IsDeleted(offset.logGroup) || checkTopic(key.topic) != 0
	})
	return offsets
}

// dropStaleOffsets removes the offsets whose log group no longer has their partition's name, except those of a deleted topic
// that reader may get. It returns the catalog by which it has decided, or an error code.
func (p *offsetsPartition) dropStaleOffsets(
	ctx context.Context, groupID string, reader offsetReader, offsets map[topicPartition]committedOffset,
) (*controller.Catalog, int16) {
	confirmation := p.confirmPartitions(ctx, slices.Collect(maps.Keys(offsets)))
	catalog := p.node.GetCatalog()
	deleted := p.newDeletedTopicOffsets(groupID, catalog, reader)
	for key, offset := range offsets {
		logGroup, code := resolvePartition(catalog, confirmation, key)
		if code != 0 && code != kerr.UnknownTopicOrPartition.Code {
			return nil, code
		}
		if offset.logGroup == 0 && logGroup != 0 { // selectOffsets did not know the partition
			return nil, kerr.CoordinatorLoadInProgress.Code
		}
		isServed := logGroup == offset.logGroup
		if logGroup == 0 {
			if offsets[key], isServed, code = deleted.resolveOffset(key, offset); code != 0 {
				return nil, code
			}
		}
		if !isServed {
			delete(offsets, key)
		}
	}
	return catalog, 0
}

func compareTopicPartitions(a, b topicPartition) int {
	return cmp.Or(cmp.Compare(a.topic, b.topic), cmp.Compare(a.partition, b.partition))
}
