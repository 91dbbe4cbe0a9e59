package kafka

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
)

func TestFetchInEveryVersion(t *testing.T) {
	h := startHarness(t)
	c := h.connect()
	var expected []byte
	for offset, valueBytes := range []int{10, 100_000, 200_000, 10} { // copied and shared chunks
		records := buildBatch(valueBytes)
		c.produce(newProduce(11, testTopic, 1, records))
		batch.Batch(records).SetPosition(int64(offset), 1)
		expected = append(expected, records...)
	}
	for version := int16(4); version <= 16; version++ {
		result := c.fetch(h.newFetch(version, 1, 0))
		requireCode(t, nil, result.ErrorCode)
		require.EqualValues(t, 4, result.HighWatermark)
		require.True(t, slices.Equal(expected, result.RecordBatches))
		requireCode(t, kerr.OffsetOutOfRange, c.fetch(h.newFetch(version, 1, 5)).ErrorCode)
		requireCode(t, kerr.UnknownTopicOrPartition, c.fetch(h.newFetch(version, 3, 0)).ErrorCode)
	}
	c.Close()
	h.requireRequestBudgetsFree()
}

func TestFetchRedirectsOnlyToAFollowerInStepWithAValidOffset(t *testing.T) {
	h := startHarness(t)
	c := h.connect()
	c.produce(newProduce(11, testTopic, 0, buildBatch(10)))
	c.nameSoftware()
	for rack, expected := range map[string]int32{"": -1, "rack-1": -1, "rack-2": 2, "rack-3": -1, "elsewhere": -1} {
		c := h.connect()
		c.nameSoftware()
		request := h.newFetch(11, 0, 0)
		request.Rack = rack
		result := c.fetch(request)
		require.Equal(t, expected, result.PreferredReadReplica, rack)
		require.Equal(t, expected >= 0, len(result.RecordBatches) == 0, rack)
	}
	request := h.newFetch(11, 0, 9)
	request.Rack = "rack-2"
	result := c.fetch(request)
	requireCode(t, kerr.OffsetOutOfRange, result.ErrorCode)
	require.EqualValues(t, -1, result.PreferredReadReplica)
}

func TestMetadataInEveryVersionFollowsTheLeader(t *testing.T) {
	h := startHarness(t)
	c := h.connect()
	for version := range int16(13) {
		for _, leader := range []int32{2, 1} {
			h.node.electLeader(ids.Node(leader))
			response := exchange[*kmsg.MetadataResponse](c, newMetadata(version, testTopic, "missing", testTopic))
			require.Len(t, response.Brokers, 3)
			require.Len(t, response.Topics, 2)
			require.Len(t, response.Topics[0].Partitions, 3)
			partition := response.Topics[0].Partitions[2]
			require.Equal(t, leader, partition.Leader)
			require.Equal(t, []int32{1, 2, 3}, partition.Replicas)
			require.Equal(t, []int32{1, 2}, partition.ISR)
			requireCode(t, kerr.UnknownTopicOrPartition, response.Topics[1].ErrorCode)
		}
		require.Len(t, exchange[*kmsg.MetadataResponse](c, newMetadata(version)).Topics, 1)
	}
}

func TestNewClientGetsNoMetadataFromACatalogThatIsBehind(t *testing.T) {
	h := startHarness(t)
	h.node.isCatalogBehind.Store(true)
	c := h.connect()
	c.send(newMetadata(12))
	_, err := c.ReadFrame()
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

func TestUnconfirmedTopicIsRetriableAndHasNoID(t *testing.T) {
	h := startHarness(t)
	h.createTopic("unconfirmed", 1, nil)
	confirmed := h.node.GetCatalog().Topics[testTopic]
	h.node.onlyConfirmedID.Store(&confirmed.ID)
	producing := h.connect()
	require.Zero(t, producing.produce(newProduce(11, testTopic, 0, buildBatch(10))).ErrorCode)
	for _, c := range []*client{h.connect(), producing} {
		for _, request := range []*kmsg.MetadataRequest{newMetadata(12), newMetadata(12, testTopic, "unconfirmed")} {
			topics := exchange[*kmsg.MetadataResponse](c, request).Topics
			require.Zero(t, topics[0].ErrorCode)
			require.Equal(t, confirmed.ID, topics[0].TopicID)
			require.Len(t, topics[0].Partitions, len(confirmed.Groups))
			requireCode(t, kerr.LeaderNotAvailable, topics[1].ErrorCode)
			require.Zero(t, topics[1].TopicID)
			require.Empty(t, topics[1].Partitions)
		}
	}
}

func TestMissingTopicIsRetriableWhileTheCatalogLoads(t *testing.T) {
	h := startHarness(t)
	h.node.isCatalogLoading.Store(true)
	c := h.connect()
	requireCode(t, kerr.LeaderNotAvailable, exchange[*kmsg.MetadataResponse](c, newMetadata(12, "missing")).Topics[0].ErrorCode)
	requireCode(t, kerr.NotLeaderForPartition, c.produce(newProduce(11, "missing", 0, buildBatch(10))).ErrorCode)
	fetch := h.newFetch(16, 0, 0)
	fetch.Topics[0].TopicID[0]++
	requireCode(t, kerr.NotLeaderForPartition, c.fetch(fetch).ErrorCode)
	h.node.isCatalogLoading.Store(false)
	requireCode(t, kerr.UnknownTopicID, c.fetch(fetch).ErrorCode)
}

func TestMetadataNamesNoDeadNodeAndDoesNotWaitForever(t *testing.T) {
	h := startHarness(t)
	c := h.connect()
	exchange[*kmsg.MetadataResponse](c, newMetadata(12))
	h.node.changeTopology(func() { h.node.deadNode.Store(2) })
	for _, leader := range []ids.Node{ids.NoNode, 2} {
		h.node.electLeader(leader)
		response := exchange[*kmsg.MetadataResponse](c, newMetadata(12))
		require.Len(t, response.Brokers, 2)
		partition := response.Topics[0].Partitions[0]
		requireCode(t, kerr.LeaderNotAvailable, partition.ErrorCode)
		require.EqualValues(t, -1, partition.Leader)
		require.EqualValues(t, -1, partition.LeaderEpoch)
		require.Equal(t, []int32{1}, partition.ISR)
		require.Equal(t, []int32{2}, partition.OfflineReplicas)
	}
}

func TestMetadataReflectsAFailureThatTheClientNoticedFirst(t *testing.T) {
	h := startHarness(t)
	h.node.electLeader(2)
	h.node.noticeFailure.Store(new(func() { h.node.electLeader(3) }))
	response := exchange[*kmsg.MetadataResponse](h.connect(), &kmsg.MetadataRequest{Version: 12})
	require.EqualValues(t, 3, response.Topics[0].Partitions[0].Leader)
}
