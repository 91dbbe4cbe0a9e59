package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
)

// A recovery reuses the offsets from recoveryOffset on.
const recoveryOffset = 2

var (
	abandonedStart = Term{TermStart: raft.TermStart{Term: 1, Index: 1}}
	recoveredStart = Term{TermStart: raft.TermStart{Term: raft.GetFirstTerm(1), Index: 4, Offset: recoveryOffset}}
)

// newHistoryWithoutBase describes a salvage whose first intact entry is the seventh, in the term of recoveredStart.
func newHistoryWithoutBase() History {
	return History{
		Terms: []Term{{TermStart: raft.TermStart{Term: recoveredStart.Term, Index: 7, Offset: 4}}}, LastIndex: 22, EndOffset: 14,
		HasSkipped: true, LastIndexes: map[uint64]uint64{recoveredStart.Term: 22},
	}
}

func TestSourceWithoutABaseSharesNoReusedOffset(t *testing.T) {
	source := newHistoryWithoutBase()
	abandoned := History{Terms: []Term{abandonedStart}, LastIndex: 9, EndOffset: 8}
	require.LessOrEqual(t, source.FindSharedEnd(&abandoned, abandoned.EndOffset), int64(recoveryOffset))
}

func TestSalvageDropsTheEntriesOfAnEarlierGeneration(t *testing.T) {
	term := recoveredStart.Term
	history := salvageWithoutEntries(t, 5, 5, 1, 1, 1, 1, term, term, term)
	require.EqualValues(t, 7, history.LastIndex)
	require.Equal(t, term, history.Terms[0].Term)
	require.Equal(t, []segment.Range{{End: 3}}, history.SkippedRanges)
}

func TestCopyWithoutABaseSharesNoOffsetOfARecoveryThatTheSourceMissed(t *testing.T) {
	source := History{Terms: []Term{abandonedStart, {TermStart: raft.TermStart{Term: raft.GetFirstTerm(2), Index: 10, Offset: 8}}}, LastIndex: 10, EndOffset: 8}
	other := newHistoryWithoutBase()
	require.LessOrEqual(t, source.FindSharedEnd(&other, other.EndOffset), int64(recoveryOffset))
}

func TestEarlierGenerationSharesNoUncommittedRecord(t *testing.T) {
	source := History{Terms: []Term{abandonedStart, recoveredStart}, LastIndex: 22, EndOffset: 14}
	require.EqualValues(t, 1, source.FindSharedEnd(&History{Terms: []Term{abandonedStart}, LastIndex: 3, EndOffset: 2}, 1))
}
