package kafka_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	t.Cleanup(cancel)
	return ctx
}

func consumeRecords(t *testing.T, cluster *testcluster.Cluster, recordCount int, options ...kgo.Opt) []*kgo.Record {
	client, ctx := cluster.NewKafkaClient(options...), newContext(t)
	defer client.Close()
	var records []*kgo.Record
	for len(records) < recordCount {
		fetches := client.PollFetches(ctx)
		require.NoError(t, fetches.Err())
		records = append(records, fetches.Records()...)
	}
	return records
}

func TestRequests(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	for name, run := range map[string]func(*testing.T, *testcluster.Cluster, string){
		"codecs": checkCodecs, "timestamps": checkTimestampsAndDeletion, "follower": checkFollowerRead,
	} {
		cluster.CreateTopic(api.CreateTopicRequest{Name: name, GroupCount: 1})
		t.Run(name, func(t *testing.T) { run(t, cluster, name) })
	}
	t.Run("administration", func(t *testing.T) { checkAdministration(t, cluster) })
}

func checkCodecs(t *testing.T, cluster *testcluster.Cluster, topic string) {
	codecs := []kgo.CompressionCodec{kgo.NoCompression(), kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression()}
	value, headers := bytes.Repeat([]byte("telemetry "), 50_000), []kgo.RecordHeader{{Key: "h", Value: []byte{0, 1}}}
	for _, codec := range codecs {
		client := cluster.NewKafkaClient(kgo.ProducerBatchCompression(codec))
		require.NoError(t, client.ProduceSync(newContext(t), &kgo.Record{Topic: topic, Value: value, Headers: headers}).FirstErr())
	}
	for index, record := range consumeRecords(t, cluster, len(codecs), kgo.ConsumeTopics(topic)) {
		require.True(t, bytes.Equal(value, record.Value))
		require.Equal(t, headers, record.Headers)
		require.EqualValues(t, index, record.Attrs.CompressionType())
	}
}

func checkTimestampsAndDeletion(t *testing.T, cluster *testcluster.Cluster, topic string) {
	client, ctx := cluster.NewKafkaClient(), newContext(t)
	admin, base := kadm.NewClient(client), time.Now().UnixMilli()
	for _, deltas := range [][]int64{{10, 20}, {50, 30}, {40}} {
		var records []*kgo.Record
		for _, delta := range deltas {
			records = append(records, &kgo.Record{Topic: topic, Timestamp: time.UnixMilli(base + delta)})
		}
		require.NoError(t, client.ProduceSync(ctx, records...).FirstErr())
	}
	getOffset := func(offsets kadm.ListedOffsets, err error) int64 {
		require.NoError(t, err)
		require.NoError(t, offsets.Error())
		return offsets[topic][0].Offset
	}
	for delta, expected := range map[int64]int64{0: 0, 15: 1, 20: 1, 25: 2, 51: 5} {
		require.Equal(t, expected, getOffset(admin.ListOffsetsAfterMilli(ctx, base+delta, topic)), "delta %d", delta)
	}
	require.EqualValues(t, 2, getOffset(admin.ListMaxTimestampOffsets(ctx, topic)))

	deleteBelow := func(offset int64) kadm.DeleteRecordsResponse {
		responses, err := admin.DeleteRecords(ctx, kadm.Offsets{topic: {0: {At: offset}}})
		require.NoError(t, err)
		return responses[topic][0]
	}
	require.ErrorIs(t, deleteBelow(6).Err, kerr.OffsetOutOfRange)
	require.EqualValues(t, 3, deleteBelow(3).LowWatermark)
	require.EqualValues(t, 3, getOffset(admin.ListStartOffsets(ctx, topic)))
	require.EqualValues(t, 3, getOffset(admin.ListOffsetsAfterMilli(ctx, base, topic)))
	require.EqualValues(t, 3, consumeRecords(t, cluster, 2, kgo.ConsumeTopics(topic))[0].Offset)
}

// fetchSource reports the node from which a client read its last batch.
type fetchSource struct{ nodes chan int32 }

func (s fetchSource) OnFetchBatchRead(broker kgo.BrokerMetadata, _ string, _ int32, _ kgo.FetchBatchMetrics) {
	s.nodes <- broker.NodeID
}

