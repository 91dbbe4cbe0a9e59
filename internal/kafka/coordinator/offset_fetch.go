package coordinator

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// FetchOffsets returns a consumer group's committed offsets, reflecting every acknowledged commit. Nil
// topics select all those that pass checkTopic. With an error code, the result is nil.
func (c *Coordinator) FetchOffsets(
	ctx context.Context, groupID string, topics []kmsg.OffsetFetchRequestGroupTopic, checkTopic TopicCheck,
) ([]kmsg.OffsetFetchResponseGroupTopic, int16) {
	s, code := c.lockShard(ctx, groupID)
	if code != 0 {
		return nil, code
	}
	defer s.mutex.Unlock()
	if code := s.relockAfterConfirming(ctx); code != 0 {
		return nil, code
	}
	var offsets map[topicPartition]committedOffset
	if g := s.groups[groupID]; g != nil {
		offsets = g.offsets
	}
	catalog := c.node.GetCatalog()
	if topics == nil {
		for _, key := range slices.SortedFunc(maps.Keys(offsets), compareTopicPartitions) {
			if offsets[key].isOrphaned(catalog) || checkTopic(key.topic) != 0 {
				continue
			}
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
		results[index].Topic = topic.Topic
		topicCode := checkTopic(topic.Topic)
		for _, partition := range topic.Partitions {
			key := topicPartition{topic.Topic, partition}
			if isListed[key] {
				continue
			}
			isListed[key] = true
			offset, exists := offsets[key]
			if !exists || topicCode != 0 || offset.isOrphaned(catalog) {
				offset = committedOffset{offset: -1, leaderEpoch: -1}
			}
			results[index].Partitions = append(results[index].Partitions, kmsg.OffsetFetchResponseGroupTopicPartition{
				Partition: partition, Offset: offset.offset, LeaderEpoch: offset.leaderEpoch, Metadata: &offset.metadata, ErrorCode: topicCode,
			})
		}
	}
	return results, 0
}

func compareTopicPartitions(a, b topicPartition) int {
	return cmp.Or(cmp.Compare(a.topic, b.topic), cmp.Compare(a.partition, b.partition))
}
