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

// offsetCountBits holds any batch's record count: batch.MaxDecompressedBytes allows fewer than 5 million.
const offsetCountBits = 64 - batch.FingerprintBits - 1

// kafkaCheck is the check of a Kafka batch: its fingerprint, batch.HashFlag, then its offset count. Entries from before
// version.Cluster3 have no fingerprint.
type kafkaCheck uint64

func newKafkaCheck(offsetCount int64, fingerprint batch.Fingerprint) kafkaCheck {
	return kafkaCheck(fingerprint<<1|fingerprint>>batch.FingerprintBits)<<offsetCountBits | kafkaCheck(offsetCount)
}

func (c kafkaCheck) getOffsetCount() int64 { return int64(c & (1<<offsetCountBits - 1)) }

func (c kafkaCheck) getFingerprint() batch.Fingerprint {
	rotated := batch.Fingerprint(c >> offsetCountBits)
	return rotated>>1 | rotated&1<<batch.FingerprintBits
}

func (c kafkaCheck) isSameBatch(other kafkaCheck) bool {
	if !c.getFingerprint().IsComparableWith(other.getFingerprint()) {
		return c.getOffsetCount() == other.getOffsetCount()
	}
	return c == other
}

// mayBeRegrouped reports whether two batches at one sequence may hold the same records with another boundary.
func (c kafkaCheck) mayBeRegrouped(other kafkaCheck) bool {
	return c.getOffsetCount() != other.getOffsetCount() && c.getFingerprint().MayShareFirstRecord(other.getFingerprint())
}

// IsSequenceAfter compares Kafka sequences, which wrap.
func IsSequenceAfter(sequence, other int64) bool {
	return (other-sequence)&sequenceMask > sequenceMask/2
}

// getLastOffsetCount returns how many sequences a Kafka producer's last batch took.
func (p *producer) getLastOffsetCount() int64 { return kafkaCheck(p.window[0].check).getOffsetCount() }

func (p *producer) getNextSequence() int64 {
	return (p.window[0].sequence + p.getLastOffsetCount()) & sequenceMask
}

// findSequence returns the index in the window of the append at sequence, or -1.
func (p *producer) findSequence(sequence int64) int {
	return slices.IndexFunc(p.window[:p.windowCount], func(a rememberedAppend) bool { return a.sequence == sequence })
}

// moveToSequence keeps the window consecutive when a batch reuses or skips sequences.
func (p *producer) moveToSequence(sequence int64) {
	if p.windowCount == 0 || sequence == p.getNextSequence() {
		return
	}
	if index := p.findSequence(sequence); index >= 0 {
		p.noteAbandoned(p.window[:index+1])
		p.truncateWindow(p.window[index].offset)
	} else {
		p.windowCount, p.sequenceCount = 0, 0
	}
}

// checkKafkaSequence is checkSequence for a Kafka batch of the producer's epoch. ErrDuplicate is provisional: the node
// compares the batch with the log below BaseOffset before it answers.
func (p *producer) checkKafkaSequence(s *producerSequence) *Outcome {
	nextSequence, check := p.getNextSequence(), kafkaCheck(s.check)
	if s.sequence == nextSequence {
		return nil
	}
	if IsSequenceAfter(s.sequence, nextSequence) {
		return &Outcome{Err: ErrSequenceGap}
	}
	for _, remembered := range p.window[:p.windowCount] {
		stored := kafkaCheck(remembered.check)
		if remembered.sequence == s.sequence && stored.isSameBatch(check) {
			return &Outcome{BaseOffset: remembered.offset, IsDuplicate: true}
		}
		startsInside := (s.sequence-remembered.sequence)&sequenceMask < stored.getOffsetCount()
		if startsInside || (remembered.sequence-s.sequence)&sequenceMask < check.getOffsetCount() {
			return &Outcome{Err: ErrSequenceConflict}
		}
	}
	return &Outcome{Err: ErrDuplicate, BaseOffset: p.window[p.windowCount-1].offset}
}

// hasWrittenSequences reports whether known has written all sequences of s, and no recovery can have lost them while
// they were in the log.
func (r *Replica) hasWrittenSequences(known *producer, s *producerSequence) bool {
	distance, count := (known.getNextSequence()-s.sequence)&sequenceMask, kafkaCheck(s.check).getOffsetCount()
	if distance < count || distance > known.sequenceCount {
		return false
	}
	// Each later sequence took at least one offset.
	logStart, maxEndOffset := r.state.LogStart, known.getLastOffset()+known.getLastOffsetCount()-distance+count
	return maxEndOffset <= logStart || !r.MayBeLost(logStart) &&
		!slices.ContainsFunc(r.state.lostRanges, func(lost segment.Range) bool { return lost.End > logStart && lost.Start < maxEndOffset })
}

