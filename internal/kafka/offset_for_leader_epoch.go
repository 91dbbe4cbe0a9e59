package kafka

import (
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/node"
)

// handleOffsetForLeaderEpoch lets consumers check for truncation, which they never find: only committed
// records are served.
func (c *call) handleOffsetForLeaderEpoch(request *kmsg.OffsetForLeaderEpochRequest) *kmsg.OffsetForLeaderEpochResponse {
	response := &kmsg.OffsetForLeaderEpochResponse{Topics: make([]kmsg.OffsetForLeaderEpochResponseTopic, len(request.Topics))}
	pending := pendingResults{ctx: c.ctx}
	for topicIndex, requestedTopic := range request.Topics {
		topic, topicErr := c.findVisibleTopic(requestedTopic.Topic)
		results := make([]kmsg.OffsetForLeaderEpochResponseTopicPartition, len(requestedTopic.Partitions))
		response.Topics[topicIndex] = kmsg.OffsetForLeaderEpochResponseTopic{Topic: requestedTopic.Topic, Partitions: results}
		for index, requested := range requestedTopic.Partitions {
			result := &results[index]
			*result = kmsg.OffsetForLeaderEpochResponseTopicPartition{Partition: requested.Partition, LeaderEpoch: -1, EndOffset: -1}
			group, err := c.resolveGroup(topic, topicErr, requested.Partition)
			if result.ErrorCode = getReadErrorCode(err); err != nil || requested.LeaderEpoch < 0 {
				continue
			}
			result.ErrorCode = kerr.NotLeaderForPartition.Code
			c.startLookup(&pending, node.Lookup{
				Group:       group,
				Kind:        node.LookupTermEnd,
				Consistency: node.Linearizable,
				Term:        getRequestedTerm(requested.CurrentLeaderEpoch),
				OfTerm:      uint64(requested.LeaderEpoch),
			}, func(found node.LookupResult) {
				if result.ErrorCode = getReadErrorCode(found.Err); found.Err == nil && uint64(requested.LeaderEpoch) <= found.Position.Term {
					result.LeaderEpoch, result.EndOffset = int32(found.OffsetTerm), found.Offset
					// No term is 0. Clients that know no epoch, such as kafka-go, commit it with any offset.
					if requested.LeaderEpoch == 0 {
						result.EndOffset = found.Position.LogEnd
					}
				}
			})
		}
	}
	pending.waitForAll()
	return response
}
