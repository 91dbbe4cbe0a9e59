package replica

import (
	"errors"

	"pacelog/internal/invariant"
	"pacelog/internal/raft"
)

// CheckInvariants compares the totals of the consensus state, the recent batches and the producers with their parts.
func (r *Replica) CheckInvariants() error {
	return errors.Join(r.consensus.CheckInvariants(), r.recent.checkInvariants(), r.producers.checkInvariants())
}

// CountInflightBytes returns this replica's part of link.InflightBytes.
func (r *Replica) CountInflightBytes(link *raft.Link) int {
	return r.consensus.CountInflightBytes(link)
}

func (b *recentBatches) checkInvariants() error {
	var byteCount, unflushedBytes, optionalBytes int
	var offsetCount, coveredCount int64
	for i := range b.batches {
		current := &b.batches[i]
		byteCount += len(current.Data)
		offsetCount += current.end - current.start
		if i >= b.flushedCount {
			unflushedBytes += len(current.Data)
		}
		if current.isOptional {
			optionalBytes += len(current.Data)
		}
	}
	for _, covered := range b.ranges {
		coveredCount += covered.End - covered.Start
	}
	return errors.Join(
		invariant.CheckTotal("recent.bytes", b.bytes, byteCount),
		invariant.CheckTotal("recent.unflushedBytes", b.unflushedBytes, unflushedBytes),
		invariant.CheckTotal("recent.optionalBytes", b.optionalBytes, optionalBytes),
		invariant.CheckTotal("the length of recent.ranges", coveredCount, offsetCount),
		invariant.CheckOrder("0 <= flushedCount <= len(batches)", 0, b.flushedCount, len(b.batches)),
	)
}

func (t *producerTable) checkInvariants() error {
	nameBytes := 0
	for _, p := range t.list {
		nameBytes += len(p.key.name)
	}
	return errors.Join(
		invariant.CheckTotal("producers.nameBytes", t.nameBytes, nameBytes),
		invariant.CheckTotal("the length of producers.byKey", t.byKey.count, len(t.list)),
	)
}
