package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/raft"
	"pacelog/internal/wire"
)

// salvageWithoutEntries salvages the log whose entry at index i+1 has terms[i], without the indexes from
// firstLostIndex through lastLostIndex. The first entry of a term is its leader's, and the others have one record each.
func salvageWithoutEntries(t *testing.T, firstLostIndex, lastLostIndex uint64, terms ...uint64) History {
	h := &recordingHost{}
	membership := &raft.Membership{NextID: 3, Members: []raft.Member{{ID: 1, Node: 1, IsVoter: true}, {ID: 2, Node: 2, IsVoter: true}}}
	follower, err := New(h, membership.Members[0], NewFirstCheckpoint(membership))
	require.NoError(t, err)
	salvaged := newSalvage(t, follower)
	var offset int64
	for previousIndex, term := range terms {
		entry := raft.Entry{Term: term, Index: uint64(previousIndex + 1), Kind: raft.EntryLeader}
		previousTerm := follower.consensus.GetTermAt(entry.Index - 1)
		if previousTerm == term {
			data := buildBatch(-1, -1, -1, 1)
			data.SetPosition(offset, int32(term))
			entry.Kind, entry.Data = entryBatch, data
			offset++
		}
		h.records = nil
		follower.consensus.Step(2, &raft.Message{
			Kind: raft.MessageAppend, From: 2, To: 1, Term: term, Index: entry.Index - 1, LogTerm: previousTerm,
			Commit: entry.Index, Entries: []raft.Entry{entry},
		})
		follower.consensus.Flush()
		if firstLostIndex <= entry.Index && entry.Index <= lastLostIndex {
			salvaged.NoteLostWrite()
			continue
		}
		for _, record := range h.records {
			require.NoError(t, salvaged.AddRecord(&wire.Reader{Buffer: record.Buffer}))
		}
	}
	return finishSalvage(salvaged).GetWholeHistory()
}

func TestSalvageThatLostATermStartSharesTheRecordsAfterIt(t *testing.T) {
	terms := []uint64{1, 1, 1, 2, 2, 2, 4, 4, 4}
	for firstLostIndex := uint64(2); firstLostIndex < 9; firstLostIndex++ {
		for lastLostIndex := firstLostIndex; lastLostIndex < 9; lastLostIndex++ {
			salvaged := salvageWithoutEntries(t, firstLostIndex, lastLostIndex, terms...)
			for entryCount := 1; entryCount <= len(terms); entryCount++ {
				other := salvageWithoutEntries(t, 0, 0, terms[:entryCount]...)
				description := []any{"lost indexes %d to %d, %d other entries", firstLostIndex, lastLostIndex, entryCount}
				require.Equal(t, other.EndOffset, salvaged.FindSharedEnd(&other, other.EndOffset), description...)
				require.False(t, salvaged.MayHaveOtherEntries(&other, other.LastIndex), description...)
			}
		}
	}
}

func TestSalvageThatLostATermStartSharesNoUnprovenRecords(t *testing.T) {
	salvaged := salvageWithoutEntries(t, 3, 7, 1, 1, 2, 2, 4, 4, 4, 4)
	for name, test := range map[string]struct {
		terms                     []uint64
		commitOffset, expectedEnd int64
	}{
		"uncommitted start of another leader":    {[]uint64{1, 1, 3, 3}, 1, 1},
		"uncommitted end of a lost term":         {[]uint64{1, 1, 2, 2, 2, 2}, 2, 2},
		"uncommitted start of the salvaged term": {[]uint64{1, 1, 2, 2, 4, 4}, 1, 3},
		"later term":                             {[]uint64{1, 1, 2, 2, 5, 5}, 3, 2},
		"recovery":                               {[]uint64{1, 1, raft.GetFirstTerm(1), raft.GetFirstTerm(1)}, 2, 1},
	} {
		other := salvageWithoutEntries(t, 0, 0, test.terms...)
		require.Equal(t, test.expectedEnd, salvaged.FindSharedEnd(&other, test.commitOffset), name)
	}
}
