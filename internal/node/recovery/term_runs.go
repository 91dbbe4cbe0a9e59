package recovery

import (
	"cmp"
	"math"
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/node/group"
	"pacelog/internal/storage/segment"
)

// TermRun is a range of offsets whose batches have terms from MinTerm to MaxTerm. The two differ only where retention or
// compaction has removed the batches.
type TermRun struct {
	segment.Range
	MinTerm, MaxTerm uint64
}

// TermRuns identifies the batches of a log, because a leader assigns each offset once. It is sorted by Start.
type TermRuns []TermRun

// listRunsExcept returns runs that have every batch outside the sorted ranges.
func listRunsExcept(ranges []segment.Range) (runs TermRuns) {
	for _, offsets := range (segment.Range{End: math.MaxInt64}).Subtract(ranges) {
		runs = append(runs, TermRun{offsets, 0, math.MaxInt32})
	}
	return runs
}

func getBatchRun(data batch.Batch) TermRun {
	term := uint64(max(0, data.GetLeaderEpoch()))
	return TermRun{segment.Range{Start: data.GetBaseOffset(), End: data.GetNextOffset()}, term, term}
}

// listMissingRanges returns the offsets at which r may lack the batches of other.
func (r TermRuns) listMissingRanges(other TermRun) []segment.Range {
	var held []segment.Range
	for _, run := range r {
		if run.MinTerm <= other.MinTerm && other.MaxTerm <= run.MaxTerm && run.Start < other.End && other.Start < run.End {
			held = append(held, run.Range)
		}
	}
	return other.Subtract(held)
}

// HasBatch reports whether the log has data, or had it until retention or compaction removed it.
func (r TermRuns) HasBatch(data batch.Batch) bool {
	return len(r.listMissingRanges(getBatchRun(data))) == 0
}

// listKeptRuns describes the batches that g holds, from their own headers. stored is listStoredRuns of its segments.
func listKeptRuns(g *group.Group, stored TermRuns) TermRuns {
	state := g.GetState()
	runs := TermRuns{{Range: segment.Range{End: state.LogStart}, MaxTerm: cmp.Or(g.GetTermStarts().GetTermAtOffset(state.LogStart), g.GetLastTerm())}}
	for _, run := range stored {
		if run.MinTerm != run.MaxTerm { // above the compaction point, a range without batches was given up or is unreadable
			run.End = min(run.End, g.GetRemovalEnd())
		}
		for _, held := range run.Subtract(state.ListLostRanges()) {
			runs = append(runs, TermRun{held, run.MinTerm, run.MaxTerm})
		}
	}
	for _, unsynced := range listUnsyncedBatches(g) {
		if run, last := getBatchRun(unsynced.Data), &runs[len(runs)-1]; last.End == run.Start && last.MinTerm == run.MinTerm && last.MaxTerm == run.MaxTerm {
			last.End = run.End
		} else {
			runs = append(runs, run)
		}
	}
	slices.SortStableFunc(runs, func(a, b TermRun) int { return cmp.Compare(a.Start, b.Start) })
	return runs
}

// listStoredRuns covers the written ranges of store. It bisects them, because terms never decrease with the offset. It blocks.
func listStoredRuns(store *segment.Store) (runs TermRuns) {
	var previousTerm uint64
	for _, remaining := range store.GetCoverage().Written {
		for remaining.Start < remaining.End {
			run, isFound, _ := readFirstRun(store, remaining) // an unreadable range may have any later term
			if !isFound {
				runs = append(runs, TermRun{remaining, previousTerm, math.MaxInt32})
				break
			}
			if remaining.Start < run.Start {
				runs = append(runs, TermRun{segment.Range{Start: remaining.Start, End: run.Start}, previousTerm, run.MaxTerm})
			}
			for end, offset := remaining.End, remaining.End-1; run.End < end; offset = run.End + (end-run.End)/2 {
				if next, isFound, _ := readFirstRun(store, segment.Range{Start: offset, End: end}); isFound && next.MinTerm == run.MinTerm {
					run.End = next.End
				} else {
					end = offset
				}
			}
			runs, remaining.Start, previousTerm = append(runs, run), run.End, run.MinTerm
		}
	}
	return runs
}

// readLastTerm returns the term of the last readable batch in store, or 0. The store drops the damaged ranges after that
// batch from its coverage. After a read error, a later batch may have a higher term. It blocks.
func readLastTerm(store *segment.Store) (term uint64, err error) {
	written := store.GetCoverage().Written
	if len(written) == 0 {
		return 0, nil
	}
	// A bisection that begins at the last offset, because compaction may have removed any number of batches.
	start, end := written[0].Start, written[len(written)-1].End
	for offset := end - 1; start < end; offset = start + (end-start)/2 {
		next, isFound, readErr := readFirstRun(store, segment.Range{Start: offset, End: end})
		if err = cmp.Or(err, readErr); isFound {
			term, start = next.MinTerm, offset+1
		} else {
			end = offset
		}
	}
	return term, err
}

// readFirstRun describes the first readable batch that overlaps offsets. An error is a read that has failed twice. It blocks.
func readFirstRun(store *segment.Store, offsets segment.Range) (run TermRun, isFound bool, err error) {
	for failedOffset := int64(-1); ; {
		held := offsets.Subtract(offsets.Subtract(store.GetCoverage().Written))
		if len(held) == 0 {
			return run, false, nil
		}
		batches, nextOffset, _, err := store.ReadBatches(held[0], 1)
		if err != nil && held[0].Start == failedOffset { // not every error drops its range
			return run, false, err
		}
		if err != nil {
			failedOffset = held[0].Start
			continue
		}
		for stored := range batch.Split(batches) {
			run = getBatchRun(stored)
			run.End = max(run.End, offsets.Start+1) // every caller advances
			return run, true, nil
		}
		offsets.Start = nextOffset
	}
}
