package kafka

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	adminapi "pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/ids"
)

// metadataTopicName is Kafka's name for what is the metadata group here.
const metadataTopicName = "__cluster_metadata"

// handleDescribeQuorum describes the metadata group. Its learners are Kafka's observers.
func (c *call) handleDescribeQuorum(request *kmsg.DescribeQuorumRequest) *kmsg.DescribeQuorumResponse {
	defer c.limitCommandTime(alterTimeoutMillis)()
	response := &kmsg.DescribeQuorumResponse{}
	var detail *adminapi.GroupDetail
	catalog, err := c.getAuthorizedCatalog(auth.Describe)
	if topics := request.Topics; err == nil && (len(topics) != 1 || topics[0].Topic != metadataTopicName ||
		len(topics[0].Partitions) != 1 || topics[0].Partitions[0].Partition != 0) {
		err = refuse(kerr.UnknownTopicOrPartition, "the request must name only partition 0 of "+metadataTopicName)
	}
	if err == nil {
		detail, err = c.server.admin.DescribeGroup(c.ctx, ids.MetadataGroup)
	}
	if err == nil && detail.IsUnreported {
		err = refuse(kerr.NotLeaderForPartition, "the leader of the metadata group did not answer")
	}
	if response.ErrorCode, response.ErrorMessage = describeClusterError(err); err != nil {
		return response
	}
	result := kmsg.DescribeQuorumResponseTopicPartition{LeaderID: int32(detail.Leader), LeaderEpoch: int32(detail.Term), HighWatermark: detail.LogEnd}
	for _, member := range detail.Replicas {
		state := kmsg.DescribeQuorumResponseTopicPartitionReplicaState{ReplicaID: int32(member.Node), LogEndOffset: -1, LastFetchTimestamp: -1, LastCaughtUpTimestamp: -1}
		if member.Report != nil {
			state.LogEndOffset = member.Report.Position.LogEnd
		}
		if slices.Contains(detail.InStep, member.Node) || member.Report != nil && member.Report.IsInStep {
			state.LastFetchTimestamp = time.Now().UnixMilli()
			state.LastCaughtUpTimestamp = state.LastFetchTimestamp
		}
		if !slices.Contains(detail.Voters, member.Node) {
			result.Observers = append(result.Observers, state)
			continue
		}
		result.CurrentVoters = append(result.CurrentVoters, state)
		if registered := catalog.Nodes[member.Node]; registered != nil {
			address := c.getEndpoint(newBroker(registered))
			response.Nodes = append(response.Nodes, kmsg.DescribeQuorumResponseNode{
				NodeID: int32(member.Node), Listeners: []kmsg.DescribeQuorumResponseNodeListener{{Name: "KAFKA", Host: address.host, Port: uint16(address.port)}},
			})
		}
	}
	response.Topics = []kmsg.DescribeQuorumResponseTopic{{Topic: metadataTopicName, Partitions: []kmsg.DescribeQuorumResponseTopicPartition{result}}}
	return response
}
