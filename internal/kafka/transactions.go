package kafka

import (
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const transactionsMessage = "pacelog does not support transactions: unset transactional.id, " +
	"or processing.guarantee in Kafka Streams"

// transactionKeys are not advertised. They are answered because kafka-go sends them regardless.
var transactionKeys = []kmsg.Key{kmsg.AddPartitionsToTxn, kmsg.AddOffsetsToTxn, kmsg.EndTxn, kmsg.TxnOffsetCommit}

// getTransactionsError returns a refusal that the client does not retry. librdkafka retries every code but a failed
// authorization, and prints the message; other clients would print only that code.
func (c *connection) getTransactionsError() error {
	// InitProducerId has no field for the message.
	c.server.logLimited("refused a request", "address", c.clientAddress.String(), "client_id", c.clientID, "error", transactionsMessage)
	if c.hasTrait(retriesUnsupportedVersion) {
		return refuse(kerr.TransactionalIDAuthorizationFailed, transactionsMessage)
	}
	return refuse(kerr.UnsupportedVersion, transactionsMessage)
}

func (*call) refuseAddPartitionsToTxn(request *kmsg.AddPartitionsToTxnRequest) *kmsg.AddPartitionsToTxnResponse {
	response := &kmsg.AddPartitionsToTxnResponse{}
	for _, topic := range request.Topics {
		result := kmsg.AddPartitionsToTxnResponseTopic{Topic: topic.Topic}
		for _, partition := range topic.Partitions {
			result.Partitions = append(result.Partitions, kmsg.AddPartitionsToTxnResponseTopicPartition{
				Partition: partition, ErrorCode: kerr.UnsupportedVersion.Code,
			})
		}
		response.Topics = append(response.Topics, result)
	}
	return response
}

func (*call) refuseAddOffsetsToTxn(*kmsg.AddOffsetsToTxnRequest) *kmsg.AddOffsetsToTxnResponse {
	return &kmsg.AddOffsetsToTxnResponse{ErrorCode: kerr.UnsupportedVersion.Code}
}

func (*call) refuseEndTxn(*kmsg.EndTxnRequest) *kmsg.EndTxnResponse {
	return &kmsg.EndTxnResponse{ErrorCode: kerr.UnsupportedVersion.Code}
}

func (*call) refuseTxnOffsetCommit(request *kmsg.TxnOffsetCommitRequest) *kmsg.TxnOffsetCommitResponse {
	response := &kmsg.TxnOffsetCommitResponse{}
	for _, topic := range request.Topics {
		result := kmsg.TxnOffsetCommitResponseTopic{Topic: topic.Topic}
		for _, partition := range topic.Partitions {
			result.Partitions = append(result.Partitions, kmsg.TxnOffsetCommitResponseTopicPartition{
				Partition: partition.Partition, ErrorCode: kerr.UnsupportedVersion.Code,
			})
		}
		response.Topics = append(response.Topics, result)
	}
	return response
}
