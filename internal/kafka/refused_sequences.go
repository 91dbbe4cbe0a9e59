package kafka

import (
	"pacelog/internal/batch"
	"pacelog/internal/replica"
)

// maxRefusedSequences bounds a connection's refusedSequences. At the bound, the connection is closed.
const maxRefusedSequences = 2 * maxProducePartitions

type producerPartition struct {
	producerID int64
	topicName  string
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
	key = producerPartition{data.GetProducerID(), partition.topicName, partition.index}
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

// checkOrder refuses a producer's batches until it resends one, or takes a new epoch.
func (r *refusedSequences) checkOrder(partition *producePartition) error {
	if len(*r) == 0 {
		return nil
	}
	key, id, _ := identifyBatch(partition)
	refused, isFound := (*r)[key]
	if isFound && id.epoch == refused.epoch && replica.IsSequenceAfter(int64(id.sequence), int64(refused.sequence)) {
		return replica.ErrSequenceGap
	}
	delete(*r, key)
	return nil
}
