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

// The salvage has missed the removal of the abandoned replica, and continues its entries with those of the rebuilt one.
func TestCopyThatJoinsTwoGenerationsSharesNoReusedOffset(t *testing.T) {
	election := Term{TermStart: raft.TermStart{Term: recoveredStart.Term + 1, Index: 16, Offset: 8}}
	for name, laterStarts := range map[string][]Term{"one leader": nil, "later election": {election}} {
		source := History{Terms: append([]Term{abandonedStart, recoveredStart}, laterStarts...), LastIndex: 22, EndOffset: 14}
		joined := History{
			Terms: append([]Term{abandonedStart}, laterStarts...), LastIndex: 21, EndOffset: 13,
			Skipped: []raft.SkippedEntries{{FirstIndex: 10, LastIndex: 15, NextTerm: source.Terms[len(source.Terms)-1].Term}},
		}
		t.Run(name, func(t *testing.T) {
			require.EqualValues(t, recoveryOffset, source.FindSharedEnd(&joined, joined.EndOffset))
			joined.Skipped[0].FirstIndex = 44
			require.EqualValues(t, recoveryOffset, source.FindSharedEnd(&joined, joined.EndOffset), "the abandoned log is longer")
			joined.Terms[0] = Term{TermStart: raft.TermStart{Term: 2, Index: 30, Offset: 28}}
			require.EqualValues(t, recoveryOffset, source.FindSharedEnd(&joined, joined.EndOffset), "its first term is trimmed")
		})
	}
}

func TestSourceWithoutABaseSharesNoReusedOffset(t *testing.T) {
	source := History{LastIndex: 22, EndOffset: 14, Skipped: []raft.SkippedEntries{{FirstIndex: 1, LastIndex: 6, NextTerm: recoveredStart.Term}}}
	abandoned := History{Terms: []Term{abandonedStart}, LastIndex: 9, EndOffset: 8}
	require.LessOrEqual(t, source.FindSharedEnd(&abandoned, abandoned.EndOffset), int64(recoveryOffset))
}

func TestSalvageDropsTheEntriesOfAnEarlierGeneration(t *testing.T) {
	term := recoveredStart.Term
	history := salvageWithoutEntries(t, 5, 5, 1, 1, 1, 1, term, term, term)
	require.EqualValues(t, 7, history.LastIndex)
	require.Zero(t, history.findProvenTerm(4))
	require.Equal(t, []segment.Range{{End: 3}}, history.DiscardedRanges)
}

func TestCopyWithoutABaseSharesNoOffsetOfARecoveryThatTheSourceMissed(t *testing.T) {
	source := History{Terms: []Term{abandonedStart, {TermStart: raft.TermStart{Term: raft.GetFirstTerm(2), Index: 10, Offset: 8}}}, LastIndex: 10, EndOffset: 8}
	other := History{LastIndex: 22, EndOffset: 14, Skipped: []raft.SkippedEntries{{FirstIndex: 1, LastIndex: 6, NextTerm: recoveredStart.Term}}}
	require.LessOrEqual(t, source.FindSharedEnd(&other, other.EndOffset), int64(recoveryOffset))
}

func TestEarlierGenerationSharesNoUncommittedRecord(t *testing.T) {
	source := History{Terms: []Term{abandonedStart, recoveredStart}, LastIndex: 22, EndOffset: 14}
	require.EqualValues(t, 1, source.FindSharedEnd(&History{Terms: []Term{abandonedStart}, LastIndex: 3, EndOffset: 2}, 1))
}
