package kafka

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
)

func (c *call) handleOffsetFetch(request *kmsg.OffsetFetchRequest) *kmsg.OffsetFetchResponse {
	if c.version < 8 {
		return c.fetchSingleGroupOffsets(request)
	}
	response := &kmsg.OffsetFetchResponse{}
	for _, group := range removeRepeats(request.Groups, func(group kmsg.OffsetFetchRequestGroup) string { return group.Group }) {
		topics, code := c.fetchOffsets(group.Group, group.Topics)
		response.Groups = append(response.Groups, kmsg.OffsetFetchResponseGroup{Group: group.Group, Topics: topics, ErrorCode: code})
	}
	return response
}

func (c *call) fetchOffsets(groupID string, topics []kmsg.OffsetFetchRequestGroupTopic) ([]kmsg.OffsetFetchResponseGroupTopic, int16) {
	if code := c.checkConsumerGroup(groupID); code != 0 {
		return nil, code
	}
	return c.server.coordinator.FetchOffsets(c.ctx, groupID, topics, func(topic string) int16 {
		return getReadErrorCode(c.checkRight(auth.Consume, topic))
	})
}

// fetchSingleGroupOffsets serves the versions that carry one consumer group.
func (c *call) fetchSingleGroupOffsets(request *kmsg.OffsetFetchRequest) *kmsg.OffsetFetchResponse {
	var requested []kmsg.OffsetFetchRequestGroupTopic
	if request.Topics != nil || c.version < 2 {
		requested = make([]kmsg.OffsetFetchRequestGroupTopic, len(request.Topics))
		for index, topic := range request.Topics {
			requested[index] = kmsg.OffsetFetchRequestGroupTopic{Topic: topic.Topic, Partitions: topic.Partitions}
		}
	}
	topics, code := c.fetchOffsets(request.Group, requested)
	response := &kmsg.OffsetFetchResponse{ErrorCode: code}
	for _, topic := range topics {
		result := kmsg.OffsetFetchResponseTopic{Topic: topic.Topic}
		for _, partition := range topic.Partitions {
			result.Partitions = append(result.Partitions, kmsg.OffsetFetchResponseTopicPartition(partition))
		}
		response.Topics = append(response.Topics, result)
	}
	if code != 0 {
		// Version 1 has no top-level code, and some clients read only the partitions' codes in any version.
		for _, topic := range requested {
			result := kmsg.OffsetFetchResponseTopic{Topic: topic.Topic}
			for _, partition := range topic.Partitions {
				result.Partitions = append(result.Partitions,
					kmsg.OffsetFetchResponseTopicPartition{Partition: partition, Offset: -1, LeaderEpoch: -1, Metadata: new(""), ErrorCode: code})
			}
			response.Topics = append(response.Topics, result)
		}
	}
	return response
}
