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
	require.Zero(t, s.takeProgress(searchKey{producerID: 0}).readBytes)
	require.Equal(t, 1, s.takeProgress(searchKey{producerID: 1}).readBytes)
}
