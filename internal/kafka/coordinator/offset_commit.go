package coordinator

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// CommitOffsets stores the acceptable offsets of a request atomically, and answers once they are committed.
func (c *Coordinator) CommitOffsets(ctx context.Context, request *kmsg.OffsetCommitRequest, checkTopic TopicCheck) *kmsg.OffsetCommitResponse {
	catalog, now := c.node.GetCatalog(), c.node.GetClusterTime().UnixMilli()
	response := &kmsg.OffsetCommitResponse{Topics: make([]kmsg.OffsetCommitResponseTopic, len(request.Topics))}
	offsets := map[topicPartition]committedOffset{}
	var acceptedCodes []*int16
	for topicIndex, topic := range request.Topics {
		results := make([]kmsg.OffsetCommitResponseTopicPartition, len(topic.Partitions))
		response.Topics[topicIndex] = kmsg.OffsetCommitResponseTopic{Topic: topic.Topic, Partitions: results}
		topicCode := checkTopic(topic.Topic)
		for index, partition := range topic.Partitions {
			key := topicPartition{topic.Topic, partition.Partition}
			offset := committedOffset{offset: partition.Offset, leaderEpoch: partition.LeaderEpoch, commitMillis: now, logGroup: findLogGroup(catalog, key)}
			if partition.Metadata != nil {
				offset.metadata = *partition.Metadata
			}
			result := &results[index]
			result.Partition = partition.Partition
			switch {
			case topicCode != 0:
				result.ErrorCode = topicCode
			case offset.logGroup == 0:
				result.ErrorCode = kerr.UnknownTopicOrPartition.Code
			case len(offset.metadata) > maxOffsetMetadataBytes:
				result.ErrorCode = kerr.OffsetMetadataTooLarge.Code
			default:
				offsets[key] = offset
				acceptedCodes = append(acceptedCodes, &result.ErrorCode)
			}
		}
	}
	if len(offsets) > 0 {
		code := c.commit(ctx, request, offsets)
		for _, acceptedCode := range acceptedCodes {
			*acceptedCode = code
		}
	}
	return response
}

// findLogGroup returns 0 for a partition that does not exist.
func findLogGroup(catalog *controller.Catalog, key topicPartition) ids.Group {
	if topic := catalog.Topics[key.topic]; topic != nil && key.partition >= 0 && int(key.partition) < len(topic.Groups) {
		return topic.Groups[key.partition]
	}
	return 0
}

func (c *Coordinator) commit(ctx context.Context, request *kmsg.OffsetCommitRequest, offsets map[topicPartition]committedOffset) int16 {
	s, code := c.lockShard(ctx, request.Group)
	if code != 0 {
		return code
	}
	g := s.ensureGroup(request.Group)
	addedBytes := 0
	records := make([]batch.Record, 0, len(offsets))
	for key, offset := range offsets {
		addedBytes += countOffsetBytes(key, offset) - g.getOffsetBytes(key)
		records = append(records, encodeOffset(g.id, key, offset))
	}
	if code = g.checkCommitter(request); code == 0 && !g.hasRoom(addedBytes) {
		code = kerr.InvalidCommitOffsetSize.Code
	}
	if code != 0 {
		g.removeIfUnused()
		s.mutex.Unlock()
		return code
	}
	codes := g.write(records, func(code int16) {
		if code == 0 {
			for key, offset := range offsets {
				g.setOffset(key, offset)
			}
		}
	})
	s.mutex.Unlock()
	return s.awaitWrite(ctx, codes)
}

// checkCommitter accepts a member of the current generation, and anyone while the group has no members.
func (g *group) checkCommitter(request *kmsg.OffsetCommitRequest) int16 {
	if g.state == stateDead {
		return kerr.CoordinatorNotAvailable.Code
	}
	if g.state == stateEmpty && request.Generation < 0 {
		return 0
	}
	_, code := g.findCurrentMember(request.MemberID, request.InstanceID, request.Generation)
	if code == 0 && g.state == stateCompleting {
		return kerr.RebalanceInProgress.Code
	}
	return code
}
