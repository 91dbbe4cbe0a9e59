package kafka_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

// offsetTransactor commits offsets of partition 0 in transactions. Its name is also the topic and the consumer group.
type offsetTransactor struct {
	t          *testing.T
	client     *kgo.Client
	name       string
	producerID int64
	epoch      int16
}

// retryRequest repeats send while it returns a retriable code, and returns the error of the final code.
func retryRequest(t *testing.T, send func() (int16, error)) (result error) {
	for ctx := newContext(t); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		code, err := send()
		if result = kerr.ErrorForCode(code); err != nil {
			result = err
		} else if code == kerr.UnstableOffsetCommit.Code || !kerr.IsRetriable(result) && code != kerr.ConcurrentTransactions.Code {
			break
		}
	}
	return result
}

func (p *offsetTransactor) initProducer() {
	request := kmsg.NewPtrInitProducerIDRequest()
	request.TransactionalID, request.TransactionTimeoutMillis = &p.name, 600_000
	require.NoError(p.t, retryRequest(p.t, func() (int16, error) {
		response, err := request.RequestWith(p.t.Context(), p.client)
		if err != nil {
			return 0, err
		}
		p.producerID, p.epoch = response.ProducerID, response.ProducerEpoch
		return response.ErrorCode, nil
	}))
}

func (p *offsetTransactor) addOffset(offset int64, memberID string, generation int32) error {
	request := &kmsg.TxnOffsetCommitRequest{
		TransactionalID: p.name, Group: p.name, ProducerID: p.producerID, ProducerEpoch: p.epoch, MemberID: memberID, Generation: generation,
		Topics: []kmsg.TxnOffsetCommitRequestTopic{{Topic: p.name, Partitions: []kmsg.TxnOffsetCommitRequestTopicPartition{{Offset: offset}}}},
	}
	return retryRequest(p.t, func() (int16, error) {
		response, err := request.RequestWith(p.t.Context(), p.client)
		if err != nil {
			return 0, err
		}
		return response.Topics[0].Partitions[0].ErrorCode, nil
	})
}

func (p *offsetTransactor) endTransaction(isCommit bool) {
	request := &kmsg.EndTxnRequest{TransactionalID: p.name, ProducerID: p.producerID, ProducerEpoch: p.epoch, Commit: isCommit}
	require.NoError(p.t, retryRequest(p.t, func() (int16, error) {
		response, err := request.RequestWith(p.t.Context(), p.client)
		if err != nil {
			return 0, err
		}
		p.producerID, p.epoch = response.ProducerID, response.ProducerEpoch
		return response.ErrorCode, nil
	}))
}

func (p *offsetTransactor) fetchOffset(requiresStable bool) (offset int64, err error) {
	err = retryRequest(p.t, func() (int16, error) {
		request := &kmsg.OffsetFetchRequest{
			Group: p.name, RequireStable: requiresStable, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: p.name, Partitions: []int32{0}}},
		}
		response, err := request.RequestWith(p.t.Context(), p.client)
		if err != nil {
			return 0, err
		} else if response.ErrorCode != 0 {
			return response.ErrorCode, nil
		}
		offset = response.Topics[0].Partitions[0].Offset
		return response.Topics[0].Partitions[0].ErrorCode, nil
	})
	return offset, err
}

// requireStableOffset waits for the marker, and requires the first stable offset to be expected.
func (p *offsetTransactor) requireStableOffset(expected int64) {
	p.t.Helper()
	offset, err := p.fetchOffset(true)
	for ctx := newContext(p.t); err != nil && ctx.Err() == nil; offset, err = p.fetchOffset(true) {
		require.ErrorIs(p.t, err, kerr.UnstableOffsetCommit)
	}
	require.NoError(p.t, err)
	require.Equal(p.t, expected, offset)
}

func (p *offsetTransactor) requireUnstableOffset(expectedCommitted int64) {
	p.t.Helper()
	_, err := p.fetchOffset(true)
	require.ErrorIs(p.t, err, kerr.UnstableOffsetCommit)
	offset, err := p.fetchOffset(false)
	require.NoError(p.t, err)
	require.Equal(p.t, expectedCommitted, offset)
}

func TestTransactionalOffsetsSurviveCoordinatorChanges(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "input", GroupCount: 1})
	p := &offsetTransactor{t: t, client: cluster.NewKafkaClient(), name: "input"}
	p.initProducer()
	require.ErrorIs(t, p.addOffset(9, "departed", 1), kerr.UnknownMemberID)
	require.NoError(t, p.addOffset(10, "", -1))
	p.requireUnstableOffset(-1)
	p.endTransaction(true)
	p.requireStableOffset(10)

	require.NoError(t, p.addOffset(20, "", -1))
	p.endTransaction(false)
	p.requireStableOffset(10)

	require.NoError(t, p.addOffset(30, "", -1))
	cluster.MustRun("", "topic", "compact", "__consumer_offsets", "--retain", "0", "--force") // neither the aborted nor the pending offset may replace 10
	restartCoordinator(t, cluster, p.client, p.name)
	p.requireUnstableOffset(10)
	p.endTransaction(true)
	p.requireStableOffset(30)

	require.NoError(t, p.addOffset(40, "", -1))
	zombie := *p
	p.initProducer()
	p.requireStableOffset(30)
	require.ErrorIs(t, zombie.addOffset(41, "", -1), kerr.InvalidProducerEpoch)

	// A plain commit that follows a transactional one in the log wins, also after a load.
	require.NoError(t, p.addOffset(50, "", -1))
	commit := kmsg.NewPtrOffsetCommitRequest()
	commit.Group, commit.Topics = p.name, []kmsg.OffsetCommitRequestTopic{{Topic: p.name, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: 60}}}}
	_, err := commit.RequestWith(newContext(t), p.client)
	require.NoError(t, err)
	p.endTransaction(true)
	p.requireStableOffset(60)
	restartCoordinator(t, cluster, p.client, p.name)
	p.requireStableOffset(60)
}

// restartCoordinator kills the coordinator of a consumer group, and returns once it has rejoined the cluster.
func restartCoordinator(t *testing.T, cluster *testcluster.Cluster, client *kgo.Client, group string) {
	var id ids.Node
	cluster.WaitUntil("the consumer group has a coordinator", func(ctx context.Context) error {
		found := kadm.NewClient(client).FindGroupCoordinators(ctx, group)[group]
		id = ids.Node(found.NodeID)
		return found.Err
	})
	cluster.Kill(id)
	cluster.Restart(id)
	cluster.WaitUntilHealthy()
}
