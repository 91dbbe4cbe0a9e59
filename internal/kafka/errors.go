package kafka

import (
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/node"
	"pacelog/internal/node/transactions"
	"pacelog/internal/replica"
)

// refusal is a Kafka error code with a message for the client.
type refusal struct {
	code    int16
	message string
}

func (r *refusal) Error() string { return r.message }

func refuse(kind *kerr.Error, message string) error { return &refusal{kind.Code, message} }

type errorMapping struct {
	cause error
	kind  *kerr.Error
}

// appendErrors never yields UNKNOWN_PRODUCER_ID, THROTTLING_QUOTA_EXCEEDED or UNKNOWN_SERVER_ERROR: they make
// clients renumber batches of unknown outcome, which writes duplicates. So does OUT_OF_ORDER_SEQUENCE_NUMBER,
// which is left for a producer that can continue only in a new epoch. The answer to replica.ErrSequenceTooOld
// depends on the client, and is in clientTable.
var appendErrors = []errorMapping{
	{node.ErrNotLeader, kerr.NotLeaderForPartition},
	{node.ErrUnknownGroup, kerr.NotLeaderForPartition},
	{node.ErrUnavailable, kerr.NotLeaderForPartition},
	{node.ErrOverloaded, kerr.NotEnoughReplicas},
	{node.ErrDiskFull, kerr.KafkaStorageError},
	{replica.ErrPermanentGap, kerr.OutOfOrderSequenceNumber},
	{replica.ErrSequenceGap, kerr.NotEnoughReplicas},
	{replica.ErrSequenceReused, kerr.NotEnoughReplicas},
	{replica.ErrSequenceConflict, kerr.OutOfOrderSequenceNumber},
	{replica.ErrProducerLoading, kerr.NotEnoughReplicas},
	{replica.ErrProducerUnavailable, kerr.NotEnoughReplicas},
	{replica.ErrProducerMemory, kerr.NotEnoughReplicas},
	{replica.ErrDuplicate, kerr.DuplicateSequenceNumber},
	{replica.ErrFencedEpoch, kerr.InvalidProducerEpoch},
	{replica.ErrProducerOwner, kerr.PolicyViolation},
	{node.ErrTransactionState, kerr.InvalidTxnState},
	{node.ErrUnknownTransactionalID, kerr.InvalidProducerIDMapping},
	{node.ErrCoordinatorUnavailable, kerr.NotEnoughReplicas},
	{replica.ErrTooManyTransactions, kerr.NotEnoughReplicas},
	{transactions.ErrTooManyGroups, kerr.PolicyViolation},
	{batch.ErrCorrupt, kerr.CorruptMessage},
	{batch.ErrInvalidTimestamp, kerr.InvalidTimestamp},
	{batch.ErrInvalidRecord, kerr.InvalidRecord},
	{batch.ErrTooLarge, kerr.MessageTooLarge},
	{batch.ErrUnsupported, kerr.UnsupportedForMessageFormat},
}

// readErrors is short because the Java consumer throws on most other retriable codes.
var readErrors = []errorMapping{
	{node.ErrOffsetOutOfRange, kerr.OffsetOutOfRange},
	{node.ErrStaleTerm, kerr.FencedLeaderEpoch},
	{node.ErrFutureTerm, kerr.UnknownLeaderEpoch},
}

var commandErrors = map[controller.ErrorCode]*kerr.Error{
	controller.CodeInvalidTopic:        kerr.InvalidTopicException,
	controller.CodeInvalidConfig:       kerr.InvalidConfig,
	controller.CodeInvalidPartitions:   kerr.InvalidPartitions,
	controller.CodeInvalidReplicaCount: kerr.InvalidReplicationFactor,
	controller.CodeInvalidAssignment:   kerr.InvalidReplicaAssignment,
	controller.CodeNotMoving:           kerr.NoReassignmentInProgress,
	controller.CodeNotFound:            kerr.UnknownTopicOrPartition,
	controller.CodeForbidden:           kerr.TopicAuthorizationFailed,
	controller.CodeExists:              kerr.TopicAlreadyExists,
}

func getErrorCode(err error, mappings []errorMapping, fallback *kerr.Error) int16 {
	if err == nil {
		return 0
	}
	if r, ok := errors.AsType[*refusal](err); ok {
		return r.code
	}
	for _, mapping := range mappings {
		if errors.Is(err, mapping.cause) {
			return mapping.kind.Code
		}
	}
	return fallback.Code
}

// getAppendErrorCode reports an unexpected error as an unknown outcome, which is always true.
func getAppendErrorCode(err error) int16 {
	return getErrorCode(err, appendErrors, kerr.RequestTimedOut)
}

func getReadErrorCode(err error) int16 {
	return getErrorCode(err, readErrors, kerr.NotLeaderForPartition)
}

// describeAdminError returns the code and the message for the result of an administrative request.
func describeAdminError(err error) (int16, *string) {
	if err == nil {
		return 0, nil
	}
	if commandErr, ok := errors.AsType[*controller.Error](err); ok {
		if kind, isKnown := commandErrors[commandErr.Code]; isKnown {
			return kind.Code, getMessage(err)
		}
		return kerr.InvalidRequest.Code, getMessage(err)
	}
	return getErrorCode(err, nil, kerr.RequestTimedOut), getMessage(err)
}

// getMessage returns the text of err, cut so that a value quoted from the request cannot inflate a response.
func getMessage(err error) *string {
	if err == nil {
		return nil
	}
	const maxMessageBytes = 1024
	message := err.Error()
	return new(message[:min(len(message), maxMessageBytes)])
}
