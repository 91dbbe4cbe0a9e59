package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/aborted"
	"pacelog/internal/raft"
	"pacelog/internal/version"
)

var firstTransaction, secondTransaction = Transaction{ID: "id", ProducerID: 7, Serial: 1}, Transaction{ID: "id", ProducerID: 7, Serial: 2}

// recoverWithoutEntries returns the leader that a recovery makes of this log without the entries at lostIndexes:
//
//	index   0      1      2      3       4       5      6      7       8
//	entry   plain  plain  begin  record  marker  plain  begin  record  plain
//	offset  0      1             2       3       4             5       6
func recoverWithoutEntries(t *testing.T, isFirstCommitted bool, lostIndexes ...int) *testHost {
	source, salvaged := newLeader(t), newLeader(t)
	for _, h := range []*testHost{source, salvaged} {
		h.ProposeClusterVersion(version.Cluster6)
		h.commit()
	}
	appendPlain := func() { source.start(Proposal{Batch: buildBatch(-1, -1, -1, 1)}) }
	appendPlain()
	appendPlain()
	for sequence, transaction := range []Transaction{firstTransaction, secondTransaction} {
		require.NoError(t, source.ProposeBegin(transaction, testPageLength))
		source.start(Proposal{Batch: buildTransactionalBatch(7, int32(sequence))})
		if transaction == firstTransaction {
			source.ProposeMarker(&MarkerProposal{Transaction: transaction, IsCommit: isFirstCommitted, PageLength: testPageLength})
		}
		appendPlain()
	}
	entries := source.consensus.GetUncommittedEntries()
	require.Len(t, entries, 9)
	for index := range entries {
		if !slices.Contains(lostIndexes, index) {
			salvaged.Apply(&entries[index])
			continue
		}
		salvaged.noteSkip()
		salvaged.skipToOffset(getBatchRange(&entries[index]).End)
	}
	salvaged.RefreshGaps(nil)
	salvaged.adoptScannedTransactions([]SharedState{salvaged.NewLostState(10, salvaged.NewStateRequest())})
	salvaged.state.prepareRecovery(salvaged.GetGaps())
	install, err := salvaged.DecodeState(salvaged.EncodeState())
	require.NoError(t, err)
	install()
	salvaged.NewLeaderEntry(raft.Cause{})
	return salvaged
}

func TestIntactBeginSeparatesTheNextTransactionFromOneWithALostMarker(t *testing.T) {
	for name, test := range map[string]struct {
		isFirstCommitted bool
		lostIndexes      []int
		expectedAborted  []aborted.Entry
	}{
		"abort":                      {false, []int{4}, []aborted.Entry{{FirstOffset: 2, LastOffset: 4, ProducerID: 7}}},
		"commit":                     {true, []int{4}, nil},
		"commit after an older loss": {true, []int{1, 4}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			h := recoverWithoutEntries(t, test.isFirstCommitted, test.lostIndexes...)
			require.Equal(t, firstTransaction, h.FindProposedTransaction(7).Transaction)
			require.True(t, h.ProposeSuccessor(h.FindProposedTransaction(7), test.isFirstCommitted, Transaction{ProducerID: 7}))
			h.commit()
			require.Equal(t, []OpenTransaction{{Transaction: secondTransaction, firstOffset: 5}}, h.GetState().ListOpenTransactions())
			require.False(t, h.MayHaveOngoingRecords(h.FindProposedTransaction(7)))
			h.commitMarker(secondTransaction, true)
			require.Equal(t, test.expectedAborted, h.GetState().Aborted.Entries)
		})
	}
}

func TestSplitWithoutTheNextBeginCommitsOnlyWhatPrecedesTheLostMarker(t *testing.T) {
	for name, test := range map[string]struct {
		lostIndexes       []int
		expectedStableEnd int64
	}{
		"an older loss":           {[]int{1, 4, 6}, 4},
		"the transaction is lost": {[]int{3, 4, 6}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			h := recoverWithoutEntries(t, true, test.lostIndexes...)
			open := h.FindProposedTransaction(7)
			require.Equal(t, firstTransaction, open.Transaction)
			require.True(t, h.MayHaveOngoingRecords(open))
			require.False(t, h.ProposeSuccessor(open, true, secondTransaction))
			require.True(t, h.ProposeSplit(secondTransaction))
			h.commit()
			require.Equal(t, test.expectedStableEnd, h.GetState().GetStableEnd())
		})
	}
}
