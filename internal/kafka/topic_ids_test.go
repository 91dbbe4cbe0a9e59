package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
)

func (h *harness) getTopicID() [16]byte { return h.node.GetCatalog().Topics[testTopic].ID }

// recreateTopic returns the ID of the deleted topic.
func (h *harness) recreateTopic() [16]byte {
	deletedID := h.getTopicID()
	h.execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: testTopic}})
	h.createTopic(testTopic, 3, nil)
	return deletedID
}

func TestProduceByTopicIDDoesNotReachARecreatedTopic(t *testing.T) {
	t.Parallel()
	h := startHarness(t)
	deletedID := h.recreateTopic()
	request := newProduce(13, "", 0, buildBatch(10))
	request.Topics = append(request.Topics, request.Topics[0])
	request.Topics[0].TopicID, request.Topics[1].TopicID = deletedID, h.getTopicID()
	topics := exchange[*kmsg.ProduceResponse](h.connect(), request).Topics
	require.Equal(t, [][16]byte{deletedID, h.getTopicID()}, [][16]byte{topics[0].TopicID, topics[1].TopicID})
	requireCode(t, kerr.UnknownTopicID, topics[0].Partitions[0].ErrorCode)
	requireCode(t, nil, topics[1].Partitions[0].ErrorCode)
	require.Equal(t, 1, h.node.countBatches(h.getGroup(0)))
}

func TestOffsetsByTopicIDDoNotReachARecreatedTopic(t *testing.T) {
	t.Parallel()
	h := startHarness(t)
	c := h.newConsumer()
	c.generation = -1
	commitOffset := func(id [16]byte, offset int64) int16 {
		request := c.newCommit(offset)
		request.Version, request.Topics[0].TopicID = 10, id
		topic := exchange[*kmsg.OffsetCommitResponse](c.client, request).Topics[0]
		require.Equal(t, id, topic.TopicID)
		return topic.Partitions[0].ErrorCode
	}
	fetchOffsets := func(topicIDs ...[16]byte) []kmsg.OffsetFetchResponseGroupTopic {
		group := kmsg.OffsetFetchRequestGroup{Group: testGroup, MemberEpoch: -1}
		for _, id := range topicIDs {
			group.Topics = append(group.Topics, kmsg.OffsetFetchRequestGroupTopic{TopicID: id, Partitions: []int32{0}})
		}
		return exchange[*kmsg.OffsetFetchResponse](c.client, &kmsg.OffsetFetchRequest{Version: 10, Groups: []kmsg.OffsetFetchRequestGroup{group}}).Groups[0].Topics
	}
	requireCode(t, nil, commitOffset(h.getTopicID(), 100))
	deletedID := h.recreateTopic()
	requireCode(t, nil, commitOffset(h.getTopicID(), 1))
	requireCode(t, kerr.UnknownTopicID, commitOffset(deletedID, 101))

	topics := fetchOffsets(deletedID, [16]byte{1}, h.getTopicID())
	for index, id := range [][16]byte{deletedID, {1}} {
		require.Equal(t, id, topics[index].TopicID)
		requireCode(t, kerr.UnknownTopicID, topics[index].Partitions[0].ErrorCode)
	}
	require.Equal(t, h.getTopicID(), topics[2].TopicID)
	require.EqualValues(t, 1, topics[2].Partitions[0].Offset)
	require.Equal(t, topics[2:], fetchOffsets())
}

func TestAPIVersionsRefusesAMisroutedConnection(t *testing.T) {
	t.Parallel()
	h := startHarness(t)
	c := h.connect()
	sendIdentity := func(clusterID *string, nodeID int32) int16 {
		return exchange[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: 5, ClusterID: clusterID, NodeID: nodeID}).ErrorCode
	}
	requireCode(t, nil, sendIdentity(nil, -1))
	requireCode(t, nil, sendIdentity(new(h.server.getClusterID()), 1))
	requireCode(t, kerr.RebootstrapRequired, sendIdentity(new(h.server.getClusterID()), 2))
	requireCode(t, kerr.RebootstrapRequired, sendIdentity(new("other"), 1))
	requireCode(t, kerr.InvalidRequest, sendIdentity(nil, 1))
}
