package kafka

import (
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/node"
)

func (c *call) handleDeleteRecords(request *kmsg.DeleteRecordsRequest) *kmsg.DeleteRecordsResponse {
	defer c.limitCommandTime(request.TimeoutMillis)()
	response := &kmsg.DeleteRecordsResponse{Topics: make([]kmsg.DeleteRecordsResponseTopic, len(request.Topics))}
	deletions, lookups := pendingResults{ctx: c.ctx}, pendingResults{ctx: c.ctx}
	for topicIndex, requestedTopic := range request.Topics {
		topic, topicErr := c.findTruncatableTopic(requestedTopic.Topic)
		results := make([]kmsg.DeleteRecordsResponseTopicPartition, len(requestedTopic.Partitions))
		response.Topics[topicIndex] = kmsg.DeleteRecordsResponseTopic{Topic: requestedTopic.Topic, Partitions: results}
		for index, requested := range requestedTopic.Partitions {
			result := &results[index]
			*result = kmsg.DeleteRecordsResponseTopicPartition{Partition: requested.Partition, LowWatermark: -1, ErrorCode: kerr.RequestTimedOut.Code}
			group, err := c.resolveGroup(topic, topicErr, requested.Partition)
			if err == nil && !c.server.node.GetGroupConfig(topic, group).Delete {
				err = refuse(kerr.PolicyViolation, "cleanup.policy does not include delete")
			}
			if err == nil && requested.Offset < -1 {
				err = node.ErrOffsetOutOfRange
			}
			if err != nil {
				result.ErrorCode = getReadErrorCode(err)
				continue
			}
			deleteRecords := func(done func(error)) {
				c.server.node.DeleteRecordsIfPermitted(group, requested.Offset, c.versions.openTime, c.permit.Check, done)
			}
			startOperation(&deletions, deleteRecords, func(err error) {
				if errors.Is(err, node.ErrOutdatedConnection) {
					err = c.versions.markOutdated()
				}
				if err != nil {
					result.ErrorCode = getReadErrorCode(err)
					return
				}
				c.startLookup(&lookups, node.Lookup{Group: group, Consistency: node.Linearizable, Term: node.NoTerm}, func(found node.LookupResult) {
					if result.ErrorCode = getReadErrorCode(found.Err); found.Err == nil {
						result.LowWatermark = found.Position.LogStart
					}
				})
			})
		}
	}
	deletions.waitForAll()
	lookups.waitForAll()
	return response
}

func (c *call) findTruncatableTopic(name string) (*controller.Topic, error) {
	topic, err := c.findTopic(auth.Delete, name)
	switch {
	case err != nil:
		return nil, err
	case controller.IsInternalTopic(name):
		return nil, errInternalTopic
	}
	return topic, c.checkTopicIdentity(name)
}
