//go:build external

package clients_test

import (
	"context"
	"fmt"
	"maps"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/test/testcluster"
)

const (
	sourceRecordCount = 500
	// deletedRecordCount makes the offsets of a copy differ from those of its source.
	deletedRecordCount = 100
	copiedRecordCount  = sourceRecordCount - deletedRecordCount
)

var mirroredSettings = map[string]string{
	"retention.ms": "86400000", "segment.bytes": "268435456", "min.compaction.lag.ms": "60000",
	"compression.type": "zstd", "max.message.bytes": "10485760", "min.cleanable.dirty.ratio": "0.1",
}

func TestMirrorMakerCopiesTopicsAndOffsetsInBothDirections(t *testing.T) {
	t.Parallel()
	kafkaAddress := startApacheKafka(t)
	cluster := testcluster.Start(t, testcluster.Options{})
	kafkaClient, err := kgo.NewClient(kgo.SeedBrokers(kafkaAddress), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.UnknownTopicRetries(-1))
	require.NoError(t, err)
	defer kafkaClient.Close()
	pacelogClient := cluster.NewKafkaClient(kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.UnknownTopicRetries(-1))
	cluster.WaitUntil("Kafka answers", kafkaClient.Ping)
	fillSourceTopic(t, kafkaClient, "orders")
	fillSourceTopic(t, pacelogClient, "positions")

	startProcess(t, newJavaCommand("org.apache.kafka.connect.mirror.MirrorMaker", writeFile(t,
		"clusters=kafka,pacelog", "kafka.bootstrap.servers="+kafkaAddress, "pacelog.bootstrap.servers="+getBootstrap(cluster),
		"kafka->pacelog.enabled=true", "pacelog->kafka.enabled=true", "sync.group.offsets.enabled=true",
		// These make the translation of offsets exact and prompt.
		"offset.lag.max=0", "sync.group.offsets.interval.seconds=1", "emit.checkpoints.interval.seconds=1",
		"kafka.offset.flush.interval.ms=1000", "pacelog.offset.flush.interval.ms=1000",
		// Kafka has one broker. Every topic in pacelog has MirrorMaker's default replication factor.
		"kafka.config.storage.replication.factor=1", "kafka.offset.storage.replication.factor=1", "kafka.status.storage.replication.factor=1",
		"kafka->pacelog.offset-syncs.topic.replication.factor=1", "pacelog->kafka.replication.factor=1",
		"pacelog->kafka.checkpoints.topic.replication.factor=1", "pacelog->kafka.heartbeats.topic.replication.factor=1")), nil)

	requireMirrored(t, cluster, pacelogClient, "orders", "kafka.orders")
	requireMirrored(t, cluster, kafkaClient, "positions", "pacelog.positions")
	copied, err := cluster.GetClient().DescribeTopic(t.Context(), "kafka.orders")
	require.NoError(t, err)
	require.Equal(t, 3, copied.ReplicaCount)
	require.Equal(t, 2, copied.GroupCount)
}

var firstSourceTime = time.Now().Truncate(time.Millisecond)

func newSourceRecord(topic string, index int) *kgo.Record {
	text := []byte(strconv.Itoa(index))
	return &kgo.Record{
		Topic: topic, Partition: 1, Key: text, Value: text, Headers: []kgo.RecordHeader{{Key: "index", Value: text}},
		Timestamp: firstSourceTime.Add(time.Duration(index) * time.Millisecond),
	}
}

// fillSourceTopic creates topic, and a consumer group of the same name that has read all of it.
func fillSourceTopic(t *testing.T, client *kgo.Client, topic string) {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	admin, settings := kadm.NewClient(client), map[string]*string{}
	for name, value := range mirroredSettings {
		settings[name] = &value
	}
	_, err := admin.CreateTopic(ctx, 2, -1, settings, topic)
	require.NoError(t, err)
	var records []*kgo.Record
	for index := range sourceRecordCount {
		records = append(records, newSourceRecord(topic, index))
	}
	require.NoError(t, client.ProduceSync(ctx, records...).FirstErr())
	newOffsets := func(offset int64) kadm.Offsets {
		return kadm.OffsetsList{{Topic: topic, Partition: 1, At: offset, LeaderEpoch: -1}}.Offsets()
	}
	deletions, err := admin.DeleteRecords(ctx, newOffsets(deletedRecordCount))
	require.NoError(t, err)
	require.NoError(t, deletions.Error())
	require.NoError(t, admin.CommitAllOffsets(ctx, topic, newOffsets(sourceRecordCount)))
}

func requireMirrored(t *testing.T, cluster *testcluster.Cluster, target *kgo.Client, consumerGroup, topic string) {
	admin := kadm.NewClient(target)
	cluster.WaitUntil("the consumer group has its translated offset in "+topic, func(ctx context.Context) error {
		offsets, err := admin.FetchOffsets(ctx, consumerGroup)
		if offset, _ := offsets.Lookup(topic, 1); err == nil && offset.At != copiedRecordCount {
			return fmt.Errorf("the offset is %d, expected %d", offset.At, copiedRecordCount)
		}
		return err
	})
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	target.AddConsumeTopics(topic)
	for index := deletedRecordCount; index < sourceRecordCount; {
		fetches := target.PollFetches(ctx)
		require.NoError(t, fetches.Err())
		for record := range fetches.RecordsAll() {
			expected := newSourceRecord(topic, index)
			require.Equal(t, []any{expected.Partition, expected.Key, expected.Value, expected.Headers, expected.Timestamp.UnixMilli()},
				[]any{record.Partition, record.Key, record.Value, record.Headers, record.Timestamp.UnixMilli()})
			index++
		}
	}
	described, err := admin.DescribeTopicConfigs(ctx, topic)
	require.NoError(t, err)
	overrides := map[string]string{}
	for _, setting := range described[0].Configs {
		if setting.Source == kmsg.ConfigSourceDynamicTopicConfig {
			overrides[setting.Key] = setting.MaybeValue()
		}
	}
	expected := maps.Clone(mirroredSettings)
	expected["max.message.bytes"] = "4194304" // pacelog shows the limit that it enforces
	require.Equal(t, expected, overrides)
}
