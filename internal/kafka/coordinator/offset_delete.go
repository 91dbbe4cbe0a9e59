package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// DeleteOffsets deletes committed offsets of topics to which no member subscribes. readTime is as CommitArrival.Time.
func (c *Coordinator) DeleteOffsets(
	ctx context.Context, request *kmsg.OffsetDeleteRequest, readTime time.Duration, isClosedByClient func() bool, checkTopic TopicCheck,
) *kmsg.OffsetDeleteResponse {
	var requestedKeys []topicPartition
	for _, topic := range request.Topics {
		for _, partition := range topic.Partitions {
			requestedKeys = append(requestedKeys, topicPartition{topic.Topic, partition.Partition})
		}
	}
	write := c.writeOrder.registerOffsets(request.Group, requestedKeys)
	defer write.release()
	if isClosedByClient() { // a commit of the client's next connection may precede write
		return &kmsg.OffsetDeleteResponse{ErrorCode: kerr.RequestTimedOut.Code}
	}
	p, code := c.lockPartition(ctx, request.Group)
	if code != 0 {
		return &kmsg.OffsetDeleteResponse{ErrorCode: code}
	}
	p.mutex.Unlock()
	confirmation := p.confirmPartitions(ctx, requestedKeys)
	if code := p.awaitEarlierWrites(ctx, write); code != 0 {
		return &kmsg.OffsetDeleteResponse{ErrorCode: code}
	}
	p.mutex.Lock()
	g, code := p.findGroup(ctx, request.Group)
	var subscribedTopics map[string]bool
	if code == 0 {
		var evict func()
		if evict, code = g.loadSubscriptions(ctx); code == 0 {
			subscribedTopics, code = g.getSubscribedTopics()
			evict()
		}
	}
	if code = cmp.Or(checkPermit(ctx), code); code != 0 {
		p.mutex.Unlock()
		return &kmsg.OffsetDeleteResponse{ErrorCode: code}
	}
	catalog, response := c.node.GetCatalog(), &kmsg.OffsetDeleteResponse{}
	var keys []topicPartition
	deletion := recentDeletion{groupID: request.Group, readTime: readTime} // also of the partitions without an offset
	for _, topic := range request.Topics {
		results, topicCode := kmsg.OffsetDeleteResponseTopic{Topic: topic.Topic}, checkTopic(topic.Topic)
		for _, partition := range topic.Partitions {
			key, result := topicPartition{topic.Topic, partition.Partition}, kmsg.OffsetDeleteResponseTopicPartition{Partition: partition.Partition}
			switch _, partitionCode := resolvePartition(catalog, confirmation, key); {
			case topicCode != 0:
				result.ErrorCode = topicCode
			case partitionCode != 0:
				result.ErrorCode = partitionCode
			case subscribedTopics[topic.Topic]:
				result.ErrorCode = kerr.GroupSubscribedToTopic.Code
			case g.unstableCounts[key] > 0:
				response.ErrorCode = kerr.CoordinatorLoadInProgress.Code // retriable, until the transaction has ended
			case g.getOffsetBytes(key) > 0:
				keys = append(keys, key)
			}
			if result.ErrorCode == 0 {
				deletion.logGroups = append(deletion.logGroups, findLogGroup(catalog, key))
			}
			results.Partitions = append(results.Partitions, result)
		}
		response.Topics = append(response.Topics, results)
	}
	if len(keys) == 0 || response.ErrorCode != 0 {
		if response.ErrorCode == 0 {
			p.noteDeletion(deletion)
		}
		p.mutex.Unlock()
		return response
	}
	slices.SortFunc(keys, compareTopicPartitions)
	codes := g.writeOffsetDeletion(slices.Compact(keys), func() { p.noteDeletion(deletion) })
	p.mutex.Unlock()
	write.release()
	if code := p.awaitWrite(ctx, codes); code != 0 {
		return &kmsg.OffsetDeleteResponse{ErrorCode: code}
	}
	return response
}

// getSubscribedTopics fails if there are members whose subscriptions cannot be read. They must not be evicted.
func (g *group) getSubscribedTopics() (map[string]bool, int16) {
	isSubscribed := map[string]bool{}
	if g.consumers != nil {
		for topic := range g.consumers.subscriberCounts {
			isSubscribed[topic] = true
		}
	}
	for _, m := range g.members {
		topics, isValid := parseSubscription(m.protocols[0].Metadata)
		if !isValid || g.protocolType != consumerProtocolType {
			return nil, kerr.NonEmptyGroup.Code
		}
		for _, topic := range topics {
			isSubscribed[topic] = true
		}
	}
	return isSubscribed, 0
}
