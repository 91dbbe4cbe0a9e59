package kafka

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
)

// Clients ask for that list when they start, so it stays available although no metadata leader confirms it.
func TestUnconfirmedListOfTopicsLacksNoCreatedTopic(t *testing.T) {
	lagging := &laggingNode{}
	h := startHarness(t, func(n *fakeNode, config *Config) { lagging.fakeNode, config.Node = n, lagging })
	old, c := h.node.GetCatalog(), h.connect()
	h.execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: "added", GroupCount: 1, ReplicaCount: 3}})
	expected := exchange[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 12}).Topics
	require.NotEmpty(t, expected)
	lagging.failureCount.Store(1000)
	lagging.heldCatalog.Store(old)
	var err error
	if response := exchange[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 12}); len(response.Topics) < len(expected) {
		err = errors.New("the list lacks a topic")
	}
	expectedtest.RequireFailure(t, err, "lacks a topic")
}

// After a refused commit that precedes its rejoin, kafka-python keeps its positions, whatever the error code.
func TestKafkaPythonThatSendsNoHeartbeatCommitsNoPositionOfADeletedTopic(t *testing.T) {
	h := startHarness(t)
	c := h.newConsumer()
	c.client = h.connectLibrary("kafka-python")
	c.joinWithTestTopic()
	h.execute(testTopicDeletion)
	h.createTopic(testTopic, 1, nil)
	var err error
	for range 10 {
		switch c.commit(7) {
		case 0:
			err = errors.New("the position in the deleted topic is committed for its successor")
		case kerr.UnknownMemberID.Code:
			c.memberID = ""
			c.joinWithTestTopic()
		default:
			requireCode(t, nil, c.join().ErrorCode)
			c.assignTopics(testTopic)
		}
	}
	expectedtest.RequireFailure(t, err, "is committed for its successor")
}

// Its Fetch has the bytes of one after a seek in the successor.
func TestConsumerWithoutAnEpochKeepsNoPositionInARecreatedTopic(t *testing.T) {
	h := startHarness(t)
	c := h.connect()
	produceBatches := func(batchCount int) {
		for range batchCount {
			requireCode(t, nil, exchange[*kmsg.ProduceResponse](c, newProduce(10, testTopic, 0, buildBatch(1))).Topics[0].Partitions[0].ErrorCode)
		}
	}
	fetchBatches := func(offset int64) []byte {
		partition := kmsg.NewFetchRequestTopicPartition()
		partition.FetchOffset, partition.PartitionMaxBytes = offset, 1<<20
		request := kmsg.NewPtrFetchRequest()
		request.Version, request.Topics = 7, []kmsg.FetchRequestTopic{{Topic: testTopic, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
		return exchange[*kmsg.FetchResponse](c, request).Topics[0].Partitions[0].RecordBatches
	}
	produceBatches(1)
	require.NotEmpty(t, fetchBatches(0))
	h.execute(testTopicDeletion)
	h.createTopic(testTopic, 1, nil)
	c = h.connect()
	produceBatches(2)
	var err error
	if len(fetchBatches(1)) > 0 {
		err = errors.New("the consumer skips the first record of the successor")
	}
	expectedtest.RequireFailure(t, err, "skips the first record")
}

func TestUnconfirmedSettingsOfATopicAreCurrent(t *testing.T) {
	lagging := &laggingNode{}
	h := startHarness(t, func(n *fakeNode, config *Config) { lagging.fakeNode, config.Node = n, lagging })
	old := h.node.GetCatalog()
	h.execute(controller.Command{AlterTopic: &controller.AlterTopic{Name: testTopic, SetConfig: map[string]string{"retention.ms": "1000"}}})
	h.node.electLeader(ids.NoNode)
	lagging.failureCount.Store(1000)
	lagging.heldCatalog.Store(old)
	resource := exchange[*kmsg.DescribeConfigsResponse](h.connect(), &kmsg.DescribeConfigsRequest{Version: 4, Resources: []kmsg.DescribeConfigsRequestResource{
		{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: testTopic, ConfigNames: []string{"retention.ms"}},
	}}).Resources[0]
	var err error
	if resource.ErrorCode == 0 && *resource.Configs[0].Value != "1000" {
		err = errors.New("the setting is outdated")
	}
	expectedtest.RequireFailure(t, err, "is outdated")
}
