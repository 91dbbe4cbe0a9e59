package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSalvageSharesUncommittedRecordsAtSkippedIndexesOnlyWithProof(t *testing.T) {
	lostElection := salvageWithoutEntries(t, 3, 5, 1, 1, 2, 2, 2, 2, 3, 3)
	withoutEarlyStarts := salvageWithoutEntries(t, 0, 0, 1, 1, 2, 2, 2, 2, 3, 3)
	withoutEarlyStarts.Terms = withoutEarlyStarts.Terms[2:]
	oldLeader := salvageWithoutEntries(t, 0, 0, 1, 1, 1, 1)
	for name, test := range map[string]struct {
		salvaged, other History
		expectedEnd     int64
	}{
		"deposed leader":            {lostElection, oldLeader, 0},
		"end before the skip":       {lostElection, salvageWithoutEntries(t, 0, 0, 1, 1), 1},
		"same lost start":           {lostElection, salvageWithoutEntries(t, 3, 3, 1, 1, 2, 2, 2), 3},
		"later common term":         {lostElection, withoutEarlyStarts, 5},
		"consecutive terms":         {salvageWithoutEntries(t, 3, 4, 1, 1, 1, 1, 2, 2), oldLeader, 3},
		"wholly skipped term":       {salvageWithoutEntries(t, 3, 4, 1, 1, 2, 2, 3, 3), oldLeader, 0},
		"no election near the skip": {salvageWithoutEntries(t, 3, 4, 1, 1, 1, 1, 1), oldLeader, 3},
	} {
		require.Equal(t, test.expectedEnd, test.salvaged.FindSharedEnd(&test.other, 0), name)
	}
}

func TestDonorThatLostATermStartIsNoFork(t *testing.T) {
	terms := []uint64{1, 1, 1, 2, 2, 2, 4, 4, 4}
	source := salvageWithoutEntries(t, 0, 0, terms...)
	for firstLostIndex := uint64(2); firstLostIndex < 9; firstLostIndex++ {
		for lastLostIndex := firstLostIndex; lastLostIndex < 9; lastLostIndex++ {
			donor := salvageWithoutEntries(t, firstLostIndex, lastLostIndex, terms...)
			description := []any{"lost indexes %d to %d", firstLostIndex, lastLostIndex}
			require.Equal(t, donor.EndOffset, source.FindSharedEnd(&donor, donor.EndOffset), description...)
			require.False(t, source.MayHaveOtherEntries(&donor, donor.LastIndex), description...)
		}
	}
	forked := salvageWithoutEntries(t, 4, 5, 1, 1, 1, 3, 3, 3)
	require.EqualValues(t, 2, source.FindSharedEnd(&forked, forked.EndOffset))
	require.True(t, source.MayHaveOtherEntries(&forked, forked.LastIndex))
}
