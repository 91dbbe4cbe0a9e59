package test

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

func TestGetSeesAcknowledgedRecordsBehindAnOpenTransaction(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "shipments", GroupCount: 1})
	newClient := func(options ...kgo.Opt) *kgo.Client {
		return cluster.NewKafkaClient(append(options, kgo.DefaultProduceTopic("shipments"), kgo.ProducerLinger(0), kgo.TransactionTimeout(time.Hour))...)
	}
	ctx, plain, blocking, writer := t.Context(), newClient(), newClient(kgo.TransactionalID("blocking")), newClient(kgo.TransactionalID("writer"))
	produceValue := func(client *kgo.Client, value string) {
		require.NoError(t, client.ProduceSync(ctx, kgo.KeyStringRecord("a", value)).FirstErr())
	}
	requireValue := func(expected string) {
		t.Helper()
		var latest *api.LatestRecord
		cluster.WaitUntil("a lookup is answered", func(ctx context.Context) (err error) {
			latest, err = cluster.GetClient().GetLatestRecord(ctx, "shipments", url.Values{"key": {"a"}, "encoding": {"base64"}})
			return err
		})
		require.Equal(t, expected, string(latest.Record.Value))
	}
	produceValue(plain, "first")
	require.NoError(t, blocking.BeginTransaction())
	produceValue(blocking, "open")
	requireValue("first")
	produceValue(plain, "plain")
	expected := "plain"
	for round := range 10 {
		require.NoError(t, writer.BeginTransaction())
		produceValue(writer, fmt.Sprint(round))
		requireValue(expected)
		isCommit := round%3 != 0
		if require.NoError(t, writer.EndTransaction(ctx, kgo.TransactionEndTry(isCommit))); isCommit {
			expected = fmt.Sprint(round)
		}
		requireValue(expected)
	}
	require.NoError(t, blocking.EndTransaction(ctx, kgo.TryCommit))
	requireValue(expected) // The order is that of the offsets, as in compaction.
}

func TestGetRefusesAValueThatAPurgedTombstoneInAnEarlierPartitionMayHaveReplaced(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	cluster.MustRun("", "topic", "create", "shipments", "--policy=compact", "--groups=1", "--set=delete.retention.ms=0")
	cluster.MustRun("", "topic", "alter", "shipments", "--groups=2", "--force")
	cluster.WaitUntilHealthy()
	producer, timestamp := cluster.NewKafkaClient(kgo.RecordPartitioner(kgo.ManualPartitioner())), time.Now().Add(-time.Minute)
	produceValue := func(key string, partition int32, value []byte) {
		timestamp = timestamp.Add(time.Millisecond)
		record := &kgo.Record{Topic: "shipments", Key: []byte(key), Value: value, Partition: partition, Timestamp: timestamp}
		require.NoError(t, producer.ProduceSync(t.Context(), record).FirstErr())
	}
	deletedKey, laterKey := findKey("deleted", []int{0, 1}, []int{0, 1}), findKey("later", []int{0, 1}, []int{0, 1})
	produceValue(deletedKey, 1, []byte("replaced"))
	produceValue(deletedKey, 0, nil) // from a producer with outdated metadata
	produceValue("other", 0, []byte("value"))
	produceValue(laterKey, 1, []byte("value"))
	cluster.WaitUntil("the tombstone is purged", func(ctx context.Context) error {
		cluster.MustRun("", "topic", "compact", "shipments", "--retain=0", "--force")
		page, err := cluster.GetClient().ReadRecords(ctx, "shipments", 0, url.Values{"offset": {"0"}, "encoding": {"base64"}})
		if err == nil && slices.ContainsFunc(page.Records, func(record api.Record) bool { return string(record.Key) == deletedKey }) {
			return fmt.Errorf("partition 0 has key %s", deletedKey)
		}
		return err
	})
	requireCommandError(t, cluster.Run("", "get", "shipments", deletedKey, "--partitioner=murmur2"), "may have its newest record in")
	require.Equal(t, "value\n", cluster.MustRun("", "get", "shipments", laterKey, "--partitioner=murmur2"))
}
