package segment

import (
	"cmp"
	"math"
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/storage/vfs"
)

// TimestampSearch finds one record by its timestamp. It keeps the best candidate so far, so it accepts
// stores and batches in any order, and a record more than once.
//
// The maximum timestamp of a batch, span or file is only an upper bound: it may belong to a record below the
// log start. It excludes candidates, and is never a result.
type TimestampSearch struct {
	Offset, Timestamp int64 // both -1 until a record is found

	within       Range
	minTimestamp int64
	isForMaximum bool
}

// NewTimestampSearch returns a search for the first record within the range whose timestamp is at least minTimestamp.
func NewTimestampSearch(within Range, minTimestamp int64) *TimestampSearch {
	return &TimestampSearch{Offset: -1, Timestamp: noTimestamp, within: within, minTimestamp: minTimestamp}
}

// NewMaxTimestampSearch returns a search for the first record within the range that has the largest timestamp.
func NewMaxTimestampSearch(within Range) *TimestampSearch {
	search := NewTimestampSearch(within, noTimestamp)
	search.isForMaximum = true
	return search
}

// mayImprove reports whether a record within offsets, with a timestamp up to maxTimestamp, could be a better result.
func (t *TimestampSearch) mayImprove(offsets Range, maxTimestamp int64) bool {
	switch offsets = offsets.intersect(t.within); {
	case offsets.isEmpty() || maxTimestamp < t.minTimestamp:
		return false
	case t.Offset < 0:
		return true
	case t.isForMaximum && maxTimestamp != t.Timestamp:
		return maxTimestamp > t.Timestamp
	}
	return offsets.Start < t.Offset
}

// compareBounds orders ranges by their maximum timestamps, for a stable sort that puts the likeliest first.
func (t *TimestampSearch) compareBounds(a, b int64) int {
	if t.isForMaximum {
		return cmp.Compare(b, a)
	}
	return 0
}

// searchBatch considers the records of data.
func (t *TimestampSearch) searchBatch(data batch.Batch) error {
	if !t.mayImprove(Range{data.GetBaseOffset(), data.GetNextOffset()}, data.GetMaxTimestamp()) {
		return nil
	}
	return data.VisitRecords(func(record *batch.Record) bool {
		if t.mayImprove(Range{record.Offset, record.Offset + 1}, record.Timestamp) {
			t.Offset, t.Timestamp = record.Offset, record.Timestamp
		}
		return true
	})
}

// SearchBatches considers the records of batches, and reorders the slice.
func (t *TimestampSearch) SearchBatches(batches []batch.Batch) error {
	slices.SortStableFunc(batches, func(a, b batch.Batch) int {
		return t.compareBounds(a.GetMaxTimestamp(), b.GetMaxTimestamp())
	})
	for _, data := range batches {
		if err := t.searchBatch(data); err != nil {
			return err
		}
	}
	return nil
}

// SearchStore considers the records that store holds. It usually reads one span.
func (t *TimestampSearch) SearchStore(store *Store) (usage vfs.Usage, err error) {
	err = retryIfMoved(func() error {
		views := store.listViews(t.within, math.MaxInt)
		slices.SortStableFunc(views, func(a, b view) int {
			return t.compareBounds(a.layout.maxTimestamp, b.layout.maxTimestamp)
		})
		for index := range views {
			if searchErr := t.searchView(store, &views[index], &usage); searchErr != nil {
				return searchErr
			}
		}
		return nil
	})
	return usage, err
}

func (t *TimestampSearch) searchView(store *Store, v *view, usage *vfs.Usage) error {
	if !t.mayImprove(v.Range, v.layout.maxTimestamp) {
		return nil
	}
	if err := store.loadIndex(v, usage); err != nil {
		return err
	}
	spans := v.layout.spans
	spanIndexes := make([]int, len(spans))
	for index := range spanIndexes {
		spanIndexes[index] = index
	}
	slices.SortStableFunc(spanIndexes, func(a, b int) int {
		return t.compareBounds(spans[a].maxTimestamp, spans[b].maxTimestamp)
	})
	for _, index := range spanIndexes {
		if !t.mayImprove(v.intersect(v.layout.getSpanRange(index)), spans[index].maxTimestamp) {
			continue
		}
		raw, err := store.readSpanBatches(v, index, usage)
		if err == nil {
			err = t.SearchBatches(slices.Collect(batch.Split(raw)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) readSpanBatches(v *view, index int, usage *vfs.Usage) ([]byte, error) {
	blocks, err := s.readSpans(v, index, index+1, usage)
	if err != nil {
		return nil, err
	}
	for blockIndex := range blocks {
		v.setMinOffset(&blocks[blockIndex])
	}
	raw, _, err := appendServedBatches(nil, blocks, v.Range, math.MaxInt)
	return raw, err
}
