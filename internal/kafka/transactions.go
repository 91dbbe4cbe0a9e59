package kafka

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/transactions"
	"pacelog/internal/replica"
	"pacelog/internal/version"
)

// Transaction protocol version 2 (KIP-890) applies from these request versions on. A client selects them once the
// cluster has finalized transactionVersionFeature.
const (
	transactionVersionFeature = "transaction.version"
	transactionVersion        = 2
	minJoiningProduceVersion  = 12
	minBumpingEndTxnVersion   = 5
)

// listTransactionAPIs omits the versions of AddPartitionsToTxn that only Kafka's brokers send.
func listTransactionAPIs() map[kmsg.Key]api {
	const small, names = maxSmallRequestBytes, maxNameListBytes
	return map[kmsg.Key]api{
		kmsg.InitProducerID:       {0, 5, small, respondWith((*call).handleInitProducerID)},
		kmsg.AddPartitionsToTxn:   {0, 3, names, respondWith((*call).handleAddPartitionsToTxn)},
		kmsg.AddOffsetsToTxn:      {0, 4, small, respondWith((*call).handleAddOffsetsToTxn)},
		kmsg.EndTxn:               {0, 5, small, encodeWith((*call).handleEndTxn)},
		kmsg.TxnOffsetCommit:      {0, 6, maxPartitionListBytes, respondWith((*call).handleTxnOffsetCommit)},
		kmsg.WriteTxnMarkers:      {0, 2, names, respondWith((*call).handleWriteTxnMarkers)},
		kmsg.DescribeProducers:    {0, 0, names, respondWith((*call).handleDescribeProducers)},
		kmsg.DescribeTransactions: {0, 0, names, respondWith((*call).handleDescribeTransactions)},
		kmsg.ListTransactions:     {0, 2, names, respondWith((*call).handleListTransactions)},
	}
}

var transactionErrors = []errorMapping{
	{node.ErrNotLeader, kerr.NotCoordinator},
	{node.ErrTransactionState, kerr.InvalidTxnState},
	{node.ErrUnknownTransactionalID, kerr.InvalidProducerIDMapping},
	{replica.ErrFencedEpoch, kerr.InvalidProducerEpoch},
	{transactions.ErrLoading, kerr.CoordinatorLoadInProgress},
	{transactions.ErrMarkersPending, kerr.ConcurrentTransactions},
	{transactions.ErrInvalidID, kerr.InvalidRequest},
	{transactions.ErrInvalidTimeout, kerr.InvalidTransactionTimeout},
	{transactions.ErrTooManyGroups, kerr.PolicyViolation},
}

// getTransactionCode returns the answer of a coordinator. PRODUCER_FENCED exists from minFencedVersion of the request on.
func (c *call) getTransactionCode(err error, minFencedVersion int16) int16 {
	switch {
	case errors.Is(err, node.ErrTransactionTimedOut) && c.canAbortAfterTimeout():
		return kerr.UnknownProducerID.Code
	case errors.Is(err, replica.ErrFencedEpoch) && c.version >= minFencedVersion:
		return kerr.ProducerFenced.Code
	case errors.Is(err, transactions.ErrNoRoom), errors.Is(err, transactions.ErrTooManyGroups),
		errors.Is(err, transactions.ErrInvalidID), errors.Is(err, transactions.ErrInvalidTimeout):
		c.logRefusal(err)
	}
	return getErrorCode(err, transactionErrors, kerr.CoordinatorNotAvailable)
}

// logRefusal is for the responses that have no field for a message.
func (c *connection) logRefusal(err error) {
	c.server.logLimited("refused a request", "address", c.clientAddress.String(), "client_id", c.clientID, "error", err)
}

func (c *connection) checkTransactionalID(right auth.Right, transactionalID string) error {
	return c.checkAccess(right, controller.TransactionalIDResource, transactionalID)
}

// checkTransactionalProduce requires a response, without which a client could commit a transaction that lacks a batch.
func (c *connection) checkTransactionalProduce(p *produce) error {
	if p.acks == 0 {
		return refuse(kerr.InvalidRequiredAcks, "a transactional producer may not set acks to 0")
	}
	if err := transactions.CheckID(p.transactionalID); err != nil {
		return refuse(kerr.InvalidRequest, err.Error())
	}
	c.transactionalProduceTime = c.server.config.Loop.Now()
	return c.checkTransactionalID(auth.Produce, p.transactionalID)
}

