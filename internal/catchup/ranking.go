package catchup

import (
	"slices"

	"pacelog/internal/storage/iosched"
)

// maxShortlistCount is the number of backfills that one selection compares per disk. With more backfills, a pass over all
// of them for each offer, stream and report would take quadratic time.
const maxShortlistCount = 256

// ranking orders the backfills once per tick, and after each half of its shortlist has started. It is zero while there are
// at most maxShortlistCount of them.
type ranking struct {
	isActive   bool
	shortlist  []*backfill // the most important of those that could start
	startCount int         // of streams, since the shortlist was built
}

// rankBackfills also sets the bytesAhead of each backfill.
func (r *receiver) rankBackfills() {
	if r.ranking = (ranking{isActive: len(r.backfills) > maxShortlistCount}); !r.ranking.isActive {
		return
	}
	type entry struct {
		priority priority
		backfill *backfill
	}
	entries := make([]entry, len(r.backfills))
	for index, b := range r.backfills {
		entries[index] = entry{b.priority, b}
	}
	slices.SortFunc(entries, func(a, b entry) int { return a.priority.compare(b.priority) })
	var totalBytes int64
	now, countsByDisk := r.loop.Now(), map[*iosched.Scheduler]int{}
	for _, ranked := range entries {
		b := ranked.backfill
		b.bytesAhead, totalBytes = totalBytes, totalBytes+b.getRemainingBytes()
		if b.isWaiting(now) && countsByDisk[b.disk] < maxShortlistCount && r.hasDiskSpace(b) {
			countsByDisk[b.disk]++
			r.ranking.shortlist = append(r.ranking.shortlist, b)
		}
	}
}

// listStartCandidates returns the backfills among which the next stream is selected.
func (r *receiver) listStartCandidates() []*backfill {
	if r.ranking.startCount >= maxShortlistCount/2 || r.ranking.isActive != (len(r.backfills) > maxShortlistCount) {
		r.rankBackfills()
	}
	if r.ranking.isActive {
		return r.ranking.shortlist
	}
	return r.backfills
}

// getBytesAhead returns the remaining bytes of the backfills that are more important than b.
func (r *receiver) getBytesAhead(b *backfill) (totalBytes int64) {
	if len(r.backfills) > maxShortlistCount {
		return b.bytesAhead
	}
	for _, other := range r.backfills {
		if other.priority.isBefore(b.priority) {
			totalBytes += other.getRemainingBytes()
		}
	}
	return totalBytes
}
