package test

import (
	"context"
	"fmt"
	"hash/crc32"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/internal/retry"
	"pacelog/test/testcluster"
)

func TestGetFollowsTombstonesTransactionsGrowthAndDeletion(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "shipments", GroupCount: 1})
	ctx, producer := t.Context(), cluster.NewKafkaClient()
	produceValue := func(client *kgo.Client, key string, value []byte) {
		require.NoError(t, client.ProduceSync(ctx, &kgo.Record{Topic: "shipments", Key: []byte(key), Value: value}).FirstErr())
	}
	requireValue := func(key, expected string) {
		t.Helper()
		require.Equal(t, expected+"\n", cluster.MustRun("", "get", "shipments", key))
	}
	requireNoValue := func(key string) {
		t.Helper()
		requireCommandError(t, cluster.Run("", "get", "shipments", key), "has no value")
	}
	requireNoValue("a")
	produceValue(producer, "a", []byte("first"))
	produceValue(producer, "a", []byte{})
	requireValue("a", "")
	produceValue(producer, "a", nil)
	requireNoValue("a")
	produceValue(producer, "a", []byte("second"))

	transactional := cluster.NewKafkaClient(kgo.TransactionalID("writer"))
	for _, end := range []kgo.TransactionEndTry{kgo.TryAbort, kgo.TryCommit} {
		require.NoError(t, transactional.BeginTransaction())
		produceValue(transactional, "a", fmt.Append(nil, "committed=", end))
		requireValue("a", "second")
		require.NoError(t, transactional.EndTransaction(ctx, end))
	}
	requireValue("a", "committed=true")

	const keyCount, groupCount = 6, 5
	for index := range keyCount {
		produceValue(producer, fmt.Sprint("key-", index), []byte("before"))
	}
	admin := kadm.NewClient(producer)
	_, err := admin.UpdatePartitions(ctx, groupCount, "shipments")
	require.NoError(t, err)
	cluster.WaitUntilHealthy()
	producer = cluster.NewKafkaClient()
	manual := cluster.NewKafkaClient(kgo.RecordPartitioner(kgo.ManualPartitioner()))
	for index := range keyCount {
		key, otherKey := fmt.Sprint("key-", index), fmt.Append(nil, "librdkafka-", index)
		requireValue(key, "before")
		produceValue(producer, key, []byte("after"))
		requireValue(key, "after")
		produceValue(producer, key, nil)
		requireNoValue(key)
		record := &kgo.Record{Topic: "shipments", Key: otherKey, Value: []byte("crc32"), Partition: int32(crc32.ChecksumIEEE(otherKey) % groupCount)}
		require.NoError(t, manual.ProduceSync(ctx, record).FirstErr())
		requireValue(string(otherKey), "crc32")
	}

	_, err = admin.DeleteRecords(ctx, kadm.Offsets{"shipments": {0: {Topic: "shipments", At: -1}}})
	require.NoError(t, err)
	requireNoValue("a")
	cluster.MustRun("", "topic", "delete", "shipments", "--force")
	requireCommandError(t, cluster.Run("", "get", "shipments", "a"), "does not exist")
}

func TestLatestValueIsNeverStaleDuringCompactionAndFailover(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.MustRun("", "topic", "create", "positions", "--policy=compact", "--groups=1", "--set=max.compaction.lag.ms=2000")
	producer := cluster.NewKafkaClient(kgo.DefaultProduceTopic("positions"), kgo.ProducerLinger(0))
	require.NoError(t, producer.ProduceSync(t.Context(), kgo.KeyStringRecord("parked", "depot"), kgo.KeyStringRecord("moving", "0")).FirstErr())

	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	var visibleValue, lookupCount atomic.Int64 // visibleValue was acknowledged or returned
	workers.Go(func() {
		padding := kgo.RecordHeader{Key: "padding", Value: []byte(strings.Repeat("x", 1<<10))}
		for value := int64(1); ctx.Err() == nil; value++ {
			record := &kgo.Record{Key: []byte("moving"), Value: strconv.AppendInt(nil, value, 10), Headers: []kgo.RecordHeader{padding}}
			if producer.ProduceSync(ctx, record).FirstErr() == nil {
				visibleValue.Store(value)
			}
		}
	})
	for _, node := range cluster.Nodes {
		client := cluster.GetNodeClient(node.ID)
		workers.Go(func() {
			for ctx.Err() == nil {
				minValue := visibleValue.Load()
				latest, err := client.GetLatestRecord(ctx, "positions", url.Values{"key": {"moving"}, "encoding": {"base64"}})
				if err != nil {
					assert.NotContains(t, err.Error(), "has no value")
					retry.Sleep(ctx, 10*time.Millisecond)
					continue
				}
				value, _ := strconv.ParseInt(string(latest.Record.Value), 10, 64)
				if !assert.GreaterOrEqual(t, value, minValue) {
					return
				}
				visibleValue.CompareAndSwap(minValue, value)
				lookupCount.Add(1)
			}
		})
	}
	compactionPoint := int64(2)
	waitForCompaction := func() {
		minLookupCount := lookupCount.Load() + 100
		cluster.WaitUntil("lookups have overlapped a compaction", func(ctx context.Context) error {
			page, err := cluster.GetClient().ReadRecords(ctx, "positions", 0, url.Values{"offset": {"end"}})
			if err != nil {
				return err
			}
			if page.CompactionPoint <= compactionPoint || lookupCount.Load() < minLookupCount {
				return fmt.Errorf("compaction point %d after %d lookups", page.CompactionPoint, lookupCount.Load())
			}
			compactionPoint = page.CompactionPoint
			return nil
		})
		require.Equal(t, "depot\n", cluster.MustRun("", "get", "positions", "parked"))
	}
	waitForCompaction()
	cluster.Kill(cluster.WaitForLeader("positions:0"))
	waitForCompaction()
}
