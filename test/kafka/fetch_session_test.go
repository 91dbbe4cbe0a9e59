package kafka_test

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// Each node leads enough partitions for a fetch session.
func TestConsumerOfManyPartitionsMissesNothingAcrossARestart(t *testing.T) {
	t.Parallel()
	const partitionCount = 120
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "wide", GroupCount: partitionCount})
	producer, consumer := newPlainClient(cluster, "wide"), cluster.NewKafkaClient(kgo.ConsumeTopics("wide"))
	for round := range 40 {
		if round == 20 {
			cluster.Kill(1)
			cluster.Restart(1)
		}
		ctx, value := newContext(t), strconv.Itoa(round)
		require.NoError(t, producer.ProduceSync(ctx, &kgo.Record{Partition: int32(round * 7 % partitionCount), Value: []byte(value)}).FirstErr())
		var records []*kgo.Record
		for len(records) == 0 {
			require.NoError(t, ctx.Err())
			records = consumer.PollFetches(ctx).Records()
		}
		require.Len(t, records, 1)
		require.Equal(t, value, string(records[0].Value))
	}
}

// The node reads only the partitions with recent records, and must end a long poll for any of the others.
func TestLongPollOfASessionEndsForAnUnreadPartition(t *testing.T) {
	t.Parallel()
	const partitionCount, maxWait = 40, 25 * time.Second
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, RackCount: 1})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "wide", GroupCount: partitionCount, ReplicaCount: 1})
	producer, consumer := newPlainClient(cluster, "wide"), cluster.NewKafkaClient(kgo.ConsumeTopics("wide"), kgo.FetchMaxWait(maxWait))
	ctx, cancel := context.WithTimeout(t.Context(), maxWait-time.Second)
	defer cancel()
	// The client's first fetch may have only some partitions, and would wait for those alone.
	for partition := range int32(partitionCount) {
		require.NoError(t, producer.ProduceSync(ctx, &kgo.Record{Partition: partition}).FirstErr())
	}
	for recordCount := 0; recordCount < partitionCount; {
		fetches := consumer.PollFetches(ctx)
		require.NoError(t, fetches.Err())
		recordCount += fetches.NumRecords()
	}
	for round := range 3 * partitionCount {
		value := strconv.Itoa(round)
		require.NoError(t, producer.ProduceSync(ctx, &kgo.Record{Partition: int32(round * 7 % partitionCount), Value: []byte(value)}).FirstErr())
		records := consumer.PollFetches(ctx).Records()
		require.Len(t, records, 1, "round %d", round)
		require.Equal(t, value, string(records[0].Value))
		time.Sleep(10 * time.Millisecond) // a partition is watched again before its next turn
	}
}
