package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/batch"
	"pacelog/internal/node"
	"pacelog/internal/replica"
)

// minJoiningCommitVersion is the first version of TxnOffsetCommit that needs no AddOffsetsToTxn (KIP-890).
const minJoiningCommitVersion = 5

// CommitTransactionalOffsets adds the acceptable offsets of a request to its transaction. They replace the committed
// offsets when the transaction's commit marker reaches the log. The node fences the producer's epoch at the append.
func (c *Coordinator) CommitTransactionalOffsets(ctx context.Context, request *kmsg.TxnOffsetCommitRequest, checkTopic TopicCheck) *kmsg.TxnOffsetCommitResponse {
	plain := &kmsg.OffsetCommitRequest{Group: request.Group, Generation: request.Generation, MemberID: request.MemberID, InstanceID: request.InstanceID}
	for _, topic := range request.Topics {
		converted := kmsg.OffsetCommitRequestTopic{Topic: topic.Topic, TopicID: topic.TopicID}
		for _, partition := range topic.Partitions {
			converted.Partitions = append(converted.Partitions, kmsg.OffsetCommitRequestTopicPartition{
				Partition: partition.Partition, Offset: partition.Offset, LeaderEpoch: partition.LeaderEpoch, Metadata: partition.Metadata,
			})
		}
		plain.Topics = append(plain.Topics, converted)
	}
	response := &kmsg.TxnOffsetCommitResponse{}
	for _, topic := range c.commitOffsets(ctx, plain, request, Client{}, checkTopic).Topics {
		converted := kmsg.TxnOffsetCommitResponseTopic{Topic: topic.Topic, TopicID: topic.TopicID}
		for _, partition := range topic.Partitions {
			converted.Partitions = append(converted.Partitions, kmsg.TxnOffsetCommitResponseTopicPartition(partition))
		}
		response.Topics = append(response.Topics, converted)
	}
	return response
}

// checkTransactionalCommitter fences a producer whose consumer has lost its partitions (KIP-447). A request without a
// member, as every request below version 3, relies on the producer's epoch alone.
func (g *group) checkTransactionalCommitter(request *kmsg.OffsetCommitRequest, offsets map[topicPartition]committedOffset) int16 {
	switch {
	case g.state == stateDead || g.pendingDeletionCount > 0:
		return kerr.CoordinatorLoadInProgress.Code
	case request.Generation < 0 && request.MemberID == "":
		if g.mayCommitOldPositionWithoutMember(offsets) {
			return kerr.UnknownMemberID.Code // both libraries would repeat UNKNOWN_TOPIC_OR_PARTITION until it passes
		}
		return 0
	}
	// A producer does not expect the other two codes. Its member still has its partitions during a rebalance.
	switch code := g.checkCommitter(request); code {
	case kerr.RebalanceInProgress.Code:
		return 0
	case kerr.StaleMemberEpoch.Code:
		return kerr.IllegalGeneration.Code
	default:
		return code
	}
}

// addUnstableOffset counts, for delta 1 or -1, a transactional write or record that may still replace the offset of key.
func (g *group) addUnstableOffset(key topicPartition, offset committedOffset, delta int) {
	if g.unstableCounts == nil {
		g.unstableCounts = map[topicPartition]int{}
	}
	if g.unstableCounts[key] += delta; g.unstableCounts[key] == 0 {
		delete(g.unstableCounts, key)
	}
	g.pendingWriteCount += delta
	g.addBytes(delta * countOffsetBytes(key, offset))
}

// writeTransactional appends the records of offsets to a transaction; the caller holds the mutex. The offsets are unstable
// from now on: the append may wait for the transaction's coordinator while a rebalance gives their partitions away.
func (g *group) writeTransactional(request *kmsg.TxnOffsetCommitRequest, offsets map[topicPartition]committedOffset, records []batch.Record) <-chan int16 {
	p := g.partition
	for index := range records {
		records[index].Timestamp = time.Now().UnixMilli()
	}
	for key, offset := range offsets {
		g.addUnstableOffset(key, offset, 1)
	}
	write := &transactionalWrite{release: func() {
		for key, offset := range offsets {
			g.addUnstableOffset(key, offset, -1)
		}
	}}
	p.transactions.unreadWrites = append(p.transactions.unreadWrites, write)
	p.startMarkerReader()
	results, codes := make(chan node.AppendResult, 1), make(chan int16, 1)
	previousWrite, thisWrite := p.lastTransactionalWrite, make(chan struct{})
	p.lastTransactionalWrite = thisWrite
	p.node.Append(&node.AppendRequest{
		Group: p.logGroup, Batch: batch.BuildTransactional(records, request.ProducerID, request.ProducerEpoch),
		TransactionalID: request.TransactionalID, JoinsTransaction: request.Version >= minJoiningCommitVersion,
		RequiredTerm: p.term, Timeout: appendTimeout, Done: func(result node.AppendResult) { results <- result },
	})
	go func() {
		defer close(thisWrite)
		result := <-results
		p.mutex.Lock()
		if p.recordOutcome(result) {
			if write.isDone = true; result.Err == nil {
				write.endOffset = result.BaseOffset + int64(len(offsets))
			}
			p.releaseReadWrites()
			codes <- getTransactionalWriteCode(result.Err)
		}
		p.mutex.Unlock()
		<-previousWrite
	}()
	return codes
}

// transactionalWrite keeps offsets unstable until the marker reader has read their records, or the append has failed.
type transactionalWrite struct {
	isDone    bool
	endOffset int64 // 0 if nothing was written
	release   func()
}

func (p *offsetsPartition) releaseReadWrites() {
	p.transactions.unreadWrites = slices.DeleteFunc(p.transactions.unreadWrites, func(write *transactionalWrite) bool {
		isRead := write.isDone && write.endOffset <= p.transactions.readOffset
		if isRead {
			write.release()
		}
		return isRead
	})
}

func getTransactionalWriteCode(err error) int16 {
	switch {
	case errors.Is(err, node.ErrTransactionTimedOut):
		return kerr.TransactionAbortable.Code
	case errors.Is(err, replica.ErrFencedEpoch):
		return kerr.InvalidProducerEpoch.Code
	case errors.Is(err, node.ErrTransactionState):
		return kerr.InvalidTxnState.Code
	case errors.Is(err, node.ErrUnknownTransactionalID):
		return kerr.InvalidProducerIDMapping.Code
	}
	return getWriteCode(err)
}
