package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/wire"
)

func TestSalvageKeepsAnEntryBeforeATermWithoutALeader(t *testing.T) {
	for _, hasSecondLeader := range []bool{false, true} {
		h := &recordingHost{}
		membership := &raft.Membership{NextID: 3, Members: []raft.Member{{ID: 1, Node: 1, IsVoter: true}, {ID: 2, Node: 2, IsVoter: true}}}
		newFollower := func() *Replica {
			r, err := New(h, membership.Members[0], NewFirstCheckpoint(membership))
			require.NoError(t, err)
			return r
		}
		follower, salvaged := newFollower(), newFollower()
		salvaged.AssumeNoLostElection()
		const leaderEntry = -1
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
		nextOffset := int64(1)
		if hasSecondLeader {
			receiveEntry(2, 2, leaderEntry)
			nextOffset = 0
		}
		salvaged.NoteLostWrite()
		receiveEntry(3, 3, leaderEntry)
		receiveEntry(3, 4, nextOffset)

		require.Equal(t, !hasSecondLeader, salvaged.CheckAssumedTerms())
		salvaged.FinishSalvage()
		require.Equal(t, []segment.Range{{End: nextOffset + 1}}, salvaged.GetRecentRanges())
	}
}
