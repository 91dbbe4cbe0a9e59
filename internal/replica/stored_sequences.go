package replica

import (
	"cmp"
	"math"
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
)

// unknownOwner marks a producer that is known only from stored batches. Its next append sets the owner.
const unknownOwner = math.MaxUint64

// maxStoredProducerCount bounds the memory of a scan. A group evicts older producers to files, which a recovery keeps.
const maxStoredProducerCount = 100_000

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
		s.replica.state.LastRecovery.Generation = raft.GetGeneration(uint64(max(0, data.GetLeaderEpoch())))
		// Compaction may have removed records, so the fingerprint is unknown.
		if incoming := newProducerSequence(data, 0, nil, unknownOwner); incoming.isIdempotent() && data.GetBaseOffset() >= block.Start {
			s.replica.producers.getOrCreate(incoming.key).record(&incoming, data.GetBaseOffset(), block.AppendTime)
		}
	}
	if len(s.replica.producers.list) > 2*maxStoredProducerCount {
		s.replica.producers.keepNewest(maxStoredProducerCount)
	}
	return nil
}

func (t *producerTable) keepNewest(count int) {
	slices.SortFunc(t.list, func(a, b *producer) int { return cmp.Compare(a.getLastOffset(), b.getLastOffset()) })
	kept := t.list[len(t.list)-count:]
	*t = producerTable{}
	for _, p := range kept {
		*t.getOrCreate(p.key) = *p
	}
}
