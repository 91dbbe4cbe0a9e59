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

// producerScan bounds the memory of a scan: above twice keptCount producers, it keeps keptCount.
type producerScan struct {
	keptCount int
	// isByID keeps the whole state of the IDs in (omittedID, maxID]. Otherwise the latest appends decide.
	isByID           bool
	omittedID, maxID int64
	isTruncated      bool
	generations      generationStarts
	transactions     *transactionScan // nil unless the state is from NewLostState
}

func (p *producer) isOwnedBy(owner uint64) bool { return p.owner == owner || p.owner == unknownOwner }

// NewStoredState returns an empty SharedState for AddStoredBlock, which keeps at least the newest keptCount producers.
func (r *Replica) NewStoredState(keptCount int) SharedState {
	detached := newReplica(r.host)
	detached.state.MaxExpiredProducerID = -1
	return SharedState{detached, &producerScan{keptCount: keptCount, omittedID: -1, maxID: math.MaxInt64}}
}

// NewStoredStateThroughID is NewStoredState for the highest producer IDs up to maxID.
func (r *Replica) NewStoredStateThroughID(keptCount int, maxID int64) SharedState {
	state := r.NewStoredState(keptCount)
	state.scan.isByID, state.scan.maxID = true, maxID
	return state
}

// IsTruncated reports whether AddStoredBlock has omitted producers.
func (s SharedState) IsTruncated() bool { return s.scan != nil && s.scan.isTruncated }

// GetOmittedID returns the highest ID that a truncated state from NewStoredStateThroughID lacks.
func (s SharedState) GetOmittedID() int64 { return s.scan.omittedID }

// AddStoredBlock records the Kafka sequences in the batch headers of block, which follows all earlier blocks.
// Segments hold neither owners nor named producers. Any goroutine may call it.
func (s SharedState) AddStoredBlock(block *segment.Block) error {
	raw, err := block.AppendBatches(nil)
	if err != nil {
		return err
	}
	for data := range batch.Split(raw) {
		s.replica.state.LastRecovery.Generation = raft.GetGeneration(uint64(max(0, data.GetLeaderEpoch())))
		s.scan.generations.addStart(s.replica.state.LastRecovery.Generation, data.GetBaseOffset())
		if s.scan.transactions != nil {
			s.scan.transactions.addStoredBatch(data)
		}
		// Compaction may have removed records, so the fingerprint is unknown.
		incoming := newProducerSequence(data, 0, nil, unknownOwner)
		if s.scan.omittedID < incoming.key.id && incoming.key.id <= s.scan.maxID && data.GetBaseOffset() >= block.Start {
			s.replica.producers.getOrCreate(incoming.key).record(&incoming, data.GetBaseOffset(), block.AppendTime)
		}
	}
	if len(s.replica.producers.list) > 2*s.scan.keptCount {
		s.scan.truncateTable(&s.replica.producers)
	}
	return nil
}

func (s *producerScan) truncateTable(t *producerTable) {
	omittedCount := len(t.list) - s.keptCount
	if s.isTruncated = true; s.isByID {
		slices.SortFunc(t.list, func(a, b *producer) int { return cmp.Compare(a.key.id, b.key.id) })
		s.omittedID = t.list[omittedCount-1].key.id
	} else {
		slices.SortFunc(t.list, func(a, b *producer) int { return cmp.Compare(a.getLastOffset(), b.getLastOffset()) })
	}
	kept := t.list[omittedCount:]
	*t = producerTable{}
	for _, p := range kept {
		*t.getOrCreate(p.key) = *p
	}
}
