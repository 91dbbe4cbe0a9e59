package replica

import (
	"math"

	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
)

// unknownOwner marks a producer that is known only from stored batches. Its next append sets the owner.
const unknownOwner = math.MaxUint64

func (p *producer) isOwnedBy(owner uint64) bool { return p.owner == owner || p.owner == unknownOwner }

// NewStoredState returns an empty SharedState for AddStoredBlock.
func (r *Replica) NewStoredState() SharedState {
	detached := newReplica(r.host)
	detached.state.MaxExpiredProducerID = -1
	return SharedState{replica: detached}
}

// AddStoredBlock records the Kafka sequences in the batch headers of block, which follows all earlier blocks.
// Segments hold neither owners nor named producers. Any goroutine may call it.
func (s SharedState) AddStoredBlock(block *segment.Block) error {
	raw, err := block.AppendBatches(nil)
	if err != nil {
		return err
	}
	for data := range batch.Split(raw) {
		// Compaction may have removed records, so the fingerprint is unknown.
		if incoming := newProducerSequence(data, 0, nil, unknownOwner); incoming.isIdempotent() && data.GetBaseOffset() >= block.Start {
			s.replica.producers.getOrCreate(incoming.key).record(&incoming, data.GetBaseOffset(), block.AppendTime)
		}
	}
	return nil
}
