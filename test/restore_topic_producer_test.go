package test

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/api"
	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

func TestRunningProducerWritesToARestoredCopyOfItsTopic(t *testing.T) {
	t.Parallel()
	cluster, directory := testcluster.Start(t, testcluster.Options{NodeCount: 1}), t.TempDir()
	cluster.CreateTopic(api.CreateTopicRequest{Name: "shipments", GroupCount: 1})
	producer := cluster.NewKafkaClient(kgo.ProducerLinger(0))
	for index := range 20 { // more than the batches that a group remembers
		require.NoError(t, producer.ProduceSync(t.Context(), &kgo.Record{Topic: "shipments", Value: fmt.Append(nil, index)}).FirstErr())
	}
	_, err := kadm.NewClient(producer).DeleteRecords(t.Context(), kadm.Offsets{"shipments": {0: {Topic: "shipments", At: -1}}})
	require.NoError(t, err)
	createBackup(t, cluster, directory)
	restoreBackup(cluster, directory, "--topic", "shipments", "--as", "monday")
	for index := range 25 { // past the sequences of the original
		require.NoError(t, producer.ProduceSync(t.Context(), &kgo.Record{Topic: "monday", Value: fmt.Append(nil, "record ", index)}).FirstErr())
	}
	require.Equal(t, formatNumberedLines(0, 25), cluster.MustRun("", "consume", "monday"))
}

// The group still remembers each of the original's batches, and the new ones equal them.
func TestRunningProducerRepeatsItsRecordsInARestoredCopy(t *testing.T) {
	t.Parallel()
	cluster, directory := testcluster.Start(t, testcluster.Options{NodeCount: 1}), t.TempDir()
	cluster.CreateTopic(api.CreateTopicRequest{Name: "shipments", GroupCount: 1})
	producer, timestamp := cluster.NewKafkaClient(kgo.ProducerLinger(0)), time.Now()
	produceRecords := func(topic string) {
		for index := range 3 {
			record := &kgo.Record{Topic: topic, Value: fmt.Append(nil, "record ", index), Timestamp: timestamp}
			require.NoError(t, producer.ProduceSync(t.Context(), record).FirstErr())
		}
	}
	produceRecords("shipments")
	createBackup(t, cluster, directory)
	restoreBackup(cluster, directory, "--topic", "shipments", "--as", "monday")
	produceRecords("monday")
	require.Equal(t, formatNumberedLines(0, 3)+formatNumberedLines(0, 3), cluster.MustRun("", "consume", "monday"))
}

// The first recovery gives up the inherited records, and the second keeps a record at one of their offsets.
func TestRetryIsWrittenOnceToARestoredCopyAfterTwoRecoveries(t *testing.T) {
	t.Parallel()
	cluster, directory := testcluster.Start(t, testcluster.Options{NodeCount: 5, RackCount: 5}), t.TempDir()
	cluster.CreateTopic(api.CreateTopicRequest{Name: "shipments", GroupCount: 1, ReplicaCount: 1})
	cluster.MustRun(formatNumberedLines(0, 20), "produce", "shipments")
	createBackup(t, cluster, directory)
	restoreBackup(cluster, directory, "--topic", "shipments", "--as", "monday")
	loseMajorityAndRecover := func(voterCount int) {
		var lostNodes []ids.Node
		cluster.WaitUntil("every voter is in step", func(ctx context.Context) error {
			group, err := cluster.GetClient().DescribeGroup(ctx, "monday:0")
			if err != nil || len(group.Voters) != voterCount || len(group.InStep) != voterCount {
				return fmt.Errorf("the group is %+v: %w", group, err)
			}
			lostNodes = group.Voters[voterCount/2:]
			return nil
		})
		cluster.WaitUntilHealthy()
		cluster.Wipe(lostNodes...)
		cluster.Restart(lostNodes...)
		cluster.WaitUntil("every node has answered", func(context.Context) error {
			if unreachable := waitForRecoveryPlan(cluster, "monday:0").UnreachableNodes; len(unreachable) > 0 {
				return fmt.Errorf("nodes %v are unreachable", unreachable)
			}
			return nil
		})
		cluster.MustRun("", "group", "recover", "monday:0", "--force", "--accept-loss")
	}
	loseMajorityAndRecover(1)
	cluster.MustRun(formatNumberedLines(0, 1), "produce", "monday")
	cluster.MustRun("", "topic", "alter", "monday", "--replicas", "3", "--force")
	loseMajorityAndRecover(3)
	leader := cluster.WaitForLeader("monday:0")

	client := cluster.NewKafkaClient()
	producerID, _, err := client.ProducerID(t.Context())
	require.NoError(t, err)
	topics, err := kadm.NewClient(client).ListTopics(t.Context(), "monday")
	require.NoError(t, err)
	for _, sequence := range []uint32{0, 0, 1, 1} {
		data := batch.Build([]batch.Record{{Value: fmt.Append(nil, "record ", 1+sequence)}})
		binary.BigEndian.PutUint64(data[43:], uint64(producerID))
		binary.BigEndian.PutUint16(data[51:], 0) // the epoch
		binary.BigEndian.PutUint32(data[53:], sequence)
		binary.BigEndian.PutUint32(data[17:], crc32.Checksum(data[21:], crc32.MakeTable(crc32.Castagnoli)))
		request := &kmsg.ProduceRequest{Topics: []kmsg.ProduceRequestTopic{{
			Topic: "monday", TopicID: topics["monday"].ID, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: data}},
		}}}
		cluster.WaitUntil("the batch is acknowledged", func(ctx context.Context) error {
			response, err := request.RequestWith(ctx, client.Broker(int(leader)))
			if err != nil {
				return err
			}
			partition := response.Topics[0].Partitions[0]
			if partition.ErrorCode == 0 {
				require.EqualValues(t, 1+sequence, partition.BaseOffset)
			}
			return kerr.ErrorForCode(partition.ErrorCode)
		})
	}
	require.Equal(t, formatNumberedLines(0, 3), cluster.MustRun("", "consume", "monday"))
}
