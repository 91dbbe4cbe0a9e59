package kafka

import (
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/node"
)

// Clients take a fenced epoch for a successor, and stop for good. A producer whose transaction has only timed out gets an
// error after which its library aborts and goes on.

// canAbortAfterTimeout is false for Kafka Streams, which replaces a fenced producer but stops at any other error.
func (c *connection) canAbortAfterTimeout() bool {
	return c.hasTrait(abortsAfterUnknownProducer) && !c.hasTrait(replacesFencedProducer)
}

// getProduceTimeoutCode returns 0 unless err needs another code than that of a fenced epoch. Most clients abort after that one.
func (c *connection) getProduceTimeoutCode(err error) int16 {
	if errors.Is(err, node.ErrTransactionTimedOut) && c.hasTrait(stopsAtFencedBatch) {
		return kerr.UnknownProducerID.Code
	}
	return 0
}

// minAbortableOffsetCommitVersion is the first version of TxnOffsetCommit with TRANSACTION_ABORTABLE.
const minAbortableOffsetCommitVersion = 4

// adaptOffsetTimeoutCodes replaces TRANSACTION_ABORTABLE for the clients that would not go on after it. librdkafka aborts after
// any code that it does not know.
func (c *call) adaptOffsetTimeoutCodes(response *kmsg.TxnOffsetCommitResponse) *kmsg.TxnOffsetCommitResponse {
	if c.canAbortAfterTimeout() && (c.version >= minAbortableOffsetCommitVersion || c.hasTrait(stopsAtFencedBatch)) {
		return response
	}
	for _, topic := range response.Topics {
		for index := range topic.Partitions {
			if code := &topic.Partitions[index].ErrorCode; *code == kerr.TransactionAbortable.Code {
				*code = kerr.InvalidProducerEpoch.Code
			}
		}
	}
	return response
}
