package kafka

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/kafka/kafkatest"
)

// rackNode is one of two nodes that the partition leaves together. They lead every topic but testTopic.
type rackNode struct{ confirmedNamesNode }

func (n rackNode) IsNodeAlive(id ids.Node) bool { return id < 3 || !n.hasSilentPeer.Load() }

// setPartition cuts off or reconnects the nodes 3 and 4. The server has seen that change for age.
func (h *harness) setPartition(isPartitioned bool, age time.Duration) {
	catalog := *h.node.GetCatalog()
	catalog.Nodes = maps.Clone(catalog.Nodes)
	catalog.Nodes[4] = &controller.Node{ID: 4, State: controller.NodeActive}
	h.server.getTopology()
	h.node.changeTopology(func() {
		h.server.node.(rackNode).hasSilentPeer.Store(isPartitioned)
		h.node.mayHaveMissedChanges.Store(isPartitioned)
		h.node.catalog.Store(&catalog)
	})
	aged := *h.server.getTopology()
	aged.brokerChangeTime = aged.brokerChangeTime.Add(-age)
	h.server.topology.current.Store(&aged)
}

func useRackNode(n *fakeNode, config *Config) {
	config.Node = rackNode{confirmedNamesNode{newOutageNode(n)}}
}

func (h *harness) sendMetadataAs(clientID string, request *kmsg.MetadataRequest) *client {
	c := h.connect()
	_, err := c.Write(kmsg.NewRequestFormatter(kmsg.FormatterClientID(clientID)).AppendRequest(nil, request, 0))
	require.NoError(h.t, err)
	return c
}

func TestCutOffRackGivesSensitiveConsumersNoTopicWithoutPartitions(t *testing.T) {
	for _, clientID := range []string{"app-StreamThread-1-consumer", "aiokafka-0.12.0"} {
		h, _ := startOutageHarness(t, useRackNode)
		request := newMetadata(12)
		h.setPartition(true, time.Hour)
		h.sendMetadataAs(clientID, request).requireClosed()
		receive[*kmsg.MetadataResponse](h.sendMetadataAs("aiokafka-producer-1", request), request)
		h.setPartition(false, -time.Hour) // the returned nodes have not announced their leaders
		h.sendMetadataAs(clientID, request).requireClosed()
		h.setPartition(false, 2*time.Hour)
		receive[*kmsg.MetadataResponse](h.sendMetadataAs(clientID, request), request)
	}
}

func TestRenamedAiokafkaIsDisconnectedAfterAPartitionThatHidATopic(t *testing.T) {
	h, _ := startOutageHarness(t, useRackNode)
	h.setPartition(true, time.Hour)
	requestTopics := func(request *kmsg.MetadataRequest) *client {
		c := h.connect()
		exchange[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{})
		exchange[*kmsg.MetadataResponse](c, request)
		return c
	}
	request := newMetadata(5, testTopic, "healthy")
	consumer, producer := requestTopics(request), requestTopics(request)
	producer.produce(newProduce(7, "healthy", 0, buildBatch(10)))
	named := h.connectLibrary("kafka-python")
	exchange[*kmsg.MetadataResponse](named, request)
	unaffected := []*client{producer, requestTopics(newMetadata(5, "healthy")), named}
	h.server.promptMetadataRefreshes()
	exchange[*kmsg.ApiVersionsResponse](consumer, &kmsg.ApiVersionsRequest{})

	h.setPartition(false, time.Hour)
	consumer.requireClosed()
	h.server.promptMetadataRefreshes()
	for _, c := range unaffected {
		exchange[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{})
	}
}

func TestOfflineTopicIsListedWithLeaderlessPartitions(t *testing.T) {
	describeOfflineTopic := func(h *harness) kmsg.MetadataResponseTopic {
		return exchange[*kmsg.MetadataResponse](h.connect(), newMetadata(12, testTopic, "healthy")).Topics[0]
	}
	offsetsCreation := controller.Command{CreateTopic: &controller.CreateTopic{Name: controller.OffsetsTopic, GroupCount: 1, ReplicaCount: 3, IsInternal: true}}
	h, _ := startOutageHarness(t, useRackNode)
	h.execute(offsetsCreation)
	topic := describeOfflineTopic(h)
	requireCode(t, nil, topic.ErrorCode)
	require.Len(t, topic.Partitions, len(h.node.GetCatalog().Topics[testTopic].Groups))
	requireCode(t, kerr.LeaderNotAvailable, topic.Partitions[0].ErrorCode)

	h.setPartition(true, time.Hour)
	requireCode(t, kerr.LeaderNotAvailable, describeOfflineTopic(h).ErrorCode)

	withUnconfirmedNames, hasSilentPeer := startOutageHarness(t)
	hasSilentPeer.Store(true)
	withUnconfirmedNames.execute(offsetsCreation)
	requireCode(t, kerr.LeaderNotAvailable, describeOfflineTopic(withUnconfirmedNames).ErrorCode)
}

