package cli

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"

	"pacelog/internal/batch"
)

// An idempotent Kafka producer resends a batch that has got no acknowledgement, with the same sequence. The displaced batch
// is then redundant. Equal content under an equal sequence proves that, without any inference about who has led the group.

// batchSequence names a batch of an idempotent producer.
type batchSequence struct {
	producerID int64
	epoch      int16
	sequence   int32
}

// sentBatch is a batchSequence with its content, because a producer may reuse the sequence of a batch that has failed.
type sentBatch struct {
	batchSequence
	digest [sha256.Size]byte
}

// batchPosition identifies one write of a sentBatch.
type batchPosition struct {
	term    int32
	offset  int64
	isInLog bool
}

// filteredBatch is a batch of the log from which compaction has removed records.
type filteredBatch struct {
	position    batchPosition
	offsetCount int64
	digests     recordDigests
}

// recordDigests is keyed by the record's offset delta.
type recordDigests map[int64][sha256.Size]byte

// resends tells which displaced batches their producers have written again.
type resends struct {
	// lastPositions has the last write of each displaced batch, which may be in the log.
	lastPositions map[sentBatch]batchPosition
	sequences     map[batchSequence]bool
	// lastSequences has the last displaced batch of each producer whose resends may still follow in the log.
	lastSequences map[int64]batchSequence
	minTerm       int32
	// filteredBatches has only the sequences of displaced batches.
	filteredBatches map[batchSequence][]filteredBatch
}

func newResends() *resends {
	return &resends{map[sentBatch]batchPosition{}, map[batchSequence]bool{}, map[int64]batchSequence{}, math.MaxInt32, map[batchSequence][]filteredBatch{}}
}

func isIdempotent(data batch.Batch) bool { return data.GetProducerID() >= 0 && !data.IsTransactional() }

func getBatchSequence(data batch.Batch) batchSequence {
	return batchSequence{data.GetProducerID(), data.GetProducerEpoch(), data.GetBaseSequence()}
}

func getBatchPosition(data batch.Batch) batchPosition {
	return batchPosition{term: data.GetLeaderEpoch(), offset: data.GetBaseOffset()}
}

// visitSentRecords leaves out the base offset and the timestamps that the server has assigned.
func visitSentRecords(data batch.Batch, visit func(batch.Record) bool) error {
	return data.VisitRecords(func(record *batch.Record) bool {
		content := *record
		if content.Offset -= data.GetBaseOffset(); data.HasLogAppendTime() {
			content.Timestamp = 0
		}
		return visit(content)
	})
}

func identifyBatch(data batch.Batch) (sentBatch, bool) {
	hash := sha256.New()
	err := visitSentRecords(data, func(record batch.Record) bool { return json.NewEncoder(hash).Encode(record) == nil })
	return sentBatch{getBatchSequence(data), [sha256.Size]byte(hash.Sum(nil))}, err == nil
}

// hashRecords returns nil for an invalid batch.
func hashRecords(data batch.Batch) recordDigests {
	digests := recordDigests{}
	if visitSentRecords(data, func(record batch.Record) bool {
		encoded, err := json.Marshal(record)
		digests[record.Offset] = sha256.Sum256(encoded)
		return err == nil
	}) != nil {
		return nil
	}
	return digests
}

// isResendOf requires equal records at all offset deltas that both batches have, and at least one of those.
func (f *filteredBatch) isResendOf(data batch.Batch) (isResend bool) {
	if f.offsetCount != data.GetOffsetCount() {
		return false
	}
	for offsetDelta, digest := range hashRecords(data) {
		if logDigest, isFound := f.digests[offsetDelta]; isFound {
			if isResend = logDigest == digest; !isResend {
				return false
			}
		}
	}
	return isResend
}

// addDisplacedBatch takes the batches in the order of their terms and offsets.
func (r *resends) addDisplacedBatch(data batch.Batch) {
	if !isIdempotent(data) {
		return
	}
	if sent, isValid := identifyBatch(data); isValid {
		r.lastPositions[sent], r.sequences[sent.batchSequence], r.minTerm = getBatchPosition(data), true, min(r.minTerm, data.GetLeaderEpoch())
		r.lastSequences[sent.producerID] = sent.batchSequence
	}
}

// addLogBatch follows all calls of addDisplacedBatch. It reports whether a later batch of the log may be a resend.
func (r *resends) addLogBatch(data batch.Batch) bool {
	sequence := getBatchSequence(data)
	if r.sequences[sequence] {
		position := batchPosition{data.GetLeaderEpoch(), data.GetBaseOffset(), true}
		if sent, isValid := identifyBatch(data); isValid {
			r.lastPositions[sent] = position
		}
		if int64(data.GetRecordCount()) < data.GetOffsetCount() {
			r.filteredBatches[sequence] = append(r.filteredBatches[sequence], filteredBatch{position, data.GetOffsetCount(), hashRecords(data)})
		}
	}
	if last, isAwaited := r.lastSequences[sequence.producerID]; isAwaited &&
		(sequence.epoch > last.epoch || sequence.epoch == last.epoch && sequence.sequence >= last.sequence) {
		delete(r.lastSequences, sequence.producerID)
	}
	return len(r.lastSequences) > 0
}

// findResend returns the position of the last write of a displaced batch, if that is another one or the log has it.
func (r *resends) findResend(data batch.Batch) (last batchPosition, isFound bool) {
	if r == nil || !isIdempotent(data) {
		return last, false
	}
	for _, filtered := range r.filteredBatches[getBatchSequence(data)] {
		if filtered.isResendOf(data) {
			return filtered.position, true
		}
	}
	sent, _ := identifyBatch(data)
	last, isFound = r.lastPositions[sent]
	return last, isFound && last != getBatchPosition(data)
}

// loadResends reads the displaced batches, and the log from their first term on.
func (a *displacedAppender) loadResends(visitBatches func(func(batch.Batch) error) error) error {
	a.resends = newResends()
	_ = visitBatches(func(data batch.Batch) error { // the second pass reports unreadable data
		if data.GetNextOffset() > a.fromOffset {
			a.resends.addDisplacedBatch(data)
		}
		return nil
	})
	if len(a.resends.lastSequences) == 0 {
		return nil
	}
	if err := a.newBackupCluster().ScanBatches(a.ctx, a.group.ID, uint64(max(0, a.resends.minTerm)), a.resends.addLogBatch); err != nil {
		return fmt.Errorf("search the log for the batches that their producers have sent again: %w", err)
	}
	return nil
}
