package reads

import (
	"cmp"
	"math"
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
)

const (
	// searchBucketLength is the offset count of the aligned ranges within which queued searches share reads.
	searchBucketLength = 4096
	// maxSharedSearchCount bounds the searches of one sharedSearch, and so how long it delays the queue and the loop.
	maxSharedSearchCount = 256
)

// sharedSearch is queued searches with a knownOffset in one bucket. They count as one running search, and hold one read
// at a time. None joins after the start, so a search never uses a read that began before it.
type sharedSearch struct {
	searches []*retrySearch
}

// queueSharedSearch adds search to the queued sharedSearch of its bucket, or queues a new one.
func (s *Service) queueSharedSearch(search *retrySearch) {
	state, bucket := getState(search.group), *search.knownOffset/searchBucketLength
	if shared := state.sharedSearches[bucket]; shared != nil && len(shared.searches) < maxSharedSearchCount {
		shared.searches = append(shared.searches, search)
		return
	}
	if state.sharedSearches == nil {
		state.sharedSearches = map[int64]*sharedSearch{}
	}
	shared := &sharedSearch{searches: []*retrySearch{search}}
	state.sharedSearches[bucket] = shared
	s.queuedSearches = append(s.queuedSearches, func() {
		if state.sharedSearches[bucket] == shared {
			delete(state.sharedSearches, bucket)
		}
		slices.SortStableFunc(shared.searches, func(a, b *retrySearch) int { return cmp.Compare(*a.knownOffset, *b.knownOffset) })
		s.continueSharedSearch(shared.searches)
	})
}

// continueSharedSearch finishes the sorted searches, and then starts the next queued one. Only a search's own read can
// conclude that its batch is lost.
func (s *Service) continueSharedSearch(searches []*retrySearch) {
	if len(searches) == 0 {
		s.startQueuedSearch()
		return
	}
	first, g := searches[0], searches[0].group
	searchAlone := func() {
		searches[0] = nil // its request's memory is released with the answer
		first.startNext = func() { s.continueSharedSearch(searches[1:]) }
		first.startSearch()
	}
	if first.hasSharedRead || g.IsClosed || !s.Stores.HasOpenStore(g) || s.Now() >= first.deadline {
		searchAlone()
		return
	}
	estimateBytes := func(last *retrySearch) int {
		return s.estimateRawBytes(g, segment.Range{Start: *first.knownOffset, End: *last.knownOffset + 1}) + len(last.retry) + minSearchReadBytes
	}
	nearbyCount := len(searches)
	for nearbyCount > 1 && estimateBytes(searches[nearbyCount-1]) > maxSearchReadBytes {
		nearbyCount /= 2
	}
	switch {
	case nearbyCount < len(searches) && s.canStartSearch(): // they need several reads, which can run concurrently
		s.runningSearchCount++
		s.continueSharedSearch(searches[:len(searches)/2])
		s.continueSharedSearch(searches[len(searches)/2:])
	case nearbyCount == 1:
		searchAlone()
	default:
		s.readSearchedLog(g, *first.knownOffset, math.MaxInt64, estimateBytes(searches[nearbyCount-1]), func(part *GroupRead) {
			if part.Err != nil || g.IsClosed || !s.Stores.HasOpenStore(g) {
				searchAlone()
			} else if intactCount := assignStoredBatches(searches, part); intactCount == 0 {
				searchAlone()
			} else {
				s.compareStoredBatches(searches[:intactCount], func() { s.continueSharedSearch(searches[intactCount:]) })
			}
		})
	}
}

// assignStoredBatches gives part's batches to the sorted searches that it covers, and moves those with an intact one to the front.
func assignStoredBatches(searches []*retrySearch, part *GroupRead) (intactCount int) {
	for _, search := range searches {
		search.hasSharedRead = *search.knownOffset < part.NextOffset
	}
	index := 0
	for _, chunk := range part.Chunks {
		for stored := range batch.Split(chunk) {
			for ; index < len(searches) && *searches[index].knownOffset <= stored.GetBaseOffset(); index++ {
				if search := searches[index]; search.isKnownBatch(stored) {
					if search.found = stored; isIntactBatch(stored) {
						searches[intactCount], searches[index] = search, searches[intactCount]
						intactCount++
					}
				}
			}
		}
	}
	return intactCount
}

// compareStoredBatches answers searches, which have found intact batches, and removes them from their slice.
func (s *Service) compareStoredBatches(searches []*retrySearch, done func()) {
	g, answers := searches[0].group, make([]error, len(searches))
	s.Stores.AcquireStore(g) // as in compareRecords
	s.Loop.Go(func() {
		for index, search := range searches {
			answers[index] = search.compareHashes(0, search.found.GetRecordCount())
		}
	}, func() {
		for index, search := range searches {
			search.done(answers[index])
		}
		clear(searches)
		done()
		s.Stores.ReleaseStore(g)
	})
}