func TestCutOffRackGivesNoFinalDenial(t *testing.T) {
	h := startSecureHarness(t, useRackNode)
	requireCode(t, kerr.TopicAuthorizationFailed, exchange[*kmsg.MetadataResponse](h.connectAsUser(), newMetadata(12, "other")).Topics[0].ErrorCode)
	h.createTopic("healthy", 1, nil) // its leader keeps the rack from refusing all connections
	h.setPartition(true, time.Hour)
	producer, unacknowledged := h.connectAsUser(), newProduce(11, testTopic, 0, buildBatch(10))
	unacknowledged.Acks = 0
	_, err := producer.Write(kafkatest.EncodeRequest(unacknowledged, 0)) // send would expect a response
	require.NoError(t, err)
	exchange[*kmsg.MetadataResponse](producer, newMetadata(12, "other"))
	h.execute(controller.Command{RemoveACL: &controller.ACL{User: testUser, Right: auth.Produce, TopicPrefix: testTopic}})
	for _, request := range []kmsg.Request{
		newMetadata(12, "other"), newProduce(11, "other", 0, buildBatch(10)), &kmsg.FindCoordinatorRequest{CoordinatorKey: "group"},
	} {
		c := h.connectAsUser()
		c.send(request)
		c.requireClosed()
	}
	requireCode(t, kerr.LeaderNotAvailable, exchange[*kmsg.MetadataResponse](producer, newMetadata(12, "other")).Topics[0].ErrorCode)

	c := h.connectTLS(h.userConfig)
	exchange[*kmsg.SASLHandshakeResponse](c, &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "PLAIN"})
	c.send(&kmsg.SASLAuthenticateRequest{Version: 2, SASLAuthBytes: []byte("\x00new-user\x00password")})
	c.requireClosed()
}

func TestCutOffRackAnswersThePermittedTopicsOfARequest(t *testing.T) {
	h := startSecureHarness(t, useRackNode)
	h.createTopic("healthy", 1, nil)
	h.execute(controller.Command{AddACL: &controller.ACL{User: testUser, Right: auth.Produce, TopicPrefix: "healthy"}})
	h.setPartition(true, time.Hour)
	topics := exchange[*kmsg.MetadataResponse](h.connectAsUser(), newMetadata(12, "healthy", "other")).Topics
	requireCode(t, nil, topics[0].ErrorCode)
}

// The majority may have granted that right.
func TestCutOffRackGivesNoFinalDenialOfAFurtherRight(t *testing.T) {
	h := startSecureHarness(t, useRackNode)
	h.createTopic("healthy", 1, nil)
	h.setPartition(true, time.Hour)
	c := h.connectAsUser()
	requireCode(t, kerr.LeaderNotAvailable, exchange[*kmsg.MetadataResponse](c, newMetadata(12, "other")).Topics[0].ErrorCode)
	requireCode(t, kerr.NotLeaderForPartition, c.fetch(h.newFetch(11, 0, 0)).ErrorCode)
	requireCode(t, kerr.CoordinatorNotAvailable, exchange[*kmsg.FindCoordinatorResponse](c, &kmsg.FindCoordinatorRequest{CoordinatorKey: testGroup}).ErrorCode)
	requireCode(t, kerr.CoordinatorNotAvailable, exchange[*kmsg.HeartbeatResponse](c, &kmsg.HeartbeatRequest{Group: testGroup}).ErrorCode)
	requireCode(t, kerr.RequestTimedOut, exchange[*kmsg.DeleteTopicsResponse](c, &kmsg.DeleteTopicsRequest{TopicNames: []string{testTopic}}).Topics[0].ErrorCode)
	requireCode(t, kerr.NotLeaderForPartition, c.produce(newProduce(11, "healthy", 0, buildBatch(10))).ErrorCode)

	h.setPartition(false, time.Hour)
	requireCode(t, kerr.TopicAuthorizationFailed, exchange[*kmsg.MetadataResponse](c, newMetadata(12, "other")).Topics[0].ErrorCode)
}

func TestOffsetsOfAnUnconfirmedRightGetAGroupError(t *testing.T) {
	h := startSecureHarness(t)
	h.execute(controller.Command{AddACL: &controller.ACL{User: testUser, Right: auth.Consume, TopicPrefix: testGroup}})
	c := h.connectAsUser()
	requireCode(t, nil, exchange[*kmsg.FindCoordinatorResponse](c, &kmsg.FindCoordinatorRequest{CoordinatorKey: testGroup}).ErrorCode)
	request := &kmsg.OffsetFetchRequest{Version: 7, Group: testGroup, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: "other", Partitions: []int32{0}}}}
	requireCode(t, kerr.TopicAuthorizationFailed, exchange[*kmsg.OffsetFetchResponse](c, request).Topics[0].Partitions[0].ErrorCode)
	h.node.mayHaveMissedChanges.Store(true)
	requireCode(t, kerr.CoordinatorNotAvailable, exchange[*kmsg.OffsetFetchResponse](c, request).ErrorCode)
	// aiokafka reads only this code.
	requireCode(t, kerr.NotCoordinator, exchange[*kmsg.OffsetFetchResponse](c, request).Topics[0].Partitions[0].ErrorCode)
}

// The node reaches most nodes, but the metadata group may have its majority among the others.
func TestLargerSideOfAPartitionGivesNoFinalDenialOfALogin(t *testing.T) {
	h := startSecureHarness(t)
	h.node.mayHaveMissedChanges.Store(true)
	c := h.connectTLS(h.userConfig)
	exchange[*kmsg.SASLHandshakeResponse](c, &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "PLAIN"})
	c.send(&kmsg.SASLAuthenticateRequest{Version: 2, SASLAuthBytes: []byte("\x00new-user\x00password")})
	c.requireClosed()
}
