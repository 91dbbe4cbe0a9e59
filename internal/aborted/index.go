// Package aborted is the index of a group's aborted transactions.
//
// Only the newest entries are in the replicated state. Older ones move to pages, which are part of later markers in
// the log itself, and the state keeps one entry for each page. Those entries move to pages in turn, so the state stays
// below a few page lengths. A page follows every record that it describes, so catch-up, retention and backups need no
// rule for it. journal/transactions.md compares the alternatives.
package aborted

import (
	"errors"
	"slices"
	"sort"

	"pacelog/internal/wire"
)

// maxPageLength bounds the entries of a page, and so the size of its marker.
const maxPageLength = 4096

// ErrMissingPage means that the log lacks the marker with a page.
var ErrMissingPage = errors.New("a page of the index of aborted transactions is missing")

// Entry is an aborted transaction at Level 0. At a higher level it refers to a page of entries of the level below.
type Entry struct {
	// FirstOffset is that of the first record, and LastOffset that of the marker. A page's are the bounds of its entries.
	FirstOffset, LastOffset int64
	ProducerID              int64 // at Level 0
	PageOffset              int64 // above Level 0
	Level                   uint8
}

// isSameTransactionOrPage holds if listed covers all that e does.
func (e Entry) isSameTransactionOrPage(listed Entry) bool {
	return listed.LastOffset == e.LastOffset && listed.ProducerID == e.ProducerID && listed.PageOffset == e.PageOffset && listed.FirstOffset <= e.FirstOffset
}

// Index is a value: no method modifies what a copy can see.
type Index struct {
	// Start is above the marker of every transaction that has been dropped.
	Start   int64
	Entries []Entry // by LastOffset, and so by falling level
}

// AddTransaction records the transaction whose marker is the latest.
func (x *Index) AddTransaction(producerID, firstOffset, markerOffset int64) {
	x.Entries = append(x.Entries, Entry{FirstOffset: firstOffset, LastOffset: markerOffset, ProducerID: producerID})
}

// TryInsertTransaction records a transaction that ends at lastOffset, before later markers. It fails if a page covers that offset.
func (x *Index) TryInsertTransaction(producerID, firstOffset, lastOffset int64) bool {
	index := findFirstEntry(x.Entries, lastOffset+1)
	if index < len(x.Entries) && x.Entries[index].Level > 0 {
		return false
	}
	x.Entries = slices.Insert(slices.Clip(x.Entries), index, Entry{FirstOffset: firstOffset, LastOffset: lastOffset, ProducerID: producerID})
	return true
}

// DropBelow forgets the transactions that end below offset, where no replica may hold an aborted record.
func (x *Index) DropBelow(offset int64) {
	if count := findFirstEntry(x.Entries, offset); count > 0 {
		x.Start, x.Entries = max(x.Start, x.Entries[count-1].LastOffset+1), slices.Clone(x.Entries[count:])
	}
	if len(x.Entries) > 0 && x.Entries[0].Level > 0 && x.Entries[0].FirstOffset < offset {
		x.Start = max(x.Start, offset) // The page may refer to others, which may now be removed.
	}
}

// findFirstEntry returns the index of the first entry that ends at or after offset.
func findFirstEntry(entries []Entry, offset int64) int {
	return sort.Search(len(entries), func(index int) bool { return entries[index].LastOffset >= offset })
}

// findLevel returns the bounds of the entries at level.
func (x *Index) findLevel(level uint8) (start, end int) {
	start = sort.Search(len(x.Entries), func(index int) bool { return x.Entries[index].Level <= level })
	end = sort.Search(len(x.Entries), func(index int) bool { return x.Entries[index].Level < level })
	return start, end
}

// PlanPage returns the page for the next marker, or nil unless a level has minLength entries.
func (x *Index) PlanPage(minLength int) []byte {
	for start := 0; start < len(x.Entries); {
		_, end := x.findLevel(x.Entries[start].Level)
		if end-start >= minLength {
			var w wire.Writer
			// Entries with an equal LastOffset, which only a recovery inserts, stay in one page.
			end = min(end, findFirstEntry(x.Entries, x.Entries[min(end, start+maxPageLength)-1].LastOffset+1))
			encodeEntries(&w, x.Entries[start:end])
			return w.Buffer
		}
		start = end
	}
	return nil
}

// AddPage replaces the entries of a page from PlanPage, whose marker is at pageOffset. The index may have changed since.
// It ignores a page that lacks one of the entries that it would replace, as after a recovery that has lost a marker.
func (x *Index) AddPage(page []byte, pageOffset int64) {
	r := wire.Reader{Buffer: page}
	entries := decodeEntries(&r)
	if r.Err != nil || len(entries) == 0 {
		return
	}
	last := entries[len(entries)-1]
	start, end := x.findLevel(last.Level)
	if end = min(end, findFirstEntry(x.Entries, last.LastOffset+1)); start >= end {
		return
	}
	reference := Entry{FirstOffset: last.LastOffset, LastOffset: last.LastOffset, PageOffset: pageOffset, Level: last.Level + 1}
	for _, entry := range x.Entries[start:end] {
		index := slices.IndexFunc(entries, entry.isSameTransactionOrPage)
		if index < 0 {
			return
		}
		entries = entries[index+1:]
		reference.FirstOffset = min(reference.FirstOffset, entry.FirstOffset)
	}
	x.Entries = slices.Concat(x.Entries[:start], []Entry{reference}, x.Entries[end:])
}

// GetPageEnd returns an offset below which the log has every page that describes a record below endOffset, or 0.
func (x *Index) GetPageEnd(endOffset int64) (pageEnd int64) {
	for _, entry := range x.Entries {
		if entry.Level > 0 && entry.FirstOffset < endOffset {
			pageEnd = max(pageEnd, entry.PageOffset+1)
		}
	}
	return pageEnd
}

// Encode writes nothing for the zero value.
func (x *Index) Encode(w *wire.Writer) {
	if x.Start > 0 || len(x.Entries) > 0 {
		w.PutInt(x.Start)
		encodeEntries(w, x.Entries)
	}
}

// DecodeIndex reads what Encode wrote for an index other than the zero value.
func DecodeIndex(r *wire.Reader) Index { return Index{Start: r.GetInt(), Entries: decodeEntries(r)} }

// encodeEntries writes differences, which are small.
func encodeEntries(w *wire.Writer, entries []Entry) {
	w.PutCount(len(entries))
	var lastOffset, producerID int64
	for _, entry := range entries {
		w.PutByte(entry.Level)
		w.PutInt(entry.LastOffset - lastOffset)
		w.PutInt(entry.LastOffset - entry.FirstOffset)
		if lastOffset = entry.LastOffset; entry.Level == 0 {
			w.PutInt(entry.ProducerID - producerID)
			producerID = entry.ProducerID
		} else {
			w.PutInt(entry.PageOffset - lastOffset)
		}
	}
}

func decodeEntries(r *wire.Reader) (entries []Entry) {
	var lastOffset, producerID int64
	for count := r.GetCount(); count > 0 && r.Err == nil; count-- {
		entry := Entry{Level: r.GetByte(), LastOffset: lastOffset + r.GetInt()}
		lastOffset, entry.FirstOffset = entry.LastOffset, entry.LastOffset-r.GetInt()
		if entry.Level == 0 {
			producerID += r.GetInt()
			entry.ProducerID = producerID
		} else {
			entry.PageOffset = lastOffset + r.GetInt()
		}
		entries = append(entries, entry)
	}
	return entries
}
