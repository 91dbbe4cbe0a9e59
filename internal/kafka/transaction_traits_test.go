package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/node"
)

func TestLibrdkafkaGetsAControlRecordForSkippedOffsets(t *testing.T) {
	for software, expectedRecordCount := range map[string]int{"librdkafka 2.16.0": 1, "apache-kafka-java 4.4.0": 0} {
		c := &connection{}
		c.profile.Store(findClientProfile(software, ""))
		skipping := c.buildSkippingBatch(5, 9, 3)
		require.EqualValues(t, 3, skipping.GetLeaderEpoch(), software)
		require.EqualValues(t, 9, skipping.GetNextOffset(), software)
		require.EqualValues(t, expectedRecordCount, skipping.GetRecordCount(), software)
		require.Equal(t, expectedRecordCount == 1, skipping.IsControl(), software)
	}
}

func TestTimedOutProducerGetsAnErrorAfterWhichItGoesOn(t *testing.T) {
	for _, test := range []struct {
		software, clientID            string
		coordinator, produce, offsets *kerr.Error
	}{
		{"apache-kafka-java 4.4.0", "billing", kerr.UnknownProducerID, nil, kerr.TransactionAbortable},
		{"apache-kafka-java 4.4.0", "billing-StreamThread-1-producer", kerr.ProducerFenced, nil, kerr.InvalidProducerEpoch},
		{"librdkafka 2.16.0", "billing", kerr.UnknownProducerID, kerr.UnknownProducerID, kerr.TransactionAbortable},
		{"", "billing", kerr.ProducerFenced, nil, kerr.InvalidProducerEpoch},
	} {
		c := &call{connection: &connection{}}
		c.version = minAbortableOffsetCommitVersion
		c.profile.Store(findClientProfile(test.software, test.clientID))
		require.Equal(t, test.coordinator.Code, c.getTransactionCode(node.ErrTransactionTimedOut, 2), test)
		require.Equal(t, test.produce, kerr.TypedErrorForCode(c.getProduceTimeoutCode(node.ErrTransactionTimedOut)), test)
		response := c.adaptOffsetTimeoutCodes(&kmsg.TxnOffsetCommitResponse{Topics: []kmsg.TxnOffsetCommitResponseTopic{{
			Partitions: []kmsg.TxnOffsetCommitResponseTopicPartition{{ErrorCode: kerr.TransactionAbortable.Code}},
		}}})
		require.Equal(t, test.offsets.Code, response.Topics[0].Partitions[0].ErrorCode, test)
	}
}