func checkFollowerRead(t *testing.T, cluster *testcluster.Cluster, topic string) {
	require.NoError(t, cluster.NewKafkaClient().ProduceSync(newContext(t), &kgo.Record{Topic: topic}).FirstErr())
	for _, node := range cluster.Nodes {
		cluster.WaitUntil("a consumer reads in "+node.Rack, func(context.Context) error {
			source := fetchSource{make(chan int32, 1)}
			consumeRecords(t, cluster, 1, kgo.ConsumeTopics(topic), kgo.Rack(node.Rack), kgo.WithHooks(source))
			if id := <-source.nodes; id != int32(node.ID) {
				return fmt.Errorf("it read from node %d", id)
			}
			return nil
		})
	}
}

// The burst is the node's whole memory budget. There is one node because a leader change may drop such records.
func TestAcksZeroGetsBackpressureInsteadOfDrops(t *testing.T) {
	t.Parallel()
	const topic, recordCount, valueBytes = "burst", 1000, 64 << 10
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, RackCount: 1, Arguments: []string{"--memory-limit", "64MiB"}})
	cluster.CreateTopic(api.CreateTopicRequest{Name: topic, GroupCount: 1})
	client, ctx := cluster.NewKafkaClient(kgo.RequiredAcks(kgo.NoAck()), kgo.DisableIdempotentWrite(),
		kgo.ProducerBatchCompression(kgo.NoCompression()), kgo.MaxProduceRequestsInflightPerBroker(100)), newContext(t)
	value := make([]byte, valueBytes)
	for index := range recordCount {
		client.Produce(ctx, &kgo.Record{Topic: topic, Key: fmt.Append(nil, index), Value: value}, nil)
	}
	require.NoError(t, client.Flush(ctx))
	for index, record := range consumeRecords(t, cluster, recordCount, kgo.ConsumeTopics(topic)) {
		require.Equal(t, fmt.Sprint(index), string(record.Key))
	}
}

func checkAdministration(t *testing.T, cluster *testcluster.Cluster) {
	const topic = "administered"
	// One node answers everything, because another may learn of a change a moment later.
	broker, ctx := cluster.NewKafkaClient().SeedBrokers()[0], newContext(t)
	create := func(configs ...kmsg.CreateTopicsRequestTopicConfig) error {
		response, err := (&kmsg.CreateTopicsRequest{TimeoutMillis: 60_000, Topics: []kmsg.CreateTopicsRequestTopic{
			{Topic: topic, NumPartitions: 2, ReplicationFactor: -1, Configs: configs},
		}}).RequestWith(ctx, broker)
		require.NoError(t, err)
		return kerr.ErrorForCode(response.Topics[0].ErrorCode)
	}
	require.Equal(t, kerr.InvalidConfig, create(kmsg.CreateTopicsRequestTopicConfig{Name: "unclean.leader.election.enable", Value: new("true")}))
	require.NoError(t, create())
	require.Equal(t, kerr.TopicAlreadyExists, create())

	altered, err := (&kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{{
		ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: topic,
		Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{{Name: "cleanup.policy", Op: kmsg.IncrementalAlterConfigOpAppend, Value: new("compact")}},
	}}}).RequestWith(ctx, broker)
	require.NoError(t, err)
	require.Zero(t, altered.Resources[0].ErrorCode)
	described, err := (&kmsg.DescribeConfigsRequest{Resources: []kmsg.DescribeConfigsRequestResource{
		{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: topic, ConfigNames: []string{"cleanup.policy"}},
	}}).RequestWith(ctx, broker)
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"compact", "delete"}, strings.Split(*described.Resources[0].Configs[0].Value, ","))

	grown, err := (&kmsg.CreatePartitionsRequest{TimeoutMillis: 60_000, Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: topic, Count: 5}}}).RequestWith(ctx, broker)
	require.NoError(t, err)
	require.Zero(t, grown.Topics[0].ErrorCode)
	getMetadata := func() kmsg.MetadataResponseTopic {
		response, err := (&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: new(topic)}}}).RequestWith(ctx, broker)
		require.NoError(t, err)
		return response.Topics[0]
	}
	require.Len(t, getMetadata().Partitions, 5)

	// franz-go has changed the settings over another connection, which has outdated the one for deletions.
	deletion := &kmsg.DeleteTopicsRequest{TimeoutMillis: 60_000, Topics: []kmsg.DeleteTopicsRequestTopic{{TopicID: getMetadata().TopicID}}}
	_, err = deletion.RequestWith(ctx, broker)
	require.Error(t, err)
	// A new client, because the first may hand a request to the closed connection before it has discarded that.
	broker = cluster.NewKafkaClient().SeedBrokers()[0]
	deleted, err := deletion.RequestWith(ctx, broker)
	require.NoError(t, err)
	require.Zero(t, deleted.Topics[0].ErrorCode)
	require.Equal(t, kerr.UnknownTopicOrPartition.Code, getMetadata().ErrorCode)
}
