package kafka

import (
	"cmp"
	"errors"
	"regexp"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/transactions"
	"pacelog/internal/replica"
)

// These are the requests of kafka-transactions.

// transactionStatuses has Kafka's, of which the last two never occur here.
var transactionStatuses = []string{
	transactions.StatusEmpty, transactions.StatusOngoing, transactions.StatusPrepareCommit, transactions.StatusPrepareAbort,
	transactions.StatusCompleteCommit, transactions.StatusCompleteAbort, "PrepareEpochFence", "Dead",
}

func (c *call) handleListTransactions(request *kmsg.ListTransactionsRequest) *kmsg.ListTransactionsResponse {
	response := &kmsg.ListTransactionsResponse{}
	var pattern *regexp.Regexp
	if text := request.TransactionalIDPattern; text != nil && *text != "" {
		var err error
		if pattern, err = regexp.Compile("^(?:" + *text + ")$"); err != nil {
			response.ErrorCode = kerr.InvalidRegularExpression.Code
			return response
		}
	}
	statuses := slices.DeleteFunc(slices.Clone(transactionStatuses), func(status string) bool {
		return len(request.StateFilters) > 0 && !slices.Contains(request.StateFilters, status)
	})
	response.UnknownStateFilters = slices.DeleteFunc(request.StateFilters, func(status string) bool { return slices.Contains(transactionStatuses, status) })
	slices.Sort(request.ProducerIDFilters)
	descriptions, err := awaitResult(c.ctx, c.server.node.GetTransactions().ListTransactions)
	response.ErrorCode = c.getTransactionCode(err, 0)
	for _, d := range descriptions {
		_, hasProducer := slices.BinarySearch(request.ProducerIDFilters, d.Producer.ID)
		switch {
		case !slices.Contains(statuses, d.Status), len(request.ProducerIDFilters) > 0 && !hasProducer:
		case c.version >= 1 && request.DurationFilterMillis >= 0 && (d.StartTime < 0 || time.Now().UnixMilli()-d.StartTime <= request.DurationFilterMillis):
		case pattern != nil && !pattern.MatchString(d.ID):
		case c.principal.HasRight(auth.Describe, controller.TransactionalIDResource, d.ID):
			response.TransactionStates = append(response.TransactionStates, kmsg.ListTransactionsResponseTransactionState{
				TransactionalID: d.ID, ProducerID: d.Producer.ID, TransactionState: d.Status,
			})
		}
	}
	return response
}

func (c *call) handleDescribeTransactions(request *kmsg.DescribeTransactionsRequest) *kmsg.DescribeTransactionsResponse {
	transactionalIDs := removeRepeats(request.TransactionalIDs, func(id string) string { return id })
	response := &kmsg.DescribeTransactionsResponse{TransactionStates: make([]kmsg.DescribeTransactionsResponseTransactionState, len(transactionalIDs))}
	pending := pendingResults{ctx: c.ctx}
	for index, id := range transactionalIDs {
		result := &response.TransactionStates[index]
		*result = kmsg.DescribeTransactionsResponseTransactionState{TransactionalID: id, ErrorCode: kerr.NotCoordinator.Code, ProducerID: -1, ProducerEpoch: -1}
		if err := c.checkTransactionalID(auth.Describe, id); err != nil {
			result.ErrorCode = c.getTransactionCode(err, 0)
			continue
		}
		startOperation(&pending, func(done func(func())) {
			c.server.node.GetTransactions().DescribeTransaction(id, func(d transactions.Description, err error) {
				done(func() { c.fillTransactionState(result, &d, err) })
			})
		}, func(fill func()) { fill() })
	}
	pending.waitForAll()
	return response
}

func (c *call) fillTransactionState(result *kmsg.DescribeTransactionsResponseTransactionState, d *transactions.Description, err error) {
	if errors.Is(err, node.ErrUnknownTransactionalID) {
		err = refuse(kerr.TransactionalIDNotFound, err.Error())
	}
	if result.ErrorCode = c.getTransactionCode(err, 0); err != nil {
		return
	}
	result.State, result.TimeoutMillis, result.StartTimestamp = d.Status, int32(d.Timeout.Milliseconds()), d.StartTime
	result.ProducerID, result.ProducerEpoch = d.Producer.ID, d.Producer.Epoch
	catalog, indexes := c.server.node.GetCatalog(), map[string]int{}
	if slices.ContainsFunc(d.Groups, func(id ids.Group) bool {
		return catalog.Groups[id] == nil && !catalog.IsDeleted(id) || catalog.IsHiddenGroup(id)
	}) {
		confirmed, err := c.confirmCatalog() // before a partition is omitted
		if err != nil {
			result.ErrorCode = kerr.CoordinatorLoadInProgress.Code
			return
		}
		catalog = confirmed.GetCatalog()
	}
	for _, id := range d.Groups {
		group := catalog.Groups[id]
		if group == nil || !c.principal.CanDescribe(group.Topic) {
			continue
		}
		index, isListed := indexes[group.Topic]
		if !isListed {
			index, indexes[group.Topic] = len(result.Topics), len(result.Topics)
			result.Topics = append(result.Topics, kmsg.DescribeTransactionsResponseTransactionStateTopic{Topic: group.Topic})
		}
		result.Topics[index].Partitions = append(result.Topics[index].Partitions, group.Partition)
	}
}

