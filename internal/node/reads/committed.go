package reads

import (
	"time"

	"pacelog/internal/aborted"
	"pacelog/internal/batch"
	"pacelog/internal/node/access"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/storage/segment"
)

// A read with IsCommittedOnly ends at the last stable offset, and the node removes the aborted batches from it. Kafka
// instead sends them with a list of the aborted transactions, which relies on each client, and on markers that
// compaction may have purged.

// maxAbortedSkipTime bounds how long beyond its MaxWait a read passes over aborted batches in search of a record.
const maxAbortedSkipTime = time.Second

// pageCostBytes counts against maxTaskBytes for each page of the index of aborted transactions.
const pageCostBytes = 4 << 10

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
		var search aborted.Search
		if offsets := findTransactionalRange(part.Chunks); offsets.Start < offsets.End {
			search = state.abortedIndex.StartSearch(offsets.Start, offsets.End, state.group.GetState().ListLostOffsets())
		}
		r.readPages(state.group, &search, func(err error) {
			if err != nil {
				part.Err, part.Chunks, part.NextOffset = nodeerr.ErrUnavailable, nil, part.Offset
			} else {
				r.filterPart(state, part, search.GetSet())
			}
			r.finishPart()
		})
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

// readPages gives search what it needs from the local replica. A leader reads a page in its gap from another member.
func (r *pendingRead) readPages(g *group.Group, search *aborted.Search, done func(error)) {
	offsets, isNeeded := search.GetNextRead()
	if !isNeeded {
		done(nil)
		return
	}
	maxBytes := coldChunkBytes
	if offsets.End == offsets.Start+1 {
		maxBytes = 1
	}
	addBatches := func(chunks [][]byte, nextOffset int64) {
		if g.IsClosed {
			done(nodeerr.ErrNotLeader)
		} else if err := search.AddBatches(chunks, nextOffset); err != nil {
			done(err)
		} else {
			r.runOrYield(max(maxBytes, pageCostBytes), func() { r.readPages(g, search, done) })
		}
	}
	request := &Request{
		Groups:      []GroupRead{{Group: g.ID, Offset: offsets.Start, MaxBytes: maxBytes, Term: access.NoTerm}},
		Consistency: access.Local, MaxBytes: maxBytes, searchEnd: offsets.End, passesGaps: true,
	}
	request.Done = func() {
		if part := &request.Groups[0]; part.Err == nil || g.IsClosed || g.GetLeaderTerm() == 0 || len(g.GetGaps()) == 0 {
			addBatches(part.Chunks, part.NextOffset)
			return
		}
		remote := &coldRead{service: r.service, group: g, requested: segment.Range(offsets), limitBytes: maxBytes, nextOffset: offsets.Start, readsGap: true}
		remote.onDone = func() { addBatches(remote.chunks, remote.nextOffset) }
		remote.readChunk()
	}
	r.service.StartRead(request, true)
}
