package kafka

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/kafka/kafkatest"
	"pacelog/internal/node"
	"pacelog/internal/replica"
	"pacelog/internal/version"
)

func TestProduceInEveryVersion(t *testing.T) {
	c := startHarness(t).connect()
	for version := range int16(12) {
		result := c.produce(newProduce(version, testTopic, 0, buildBatch(10)))
		if version < 3 {
			requireCode(t, kerr.UnsupportedVersion, result.ErrorCode)
		} else {
			requireCode(t, nil, result.ErrorCode)
			require.EqualValues(t, version-3, result.BaseOffset)
		}
	}
}

func TestProduceCommitsConcurrentlyAndRespondsInOrder(t *testing.T) {
	h := startHarness(t)
	c, held := h.connect(), h.node.holdAppends()
	request := newProduce(11, testTopic, 0, buildBatch(10))
	var appends []*node.AppendRequest
	for range 50 {
		c.send(request)
		appends = append(appends, <-held)
	}
	c.send(newMetadata(12))
	for index, appendRequest := range slices.Backward(appends) {
		appendRequest.Done(node.AppendResult{BaseOffset: int64(index)})
	}
	for index := range appends {
		require.EqualValues(t, index, receive[*kmsg.ProduceResponse](c, request).Topics[0].Partitions[0].BaseOffset)
	}
	receive[*kmsg.MetadataResponse](c, newMetadata(12))
}

func TestProduceMapsNodeErrors(t *testing.T) {
	h := startHarness(t)
	c := h.connect()
	for cause, expected := range map[error]error{
		node.ErrNotLeader:         kerr.NotLeaderForPartition,
		node.ErrUnknownGroup:      kerr.NotLeaderForPartition,
		node.ErrOverloaded:        kerr.NotEnoughReplicas,
		node.ErrDiskFull:          kerr.KafkaStorageError,
		node.ErrOutcomeUnknown:    kerr.RequestTimedOut,
		replica.ErrSequenceGap:    kerr.NotEnoughReplicas,
		replica.ErrDuplicate:      kerr.DuplicateSequenceNumber,
		replica.ErrFencedEpoch:    kerr.InvalidProducerEpoch,
		replica.ErrProducerMemory: kerr.NotEnoughReplicas,
		errors.New("unexpected"):  kerr.RequestTimedOut,
	} {
		h.node.setAppendHandler(func(request *node.AppendRequest) {
			request.Done(node.AppendResult{Err: fmt.Errorf("wrapped: %w", cause)})
		})
		result := c.produce(newProduce(11, testTopic, 0, buildBatch(10)))
		requireCode(t, expected, result.ErrorCode)
		require.Contains(t, *result.ErrorMessage, cause.Error())
	}
}

func TestProduceRefusesBadBatchesSeparately(t *testing.T) {
	h := startHarness(t)
	h.createTopic("keyed", 1, map[string]string{"cleanup.policy": "compact", "max.message.bytes": "1000"})
	corrupt := buildBatch(10)
	corrupt[len(corrupt)-2] ^= 1
	request := newProduce(11, testTopic, 0, buildBatch(10))
	expected := []error{nil}
	for _, item := range []struct {
		topic     string
		partition int32
		records   []byte
		err       error
	}{
		{"keyed", 0, buildBatch(10), kerr.InvalidRecord},
		{testTopic, 1, corrupt, kerr.CorruptMessage},
		{"keyed", 0, buildBatch(1000), kerr.MessageTooLarge},
		{testTopic, 3, buildBatch(10), kerr.UnknownTopicOrPartition},
		{"missing", 0, buildBatch(10), kerr.UnknownTopicOrPartition},
		{testTopic, 1, nil, kerr.CorruptMessage},
		{controller.OffsetsTopic, 0, buildBatch(10), kerr.InvalidTopicException},
	} {
		request.Topics = append(request.Topics, newProduce(11, item.topic, item.partition, item.records).Topics...)
		expected = append(expected, item.err)
	}
	var actual []error
	for _, topic := range exchange[*kmsg.ProduceResponse](h.connect(), request).Topics {
		actual = append(actual, kerr.ErrorForCode(topic.Partitions[0].ErrorCode))
	}
	require.Equal(t, expected, actual)
	require.Equal(t, 1, h.node.countBatches(h.getGroup(0)))
	require.Zero(t, h.node.countBatches(h.getGroup(1)))
}

