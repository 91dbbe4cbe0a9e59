package replica

import (
	"slices"

	"pacelog/internal/batch"
)

// When a Kafka producer skips sequences, its sequenceCount starts again. From version.Cluster4 on, the range of
// sequences that it had stored before its last skip becomes an element of its abandoned batches: the end of the range,
// and a check with only the length. Every build of that version decodes it, and none takes it for a batch with a fingerprint.

func (id batchID) isStoredRange() bool { return kafkaCheck(id.check).getFingerprint() == 0 }

// noteSkip precedes moveToSequence. It never fills the list, which would drop a batch or require resends.
func (p *producer) noteSkip(next *producerSequence) {
	if p.windowCount == 0 || kafkaCheck(next.check).getFingerprint()&batch.HashFlag == 0 || !IsSequenceAfter(next.sequence, p.getNextSequence()) {
		return
	}
	if batches := slices.DeleteFunc(slices.Clone(p.getAbandoned()), batchID.isStoredRange); len(batches) < windowLength-1 {
		length := min(max(p.sequenceCount, 0), 1<<offsetCountBits-1)
		p.abandoned = new(batches.addID(batchID{p.getNextSequence(), uint64(newKafkaCheck(length, 0))}))
	}
}

// isStoredBeforeSkip reports whether the log has had every sequence of retry, before the producer's last skip.
func (p *producer) isStoredBeforeSkip(retry *producerSequence) bool {
	return slices.ContainsFunc(p.getAbandoned(), func(id batchID) bool {
		distance := (id.sequence - retry.sequence) & sequenceMask
		return id.isStoredRange() && kafkaCheck(retry.check).getOffsetCount() <= distance && distance <= kafkaCheck(id.check).getOffsetCount()
	})
}