// maxDescribedProducerCount bounds a response, apart from its last partition. A client asks again for the others.
const maxDescribedProducerCount = 1 << 20

func (c *call) handleDescribeProducers(request *kmsg.DescribeProducersRequest) *kmsg.DescribeProducersResponse {
	response := &kmsg.DescribeProducersResponse{Topics: make([]kmsg.DescribeProducersResponseTopic, len(request.Topics))}
	producerCount := 0
	for topicIndex, requested := range request.Topics {
		topic, topicErr := c.findTopic(auth.Consume, requested.Topic)
		results := make([]kmsg.DescribeProducersResponseTopicPartition, len(requested.Partitions))
		response.Topics[topicIndex] = kmsg.DescribeProducersResponseTopic{Topic: requested.Topic, Partitions: results}
		for index, partition := range requested.Partitions {
			group, err := c.resolveGroup(topic, topicErr, partition)
			var found node.LookupResult
			if err == nil && producerCount >= maxDescribedProducerCount {
				err = node.ErrUnavailable
			} else if err == nil {
				found, err = awaitResult(c.ctx, func(done func(node.LookupResult, error)) {
					c.server.node.StartLookup(&node.Lookup{
						Group: group, Kind: node.LookupActiveProducers, Consistency: node.LeaderOrFollower, Term: node.NoTerm,
						Done: func(result node.LookupResult) { done(result, result.Err) },
					})
				})
			}
			producerCount += len(found.ActiveProducers)
			results[index] = describeProducers(partition, found.ActiveProducers, err)
		}
	}
	return response
}

func describeProducers(partition int32, producers []replica.ActiveProducer, err error) kmsg.DescribeProducersResponseTopicPartition {
	result := kmsg.DescribeProducersResponseTopicPartition{Partition: partition, ErrorCode: getReadErrorCode(err), ErrorMessage: getMessage(err)}
	for _, p := range producers {
		result.ActiveProducers = append(result.ActiveProducers, kmsg.DescribeProducersResponseTopicPartitionActiveProducer{
			ProducerID: p.ID, ProducerEpoch: int32(p.Epoch), LastSequence: p.LastSequence, LastTimestamp: p.LastTime,
			CoordinatorEpoch: -1, CurrentTxnStartOffset: p.TransactionOffset,
		})
	}
	return result
}

var abortErrors = []errorMapping{{node.ErrTransactionState, kerr.InvalidTxnState}, {replica.ErrFencedEpoch, kerr.InvalidProducerEpoch}}

// handleWriteTxnMarkers is an operator's abort. Unlike Kafka's, it goes through the coordinator, so it ends the
// transaction in all its partitions and cannot split one that has committed.
func (c *call) handleWriteTxnMarkers(request *kmsg.WriteTxnMarkersRequest) *kmsg.WriteTxnMarkersResponse {
	response := &kmsg.WriteTxnMarkersResponse{}
	denial := c.checkAccess(auth.Alter, controller.ClusterResource, "")
	for _, marker := range request.Markers {
		markerResult := kmsg.WriteTxnMarkersResponseMarker{ProducerID: marker.ProducerID}
		markerErr := denial
		if marker.Committed {
			markerErr = cmp.Or(markerErr, refuse(kerr.InvalidRequest, "only a transaction's producer can commit it"))
		}
		for _, requested := range marker.Topics {
			topicResult := kmsg.WriteTxnMarkersResponseMarkerTopic{Topic: requested.Topic}
			topic, topicErr := c.server.getTopic(requested.Topic)
			for _, partition := range requested.Partitions {
				group, err := c.resolveGroup(topic, cmp.Or(markerErr, topicErr), partition)
				if err == nil {
					_, err = awaitResult(c.ctx, func(done func(struct{}, error)) {
						producer := transactions.Producer{ID: marker.ProducerID, Epoch: marker.ProducerEpoch}
						c.server.node.GetTransactions().AbortTransaction(group, producer, c.permit, func(err error) { done(struct{}{}, err) })
					})
				}
				topicResult.Partitions = append(topicResult.Partitions, kmsg.WriteTxnMarkersResponseMarkerTopicPartition{
					Partition: partition, ErrorCode: getErrorCode(err, abortErrors, kerr.NotLeaderForPartition),
				})
			}
			markerResult.Topics = append(markerResult.Topics, topicResult)
		}
		response.Markers = append(response.Markers, markerResult)
	}
	return response
}