// awaitResult waits for an operation of the node. If the server closes first, the client must ask another node.
func awaitResult[Result any](ctx context.Context, start func(done func(Result, error))) (Result, error) {
	type outcome struct {
		result Result
		err    error
	}
	received, waitErr := node.Await(ctx, func(done func(outcome)) { start(func(result Result, err error) { done(outcome{result, err}) }) })
	if waitErr != nil {
		received.err = node.ErrNotLeader
	}
	return received.result, received.err
}

// findTransactionCoordinator waits until ctx ends for a leader. The first call in a cluster creates the coordinators' topic.
func (c *call) findTransactionCoordinator(ctx context.Context, transactionalID string) (broker, error) {
	if err := c.checkTransactionalID(auth.Describe, transactionalID); err != nil {
		return broker{}, &refusal{c.getTransactionCode(err, 0), err.Error()}
	}
	if err := transactions.CheckID(transactionalID); err != nil {
		return broker{}, refuse(kerr.InvalidRequest, err.Error())
	}
	coordinators := c.server.node.GetTransactions()
	for {
		_, changed := c.server.node.WatchTopology()
		if group := coordinators.FindCoordinatorGroup(transactionalID); group != 0 {
			if b, isAlive := c.server.getTopology().findBroker(c.server.node.GetGroupView(group).Leader); isAlive {
				return b, nil
			}
		} else if err := coordinators.CreateTopic(); err != nil {
			if catalog, confirmationErr := c.confirmCatalog(); confirmationErr == nil {
				if refusal := c.refuseBeforeFinalization(catalog); refusal != nil {
					return broker{}, refusal
				}
				_ = coordinators.CreateTopic() // the local catalog now shows the finalization
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return broker{}, refuse(kerr.CoordinatorNotAvailable, "the transactional ID's partition of "+controller.TransactionsTopic+" has no leader")
		}
	}
}

// refuseBeforeFinalization returns nil, or a refusal that the client does not retry. librdkafka retries every code but a
// failed authorization, and prints the message; other clients would print only that code.
func (c *connection) refuseBeforeFinalization(catalog node.ConfirmedCatalog) error {
	if catalog.ClusterVersion >= version.Cluster5 {
		return nil
	}
	err := transactions.ErrNotFinalized
	if c.logRefusal(err); c.hasTrait(retriesUnsupportedVersion) {
		return refuse(kerr.TransactionalIDAuthorizationFailed, err.Error())
	}
	return refuse(kerr.UnsupportedVersion, err.Error())
}

func (c *call) initTransactionalProducer(request *kmsg.InitProducerIDRequest) (transactions.Producer, error) {
	if err := c.checkTransactionalID(auth.Produce, *request.TransactionalID); err != nil {
		return transactions.NoProducer, err
	}
	c.noteCoordinatorUse(*request.TransactionalID)
	init := transactions.InitRequest{
		ID: *request.TransactionalID, Expected: transactions.NoProducer, Owner: c.principal.Owner, Permit: c.permit,
		Timeout: time.Duration(request.TransactionTimeoutMillis) * time.Millisecond,
	}
	if c.version >= 3 {
		if (request.ProducerID < 0) != (request.ProducerEpoch < 0) {
			return transactions.NoProducer, refuse(kerr.InvalidRequest, "the request has only one of a producer ID and an epoch")
		} else if request.ProducerID >= 0 {
			init.Expected = transactions.Producer{ID: request.ProducerID, Epoch: request.ProducerEpoch}
		}
	}
	return awaitResult(c.ctx, func(done func(transactions.Producer, error)) {
		c.server.node.GetTransactions().InitProducer(init, done)
	})
}

func (c *call) addGroups(transactionalID string, producer transactions.Producer, groups []ids.Group) error {
	c.noteCoordinatorUse(transactionalID)
	add := transactions.AddRequest{ID: transactionalID, Producer: producer, Groups: groups, ConnectionTime: c.versions.openTime, Permit: c.permit}
	_, err := awaitResult(c.ctx, func(done func(struct{}, error)) {
		c.server.node.GetTransactions().AddGroups(add, func(err error) { done(struct{}{}, err) })
	})
	return err
}

// handleAddPartitionsToTxn adds all partitions or none.
func (c *call) handleAddPartitionsToTxn(request *kmsg.AddPartitionsToTxnRequest) *kmsg.AddPartitionsToTxnResponse {
	response := &kmsg.AddPartitionsToTxnResponse{}
	requestErr := c.checkTransactionalID(auth.Produce, request.TransactionalID)
	var groups []ids.Group
	var otherCode int16 // of the partitions without an error of their own
	for _, requested := range request.Topics {
		result := kmsg.AddPartitionsToTxnResponseTopic{Topic: requested.Topic}
		topic, topicErr := c.findProduceTopic(requested.Topic, requestErr)
		for _, partition := range requested.Partitions {
			group, err := c.resolveGroup(topic, topicErr, partition)
			if errors.Is(err, errCatalogLoading) {
				err = transactions.ErrLoading
			}
			if groups = append(groups, group); err != nil {
				otherCode = kerr.OperationNotAttempted.Code
			}
			result.Partitions = append(result.Partitions, kmsg.AddPartitionsToTxnResponseTopicPartition{Partition: partition, ErrorCode: c.getTransactionCode(err, 2)})
		}
		response.Topics = append(response.Topics, result)
	}
	if otherCode == 0 && len(groups) > 0 {
		otherCode = c.getTransactionCode(c.addGroups(request.TransactionalID, transactions.Producer{ID: request.ProducerID, Epoch: request.ProducerEpoch}, groups), 2)
	}
	for _, topic := range response.Topics {
		for index := range topic.Partitions {
			topic.Partitions[index].ErrorCode = cmp.Or(topic.Partitions[index].ErrorCode, otherCode)
		}
	}
	return response
}

func (c *call) handleAddOffsetsToTxn(request *kmsg.AddOffsetsToTxnRequest) *kmsg.AddOffsetsToTxnResponse {
	return &kmsg.AddOffsetsToTxnResponse{ErrorCode: c.getTransactionCode(c.addOffsets(request), 2)}
}

func (c *call) addOffsets(request *kmsg.AddOffsetsToTxnRequest) error {
	if err := c.checkTransactionalID(auth.Produce, request.TransactionalID); err != nil {
		return err
	}
	if err := c.checkAccess(auth.Consume, controller.ConsumerGroupResource, request.Group); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, maxCoordinatorWait)
	defer cancel()
	group := c.server.coordinator.FindLogGroup(ctx, request.Group)
	if group == 0 {
		return node.ErrCoordinatorUnavailable
	}
	return c.addGroups(request.TransactionalID, transactions.Producer{ID: request.ProducerID, Epoch: request.ProducerEpoch}, []ids.Group{group})
}

