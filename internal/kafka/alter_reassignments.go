package kafka

import (
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// handleAlterReassignments changes each topic atomically, so its partitions share one result. Errors are per partition
// because Java's client discards the message of a top-level one.
func (c *call) handleAlterReassignments(request *kmsg.AlterPartitionAssignmentsRequest) *kmsg.AlterPartitionAssignmentsResponse {
	defer c.limitCommandTime(request.TimeoutMillis)()
	allowsCountChange := c.version == 0 || request.AllowReplicationFactorChange
	_, requestErr := c.getCluster5Catalog(auth.Alter, "a reassignment")
	results := runPerTopic(request.Topics, func(requested *kmsg.AlterPartitionAssignmentsRequestTopic) string { return requested.Topic },
		func(requested *kmsg.AlterPartitionAssignmentsRequestTopic) error {
			if requestErr != nil {
				return requestErr
			}
			change := &controller.Reassign{Name: requested.Topic, Replicas: map[int32][]ids.Node{}, KeepsReplicaCount: !allowsCountChange}
			for _, partition := range requested.Partitions {
				if _, isRepeated := change.Replicas[partition.Partition]; isRepeated {
					return errRepeatedName
				}
				change.Replicas[partition.Partition] = convertNodeIDs(partition.Replicas)
			}
			return c.execute(controller.Command{Reassign: change})
		})
	response := &kmsg.AlterPartitionAssignmentsResponse{AllowReplicationFactorChange: allowsCountChange}
	for index, requested := range request.Topics {
		code, message := describeClusterError(results[index])
		result := kmsg.AlterPartitionAssignmentsResponseTopic{Topic: requested.Topic}
		for _, partition := range requested.Partitions {
			result.Partitions = append(result.Partitions, kmsg.AlterPartitionAssignmentsResponseTopicPartition{Partition: partition.Partition, ErrorCode: code})
			// A message for each of thousands of partitions would inflate the response.
			if len(result.Partitions) <= maxPartitionMessages {
				result.Partitions[len(result.Partitions)-1].ErrorMessage = message
			}
		}
		response.Topics = append(response.Topics, result)
	}
	return response
}

const maxPartitionMessages = 100

// convertNodeIDs keeps nil apart from an empty list.
func convertNodeIDs(brokers []int32) []ids.Node {
	if brokers == nil {
		return nil
	}
	nodes := make([]ids.Node, len(brokers))
	for index, id := range brokers {
		nodes[index] = ids.Node(id)
	}
	return nodes
}

// addAssignments completes creation from a request that has an assignment in place of its counts.
func (c *call) addAssignments(creation *controller.CreateTopic, requested *kmsg.CreateTopicsRequestTopic) error {
	if requested.NumPartitions != -1 || requested.ReplicationFactor != -1 {
		return refuse(kerr.InvalidRequest, "a topic with a replica assignment must have the partition count and the replication factor -1")
	}
	creation.Assignments = make([][]ids.Node, len(requested.ReplicaAssignment))
	for _, assignment := range requested.ReplicaAssignment {
		index := int(assignment.Partition)
		if index < 0 || index >= len(creation.Assignments) || creation.Assignments[index] != nil || len(assignment.Replicas) == 0 {
			return refuse(kerr.InvalidReplicaAssignment, fmt.Sprintf("partition %d is repeated, has no replica, or is not from 0 to %d", index, len(creation.Assignments)-1))
		}
		creation.Assignments[index] = convertNodeIDs(assignment.Replicas)
	}
	creation.GroupCount, creation.ReplicaCount = len(creation.Assignments), len(creation.Assignments[0])
	_, err := c.requireCluster5("a replica assignment")
	return err
}
