package aborted

import (
	"cmp"
	"fmt"
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/wire"
)

// Search finds the aborted transactions that overlap a range of offsets. The caller reads the pages for it:
//
//	for offset, isNeeded := search.GetNextPage(); isNeeded; offset, isNeeded = search.GetNextPage() {
//		search.AddPage(readPage(offset))
//	}
type Search struct {
	start, end int64
	pages      []Entry // not yet read
	found      []Entry
}

// StartSearch covers the offsets [start, end), which must be below the last stable offset at the time of x.
func (x *Index) StartSearch(start, end int64) Search {
	s := Search{start: max(start, x.Start), end: end}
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

// GetNextPage returns the offset of the marker whose page AddPage expects.
func (s *Search) GetNextPage() (pageOffset int64, isNeeded bool) {
	if len(s.pages) == 0 {
		return 0, false
	}
	return s.pages[len(s.pages)-1].PageOffset, true
}

// AddPage takes the result of FindPage. Its error wraps ErrMissingPage.
func (s *Search) AddPage(page []byte) error {
	reference := s.pages[len(s.pages)-1]
	r := wire.Reader{Buffer: page}
	entries := decodeEntries(&r)
	if r.Err != nil || len(entries) == 0 || entries[0].Level+1 != reference.Level {
		return fmt.Errorf("%w at offset %d", ErrMissingPage, reference.PageOffset)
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
