package replica

import (
	"errors"
	"math"
	"slices"
	"time"

	"pacelog/internal/raft"
	"pacelog/internal/storage/producerstore"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// addUnwrittenProducers extends a table that is shared with a replica being recovered by the producers that source
// has evicted but cannot serve from a file.
func (t *producerTable) addUnwrittenProducers(source *producerstore.Store) {
	source.VisitUnwritten(func(record *producerstore.Record) {
		if p, _, err := decodeEvicted(record); err == nil && t.byKey.findProducer(p.key) == nil {
			*t.getOrCreate(p.key) = *p
		}
	})
}

// RequireSharedEvictions makes the producer store of a replica being recovered fetch the evictions that only states
// know of too. It reports whether the store is needed.
func (r *Replica) RequireSharedEvictions(states []SharedState) bool {
	count := r.state.evictions.count
	for _, shared := range states {
		count = max(count, shared.replica.state.evictions.count)
	}
	r.evicted.SetCommitted(count, r.state.evictions.dropped)
	return count > 0 || r.NewStateRequest() != nil
}

func (s *evictionState) mergeState(other evictionState) {
	s.count, s.bound, s.maxID = max(s.count, other.count), max(s.bound, other.bound), max(s.maxID, other.maxID)
	s.mergeDropped(other.dropped)
}

// inheritEvictions gives a recovered replica the producer store of source, whose directory it takes over.
func (r *Replica) inheritEvictions(source *Replica, scanned generationStarts) {
	state := &r.state.evictions
	count, hasLoss := r.evicted.InheritEvictions(&source.evicted)
	if count == 0 {
		return
	}
	r.state.clusterVersion = max(r.state.clusterVersion, version.Cluster3) // a salvaged WAL may lack that entry
	state.count = count
	if source.firstUnappliedOffset != nil || hasLoss {
		// The store may have a newer state of any producer than the table or the segments. It selects the newer.
		r.moveTableToStore(source.consensus.GetLastTerm(), scanned)
	}
	if hasLoss {
		r.permitResuming(r.host.GetWallTime())
	}
}

func (r *Replica) moveTableToStore(term uint64, scanned generationStarts) {
	state := &r.state.evictions
	state.bound, state.maxID = r.state.NextOffset, math.MaxInt64
	for range (len(r.producers.list) + maxEvictionLength - 1) / maxEvictionLength {
		r.moveToStore(state.count, state.bound, term, scanned, false)
	}
}

// AddProducerGap makes a replica from PlanRecovery refuse all producers until AbandonProducers, so that
// RestoreScannedProducers can first add those that a truncated state lacked. The cluster must be at version.Cluster3 or later.
func (r *Replica) AddProducerGap() {
	r.state.clusterVersion = max(r.state.clusterVersion, version.Cluster3)
	r.moveTableToStore(r.consensus.GetLastTerm(), nil) // empty unless the store has no file
	r.state.evictions.count++
	r.evicted.SetCommitted(r.state.evictions.count, r.state.evictions.dropped)
	r.localCoverage.isStale = true
}

// getGenerationEnd returns the offset from which a recovery has discarded the appends of generation.
func (r *Replica) getGenerationEnd(generation uint64) int64 {
	if generation >= raft.GetGeneration(r.GetTerm()) {
		return math.MaxInt64
	}
	endOffset := r.state.NextOffset
	if recovery := r.state.LastRecovery; recovery.Generation > generation {
		endOffset = recovery.Offset // retention may have removed the term starts
	}
	for _, start := range r.GetTermStarts() {
		if raft.GetGeneration(start.Term) > generation {
			return min(endOffset, start.Offset)
		}
	}
	return endOffset
}

// RestoreScannedProducers proposes the next producers of scanned of which the store has lost appends, and removes
// them from scanned. The caller repeats it until isDone. It requires CanPropose.
func (r *Replica) RestoreScannedProducers(scanned SharedState) (isDone bool, err error) {
	const maxStepLength = 1024
	table := &scanned.replica.producers
	start := max(0, len(table.list)-max(0, maxStepLength-len(r.pendingProducers)))
	loading := slices.DeleteFunc(table.list[start:], func(p *producer) bool {
		restoreErr := r.restoreScannedProducer(p)
		if restoreErr != nil && !errors.Is(restoreErr, ErrProducerLoading) {
			err = restoreErr
		}
		return restoreErr == nil
	})
	table.list = table.list[:start+len(loading)]
	return len(table.list) == 0, err
}

func (r *Replica) restoreScannedProducer(scanned *producer) error {
	if r.producers.byKey.findProducer(scanned.key) != nil || r.pendingProducers[scanned.key] != nil {
		return nil
	}
	var surviving *producer
	record, err := r.evicted.FindSurvivingRecord(scanned.key.toStoreKey())
	if record != nil {
		surviving, err = r.decodeCommitted(record)
	}
	switch {
	case err != nil:
		return err
	case surviving == nil:
		r.proposeProducerState(scanned, storedBounds{})
	case surviving.getLastOffset() < scanned.getLastOffset():
		r.proposeProducerState(new(mergeProducers(*scanned, *surviving)), storedBounds{})
	}
	return nil
}

// AbandonProducers gives up the gaps of the producer store. It first commits that the evicted producers may continue
// at a later sequence than the store has. It requires CanPropose.
func (r *Replica) AbandonProducers(deadline time.Duration, done func(error)) {
	index := r.proposeResumption()
	complete := CompleterFunc(func(outcome Outcome) {
		if outcome.Err == nil {
			r.evicted.AbandonGaps()
			r.localCoverage.isStale = true
		}
		done(outcome.Err)
	})
	r.waiters = append(r.waiters, waiter{index: index, term: r.consensus.GetTerm(), deadline: deadline, isOwnEntry: true, completer: complete})
}

// proposeResumption returns the index of an entry that raises LastRecovery.Offset to the bound of the evictions.
func (r *Replica) proposeResumption() uint64 {
	var w wire.Writer
	r.state.evictions.dropped.Encode(&w)
	return r.consensus.Propose(raft.Entry{Kind: entryDrop, Time: r.host.GetWallTime().UnixMilli(), Data: w.Buffer})
}
