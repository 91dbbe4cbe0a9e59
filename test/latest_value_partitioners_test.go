package test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

func TestGetReturnsNoReplacedValueOfAKeyWithTwoPartitioners(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "shipments", GroupCount: 2})
	key, client := findKey("mixed", []int{0, 0}, []int{0, 1}), cluster.NewKafkaClient(kgo.RecordPartitioner(kgo.ManualPartitioner()))
	for partition, value := range []string{"replaced", "latest"} {
		record := &kgo.Record{Topic: "shipments", Key: []byte(key), Value: []byte(value), Partition: int32(partition)}
		require.NoError(t, client.ProduceSync(t.Context(), record).FirstErr())
	}
	deleted, err := kadm.NewClient(client).DeleteRecords(t.Context(), kadm.Offsets{"shipments": {1: {Topic: "shipments", Partition: 1, At: -1}}})
	require.NoError(t, err)
	require.NoError(t, deleted.Error())
	requireCommandError(t, cluster.Run("", "get", "shipments", key), "may have its newest record in any of the partitions [0 1]")

	// A named partitioner defines the key's partition.
	require.Equal(t, "replaced\n", cluster.MustRun("", "get", "shipments", key, "--partitioner=murmur2"))
	requireCommandError(t, cluster.Run("", "get", "shipments", key, "--partitioner=crc32"), "has a value in partition 0")
	requireCommandError(t, cluster.Run("", "get", "shipments", key, "--partitioner=crc32", "--group=0"), "not both")
	requireCommandError(t, cluster.Run("", "get", "shipments", key, "--partitioner=fnv1a"), "expected one of: any, murmur2, crc32")
}
