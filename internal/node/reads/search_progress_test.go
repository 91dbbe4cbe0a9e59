package reads

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSavedSearchesAreBounded(t *testing.T) {
	var s Service
	for producerID := range int64(maxSavedSearches + 1) {
		s.saveProgress(searchKey{producerID: producerID}, searchProgress{readBytes: 1})
	}
	s.saveProgress(searchKey{producerID: -1}, searchProgress{})
	require.Len(t, s.savedSearches, maxSavedSearches)
	require.Zero(t, s.getProgress(searchKey{producerID: 0}).readBytes)
	require.Equal(t, 1, s.getProgress(searchKey{producerID: 1}).readBytes)
}

func TestConcurrentSearchesSaveTheFurthestProgress(t *testing.T) {
	var s Service
	for _, readBytes := range []int{1, 3, 2} {
		s.saveProgress(searchKey{}, searchProgress{readBytes: readBytes})
	}
	require.Len(t, s.savedSearches, 1)
	require.Equal(t, 3, s.getProgress(searchKey{}).readBytes)
}
