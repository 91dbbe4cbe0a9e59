package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/ids"
)

func (n *fakeNode) IsNodeSilent(id ids.Node) bool { return !n.IsNodeAlive(id) }

// connectBeforeFailure returns two connections of a library, after node 3 has gone silent. Partition 0 has a record.
func connectBeforeFailure(t *testing.T, softwareName string) (h *harness, producer, consumer *client) {
	t.Parallel()
	h = startHarness(t, func(_ *fakeNode, config *Config) { config.NotifiedLibraries = []ClientLibrary{Librdkafka, Java} })
	producer, consumer = h.connectLibrary(softwareName), h.connectLibrary(softwareName)
	producer.produce(newProduce(10, testTopic, 0, buildBatch(1)))
	h.node.changeTopology(func() { h.node.deadNode.Store(3) })
	require.Eventually(t, func() bool { return h.server.notifier.latest.Load() != nil }, testTimeout, pollInterval)
	return h, producer, consumer
}

func (h *harness) connectLibrary(softwareName string) *client {
	c := h.connect()
	exchange[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: softwareName})
	return c
}

func TestLibrdkafkaGetsOneTrueHintThatMovesTheSilentNode(t *testing.T) {
	h, producer, consumer := connectBeforeFailure(t, "librdkafka")
	request := newProduce(10, testTopic, 0, buildBatch(1))
	produced := exchange[*kmsg.ProduceResponse](producer, request)
	partition := produced.Topics[0].Partitions[0]
	require.Zero(t, partition.ErrorCode)
	require.Equal(t, []int32{1, 1}, []int32{partition.CurrentLeader.LeaderID, partition.CurrentLeader.LeaderEpoch})
	require.EqualValues(t, 3, produced.Brokers[0].NodeID)
	require.Contains(t, []int32{21, 22}, produced.Brokers[0].Port)
	require.Empty(t, exchange[*kmsg.ProduceResponse](producer, request).Brokers)

	fetched := exchange[*kmsg.FetchResponse](consumer, h.newFetch(16, 0, 0))
	require.NotEmpty(t, fetched.Topics[0].Partitions[0].RecordBatches)
	require.Equal(t, []int32{3, produced.Brokers[0].Port}, []int32{fetched.Brokers[0].NodeID, fetched.Brokers[0].Port})
}

func TestJavaGetsOneFetchErrorAndNoProduceError(t *testing.T) {
	h, producer, consumer := connectBeforeFailure(t, "apache-kafka-java")
	require.Zero(t, producer.produce(newProduce(10, testTopic, 0, buildBatch(1))).ErrorCode)
	requireCode(t, kerr.NotLeaderForPartition, consumer.fetch(h.newFetch(16, 0, 0)).ErrorCode)
	require.NotEmpty(t, consumer.fetch(h.newFetch(16, 0, 0)).RecordBatches)
	require.Zero(t, h.connectLibrary("apache-kafka-java").fetch(h.newFetch(16, 0, 0)).ErrorCode)
}

func TestUnlistedLibraryGetsNoFailureNotice(t *testing.T) {
	h, _, consumer := connectBeforeFailure(t, "kgo")
	require.Zero(t, consumer.fetch(h.newFetch(16, 0, 0)).ErrorCode)
}

func TestNodeThatHasReturnedIsNotMoved(t *testing.T) {
	h, producer, _ := connectBeforeFailure(t, "librdkafka")
	h.node.changeTopology(func() { h.node.deadNode.Store(0) })
	require.Empty(t, exchange[*kmsg.ProduceResponse](producer, newProduce(10, testTopic, 0, buildBatch(1))).Brokers)
}
