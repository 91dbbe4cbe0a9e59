package reads

import (
	"time"

	"pacelog/internal/aborted"
	"pacelog/internal/batch"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/storage/segment"
)

// A read with IsCommittedOnly ends at the last stable offset, and the node removes the aborted batches from it. Kafka
// instead sends them with a list of the aborted transactions, which relies on each client, and on markers that
// compaction may have purged.

// maxAbortedSkipTime bounds how long beyond its MaxWait a read passes over aborted batches in search of a record.
const maxAbortedSkipTime = time.Second

// getReadEnd returns the offset at which the request stops reading part.
func (r *Request) getReadEnd(part *GroupRead) int64 {
	if r.IsCommittedOnly {
		return part.Position.StableEnd
	}
	return part.Position.LogEnd
}

// startFiltering reports whether any part has batches to check. If so, it calls finishPart again afterwards.
func (r *pendingRead) startFiltering() (isStarted bool) {
	request := r.request
	for index := range r.parts {
		state, part := &r.parts[index], &request.Groups[index]
		if len(part.Chunks) == 0 || state.isFiltered {
			continue
		}
		// A read-ahead of another request may have passed the last stable offset.
		if state.isFiltered = true; len(state.abortedIndex.Entries) == 0 && part.NextOffset <= part.Position.StableEnd {
			continue
		}
		if !isStarted {
			r.openCount, isStarted = 1, true
		}
		r.openCount++
		finishSearch := func(transactions aborted.Set, err error) {
			if err != nil {
				part.Err, part.Chunks, part.NextOffset = nodeerr.ErrUnavailable, nil, part.Offset
			} else {
				r.filterPart(state, part, transactions)
			}
			r.finishPart()
		}
		if offsets := findTransactionalRange(part.Chunks); offsets.Start < offsets.End {
			r.findAbortedTransactions(index, offsets, finishSearch)
		} else {
			finishSearch(nil, nil)
		}
	}
	if isStarted {
		r.finishPart()
	}
	return isStarted
}

// findTransactionalRange returns the smallest range with all batches in chunks that may be aborted.
func findTransactionalRange(chunks [][]byte) (offsets segment.Range) {
	for _, chunk := range chunks {
		for data := range batch.Split(chunk) {
			if data.IsTransactional() && !data.IsControl() {
				if offsets.End == 0 {
					offsets.Start = data.GetBaseOffset()
				}
				offsets.End = data.GetNextOffset()
			}
		}
	}
	return offsets
}

func (r *pendingRead) filterPart(state *readPart, part *GroupRead, transactions aborted.Set) {
	stableEnd := part.Position.StableEnd
	if len(transactions) == 0 && part.NextOffset <= stableEnd {
		return
	}
	part.Chunks = filterChunks(part.Chunks, func(data batch.Batch) bool {
		return data.GetBaseOffset() < stableEnd && !transactions.Contains(data)
	})
	if part.NextOffset = min(part.NextOffset, stableEnd); len(part.Chunks) > 0 {
		return
	}
	state.isFiltered = false
	part.NextOffset = min(getState(state.group).skipAbortedRange(part.NextOffset), stableEnd)
	if r.service.Now() < r.startTime+r.request.MaxWait+maxAbortedSkipTime {
		r.hasEmptyRange = true
	} else {
		getState(state.group).addAbortedRange(segment.Range{Start: part.Offset, End: part.NextOffset})
	}
}

// filterChunks returns the runs of batches that shouldKeep accepts. They alias chunks.
func filterChunks(chunks [][]byte, shouldKeep func(batch.Batch) bool) (kept [][]byte) {
	for _, chunk := range chunks {
		runStart, position := 0, 0
		for data := range batch.Split(chunk) {
			if !shouldKeep(data) {
				if runStart < position {
					kept = append(kept, chunk[runStart:position])
				}
				runStart = position + len(data)
			}
			position += len(data)
		}
		if runStart < position {
			kept = append(kept, chunk[runStart:position])
		}
	}
	return kept
}
