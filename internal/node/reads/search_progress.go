package reads

import (
	"slices"

	"pacelog/internal/ids"
)

const (
	// maxSavedSearches bounds the searches whose progress a node keeps, at about 100 bytes each.
	maxSavedSearches = 1024
	noMatch          = -1
)

// searchKey determines the stored batch that a search finds. The retry's records are no part of it, because each
// request is compared anew.
type searchKey struct {
	group         ids.Group
	term          uint64
	endOffset     int64
	producerID    int64
	producerEpoch int16
	sequence      int32
}

// searchProgress outlives its request, so that a repeated request continues the search.
type searchProgress struct {
	startOffset, endOffset int64 // of the current range, which is read forwards
	nextOffset             int64
	matchOffset            int64 // the highest offset of the range's last match, or noMatch
	readBytes              int
}

type savedSearch struct {
	key      searchKey
	progress searchProgress
}

// getProgress returns the saved progress of key, or an empty range at the search's start.
func (s *Service) getProgress(key searchKey) searchProgress {
	index := s.findSavedSearch(key)
	if index < 0 {
		offset := key.endOffset
		return searchProgress{startOffset: offset, endOffset: offset, nextOffset: offset, matchOffset: noMatch}
	}
	return s.savedSearches[index].progress
}

func (s *Service) findSavedSearch(key searchKey) int {
	return slices.IndexFunc(s.savedSearches, func(saved savedSearch) bool { return saved.key == key })
}

// saveProgress evicts the least recently used entry. A search that has read nothing evicts none. Of
// concurrent searches with one key, the one that has read most is kept.
func (s *Service) saveProgress(key searchKey, progress searchProgress) {
	if progress.readBytes == 0 || progress.readBytes < s.getProgress(key).readBytes {
		return
	}
	if index := s.findSavedSearch(key); index >= 0 {
		s.savedSearches = slices.Delete(s.savedSearches, index, index+1)
	} else if len(s.savedSearches) == maxSavedSearches {
		s.savedSearches = slices.Delete(s.savedSearches, 0, 1)
	}
	s.savedSearches = append(s.savedSearches, savedSearch{key: key, progress: progress})
}
