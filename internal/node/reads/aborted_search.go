package reads

import (
	"math"

	"pacelog/internal/aborted"
	"pacelog/internal/node/access"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/storage/segment"
)

const (
	// pageCostBytes counts against maxTaskBytes for each page of the index of aborted transactions.
	pageCostBytes = 4 << 10
	// maxScanReadCount bounds the reads of a scan for markers.
	maxScanReadCount = 16
)

// abortedSearch gives an aborted.Search the batches that it needs.
type abortedSearch struct {
	aborted.Search
	read           *pendingRead
	group          *group.Group
	remainingCount int  // of reads
	readsGap       bool // from another member
}

// findAbortedTransactions finds those that overlap offsets in the part at index. A page of the index follows the records that
// it describes, and so may be in a gap although they are not. Their markers usually follow sooner. Failing that, a leader
// reads the page from another member.
func (r *pendingRead) findAbortedTransactions(index int, offsets segment.Range, done func(aborted.Set, error)) {
	g, abortedIndex := r.parts[index].group, r.parts[index].abortedIndex
	searchIndex := func(readsGap bool, done func(aborted.Set, error)) {
		search := abortedIndex.StartSearch(offsets.Start, offsets.End, g.GetState().ListLostOffsets())
		(&abortedSearch{search, r, g, math.MaxInt, readsGap}).readNext(done)
	}
	searchIndex(false, func(set aborted.Set, err error) {
		if err == nil || g.IsClosed || len(g.GetGaps()) == 0 {
			done(set, err)
			return
		}
		scan := &abortedSearch{aborted.StartScan(offsets.Start, offsets.End), r, g, maxScanReadCount, false}
		scan.readNext(func(set aborted.Set, err error) {
			// Compaction and recoveries remove markers.
			removalEnd := max(g.GetPosition(true).CompactionPoint, g.GetState().LastRecovery.Offset)
			for _, lost := range g.GetState().ListLostOffsets() {
				removalEnd = max(removalEnd, lost.End)
			}
			switch {
			case err == nil && removalEnd <= offsets.Start:
				done(set, nil)
			case g.GetLeaderTerm() != 0:
				searchIndex(true, done)
			default:
				done(nil, nodeerr.ErrUnavailable)
			}
		})
	})
}

func (a *abortedSearch) readNext(done func(aborted.Set, error)) {
	g, s := a.group, a.read.service
	offsets, isNeeded := a.GetNextRead()
	if !isNeeded {
		done(a.GetSet(), nil)
		return
	}
	if a.remainingCount--; a.remainingCount < 0 {
		done(nil, nodeerr.ErrUnavailable)
		return
	}
	maxBytes := coldChunkBytes
	if offsets.End == offsets.Start+1 {
		maxBytes = 1
	}
	addBatches := func(chunks [][]byte, nextOffset int64) {
		if g.IsClosed {
			done(nil, nodeerr.ErrNotLeader)
		} else if err := a.AddBatches(chunks, nextOffset); err != nil {
			done(nil, err)
		} else {
			a.read.runOrYield(max(maxBytes, pageCostBytes), func() { a.readNext(done) })
		}
	}
	request := &Request{
		Groups:      []GroupRead{{Group: g.ID, Offset: offsets.Start, MaxBytes: maxBytes, Term: access.NoTerm}},
		Consistency: access.Local, MaxBytes: maxBytes, searchEnd: offsets.End, passesGaps: true,
	}
	request.Done = func() {
		if part := &request.Groups[0]; part.Err == nil || !a.readsGap {
			addBatches(part.Chunks, part.NextOffset)
			return
		}
		remote := &coldRead{
			service: s, group: g, requested: segment.Range(offsets), limitBytes: maxBytes, nextOffset: offsets.Start, readsGap: true,
			deadline: s.Now() + chunkStartTimeout,
		}
		remote.onDone = func() { addBatches(remote.chunks, remote.nextOffset) }
		remote.readChunk()
	}
	s.StartRead(request, true)
}
