package kafka

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
)

func (c *call) handleOffsetFetch(request *kmsg.OffsetFetchRequest) *kmsg.OffsetFetchResponse {
	if c.version < 8 {
		return c.fetchSingleGroupOffsets(request)
	}
	response := &kmsg.OffsetFetchResponse{}
	for _, group := range removeRepeats(request.Groups, func(group kmsg.OffsetFetchRequestGroup) string { return group.Group }) {
		topics, code := c.fetchOffsets(group, request.RequireStable)
		if partitionCode := c.getOffsetPartitionCode(code); partitionCode != code {
			topics = refuseOffsets(group.Topics, partitionCode)
		}
		response.Groups = append(response.Groups, kmsg.OffsetFetchResponseGroup{Group: group.Group, Topics: topics, ErrorCode: code})
	}
	return response
}

func (c *call) fetchOffsets(group kmsg.OffsetFetchRequestGroup, requiresStable bool) ([]kmsg.OffsetFetchResponseGroupTopic, int16) {
	if code := c.checkConsumerGroup(auth.Describe, group.Group); code != 0 {
		return nil, code
	}
	resolver := topicIDResolver{call: c}
	if c.version >= minTopicIDOffsetVersion {
		for index := range group.Topics {
			group.Topics[index].Topic = resolver.resolveID(group.Topics[index].TopicID)
		}
	}
	if resolver.unknownCode == kerr.CoordinatorLoadInProgress.Code {
		return nil, resolver.unknownCode
	}
	checkTopic := resolver.wrapTopicCheck(c.getTopicCheck(auth.Describe, group.Group))
	results, code := c.server.coordinator.FetchOffsets(c.ctx, group, c.getGroupClient(), requiresStable, checkTopic)
	// A consumer looks the coordinator up by itself. By default it requires stable offsets, and an admin client does not.
	if c.shouldForward(code) && (!requiresStable || group.Topics == nil) && c.version < minTopicIDOffsetVersion {
		results, code = c.forwardOffsetFetch(group, requiresStable, checkTopic)
	}
	if c.version >= minTopicIDOffsetVersion && group.Topics == nil { // an open transaction may have offsets of a deleted topic
		results = slices.DeleteFunc(results, func(topic kmsg.OffsetFetchResponseGroupTopic) bool { return topic.TopicID == [topicIDBytes]byte{} })
	}
	for _, topic := range results {
		// Clients retry this code only for the whole group.
		if len(topic.Partitions) > 0 && topic.Partitions[0].ErrorCode == kerr.CoordinatorNotAvailable.Code {
			results, code = nil, kerr.CoordinatorNotAvailable.Code
			break
		}
	}
	if group.Topics == nil && c.causesCoordinatorLookup(code) {
		// Only its admin client requests all offsets, and the lookup crashes a client without group.id.
		return nil, kerr.CoordinatorLoadInProgress.Code
	}
	return results, code
}

func (c *call) causesCoordinatorLookup(groupCode int16) bool {
	return c.hasTrait(reportsCoordinatorErrorsPerPartition) && (groupCode == kerr.NotCoordinator.Code || groupCode == kerr.CoordinatorNotAvailable.Code)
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
	topics, code := c.fetchOffsets(kmsg.OffsetFetchRequestGroup{Group: request.Group, Topics: requested}, request.RequireStable)
	if code != 0 {
		// Version 1 has no top-level code, and some clients read only the partitions' codes in any version.
		topics = refuseOffsets(requested, c.getOffsetPartitionCode(code))
	}
	response := &kmsg.OffsetFetchResponse{ErrorCode: code}
	for _, topic := range topics {
		result := kmsg.OffsetFetchResponseTopic{Topic: topic.Topic}
		for _, partition := range topic.Partitions {
			result.Partitions = append(result.Partitions, kmsg.OffsetFetchResponseTopicPartition(partition))
		}
		response.Topics = append(response.Topics, result)
	}
	return response
}

// getOffsetPartitionCode returns the partitions' code in a response with groupCode. librdkafka looks for the new
// coordinator after some codes, but repeats the request only if a partition has UNSTABLE_OFFSET_COMMIT.
// Without that, it never starts the partitions. aiokafka takes COORDINATOR_NOT_AVAILABLE in a partition for fatal.
func (c *call) getOffsetPartitionCode(groupCode int16) int16 {
	if c.causesCoordinatorLookup(groupCode) {
		return kerr.UnstableOffsetCommit.Code
	}
	if c.version < 8 && groupCode == kerr.CoordinatorNotAvailable.Code {
		return kerr.NotCoordinator.Code
	}
	return groupCode
}

func refuseOffsets(requested []kmsg.OffsetFetchRequestGroupTopic, code int16) []kmsg.OffsetFetchResponseGroupTopic {
	results := make([]kmsg.OffsetFetchResponseGroupTopic, len(requested))
	for index, topic := range requested {
		results[index].Topic, results[index].TopicID = topic.Topic, topic.TopicID
		for _, partition := range topic.Partitions {
			results[index].Partitions = append(results[index].Partitions, refuseOffset(partition, code))
		}
	}
	return results
}

func refuseOffset(partition int32, code int16) kmsg.OffsetFetchResponseGroupTopicPartition {
	return kmsg.OffsetFetchResponseGroupTopicPartition{Partition: partition, Offset: -1, LeaderEpoch: -1, Metadata: new(""), ErrorCode: code}
}
