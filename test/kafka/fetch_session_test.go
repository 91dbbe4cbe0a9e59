package kafka_test

import (
	"strconv"
	"testing"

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
