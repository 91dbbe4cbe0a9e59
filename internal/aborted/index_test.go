package aborted

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"pacelog/internal/batch"
	"pacelog/internal/wire"
)

// testLog holds an index with the pages that its markers would.
type testLog struct {
	index      Index
	pages      map[int64][]byte
	batches    map[int64]batch.Batch // only for a rebuild
	lostRanges []Range
}

func (l *testLog) findSet(start, end int64) (Set, error) {
	search := l.index.StartSearch(start, end, l.lostRanges)
	for offsets, isNeeded := search.GetNextRead(); isNeeded; offsets, isNeeded = search.GetNextRead() {
		data := l.batches[offsets.Start]
		if page := l.pages[offsets.Start]; page != nil && data == nil {
			data = buildMarker(batch.Marker{Page: page}, offsets.Start)
		}
		if err := search.AddBatches([][]byte{data}, offsets.Start+1); err != nil {
			return nil, err
		}
	}
	return search.GetSet(), nil
}

func (l *testLog) addPage(page []byte, offset int64) {
	if page != nil {
		l.pages[offset] = page
		l.index.AddPage(page, offset)
	}
}

func buildRecord(producerID, offset int64) batch.Batch {
	data := batch.BuildTransactional([]batch.Record{{}}, producerID, 0)
	data.SetPosition(offset, 0)
	return data
}

func buildMarker(marker batch.Marker, offset int64) batch.Batch {
	data := batch.BuildMarker(marker, 0)
	data.SetPosition(offset, 0)
	return data
}

func TestLostPageIsRebuiltFromTheMarkers(t *testing.T) {
	t.Parallel()
	log := testLog{pages: map[int64][]byte{}, lostRanges: []Range{{7, 9}, {12, 13}}, batches: map[int64]batch.Batch{
		0: buildRecord(1, 0), 1: buildMarker(batch.Marker{ProducerID: 1, OffsetCount: 1}, 1),
		2: buildRecord(1, 2), 3: buildMarker(batch.Marker{ProducerID: 1, OffsetCount: 1, IsCommit: true}, 3),
		4: buildRecord(2, 4), 5: buildRecord(3, 5), 6: buildRecord(4, 6), // The markers of producers 2 and 3 are lost.
		9: buildRecord(2, 9), 10: buildMarker(batch.Marker{ProducerID: 2, OffsetCount: 1, IsCommit: true}, 10),
		11: buildMarker(batch.Marker{ProducerID: 4, OffsetCount: 5, IsCommit: true}, 11),
	}}
	log.index.Entries = []Entry{{LastOffset: 11, PageOffset: 12, Level: 1}}
	for offset, isAborted := range map[int64]bool{0: true, 2: false, 4: true, 5: true, 6: false, 9: false} {
		for _, start := range []int64{0, offset} {
			set, err := log.findSet(start, offset+1)
			require.NoError(t, err)
			require.Equal(t, isAborted, set.Contains(log.batches[offset]), "offset %d, from %d", offset, start)
		}
	}
}

// A page is planned from an earlier index than the one to which it is added, and the log loses the pages that it may.
func TestSearchFindsExactlyTheAbortedRecords(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		log, pageLength := testLog{pages: map[int64][]byte{}}, rapid.IntRange(2, 4).Draw(t, "pageLength")
		openOffsets, producers, isAborted := map[int64][]int64{}, map[int64]int64{}, map[int64]bool{}
		var plannedPages [][]byte
		var logStart int64
		logEnd := rapid.Int64Range(1, 400).Draw(t, "logEnd")
		for offset := range logEnd {
			producerID := rapid.Int64Range(0, 3).Draw(t, "producerID")
			if len(openOffsets[producerID]) == 0 || rapid.Bool().Draw(t, "isRecord") {
				openOffsets[producerID], producers[offset] = append(openOffsets[producerID], offset), producerID
				continue
			}
			if plannedPages = append(plannedPages, log.index.PlanPage(pageLength)); len(plannedPages) > rapid.IntRange(0, 2).Draw(t, "delay") {
				log.addPage(plannedPages[0], offset)
				plannedPages = plannedPages[1:]
			}
			if rapid.IntRange(0, 3).Draw(t, "outcome") > 0 {
				log.index.AddTransaction(producerID, openOffsets[producerID][0], offset)
				for _, recordOffset := range openOffsets[producerID] {
					isAborted[recordOffset] = true
				}
			}
			if delete(openOffsets, producerID); rapid.IntRange(0, 40).Draw(t, "retention") == 0 {
				logStart = rapid.Int64Range(logStart, offset).Draw(t, "logStart")
				log.index.DropBelow(logStart)
				for removed := range logStart {
					delete(log.pages, removed)
				}
			}
		}
		var w wire.Writer
		if log.index.Encode(&w); len(w.Buffer) > 0 {
			log.index = DecodeIndex(&wire.Reader{Buffer: w.Buffer})
		}
		start := rapid.Int64Range(logStart, logEnd-1).Draw(t, "start")
		end := rapid.Int64Range(start+1, logEnd).Draw(t, "end")
		set, err := log.findSet(start, end)
		require.NoError(t, err)
		for offset := start; offset < end; offset++ {
			if producerID, isRecord := producers[offset]; isRecord {
				require.Equal(t, isAborted[offset], set.Contains(buildRecord(producerID, offset)), "offset %d", offset)
			}
		}
	})
}

func TestIndexStaysSmallAndSearchNeedsEveryPage(t *testing.T) {
	t.Parallel()
	const pageLength, abortCount = 256, 1_000_000
	log, maxLength := testLog{pages: map[int64][]byte{}}, 0
	for number := range int64(abortCount) {
		log.addPage(log.index.PlanPage(pageLength), 2*number+1)
		log.index.AddTransaction(7, 2*number, 2*number+1)
		maxLength = max(maxLength, len(log.index.Entries))
	}
	require.Less(t, maxLength, 3*pageLength)
	set, err := log.findSet(1000, 1010)
	require.NoError(t, err)
	require.Len(t, set, 5)

	delete(log.pages, log.index.Entries[0].PageOffset)
	_, err = log.findSet(1000, 1010)
	require.ErrorIs(t, err, ErrMissingPage)
}

func TestPageAfterALostOneKeepsTheEarlierTransactions(t *testing.T) {
	t.Parallel()
	var original Index
	recovered := testLog{pages: map[int64][]byte{}}
	for number := range int64(7) {
		page := original.PlanPage(3)
		if original.AddPage(page, 2*number+1); number != 3 {
			recovered.addPage(page, 2*number+1)
		}
		original.AddTransaction(7, 2*number, 2*number+1)
		recovered.index.AddTransaction(7, 2*number, 2*number+1)
	}
	set, err := recovered.findSet(0, 14)
	require.NoError(t, err)
	require.Len(t, set, 7)
}
