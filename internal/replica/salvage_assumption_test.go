package replica

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/wire"
)

// salvageBatchBeforeLostWrite salvages a batch at offset 0, a lost write, the leader's entry of term 3, and batches at
// nextOffsets. With hasSecondLeader, the lost write has replaced the first batch.
func salvageBatchBeforeLostWrite(t *testing.T, hasSecondLeader bool, nextOffsets ...int64) *Replica {
	const leaderEntry = -1
	h := &recordingHost{}
	membership := &raft.Membership{NextID: 3, Members: []raft.Member{{ID: 1, Node: 1, IsVoter: true}, {ID: 2, Node: 2, IsVoter: true}}}
	newFollower := func() *Replica {
		r, err := New(h, membership.Members[0], NewFirstCheckpoint(membership))
		require.NoError(t, err)
		return r
	}
	follower, salvaged := newFollower(), newFollower()
	salvaged.AssumeNoLostElection()
	receiveEntry := func(term, index uint64, offset int64) {
		entry := raft.Entry{Term: term, Index: index, Kind: raft.EntryLeader}
		if offset != leaderEntry {
			data := buildBatch(-1, -1, -1, 1)
			data.SetPosition(offset, int32(term))
			entry.Kind, entry.Data = entryBatch, data
		}
		h.records = nil
		follower.consensus.Step(2, &raft.Message{
			Kind: raft.MessageAppend, From: 2, To: 1, Term: term, Index: index - 1, LogTerm: follower.consensus.GetTermAt(index - 1),
			Commit: 1, Entries: []raft.Entry{entry},
		})
		follower.consensus.Flush()
		for _, record := range h.records {
			if term != 2 { // the lost write
				require.NoError(t, salvaged.SalvageRecord(&wire.Reader{Buffer: record.Buffer}, true))
			}
		}
	}
	receiveEntry(1, 1, leaderEntry)
	receiveEntry(1, 2, 0)
	if hasSecondLeader {
		receiveEntry(2, 2, leaderEntry)
	}
	salvaged.NoteLostWrite()
	receiveEntry(3, 3, leaderEntry)
	for index, offset := range nextOffsets {
		receiveEntry(3, uint64(4+index), offset)
	}
	return salvaged
}

func TestSalvageKeepsAnEntryBeforeATermWithoutALeader(t *testing.T) {
	for hasSecondLeader, nextOffset := range map[bool]int64{false: 1, true: 0} {
		salvaged := salvageBatchBeforeLostWrite(t, hasSecondLeader, nextOffset)
		require.Equal(t, !hasSecondLeader, salvaged.CheckAssumedTerms())
		salvaged.FinishSalvage()
		require.Equal(t, []segment.Range{{End: nextOffset + 1}}, salvaged.GetRecentRanges())
	}
}

func TestSalvageKeepsNoReplacedEntryAtTheLogEnd(t *testing.T) {
	var err error
	if salvageBatchBeforeLostWrite(t, true).CheckAssumedTerms() {
		err = errors.New("the replaced batch is kept")
	}
	expectedtest.RequireFailure(t, err, "is kept")
}
