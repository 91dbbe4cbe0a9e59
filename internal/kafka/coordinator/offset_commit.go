package coordinator

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// requestedCommit is one partition of an OffsetCommit request.
type requestedCommit struct {
	key    topicPartition
	offset committedOffset
	code   *int16 // in the response
}

// CommitOffsets stores the acceptable offsets of a request atomically, and answers once they are committed.
// AssignArrivalSequence must precede it.
func (c *Coordinator) CommitOffsets(
	ctx context.Context, request *kmsg.OffsetCommitRequest, stream *CommitStream, checkTopic TopicCheck,
) *kmsg.OffsetCommitResponse {
	response := &kmsg.OffsetCommitResponse{Topics: make([]kmsg.OffsetCommitResponseTopic, len(request.Topics))}
	var commits []requestedCommit
	for topicIndex, topic := range request.Topics {
		results := make([]kmsg.OffsetCommitResponseTopicPartition, len(topic.Partitions))
		response.Topics[topicIndex] = kmsg.OffsetCommitResponseTopic{Topic: topic.Topic, Partitions: results}
		topicCode := checkTopic(topic.Topic)
		for index, partition := range topic.Partitions {
			offset := committedOffset{offset: partition.Offset, leaderEpoch: partition.LeaderEpoch, streamID: stream.id}
			if partition.Metadata != nil {
				offset.metadata = *partition.Metadata
			}
			result := &results[index]
			result.Partition = partition.Partition
			switch {
			case topicCode != 0:
				result.ErrorCode = topicCode
			case request.RetentionTimeMillis > offsetRetention.Milliseconds(): // the offset could expire before the requested time
				result.ErrorCode = kerr.PolicyViolation.Code
			case len(offset.metadata) > maxOffsetMetadataBytes:
				result.ErrorCode = kerr.OffsetMetadataTooLarge.Code
			default:
				commits = append(commits, requestedCommit{topicPartition{topic.Topic, partition.Partition}, offset, &result.ErrorCode})
			}
		}
	}
	if len(commits) > 0 {
		code := c.commit(ctx, request, commits, stream)
		for _, requested := range commits {
			*requested.code = cmp.Or(*requested.code, code)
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

// resolveCommits returns the offsets to store, and sets the code of the other commits.
func (s *shard) resolveCommits(
	commits []requestedCommit, confirmation node.TopicConfirmation, arrivalSequence uint64,
) map[topicPartition]committedOffset {
	// The catalog is read under the mutex, so a deleted topic's offset never follows one of its successor.
	catalog, now := s.node.GetCatalog(), s.node.GetLatestClusterTime().UnixMilli()
	offsets := map[topicPartition]committedOffset{}
	for _, requested := range commits {
		requested.offset.commitMillis, requested.offset.arrivalSequence = now, arrivalSequence
		requested.offset.logGroup, *requested.code = resolvePartition(catalog, confirmation, requested.key)
		if *requested.code == 0 {
			offsets[requested.key] = requested.offset
		}
	}
	return offsets
}

// isSuperseded reports whether requested yields to a stored offset or a deletion, if stream was closed after sequence
// was allocated. It requires the mutex.
func (s *shard) isSuperseded(order *writeOrder, groupID string, requested requestedCommit, stream *CommitStream, sequence uint64) bool {
	if g := s.groups[groupID]; g != nil {
		if stored := g.offsets[requested.key]; stored.arrivalSequence > sequence || stream.rewindsOtherStream(requested.offset.offset, stored) {
			return true
		}
	}
	return order.mayBeDeletedAfter(groupID, requested.key, sequence)
}

// rejectSupersededCommits sets the code of the commits that precede a stored offset or a deletion, and returns the others.
func (s *shard) rejectSupersededCommits(
	order *writeOrder, groupID string, commits []requestedCommit, stream *CommitStream,
) (remaining []requestedCommit) {
	for _, requested := range commits {
		if s.isSuperseded(order, groupID, requested, stream, stream.arrivalSequence) {
			*requested.code = kerr.RequestTimedOut.Code
		} else {
			remaining = append(remaining, requested)
		}
	}
	return remaining
}

func (c *Coordinator) commit(ctx context.Context, request *kmsg.OffsetCommitRequest, commits []requestedCommit, stream *CommitStream) int16 {
	requestedKeys := make([]topicPartition, len(commits))
	for index, requested := range commits {
		requestedKeys[index] = requested.key
	}
	write := c.writeOrder.registerOffsets(request.Group, requestedKeys)
	defer write.release()
	isAbandoned := stream.isClosed()
	s, code := c.lockShard(ctx, request.Group)
	if code != 0 {
		return code
	}
	isClockConfirmed := s.isClockConfirmed() // before the commits are dated
	wasOpenOnArrival := stream.arrivalSequence != stream.previousSequence
	dependsOnClose := wasOpenOnArrival && slices.ContainsFunc(commits, func(requested requestedCommit) bool {
		return s.isSuperseded(&c.writeOrder, request.Group, requested, stream, stream.previousSequence)
	})
	s.mutex.Unlock()
	if dependsOnClose { // precedes awaitOrder, so that the waits of several connections overlap
		isAbandoned = stream.detectDelayedClose()
	}
	confirmation := s.confirmPartitions(ctx, requestedKeys)
	awaitOrder := s.awaitPredecessors
	if isAbandoned {
		awaitOrder = s.awaitEarlierWrites
	}
	if code := awaitOrder(ctx, write); code != 0 {
		return code
	}
	s.mutex.Lock()
	if isAbandoned {
		commits = s.rejectSupersededCommits(&c.writeOrder, request.Group, commits, stream)
	}
	offsets := s.resolveCommits(commits, confirmation, stream.arrivalSequence)
	if len(offsets) == 0 || s.ctx.Err() != nil {
		s.mutex.Unlock()
		return kerr.NotCoordinator.Code // without offsets, every commit has its own code
	}
	g := s.ensureGroup(request.Group)
	addedBytes := 0
	keys, records := slices.Collect(maps.Keys(offsets)), make([]batch.Record, len(offsets))
	for index, key := range keys {
		addedBytes += countOffsetBytes(key, offsets[key]) - g.getOffsetBytes(key)
		records[index] = encodeOffset(g.id, key, offsets[key])
	}
	if code = g.checkCommitter(request); code == 0 && !g.hasRoom(addedBytes) {
		code = kerr.InvalidCommitOffsetSize.Code
	}
	if code != 0 {
		g.removeIfUnused()
		s.mutex.Unlock()
		write.release()
		return s.confirmRefusal(ctx, code)
	}
	if !isClockConfirmed && g.state == stateEmpty && !g.stateTime.Equal(unknownTime) {
		g.renewEmptyState()
	}
	codes := g.write(records, func(code int16) {
		if code == 0 {
			for index, key := range keys {
				g.setOffset(key, offsets[key], records[index].Offset)
			}
		}
	})
	s.mutex.Unlock()
	write.release()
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
