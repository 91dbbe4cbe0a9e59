package kafka

import (
	"math"

	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/batch"
	"pacelog/internal/replica"
)

// maxRefusedSequences bounds a connection's refusedSequences and skippedSequences. At the former's bound, the
// connection is closed.
const maxRefusedSequences = 2 * maxProducePartitions

type producerPartition struct {
	producerID int64
	topicKey   string
	partition  int32
}

type batchSequence struct {
	epoch    int16
	sequence int32
}

// refusedSequences holds the latest batch of each idempotent producer since the front end refused one. The node
// has not seen that batch. If it reuses the sequence of an abandoned one, the next batch would seem to be in order,
// overtake it, and be written again with the resend.
type refusedSequences map[producerPartition]batchSequence

func identifyBatch(partition *producePartition) (key producerPartition, id batchSequence, isIdempotent bool) {
	data := batch.Batch(partition.records)
	if len(data) < batch.HeaderBytes || data.GetProducerID() < 0 {
		return key, id, false
	}
	key = producerPartition{data.GetProducerID(), partition.topicKey, partition.index}
	return key, batchSequence{data.GetProducerEpoch(), data.GetBaseSequence()}, true
}

func (r *refusedSequences) recordRefusal(partition *producePartition) {
	if key, id, isIdempotent := identifyBatch(partition); isIdempotent {
		if *r == nil {
			*r = refusedSequences{}
		}
		(*r)[key] = id
	}
}

// findOrder reports whether the producer has had a refusal in its epoch, and has now gone back to its oldest batch.
func (r refusedSequences) findOrder(partition *producePartition) (followsRefusal, isResend bool) {
	if len(r) == 0 {
		return false, false
	}
	key, id, _ := identifyBatch(partition)
	refused, isFound := r[key]
	followsRefusal = isFound && id.epoch == refused.epoch
	return followsRefusal, followsRefusal && !replica.IsSequenceAfter(int64(id.sequence), int64(refused.sequence))
}

func (r refusedSequences) recordAdmission(partition *producePartition) {
	if len(r) > 0 {
		key, _, _ := identifyBatch(partition)
		delete(r, key)
	}
}

// refuseBatch returns the answer to a batch that the front end refuses with err. After a final error, Java and
// librdkafka resend their earlier batches in a new epoch, although those may be written. They therefore get it only
// for their oldest batch.
func (c *connection) refuseBatch(partition *producePartition, err error) error {
	key, id, isIdempotent := identifyBatch(partition)
	_, isResend := c.refused.findOrder(partition)
	c.refused.recordRefusal(partition)
	switch {
	case !isIdempotent || kerr.IsRetriable(kerr.ErrorForCode(getAppendErrorCode(err))):
	case c.hasTrait(renumbersAfterFinalError) && id.sequence != 0 && !isResend:
		return refuse(kerr.NotEnoughReplicas, err.Error()+"; the retry gets the final error")
	default:
		c.skipped.addBatch(key, id, batch.Batch(partition.records).GetRecordCount())
	}
	return err
}

// skippedSequences holds each idempotent producer's latest run of batches that got a final error. aiokafka and
// kafka-python neither reuse those sequences nor take a new epoch.
type skippedSequences map[producerPartition]sequenceRange

type sequenceRange struct {
	start int32
	end   batchSequence
}

func (s *skippedSequences) addBatch(key producerPartition, id batchSequence, recordCount int) {
	skipped, isFound := (*s)[key]
	if !isFound || skipped.end != id {
		skipped.start = id.sequence
	}
	skipped.end = batchSequence{id.epoch, (id.sequence + int32(recordCount)) & math.MaxInt32}
	if *s == nil || len(*s) >= maxRefusedSequences {
		*s = skippedSequences{}
	}
	(*s)[key] = skipped
}

// getSkippedSequence returns replica.Proposal.SkippedSequence for a batch. OUT_OF_ORDER_SEQUENCE_NUMBER is fatal in
// librdkafka if a group has lost the whole producer, so it may skip from 0.
func (c *connection) getSkippedSequence(partition *producePartition) *int32 {
	if len(c.skipped) > 0 {
		key, id, _ := identifyBatch(partition)
		if skipped, isFound := c.skipped[key]; isFound && skipped.end == id {
			return new(skipped.start)
		}
	}
	if c.hasTrait(stopsAtSequenceGap) {
		return &firstSequence
	}
	return nil
}

var firstSequence int32
