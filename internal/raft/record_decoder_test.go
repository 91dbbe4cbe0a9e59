package raft

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/wire"
)

// decodeWithoutDictionaries drops the records with a dictionary, and the last lostSampleCount before them. It returns the
// number of entries that it decodes after those.
func decodeWithoutDictionaries(t *testing.T, lostSampleCount int) (decodedCount int) {
	c := newTestCluster(t, 1)
	c.nodes[1].proposeSimilar(20)
	records := c.nodes[1].records
	var textIndexes []int // seven samples, and two copies of the dictionary
	for index, record := range records {
		if bytes.Contains(record, []byte(commonText)) {
			textIndexes = append(textIndexes, index)
		}
	}
	require.Len(t, textIndexes, 7+dictionaryCopyCount)
	var decoder RecordDecoder
	for index, record := range records {
		if !slices.Contains(textIndexes[7-lostSampleCount:], index) {
			decoded, err := decoder.DecodeRecord(&wire.Reader{Buffer: record})
			require.NoError(t, err)
			for _, entry := range decoded.Entries {
				if index > textIndexes[len(textIndexes)-1] && bytes.HasSuffix(entry.Data, []byte(commonText)) {
					decodedCount++
				}
			}
		}
	}
	return decodedCount
}

func TestLostDictionaryIsRebuiltFromItsSamples(t *testing.T) {
	for _, lostSampleCount := range []int{0, 6} {
		require.Equal(t, 11, decodeWithoutDictionaries(t, lostSampleCount))
	}
}

func TestEntriesSurviveTheLossOfADictionaryWithAllItsSamples(t *testing.T) {
	var err error
	if decodeWithoutDictionaries(t, 7) < 11 {
		err = errors.New("intact entries are undecodable")
	}
	expectedtest.RequireFailure(t, err, "are undecodable")
}
