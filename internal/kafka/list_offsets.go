package kafka

import (
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/node"
)

// The special timestamps of ListOffsets.
const (
	timestampLatest   = -1
	timestampEarliest = -2
	timestampMaximum  = -3
	// Without tiered storage, the earliest local offset is the earliest, and the other two do not exist.
	timestampEarliestLocal         = -4
	timestampLatestTiered          = -5
	timestampEarliestPendingUpload = -6
)

// handleListOffsets is answered by the confirmed leader only, so the latest offset never goes backwards.
func (c *call) handleListOffsets(request *kmsg.ListOffsetsRequest) *kmsg.ListOffsetsResponse {
	response := &kmsg.ListOffsetsResponse{Topics: make([]kmsg.ListOffsetsResponseTopic, len(request.Topics))}
	pending := pendingResults{ctx: c.ctx}
	for topicIndex, requestedTopic := range request.Topics {
		topic, topicErr := c.findVisibleTopic(requestedTopic.Topic)
		results := make([]kmsg.ListOffsetsResponseTopicPartition, len(requestedTopic.Partitions))
		response.Topics[topicIndex] = kmsg.ListOffsetsResponseTopic{Topic: requestedTopic.Topic, Partitions: results}
		for index, requested := range requestedTopic.Partitions {
			result := &results[index]
			*result = kmsg.ListOffsetsResponseTopicPartition{
				Partition: requested.Partition, ErrorCode: kerr.NotLeaderForPartition.Code, Timestamp: -1, Offset: -1, LeaderEpoch: -1,
			}
			group, err := c.resolveGroup(topic, topicErr, requested.Partition)
			if err != nil {
				result.ErrorCode = getReadErrorCode(err)
				continue
			}
			lookup := node.Lookup{Group: group, Consistency: node.Linearizable, Term: getRequestedTerm(requested.CurrentLeaderEpoch)}
			switch {
			case requested.Timestamp >= 0:
				lookup.Kind, lookup.Timestamp = node.LookupTimestamp, requested.Timestamp
			case requested.Timestamp == timestampMaximum:
				lookup.Kind = node.LookupMaxTimestamp
			case requested.Timestamp < getMinTimestamp(c.version):
				result.ErrorCode = kerr.UnsupportedVersion.Code
				continue
			}
			c.startLookup(&pending, lookup, func(found node.LookupResult) {
				if request.IsolationLevel == readCommitted {
					if found.Position.LogEnd = found.Position.StableEnd; found.Offset >= found.Position.StableEnd {
						found.Offset = -1
					}
				}
				c.fillListedOffset(result, requested.Timestamp, found)
			})
		}
	}
	pending.waitForAll()
	return response
}

func (c *call) fillListedOffset(result *kmsg.ListOffsetsResponseTopicPartition, timestamp int64, found node.LookupResult) {
	result.ErrorCode = getReadErrorCode(found.Err)
	switch {
	case errors.Is(found.Err, node.ErrUnavailable) && c.version >= 5:
		result.ErrorCode = kerr.OffsetNotAvailable.Code
	case found.Err != nil, timestamp <= timestampLatestTiered:
	case timestamp == timestampLatest:
		result.Offset, result.LeaderEpoch = found.Position.LogEnd, int32(found.Position.Term)
	case timestamp == timestampEarliest, timestamp == timestampEarliestLocal:
		result.Offset = found.Position.LogStart
	case found.Offset >= 0:
		result.Offset, result.Timestamp, result.LeaderEpoch = found.Offset, found.Timestamp, int32(found.OffsetTerm)
	}
}

// getMinTimestamp returns the lowest special timestamp that a version of ListOffsets may request.
func getMinTimestamp(version int16) int64 {
	switch {
	case version >= 11:
		return timestampEarliestPendingUpload
	case version >= 9:
		return timestampLatestTiered
	case version == 8:
		return timestampEarliestLocal
	}
	return timestampMaximum
}