var errOutdatedEndTxn = errors.New("the producer has used a newer connection, so this EndTxn may belong to an earlier transaction; the client must repeat it on a new connection")

// handleEndTxn closes an outdated connection. A client that still uses it repeats the request on a new one.
func (c *call) handleEndTxn(request *kmsg.EndTxnRequest) error {
	end := transactions.EndRequest{
		ID: request.TransactionalID, Producer: transactions.Producer{ID: request.ProducerID, Epoch: request.ProducerEpoch},
		IsCommit: request.Commit, BumpsEpoch: c.version >= minBumpingEndTxnVersion, ConnectionTime: c.versions.openTime, Permit: c.permit,
		MayBeUnrepeatable: c.hasTrait(mayNotRepeatEndTxn), ProduceTime: c.getLiveTime(),
	}
	next, err := transactions.NoProducer, c.checkTransactionalID(auth.Produce, end.ID)
	if err == nil {
		c.noteCoordinatorUse(end.ID)
		next, err = awaitResult(c.ctx, func(done func(transactions.Producer, error)) {
			c.server.node.GetTransactions().EndTransaction(end, done)
		})
	}
	if errors.Is(err, node.ErrOutdatedConnection) {
		return errOutdatedEndTxn
	} else if err != nil {
		next = transactions.NoProducer
	}
	c.output.writeMessage(&kmsg.EndTxnResponse{ErrorCode: c.getTransactionCode(err, 2), ProducerID: next.ID, ProducerEpoch: next.Epoch}, c.version)
	return nil
}
