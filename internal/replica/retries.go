package replica

import (
	"errors"
	"slices"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// A retry is acknowledged only if its records are in the log, or were until retention or compaction removed them.
// The hash of a Kafka batch, stored from version.Cluster4 on, decides that together with the lost ranges. Any other append
// is looked up in the log. If it has been removed, and may have been lost or replaced, the answer is ErrSequenceTooOld.

// maxLostRangeCount bounds State.lostRanges. It is an apply rule.
const maxLostRangeCount = 4096

// Comparison is what the log holds where a producer's state has an earlier attempt of a proposal.
type Comparison struct {
	Offset int64
	// Result is ErrDuplicate for the same records, ErrSequenceConflict for others, ErrAppendLost, ErrBatchRemoved
	// if retention or compaction has removed any, or an error that wraps ErrProducerUnavailable. nil means not compared.
	Result error
}

// SelectFingerprint returns the fingerprint that a group stores at clusterVersion.
func SelectFingerprint(fingerprints batch.Fingerprints, clusterVersion version.Cluster) batch.Fingerprint {
	switch {
	case clusterVersion >= version.Cluster4 && fingerprints.HasStableTimestamps:
		return fingerprints.TimedHash
	case clusterVersion >= version.Cluster4:
		return fingerprints.Hash
	case clusterVersion == version.Cluster3:
		return fingerprints.Checksum
	}
	return 0
}

// selectComparableFingerprint returns the one of fingerprints to compare with stored.
func selectComparableFingerprint(fingerprints batch.Fingerprints, stored batch.Fingerprint) batch.Fingerprint {
	switch {
	case stored&batch.HashFlag == 0:
		return fingerprints.Checksum
	case stored == fingerprints.Hash || stored == fingerprints.TimedHash:
		return stored
	}
	return SelectFingerprint(fingerprints, version.Cluster4)
}

// verifyRetry returns the outcome of a proposal that resembles known.window[index], or nil if it must be written again.
func (r *Replica) verifyRetry(known *producer, index int, p *Proposal) *Outcome {
	stored := known.window[index]
	var result error
	if p.Comparison.Offset == stored.offset {
		result = p.Comparison.Result
	}
	if r.isLost(stored) || errors.Is(result, ErrAppendLost) {
		if slices.ContainsFunc(known.window[:index], func(later rememberedAppend) bool { return !r.isLost(later) }) {
			return &Outcome{Err: ErrAppendLost} // it would follow a later append of its producer
		}
		return nil
	}
	fingerprint, isRemoved := kafkaCheck(stored.check).getFingerprint(), errors.Is(result, ErrSequenceTooOld)
	hasHash := p.Named == nil && fingerprint&batch.HashFlag != 0
	// Different records can have the same CRC-32C, so without a hash only the sequence can identify a batch.
	isIdentified := hasHash || p.Fingerprint.HasUniqueSequences
	switch {
	case !hasHash && (isRemoved || errors.Is(result, ErrProducerUnavailable)) && r.MayBeLost(stored.offset):
	case result == nil, p.Named != nil, errors.Is(result, ErrDuplicate), isRemoved && isIdentified:
		return &Outcome{BaseOffset: stored.offset, IsDuplicate: true}
	}
	return &Outcome{Err: result}
}

// MayBeLost reports whether a recovery may have given up offset without listing it, as those before version.Cluster4
// did. A state of that version does not show where it began, so only the start of version.Cluster5 bounds such losses.
func (r *Replica) MayBeLost(offset int64) bool {
	return offset >= r.state.LogStart && (offset < r.state.getUnlistedLossEnd() || r.state.GetClusterVersion() < version.Cluster5)
}

// getUnlistedLossEnd returns the offset below which a recovery may have given up records that lostRanges omits.
func (s *State) getUnlistedLossEnd() int64 {
	if s.unlistedLossEnd == nil {
		return s.LastRecovery.Offset
	}
	return *s.unlistedLossEnd
}

// prepareRecovery lists the ranges that a recovery gives up, if the cluster version can.
func (s *State) prepareRecovery(lost []segment.Range) {
	if s.GetClusterVersion() >= version.Cluster4 {
		s.unlistedLossEnd = new(s.getUnlistedLossEnd())
		s.addLostRanges(lost)
	} else {
		s.unlistedLossEnd = nil
	}
}

// needsComparison reports whether the replicated state alone cannot show that p repeats the append at sequence.
func (r *Replica) needsComparison(known *producer, p *Proposal, sequence int64) bool {
	stored := known.window[known.findSequence(sequence)]
	switch {
	case p.Comparison.Offset == stored.offset && p.Comparison.Result != nil:
		return false
	case p.Named != nil:
		return stored.offset < r.state.NextOffset
	}
	fingerprint := kafkaCheck(stored.check).getFingerprint()
	return fingerprint&batch.HashFlag == 0 || p.Fingerprint.HasStableTimestamps && fingerprint != p.Fingerprint.TimedHash
}

func (r *Replica) isLost(stored rememberedAppend) bool {
	return stored.offset >= r.state.LogStart && slices.ContainsFunc(r.state.lostRanges, func(lost segment.Range) bool {
		return lost.Start <= stored.offset && stored.offset < lost.End
	})
}

// CommitLoss commits that the group gives up the records of the sorted ranges. It does nothing unless the replica leads
// at version.Cluster4 or later.
func (r *Replica) CommitLoss(ranges []segment.Range, deadline time.Duration, done func(error)) {
	if len(ranges) == 0 || !r.CanPropose() || r.proposedClusterVersion < version.Cluster4 {
		done(nil)
		return
	}
	var w wire.Writer
	encodeRanges(&w, ranges)
	index := r.consensus.Propose(raft.Entry{Kind: entryLoss, Data: w.Buffer})
	complete := CompleterFunc(func(outcome Outcome) { done(outcome.Err) })
	r.waiters = append(r.waiters, waiter{index: index, term: r.GetTerm(), deadline: deadline, isOwnEntry: true, completer: complete})
}

func (s *State) addLostRanges(ranges []segment.Range) {
	kept := slices.DeleteFunc(slices.Clone(s.lostRanges), func(lost segment.Range) bool { return lost.End <= s.LogStart })
	for _, lost := range ranges {
		if !slices.Contains(kept, lost) {
			kept = append(kept, lost)
		}
	}
	excessCount := max(0, len(kept)-maxLostRangeCount)
	if s.lostRanges = kept[excessCount:]; excessCount > 0 {
		s.unlistedLossEnd = new(s.NextOffset)
	}
}

// ListLostRanges returns the latest ranges that recoveries have given up. Before version.Cluster4 it may omit any.
func (s *State) ListLostRanges() []segment.Range { return slices.Clone(s.lostRanges) }

// encodeLostRanges at version.Cluster4 puts unlistedLossEnd first, as an empty range at the offset that is its complement.
func (s *State) encodeLostRanges(w *wire.Writer) {
	ranges := s.lostRanges
	if end := s.unlistedLossEnd; end != nil && !s.usesTaggedFields() {
		ranges = slices.Concat([]segment.Range{{Start: ^*end, End: ^*end}}, ranges)
	}
	encodeRanges(w, ranges)
}

func (s *State) encodeUnlistedLossEnd(w *wire.Writer) {
	if s.unlistedLossEnd != nil {
		w.PutInt(*s.unlistedLossEnd)
	}
}

func (s *State) decodeUnlistedLossEnd(r *wire.Reader) { s.unlistedLossEnd = new(r.GetInt()) }

func (s *State) decodeLostRanges(r *wire.Reader) {
	if s.lostRanges = decodeRanges(r); len(s.lostRanges) > 0 && s.lostRanges[0].Start < 0 {
		s.unlistedLossEnd, s.lostRanges = new(^s.lostRanges[0].Start), s.lostRanges[1:]
	}
}

// FindNamedRetry returns nil unless next repeats a remembered, committed append.
func (r *Replica) FindNamedRetry(next *NamedProducer, owner uint64) *Outcome {
	incoming := newProducerSequence(nil, 0, next, owner)
	p, _ := r.findCommitted(incoming.key) // nil after an error
	if p = r.resolveOwner(p, owner); p == nil {
		return nil
	}
	switch outcome := p.checkSequence(&incoming); {
	case outcome == nil || !outcome.IsDuplicate:
		return nil
	case r.isLost(rememberedAppend{offset: outcome.BaseOffset}):
		return &Outcome{Err: ErrAppendLost}
	default:
		return outcome
	}
}
