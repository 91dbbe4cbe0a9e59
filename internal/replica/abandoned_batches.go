package replica

import (
	"errors"
	"slices"

	"pacelog/internal/batch"
)

// When a Kafka client abandons stored batches and reuses their sequences, a batch can have the next sequence without
// being the client's next batch. It is then refused once, because only a resend shows that it is.

// maxAbandonedDistance is how many sequences before a full list's batches need a resend. They need one again
// whenever the sequences wrap.
const maxAbandonedDistance = 1 << 16

type batchID struct {
	sequence int64
	check    uint64
}

// BatchList identifies up to windowLength batches of one Kafka producer and epoch, the oldest first. It is immutable.
type BatchList []batchID

// AddBatch returns a list that ends with data.
func (l BatchList) AddBatch(data batch.Batch, fingerprint batch.Fingerprint) BatchList {
	added := newProducerSequence(data, fingerprint, nil, 0)
	return l.addID(batchID{added.sequence, added.check})
}

func (l BatchList) addID(id batchID) BatchList {
	if slices.Contains(l, id) {
		return l
	}
	return append(slices.Clip(l[max(0, len(l)+1-windowLength):]), id)
}

// noteAbandoned skips the appends without a fingerprint, so the encoding changes only from version.Cluster3 on.
func (p *producer) noteAbandoned(appends []rememberedAppend) {
	for _, stored := range slices.Backward(appends) {
		fingerprint, abandoned := kafkaCheck(stored.check).getFingerprint(), p.getAbandoned()
		if fingerprint&batch.HashFlag != 0 { // From version.Cluster4 on, a full list loses its lowest sequence.
			abandoned = slices.SortedStableFunc(slices.Values(abandoned), func(a, b batchID) int {
				return int(int32(a.sequence-b.sequence) << 1) // sequences wrap at 31 bits
			})
		}
		if fingerprint != 0 {
			p.abandoned = new(abandoned.addID(batchID{stored.sequence, stored.check}))
		}
	}
}

func (p *producer) getAbandoned() BatchList {
	if p.abandoned == nil {
		return nil
	}
	return *p.abandoned
}

// requiresResend reports that next may be a delayed copy of an abandoned batch, or would overtake one of
// proposal.RefusedBatches whose sequences an abandoned batch still holds.
func (p *producer) requiresResend(next *producerSequence, proposal *Proposal) bool {
	if next.isNamed() || next.epoch != p.epoch {
		return false
	}
	for _, refused := range proposal.RefusedBatches {
		outcome := p.checkKafkaSequence(&producerSequence{sequence: refused.sequence, check: refused.check})
		if outcome == nil {
			continue
		}
		// Only a hash shows that the refused batch is the stored one.
		if errors.Is(outcome.Err, ErrSequenceConflict) || outcome.IsDuplicate &&
			kafkaCheck(p.window[p.findSequence(refused.sequence)].check).getFingerprint()&batch.HashFlag == 0 {
			return true
		}
	}
	// A client sends no copy of an abandoned batch after a batch that replaces it, and a connection keeps that order.
	followsLastAppend := proposal.PreviousOffset != nil && *proposal.PreviousOffset == p.window[0].offset
	mayHaveOverflowed := len(p.getAbandoned()) == windowLength && !followsLastAppend
	return slices.ContainsFunc(p.getAbandoned(), func(abandoned batchID) bool {
		isCopy := abandoned.sequence == next.sequence && kafkaCheck(abandoned.check).isSameBatch(kafkaCheck(next.check))
		return isCopy || mayHaveOverflowed && (abandoned.sequence-next.sequence)&sequenceMask < maxAbandonedDistance
	})
}

// NeedsPreviousOffset reports whether the next batch of a Kafka producer needs Proposal.PreviousOffset or a resend. The
// call must follow Propose.
func (r *Replica) NeedsPreviousOffset(producerID int64) bool {
	pending := r.pendingProducers[producerKey{id: producerID}]
	return pending != nil && len(pending.getAbandoned()) == windowLength
}
