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
	index Index
	pages map[int64][]byte
}

func (l *testLog) findSet(start, end int64) (Set, error) {
	search := l.index.StartSearch(start, end)
	for pageOffset, isNeeded := search.GetNextPage(); isNeeded; pageOffset, isNeeded = search.GetNextPage() {
		if err := search.AddPage(l.pages[pageOffset]); err != nil {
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
