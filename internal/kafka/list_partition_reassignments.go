package kafka

import (
	"cmp"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// handleListPartitionReassignments reports the assigned replica moves, and those that pacelog makes by itself.
func (c *call) handleListPartitionReassignments(request *kmsg.ListPartitionReassignmentsRequest) *kmsg.ListPartitionReassignmentsResponse {
	defer c.limitCommandTime(request.TimeoutMillis)()
	response := &kmsg.ListPartitionReassignmentsResponse{}
	catalog, err := c.awaitConfirmation() // a tool takes an empty list for a finished reassignment
	if err = cmp.Or(c.checkNoDenial(auth.Describe), err); err != nil {
		response.ErrorCode, response.ErrorMessage = describeAdminError(err)
		return response
	}
	isRequested := map[string]map[int32]bool{}
	for _, topic := range request.Topics {
		isRequested[topic.Topic] = map[int32]bool{}
		for _, partition := range topic.Partitions {
			isRequested[topic.Topic][partition] = true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(catalog.Topics)) {
		if !c.principal.IsListed(controller.TopicResource, name) {
			continue
		}
		result := kmsg.ListPartitionReassignmentsResponseTopic{Topic: name}
		for partition, group := range catalog.Topics[name].Groups {
			if request.Topics != nil && !isRequested[name][int32(partition)] {
				continue
			}
			present, target := c.server.node.GetGroupView(group).Voters, catalog.GetTargetVoters(catalog.Groups[group])
			adding, removing := subtractNodes(target, present), subtractNodes(present, target)
			if len(present) > 0 && len(adding)+len(removing) > 0 {
				result.Partitions = append(result.Partitions, kmsg.ListPartitionReassignmentsResponseTopicPartition{
					Partition: int32(partition), Replicas: append(subtractNodes(target, nil), removing...), AddingReplicas: adding, RemovingReplicas: removing,
				})
			}
		}
		if len(result.Partitions) > 0 {
			response.Topics = append(response.Topics, result)
		}
	}
	return response
}

func subtractNodes(nodes, excluded []ids.Node) []int32 {
	var difference []int32
	for _, id := range nodes {
		if !slices.Contains(excluded, id) {
			difference = append(difference, int32(id))
		}
	}
	return difference
}

// sortByAssignment returns the assignment if it has exactly the nodes of replicas, because Kafka's tools compare the order too.
func sortByAssignment(replicas, assignment []ids.Node) []ids.Node {
	if len(assignment) == len(replicas) && len(subtractNodes(assignment, replicas)) == 0 {
		return assignment
	}
	return replicas
}