// checkKnownProducer is producer.checkSequence with the cases in which a Kafka producer continues at another
// sequence than its next. All require a resend, which shows that no earlier batch is still to come.
func (r *Replica) checkKnownProducer(known *producer, p *Proposal, s *producerSequence) *Outcome {
	lastOffset := known.window[0].offset
	// While the producer has appended nothing since a conflict was reported, a resend is newer than all its appends.
	isConflictReported := p.ConflictOffset != nil && *p.ConflictOffset == lastOffset
	if isConflictReported && !p.IsResend {
		return &Outcome{Err: ErrSequenceGap}
	}
	compared, index := *s, known.findSequence(s.sequence)
	if index >= 0 && !s.isNamed() {
		fingerprint := selectComparableFingerprint(p.Fingerprint, kafkaCheck(known.window[index].check).getFingerprint())
		compared.check = uint64(newKafkaCheck(p.Batch.GetOffsetCount(), fingerprint))
	}
	outcome := known.checkSequence(&compared)
	if outcome != nil && outcome.IsDuplicate {
		if outcome = r.verifyRetry(known, index, p); outcome == nil {
			return nil
		}
	}
	if outcome != nil && s.isNamed() && (errors.Is(outcome.Err, ErrSequenceConflict) || errors.Is(outcome.Err, ErrSequenceTooOld)) && r.isLost(known.window[0]) {
		if last, _ := r.findLastStoredAppend(known, known.epoch, known.window[0]); p.Named.IsAfter(last) {
			return nil // the producer resumes after its last stored append
		}
	}
	switch {
	case outcome == nil && !p.IsResend && known.requiresResend(s, p):
		return &Outcome{Err: ErrSequenceGap}
	case outcome == nil || s.isNamed():
	case errors.Is(outcome.Err, ErrSequenceGap):
		var missingSequence int64
		if s.epoch == known.epoch {
			missingSequence = known.getNextSequence()
		}
		isRefusedBatchMissing := p.followsRefusedBatch() && !IsSequenceAfter(missingSequence, int64(*p.RefusedSequence))
		if p.IsResend && lastOffset < r.state.LastRecovery.Offset && !isRefusedBatchMissing || p.hasSkipped(missingSequence) {
			return nil
		}
	case errors.Is(outcome.Err, ErrSequenceConflict) && !isConflictReported:
		return &Outcome{Err: ErrSequenceReused, BaseOffset: lastOffset}
	case errors.Is(outcome.Err, ErrSequenceConflict):
		// The client has abandoned the stored batch, and given its sequences to new records.
		if index >= 0 && !kafkaCheck(compared.check).mayBeRegrouped(kafkaCheck(known.window[index].check)) {
			return nil
		}
		// A recovery takes batches without a fingerprint from the log, where compaction may have split them.
		if kafkaCheck(known.window[known.windowCount-1].check).getFingerprint() == 0 {
			outcome = &Outcome{Err: ErrDuplicate, BaseOffset: lastOffset + known.getLastOffsetCount()}
		}
	}
	if outcome != nil && errors.Is(outcome.Err, ErrDuplicate) {
		outcome.IsVerified = p.Fingerprint.HasUniqueSequences && r.hasWrittenSequences(known, s)
	}
	return outcome
}

// hasSkipped reports whether the client has given up everything from missingSequence to this batch.
func (p *Proposal) hasSkipped(missingSequence int64) bool {
	return p.IsResend && (p.FollowsPermanentGap || p.SkippedSequence != nil && int64(*p.SkippedSequence) == missingSequence)
}

// followsRefusedBatch reports whether the client may still resend the batch at RefusedSequence.
func (p *Proposal) followsRefusedBatch() bool {
	return p.RefusedSequence != nil && p.SkippedSequence == nil
}

// maySkipSequences reports whether a Kafka producer without state may start above sequence 0. If a later batch
// overtook a refused one, clients would report the refused one as written.
func (r *Replica) maySkipSequences(p *Proposal, id int64) bool {
	if p.followsRefusedBatch() {
		return p.hasSkipped(0)
	}
	if p.MayResume && r.MayHaveExpired(id) || p.hasSkipped(0) {
		return true
	}
	if !p.IsResend {
		return false
	}
	lossTime := max(r.state.LastRecovery.Time, r.host.GetPredecessorEndTime())
	return lossTime != 0 && mayBeIssued(id, time.UnixMilli(lossTime))
}

// Recovery is where a log continues after `group recover`, which may have lost acknowledged appends.
type Recovery struct {
	Generation uint64
	Offset     int64
	Time       int64 // Unix milliseconds
}

// detectRecovery records the first entry of a new generation.
func (s *State) detectRecovery(entry *raft.Entry) {
	generation := raft.GetGeneration(entry.Term)
	if generation > s.LastRecovery.Generation && s.GetClusterVersion() >= version.Cluster3 {
		s.LastRecovery = Recovery{generation, s.NextOffset, entry.Time}
	}
}

func (s *State) encodeLastRecovery(w *wire.Writer) {
	w.PutUint(s.LastRecovery.Generation)
	w.PutInt(s.LastRecovery.Offset)
	w.PutInt(s.LastRecovery.Time)
}

func (s *State) decodeLastRecovery(r *wire.Reader) {
	s.LastRecovery = Recovery{Generation: r.GetUint(), Offset: r.GetInt(), Time: r.GetInt()}
}
