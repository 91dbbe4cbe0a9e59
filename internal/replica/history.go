package replica

import (
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/wire"
)

// Term is a term of a log. A disk that was rolled back can vote twice in one term, so the election is part of
// its identity.
type Term struct {
	raft.TermStart
	Leader       ids.Node
	ElectionTime int64 // 0 if the election is no longer known
}

// History identifies a log without its records.
type History struct {
	Terms     []Term // ordered by index; early ones may be missing
	LastIndex uint64
	EndOffset int64

	// Only GetWholeHistory sets the other fields. Encode omits them.
	CurrentTerm uint64 `json:",omitempty"`
	// BatchEnds locates the proven commit index, and then the batches above it.
	BatchEnds []LogPosition `json:",omitempty"`
	// HasSkipped means that the log has lost entries, so Terms may lack starts or have inexact ones.
	HasSkipped bool `json:",omitempty"`
	// LastIndexes, with HasSkipped, has for each known term an index through which its leader had this log.
	LastIndexes map[uint64]uint64 `json:",omitempty"`
	// SkippedRanges are the offsets of the lost entries. The replicated state lacks their producers.
	SkippedRanges []segment.Range `json:",omitempty"`
	// TruncatedEnd is the end of the intact batches that SalvagedLog.TruncateAtGap has removed, or 0.
	TruncatedEnd int64 `json:",omitempty"`
	// UnprovenBatches are intact in the WAL but not in the log, because the leader of a lost election may have replaced them.
	UnprovenBatches []segment.Range `json:",omitempty"`
}

func (r *Replica) getHistory(starts raft.TermStarts) History {
	history := History{LastIndex: r.consensus.GetCommitIndex(), EndOffset: r.state.NextOffset}
	for _, start := range starts {
		term := Term{TermStart: start}
		for _, change := range r.state.LeaderChanges {
			if change.Term == start.Term {
				term.Leader, term.ElectionTime = change.Node, change.Time
			}
		}
		history.Terms = append(history.Terms, term)
	}
	return history
}

// GetRecentHistory describes the last few terms of the committed log.
func (r *Replica) GetRecentHistory() History {
	starts := r.consensus.GetTermStarts()
	return r.getHistory(starts[max(0, len(starts)-leaderHistoryLength):])
}

// GetWholeHistory describes the log with its uncommitted entries.
func (r *Replica) GetWholeHistory() History {
	history := r.getHistory(r.consensus.GetTermStarts())
	history.CurrentTerm, history.BatchEnds = r.GetTerm(), []LogPosition{{r.GetCommitIndex(), r.state.NextOffset}}
	if s := &r.salvage; s.hasSkipped {
		history.HasSkipped, history.LastIndexes, history.SkippedRanges = true, r.listLastIndexes(), slices.Clone(s.skippedRanges)
	}
	if r.salvage.batchEnds != nil {
		history.BatchEnds = slices.Clone(r.salvage.batchEnds)
		if written := r.GetCoverage().Written; len(written) > 0 {
			history.BatchEnds[0].EndOffset = max(history.BatchEnds[0].EndOffset, written[len(written)-1].End)
		}
	}
	history.TruncatedEnd = r.salvage.truncatedEnd
	for i := range r.salvage.unproven {
		history.UnprovenBatches = append(history.UnprovenBatches, getBatchRange(&r.salvage.unproven[i]))
	}
	for _, entry := range r.consensus.GetUncommittedEntries() {
		history.LastIndex, history.BatchEnds = entry.Index, appendBatchEnd(history.BatchEnds, &entry)
		if data := GetBatch(&entry); data != nil {
			history.EndOffset = data.GetNextOffset()
		} else if entry.Kind == raft.EntryLeader {
			var state State
			state.applyLeaderChange(&entry)
			start := raft.TermStart{Term: entry.Term, Index: entry.Index, Offset: history.EndOffset}
			history.Terms = append(history.Terms, Term{start, state.LeaderChanges[0].Node, entry.Time})
		}
	}
	return history
}

func (h *History) findTermAt(index uint64) (Term, bool) {
	for _, term := range slices.Backward(h.Terms) {
		if term.Index <= index {
			return term, index <= h.LastIndex
		}
	}
	return Term{}, false
}

// FindFork returns the first offset from which the two logs are known to differ.
func (h *History) FindFork(other *History) (offset int64, isForked bool) {
	for _, start := range slices.Concat(h.Terms, other.Terms) {
		a, isKnown := h.findTermAt(start.Index)
		b, isOtherKnown := other.findTermAt(start.Index)
		isDifferent := a.TermStart != b.TermStart || a.ElectionTime != 0 && b.ElectionTime != 0 && a != b
		if isKnown && isOtherKnown && isDifferent && (!isForked || start.Offset < offset) {
			offset, isForked = start.Offset, true
		}
	}
	return offset, isForked
}

// Encode appends the history to w.
func (h *History) Encode(w *wire.Writer) {
	w.PutUint(h.LastIndex)
	w.PutInt(h.EndOffset)
	w.PutCount(len(h.Terms))
	for _, term := range h.Terms {
		term.Encode(w)
		w.PutInt(int64(term.Leader))
		w.PutInt(term.ElectionTime)
	}
}

// DecodeRecentHistory reads what Encode wrote for GetRecentHistory.
func DecodeRecentHistory(r *wire.Reader) History {
	h := History{LastIndex: r.GetUint(), EndOffset: r.GetInt()}
	count := r.GetCount()
	if count > leaderHistoryLength {
		r.Fail()
	}
	for ; count > 0 && r.Err == nil; count-- {
		h.Terms = append(h.Terms, Term{raft.DecodeTermStart(r), ids.Node(r.GetInt()), r.GetInt()})
	}
	return h
}
