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
	key     topicPartition
	topicID topicID // zero if the request has only the name
	offset  committedOffset
	code    *int16 // in the response
}

// CommitOffsets stores the acceptable offsets of a request atomically, and answers once they are committed.
// A close of the client's connection does not cancel it, because a consumer may exit after an asynchronous commit.
func (c *Coordinator) CommitOffsets(ctx context.Context, request *kmsg.OffsetCommitRequest, client Client, checkTopic TopicCheck) *kmsg.OffsetCommitResponse {
	return c.commitOffsets(ctx, request, nil, client, checkTopic)
}

// commitOffsets takes the producer from transaction, which is nil for a plain commit.
func (c *Coordinator) commitOffsets(
	ctx context.Context, request *kmsg.OffsetCommitRequest, transaction *kmsg.TxnOffsetCommitRequest, client Client, checkTopic TopicCheck,
) *kmsg.OffsetCommitResponse {
	response := &kmsg.OffsetCommitResponse{Topics: make([]kmsg.OffsetCommitResponseTopic, len(request.Topics))}
	var commits []requestedCommit
	for topicIndex, topic := range request.Topics {
		results := make([]kmsg.OffsetCommitResponseTopicPartition, len(topic.Partitions))
		response.Topics[topicIndex] = kmsg.OffsetCommitResponseTopic{Topic: topic.Topic, TopicID: topic.TopicID, Partitions: results}
		topicCode := checkTopic(topic.Topic)
		for index, partition := range topic.Partitions {
			offset := committedOffset{offset: partition.Offset, leaderEpoch: partition.LeaderEpoch}
			if !client.CommitArrival.IsAbandoned {
				offset.awaitedCommitTime = client.CommitArrival.Time
			}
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
				commits = append(commits, requestedCommit{topicPartition{topic.Topic, partition.Partition}, topic.TopicID, offset, &result.ErrorCode})
			}
		}
	}
	if len(commits) > 0 {
		code := c.commit(ctx, request, transaction, client, commits)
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

func hasTopicID(catalog *controller.Catalog, name string, id topicID) bool {
	return catalog.Topics[name] != nil && catalog.Topics[name].ID == id
}

// resolveCommits returns the offsets to store, and sets the code of the other commits.
func (p *offsetsPartition) resolveCommits(request *kmsg.OffsetCommitRequest, commits []requestedCommit, confirmation node.TopicConfirmation) map[topicPartition]committedOffset {
	// The catalog is read under the mutex, so a deleted topic's offset never follows one of its successor.
	catalog, now := p.node.GetCatalog(), p.node.GetLatestClusterTime().UnixMilli()
	offsets := map[topicPartition]committedOffset{}
	for _, requested := range commits {
		requested.offset.commitMillis = now
		requested.offset.logGroup, *requested.code = resolvePartition(catalog, confirmation, requested.key)
		if *requested.code != kerr.CoordinatorLoadInProgress.Code && requested.topicID != (topicID{}) && !hasTopicID(catalog, requested.key.topic, requested.topicID) {
			*requested.code = kerr.UnknownTopicID.Code
		}
		if *requested.code == 0 && p.groups[request.Group].mayCommitToDeletedTopic(catalog, request.MemberID, catalog.Topics[requested.key.topic]) {
			*requested.code = kerr.UnknownTopicOrPartition.Code
		}
		if *requested.code == 0 {
			offsets[requested.key] = requested.offset
		}
	}
	return offsets
}

func (c *Coordinator) commit(ctx context.Context, request *kmsg.OffsetCommitRequest, transaction *kmsg.TxnOffsetCommitRequest, client Client, commits []requestedCommit) int16 {
	requestedKeys := make([]topicPartition, len(commits))
	for index, requested := range commits {
		requestedKeys[index] = requested.key
	}
	write := c.writeOrder.registerOffsets(request.Group, requestedKeys)
	defer write.release()
	p, code := c.lockPartition(ctx, request.Group)
	if code != 0 {
		return code
	}
	isClockConfirmed := p.isClockConfirmed() // before the commits are dated
	p.mutex.Unlock()
	confirmation := p.confirmPartitions(ctx, requestedKeys)
	awaitTurn := p.awaitPredecessors
	if client.CommitArrival.IsAbandoned {
		awaitTurn = p.awaitEarlierWrites
	}
	if code := awaitTurn(ctx, write); code != 0 {
		return code
	}
	p.mutex.Lock()
	offsets := p.resolveCommits(request, commits, confirmation)
	if len(offsets) == 0 || p.ctx.Err() != nil {
		p.mutex.Unlock()
		return kerr.NotCoordinator.Code // without offsets, every commit has its own code
	}
	g := p.ensureGroup(request.Group)
	if client.CommitArrival.IsAbandoned {
		if g.dropOvertakenOffsets(offsets, client.CommitArrival); len(offsets) == 0 {
			g.removeIfUnused()
			p.mutex.Unlock()
			return 0
		}
	}
	addedBytes := 0
	keys, records := slices.Collect(maps.Keys(offsets)), make([]batch.Record, len(offsets))
	for index, key := range keys {
		addedBytes += countOffsetBytes(key, offsets[key])
		if transaction == nil { // otherwise the old offset stays until the marker
			addedBytes -= g.getOffsetBytes(key)
		}
		records[index] = encodeOffset(g.id, key, offsets[key])
	}
	if transaction != nil {
		code = g.checkTransactionalCommitter(request, offsets)
	} else if client.KeepsPositionsInRejoin && g.deferRemovalToHeartbeat(request.MemberID) {
		code = kerr.IllegalGeneration.Code
	} else if client.MayCommitAfterRemoval && request.Generation < 0 && g.state == stateEmpty && g.mayCommitOldPositionWithoutMember(offsets) {
		code = kerr.UnknownMemberID.Code
	} else {
		code = g.checkCommitter(request)
	}
	if code = cmp.Or(checkPermit(ctx), code); code == 0 && !g.hasRoom(addedBytes) {
		code = kerr.InvalidCommitOffsetSize.Code
	}
	if code != 0 {
		g.removeIfUnused()
		p.mutex.Unlock()
		write.release()
		return p.confirmRefusal(ctx, code)
	}
	if !isClockConfirmed && g.state == stateEmpty && !g.stateTime.Equal(unknownTime) {
		g.renewEmptyState()
	}
	var codes <-chan int16
	if transaction != nil {
		codes = g.writeTransactional(transaction, offsets, records)
	} else {
		codes = g.writeWithReserve(records, commitReserveBytes, func(code int16) {
			if code == 0 {
				for index, key := range keys {
					g.setOffsetIfNewer(key, offsets[key], records[index].Offset)
				}
			}
		})
	}
	p.mutex.Unlock()
	write.release()
	return p.awaitWrite(ctx, codes)
}

// checkCommitter accepts a member of the current generation, and anyone while the group has no members.
func (g *group) checkCommitter(request *kmsg.OffsetCommitRequest) int16 {
	if g.state == stateDead {
		return kerr.CoordinatorNotAvailable.Code
	}
	if g.state == stateEmpty && request.Generation < 0 {
		return 0
	}
	if g.consumers != nil {
		return g.consumers.checkCommitter(request.MemberID, request.InstanceID, request.Generation)
	}
	g.removeMemberOfDeletedTopic(request.MemberID)
	_, code := g.findCurrentMember(request.MemberID, request.InstanceID, request.Generation)
	if code == 0 && g.state == stateCompleting {
		return kerr.RebalanceInProgress.Code
	}
	return code
}
