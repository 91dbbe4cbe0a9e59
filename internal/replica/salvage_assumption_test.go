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
// nextOffsets. With hasSecondLeader, the lost write has replaced the first batch. The records are those of release 0.3.0.
func salvageBatchBeforeLostWrite(t *testing.T, hasSecondLeader bool, nextOffsets ...int64) *Replica {
	scenario := lostWriteScenario{batchCount: 1, isOldFormat: true, nextOffsets: nextOffsets}
	if hasSecondLeader {
		scenario.replacedCount = 1
	}
	return scenario.salvageReplica(t)
}

// lostWriteScenario has batchCount batches of term 1, of which the lost term 2 replaces the last replacedCount.
type lostWriteScenario struct {
	batchCount, replacedCount int64
	isOldFormat               bool // no record has a previous term
	nextOffsets               []int64
}

func (s lostWriteScenario) salvageReplica(t *testing.T) *Replica {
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
		if last := h.records[len(h.records)-1]; s.isOldFormat && offset == leaderEntry {
			previousTermCount := 1
			if term == 3 && s.replacedCount > 0 {
				previousTermCount = 2
			}
			last.Buffer = last.Buffer[:len(last.Buffer)-2*previousTermCount]
		}
		for _, record := range h.records {
			if term != 2 { // the lost write
				require.NoError(t, salvaged.SalvageRecord(&wire.Reader{Buffer: record.Buffer}, true))
			}
		}
	}
	receiveEntry(1, 1, leaderEntry)
	for offset := range s.batchCount {
		receiveEntry(1, uint64(2+offset), offset)
	}
	keptCount := s.batchCount - s.replacedCount
	if s.replacedCount > 0 {
		receiveEntry(2, uint64(2+keptCount), leaderEntry)
	}
	for offset := keptCount; offset < s.batchCount-1; offset++ {
		receiveEntry(2, uint64(3+offset), offset)
	}
	salvaged.NoteLostWrite()
	receiveEntry(3, uint64(2+s.batchCount), leaderEntry)
	for index, offset := range s.nextOffsets {
		receiveEntry(3, uint64(3+s.batchCount)+uint64(index), offset)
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
	for replacedCount := range int64(3) {
		salvaged := lostWriteScenario{batchCount: 3, replacedCount: replacedCount}.salvageReplica(t)
		require.True(t, salvaged.CheckAssumedTerms())
		salvaged.FinishSalvage()
		require.Equal(t, []segment.Range{{End: 3 - replacedCount}}, salvaged.GetRecentRanges())
	}
}

func TestSalvageOfAnOldWALKeepsNoReplacedEntryAtTheLogEnd(t *testing.T) {
	var err error
	if salvageBatchBeforeLostWrite(t, true).CheckAssumedTerms() {
		err = errors.New("the replaced batch is kept")
	}
	expectedtest.RequireFailure(t, err, "is kept")
}
