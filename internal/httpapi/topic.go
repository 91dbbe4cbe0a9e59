package httpapi

import (
	"context"
	"math"
	"net/http"

	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// partition is one group of a topic.
type partition struct {
	topic *controller.Topic
	index int
}

func (p partition) getGroup() ids.Group { return p.topic.Groups[p.index] }

// keyPartitioner is Kafka's default partitioner: murmur2 of the key, modulo the partition count. It has
// no state for records with a key.
var keyPartitioner = kgo.StickyKeyPartitioner(nil).ForTopic("")

func mapKey(key []byte, groupCount int) int {
	return keyPartitioner.Partition(&kgo.Record{Key: key}, groupCount)
}

func (s *Server) getIndexedPartition(topic *controller.Topic, index int64) (partition, *apiError) {
	if index >= int64(len(topic.Groups)) {
		if failure := s.checkPartitionAbsent(topic.Name, index); failure != nil {
			return partition{}, failure
		}
		return partition{}, newError(errUnknownPartition, "topic %q has partitions 0 to %d, not %d", topic.Name, len(topic.Groups)-1, index)
	}
	return partition{topic, int(index)}, nil
}

// noPartition is the value of an absent partition parameter.
const noPartition = -1

func (p *parameters) getPartition() int64 {
	return p.getInteger("partition", noPartition, 0, math.MaxInt32)
}

// findTopic checks the right first, so that a user learns nothing about other topics.
func (s *Server) findTopic(ctx context.Context, name string, principal *auth.Principal, right auth.Right) (*controller.Topic, *apiError) {
	if failure := s.checkRight(ctx, principal, right, name, func() *apiError {
		return newError(errForbidden, "user %q lacks the %s right on topic %s", principal.Name, right, quoteInput(name))
	}); failure != nil {
		return nil, failure
	}
	if controller.IsInternalTopic(name) && right == auth.Produce {
		return nil, newError(errForbidden, "topic %q is internal", name)
	}
	return s.findCatalogTopic(name)
}

func (s *Server) findCatalogTopic(name string) (*controller.Topic, *apiError) {
	if controller.IsHiddenName(name) {
		return nil, newError(errUnknownTopic, "topic %s does not exist", quoteInput(name))
	}
	if topic := s.node.GetCatalog().Topics[name]; topic != nil {
		return topic, nil
	}
	if topic, failure := s.findConfirmedTopic(name); topic != nil || failure != nil {
		return topic, failure
	}
	return nil, newError(errUnknownTopic, "topic %s does not exist", quoteInput(name))
}

type topicResponse struct {
	Topic         string              `json:"topic"`
	TopicID       string              `json:"topic_id"`
	Partitions    []partitionResponse `json:"partitions"`
	KeyPartitions []int               `json:"key_partitions,omitempty"`
	// KafkaAddresses lets a user without the admin right bootstrap a Kafka client.
	KafkaAddresses []string `json:"kafka_addresses,omitempty"`
}

type partitionResponse struct {
	Partition     int        `json:"partition"`
	Leader        ids.Node   `json:"leader"`
	LeaderAddress string     `json:"leader_address,omitempty"`
	Replicas      []ids.Node `json:"replicas"`
}

var topicParameters = []string{"key", "key_base64"}

// getTopic lists a topic's partitions, or the one that a key maps to.
func (s *Server) getTopic(w http.ResponseWriter, r *http.Request, principal *auth.Principal) *apiError {
	query := parseParameters(r, topicParameters)
	key, name := query.getKey(), r.PathValue("topic")
	if query.failure != nil {
		return query.failure
	}
	if failure := s.checkRight(r.Context(), principal, auth.Describe, name, func() *apiError {
		return newError(errForbidden, "user %q has no right on topic %s", principal.Name, quoteInput(name))
	}); failure != nil {
		return failure
	}
	topic, failure := s.findCatalogTopic(name)
	if failure == nil {
		topic, failure = s.confirmTopic(r.Context(), topic)
	}
	if failure != nil {
		return failure
	}
	response := topicResponse{Topic: name, TopicID: formatTopicID(topic)}
	if key != nil {
		response.KeyPartitions = listKeyPartitions(listKeyPlacements(topic, key, anyPartitioner))
		response.Partitions = append(response.Partitions, s.describePartition(partition{topic, mapKey(key, len(topic.Groups))}))
	} else {
		for index := range topic.Groups {
			response.Partitions = append(response.Partitions, s.describePartition(partition{topic, index}))
		}
	}
	response.KafkaAddresses = s.listKafkaAddresses(response.Partitions)
	writeJSON(w, http.StatusOK, &response)
	return nil
}

// listKafkaAddresses returns the addresses of this node and of the leaders of partitions, which are likely to be running.
func (s *Server) listKafkaAddresses(partitions []partitionResponse) (addresses []string) {
	nodes, isListed := s.node.GetCatalog().Nodes, map[ids.Node]bool{}
	addNode := func(id ids.Node) {
		if registered := nodes[id]; registered != nil && registered.KafkaAddress != "" && !isListed[id] {
			addresses, isListed[id] = append(addresses, registered.KafkaAddress), true
		}
	}
	addNode(s.node.GetID())
	for _, described := range partitions {
		addNode(described.Leader)
	}
	return addresses
}

func (s *Server) describePartition(target partition) partitionResponse {
	view := s.node.GetGroupView(target.getGroup())
	response := partitionResponse{Partition: target.index, Leader: view.Leader, Replicas: view.Voters}
	if leader := s.node.GetCatalog().Nodes[view.Leader]; leader != nil {
		response.LeaderAddress = leader.HTTPAddress
	}
	return response
}