func TestTransactionsAreRefusedBeforeTheUpgradeIsFinalized(t *testing.T) {
	h := startHarness(t)
	h.node.setClusterVersion(version.Cluster5 - 1)
	c := h.connect()
	request := newProduce(11, testTopic, 0, buildBatch(10))
	request.TransactionID = new("t")
	requireCode(t, kerr.InvalidRecord, c.produce(request).ErrorCode)
	// librdkafka would retry UNSUPPORTED_VERSION until its timeout.
	for library, expected := range map[string]*kerr.Error{"apache-kafka-java": kerr.UnsupportedVersion, "librdkafka": kerr.TransactionalIDAuthorizationFailed} {
		found := exchange[*kmsg.FindCoordinatorResponse](h.connectLibrary(library), &kmsg.FindCoordinatorRequest{Version: 3, CoordinatorKey: "t", CoordinatorType: 1})
		requireCode(t, expected, found.ErrorCode)
		require.Contains(t, *found.ErrorMessage, "finalize-upgrade")
	}
}

func TestFollowerHintsAtTheLeader(t *testing.T) {
	h := startHarness(t)
	h.node.electLeader(3)
	c := h.connect()
	produced := exchange[*kmsg.ProduceResponse](c, newProduce(10, testTopic, 0, buildBatch(10)))
	requireCode(t, kerr.NotLeaderForPartition, produced.Topics[0].Partitions[0].ErrorCode)
	require.Equal(t, kmsg.ProduceResponseTopicPartitionCurrentLeader{LeaderID: 3, LeaderEpoch: 2}, produced.Topics[0].Partitions[0].CurrentLeader)
	require.Equal(t, []kmsg.ProduceResponseBroker{{NodeID: 3, Host: "127.0.0.1", Port: 23, Rack: new("rack-3")}}, produced.Brokers)

	fetched := exchange[*kmsg.FetchResponse](c, h.newFetch(16, 0, 0))
	require.Equal(t, kmsg.FetchResponseTopicPartitionCurrentLeader{LeaderID: 3, LeaderEpoch: 2}, fetched.Topics[0].Partitions[0].CurrentLeader)
	require.Len(t, fetched.Brokers, 1)
}

func TestAcksZeroCountsDropsAndKeepsReadingAfterTheClose(t *testing.T) {
	h := startHarness(t)
	c := h.connect()
	send := func(partition int32) {
		request := newProduce(11, testTopic, partition, buildBatch(10))
		request.Acks = 0
		c.send(request)
	}
	send(0)
	c.SkipResponse()
	exchange[*kmsg.MetadataResponse](c, newMetadata(12))
	require.Equal(t, 1, h.node.countBatches(h.getGroup(0)))

	send(9)
	c.requireClosed()
	send(9)
	send(0)
	require.Eventually(t, func() bool {
		return h.node.countBatches(h.getGroup(0)) == 2 && testutil.ToFloat64(h.server.metrics.droppedRecords.WithLabelValues("test")) == 2
	}, testTimeout, pollInterval)
}

func TestConnectionIsNotReadPastItsInflightLimit(t *testing.T) {
	h := startHarness(t)
	c, held := h.connect(), h.node.holdAppends()
	const batchBytes, requestCount = 1 << 20, 40
	frame := kafkatest.EncodeRequest(newProduce(11, testTopic, 0, buildBatch(batchBytes)), 0)
	go func() {
		for range requestCount {
			_, _ = c.Write(frame) // a failure leaves appends missing below
		}
	}()
	var pending []*node.AppendRequest
	for range requestCount {
		pending = append(pending, <-held)
		if len(pending) == maxConnectionInflightBytes/batchBytes {
			// A round trip on another connection gives the first one time to exceed its limit.
			exchange[*kmsg.MetadataResponse](h.connect(), newMetadata(12))
			require.Empty(t, held)
			pending[0].Done(node.AppendResult{})
			pending = pending[1:]
		}
	}
	for _, request := range pending {
		request.Done(node.AppendResult{})
	}
}

// The responses exceed the socket buffers, so the shared writer must leave a backlog and serve others.
func TestClientThatDoesNotReadDelaysNobody(t *testing.T) {
	h := startHarness(t)
	stalled := h.connect()
	request := newProduce(11, testTopic, 0, nil)
	request.Topics[0].Partitions = make([]kmsg.ProduceRequestTopicPartition, maxProducePartitions)
	const requestCount = 12
	go func() {
		for index := range int32(requestCount) {
			_, _ = stalled.Write(kafkatest.EncodeRequest(request, index)) // a failure leaves responses missing below
		}
	}()
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(h.server.listConnections(), func(c *connection) bool { return c.socket.HasBacklog() })
	}, testTimeout, pollInterval)
	requireCode(t, nil, h.connect().produce(newProduce(11, testTopic, 0, buildBatch(10))).ErrorCode)
	for range requestCount {
		require.Len(t, receive[*kmsg.ProduceResponse](stalled, request).Topics[0].Partitions, maxProducePartitions)
	}
}
