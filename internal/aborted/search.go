package aborted

import (
	"cmp"
	"fmt"
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/wire"
)

// Search finds the aborted transactions that overlap a range of offsets. The caller reads the log for it, until
// GetNextRead needs nothing more.
type Search struct {
	start, end int64
	lostRanges []Range
	pages      []Entry  // not yet read
	rebuild    *rebuild // of a lost page, or nil
	found      []Entry
}

// StartSearch covers the offsets [start, end), which must be below the last stable offset at the time of x. lostRanges
// are those that recoveries have given up.
func (x *Index) StartSearch(start, end int64, lostRanges []Range) Search {
	s := Search{start: max(start, x.Start), end: end, lostRanges: lostRanges}
	s.addEntries(x.Entries)
	return s
}

func (s *Search) addEntries(entries []Entry) {
	for _, entry := range entries[findFirstEntry(entries, s.start):] {
		switch {
		case entry.FirstOffset >= s.end:
		case entry.Level == 0:
			s.found = append(s.found, entry)
		default:
			s.pages = append(s.pages, entry)
		}
	}
}

// GetNextRead returns the offsets that AddBatches expects. It needs at least the batch at their start.
func (s *Search) GetNextRead() (offsets Range, isNeeded bool) {
	for s.rebuild == nil && len(s.pages) > 0 {
		reference := s.pages[len(s.pages)-1]
		if _, isLost := s.findLostRange(reference.PageOffset); !isLost {
			return Range{reference.PageOffset, reference.PageOffset + 1}, true
		}
		s.pages, s.rebuild = s.pages[:len(s.pages)-1], &rebuild{nextOffset: max(s.start, reference.FirstOffset), lastOffset: reference.LastOffset}
		s.advanceRebuild(0)
	}
	if s.rebuild == nil {
		return Range{}, false
	}
	return Range{s.rebuild.nextOffset, s.rebuild.lastOffset + 1}, true
}

// AddBatches takes chunks of concatenated batches, which are all that the log has from the start of GetNextRead to
// nextOffset. Its error wraps ErrMissingPage.
func (s *Search) AddBatches(chunks [][]byte, nextOffset int64) error {
	offsets, _ := s.GetNextRead()
	var page []byte
	for _, chunk := range chunks {
		for data := range batch.Split(chunk) {
			if s.rebuild != nil {
				s.addRebuiltBatch(data)
			} else if data.GetBaseOffset() == offsets.Start && data.IsControl() {
				page = data.DecodeMarker().Page
			}
		}
	}
	if s.rebuild != nil && nextOffset > offsets.Start {
		s.advanceRebuild(nextOffset)
		return nil
	}
	r := wire.Reader{Buffer: page}
	entries := decodeEntries(&r)
	if r.Err != nil || len(entries) == 0 || entries[0].Level+1 != s.pages[len(s.pages)-1].Level {
		return fmt.Errorf("%w at offset %d", ErrMissingPage, offsets.Start)
	}
	s.pages = s.pages[:len(s.pages)-1]
	s.addEntries(entries)
	return nil
}

// GetSet returns the result of a search that needs no further page.
func (s *Search) GetSet() Set {
	slices.SortFunc(s.found, compareEntries)
	return s.found
}

func compareEntries(a, b Entry) int {
	return cmp.Or(cmp.Compare(a.ProducerID, b.ProducerID), cmp.Compare(a.LastOffset, b.LastOffset))
}

// Set is aborted transactions, sorted by producer and offset.
type Set []Entry

// Contains reports whether b holds records of one of the transactions. A marker holds none.
func (s Set) Contains(b batch.Batch) bool {
	if len(s) == 0 || !b.IsTransactional() || b.IsControl() {
		return false
	}
	index, _ := slices.BinarySearchFunc(s, Entry{ProducerID: b.GetProducerID(), LastOffset: b.GetBaseOffset()}, compareEntries)
	return index < len(s) && s[index].ProducerID == b.GetProducerID() && s[index].FirstOffset <= b.GetBaseOffset()
}
