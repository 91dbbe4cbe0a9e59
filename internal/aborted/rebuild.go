package aborted

import (
	"math"
	"slices"

	"pacelog/internal/batch"
)

// Range is the offsets [Start, End).
type Range struct{ Start, End int64 }

// rebuild replaces a page that a recovery has given up, by following the searched transactions to their markers. A
// transaction whose marker may be lost too counts as aborted.
type rebuild struct {
	nextOffset, lastOffset int64
	open                   []openTransaction
}

type openTransaction struct {
	producerID, firstOffset int64
	mayHaveLostMarker       bool
}

// StartScan is StartSearch without an index. It ends only once each transaction in [start, end) has had its marker, so no
// marker from start on may have been removed.
func StartScan(start, end int64) Search { return StartRebuild(Range{start, end}, math.MaxInt64) }

// StartRebuild returns a search without an index, for the transactions with a record in offsets and a marker below markerEnd.
func StartRebuild(offsets Range, markerEnd int64) Search {
	return Search{start: offsets.Start, end: offsets.End, rebuild: &rebuild{nextOffset: offsets.Start, lastOffset: markerEnd - 1}}
}

// MarkLoss tells an unfinished search from StartRebuild that its next read may lack markers.
func (s *Search) MarkLoss() {
	for index := range s.rebuild.open {
		s.rebuild.open[index].mayHaveLostMarker = true
	}
}

// AbandonRebuild ends an unfinished search from StartRebuild whose next read is impossible.
func (s *Search) AbandonRebuild() {
	s.MarkLoss()
	s.advanceRebuild(s.rebuild.lastOffset + 1)
}

func (s *Search) findLostRange(offset int64) (lost Range, isLost bool) {
	index := slices.IndexFunc(s.lostRanges, func(lost Range) bool { return lost.Start <= offset && offset < lost.End })
	if index < 0 {
		return Range{}, false
	}
	return s.lostRanges[index], true
}

// advanceRebuild moves to nextOffset, and ends the rebuild once no further marker can matter.
func (s *Search) advanceRebuild(nextOffset int64) {
	r := s.rebuild
	r.noteLoss(s.lostRanges, nextOffset)
	for lost, isLost := s.findLostRange(r.nextOffset); isLost; lost, isLost = s.findLostRange(r.nextOffset) {
		r.noteLoss(s.lostRanges, lost.End)
	}
	if r.nextOffset <= r.lastOffset && (r.nextOffset < s.end || len(r.open) > 0) {
		return
	}
	for _, open := range r.open {
		if open.mayHaveLostMarker {
			s.found = append(s.found, Entry{FirstOffset: open.firstOffset, LastOffset: r.lastOffset, ProducerID: open.producerID})
		}
	}
	s.rebuild = nil
}

// noteLoss moves to nextOffset over offsets without a batch.
func (r *rebuild) noteLoss(lostRanges []Range, nextOffset int64) {
	end := min(nextOffset, r.lastOffset+1)
	if r.nextOffset < end && slices.ContainsFunc(lostRanges, func(lost Range) bool { return lost.Start < end && r.nextOffset < lost.End }) {
		for index := range r.open {
			r.open[index].mayHaveLostMarker = true
		}
	}
	r.nextOffset = max(r.nextOffset, nextOffset)
}

func (s *Search) addRebuiltBatch(data batch.Batch) {
	r, offset := s.rebuild, data.GetBaseOffset()
	if data.GetNextOffset() <= r.nextOffset || offset > r.lastOffset {
		return
	}
	r.noteLoss(s.lostRanges, offset)
	r.nextOffset = data.GetNextOffset()
	index := slices.IndexFunc(r.open, func(open openTransaction) bool { return open.producerID == data.GetProducerID() })
	switch {
	case !data.IsTransactional():
	case !data.IsControl() && index < 0 && offset < s.end:
		r.open = append(r.open, openTransaction{producerID: data.GetProducerID(), firstOffset: offset})
	case data.IsControl() && index >= 0:
		open, marker := r.open[index], data.DecodeMarker()
		firstOffset := offset - marker.OffsetCount
		if open.mayHaveLostMarker && open.firstOffset < firstOffset && !marker.HasNoAbortSince(open.firstOffset, offset) {
			s.found = append(s.found, Entry{FirstOffset: open.firstOffset, LastOffset: firstOffset - 1, ProducerID: open.producerID})
		}
		if !marker.IsCommit {
			s.found = append(s.found, Entry{FirstOffset: firstOffset, LastOffset: offset, ProducerID: open.producerID})
		}
		r.open = slices.Delete(r.open, index, index+1)
	}
}
