package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// formatCoordinatorGroup returns the partition of an internal topic that holds key.
func formatCoordinatorGroup(topic, key string) string {
	hash := fnv.New32a()
	hash.Write([]byte(key))
	return fmt.Sprintf("%s:%d", topic, hash.Sum32()%16)
}

func recoverWithLoss(c *testcluster.Cluster, groups ...string) {
	for _, group := range groups {
		waitForRecoveryPlan(c, group)
		c.MustRun("", "group", "recover", group, "--force", "--accept-loss", "--forget-producers")
	}
}

// runOffsetTransaction stores offset for a partition of the topic "input" in the consumer group "group".
func runOffsetTransaction(c *testcluster.Cluster, client *kgo.Client, partition int32, offset int64, isCommit bool) {
	var producerID int64
	var epoch int16
	c.WaitUntil("the producer has an ID", func(ctx context.Context) error {
		response, err := (&kmsg.InitProducerIDRequest{
			TransactionalID: new("id"), TransactionTimeoutMillis: 900_000, ProducerID: -1, ProducerEpoch: -1,
		}).RequestWith(ctx, client)
		if err != nil {
			return err
		}
		producerID, epoch = response.ProducerID, response.ProducerEpoch
		return kerr.ErrorForCode(response.ErrorCode)
	})
	c.WaitUntil("the offset is stored", func(ctx context.Context) error {
		response, err := (&kmsg.TxnOffsetCommitRequest{
			TransactionalID: "id", Group: "group", ProducerID: producerID, ProducerEpoch: epoch, Generation: -1,
			Topics: []kmsg.TxnOffsetCommitRequestTopic{{Topic: "input", Partitions: []kmsg.TxnOffsetCommitRequestTopicPartition{{Partition: partition, Offset: offset}}}},
		}).RequestWith(ctx, client)
		if err != nil {
			return err
		}
		return kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
	})
	c.WaitUntil("the transaction ends", func(ctx context.Context) error {
		response, err := (&kmsg.EndTxnRequest{TransactionalID: "id", ProducerID: producerID, ProducerEpoch: epoch, Commit: isCommit}).RequestWith(ctx, client)
		if err != nil {
			return err
		}
		return kerr.ErrorForCode(response.ErrorCode)
	})
}

// waitForStableOffsets returns the first offsets of "group" for "input" that no transaction can still replace.
func waitForStableOffsets(c *testcluster.Cluster, client *kgo.Client) (offsets map[int32]int64) {
	c.WaitUntil("the offsets are stable", func(ctx context.Context) error {
		responses, err := kadm.NewClient(client).FetchOffsetsForTopics(kadm.RequireStable(ctx), "group", "input")
		offsets = map[int32]int64{}
		responses.Each(func(response kadm.OffsetResponse) { offsets[response.Partition] = response.At })
		return errors.Join(err, responses.Error())
	})
	return offsets
}

// Both markers are lost, so the first transaction ends by the entry that opens the second. The consumer groups are loaded before that.
func TestOffsetsKeepTheOutcomeOfATransactionWhoseMarkerIsLost(t *testing.T) {
	if testing.Short() {
		t.Skip("recovers two clusters")
	}
	t.Parallel()
	for isFirstCommit, expected := range map[bool]map[int32]int64{false: {0: -1, 1: 7}, true: {0: 500, 1: -1}} {
		t.Run(fmt.Sprint("the first commits: ", isFirstCommit), func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{NodeCount: 1})
			c.CreateTopic(api.CreateTopicRequest{Name: "input", GroupCount: 2, ReplicaCount: 1})
			client := c.NewKafkaClient()
			runOffsetTransaction(c, client, 0, 500, isFirstCommit)
			runOffsetTransaction(c, client, 1, 7, !isFirstCommit)
			require.Equal(t, expected, waitForStableOffsets(c, client))
			c.MustRun("later\n", "produce", "input")
			c.Kill(1)
			damageWAL(t, c, 1, func(content []byte) []int {
				return []int{bytes.Index(content, []byte(markerTexts[kgo.TryCommit])), bytes.Index(content, []byte(markerTexts[kgo.TryAbort]))}
			})
			c.Restart(1)
			recoverWithLoss(c, "metadata", "input:0", "input:1", formatCoordinatorGroup("__consumer_offsets", "group"))
			c.WaitUntil("the consumer groups are loaded", func(ctx context.Context) error {
				_, err := kadm.NewClient(client).FetchOffsets(ctx, "group")
				return err
			})
			recoverWithLoss(c, formatCoordinatorGroup("__transaction_state", "id"))
			require.Equal(t, expected, waitForStableOffsets(c, client))
		})
	}
}
