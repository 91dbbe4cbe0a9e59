package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/wire"
)

// lostWriteScenario has batchCount batches of term 1, of which the lost term 2 replaces the last replacedCount.
type lostWriteScenario struct {
	batchCount, replacedCount int64
	isOldFormat               bool // no record has a previous term
	endsAtGap                 bool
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
	follower := newFollower()
	salvaged := newSalvage(t, follower)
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
				require.NoError(t, salvaged.AddRecord(&wire.Reader{Buffer: record.Buffer}))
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
	if s.endsAtGap {
		salvaged.Logs[0].TruncateAtGap(0)
	}
	r := finishSalvage(salvaged)
	r.consensus.CommitAll()
	return r
}

func TestSalvageOfAnOldWALTakesALaterOffsetForADisproof(t *testing.T) {
	for nextOffset, expectedUnproven := range map[int64][]segment.Range{1: {{End: 1}}, 0: nil} {
		salvaged := lostWriteScenario{batchCount: 1, replacedCount: 1 - nextOffset, isOldFormat: true, nextOffsets: []int64{nextOffset}}.salvageReplica(t)
		require.Equal(t, expectedUnproven, salvaged.GetWholeHistory().UnprovenBatches)
		require.Equal(t, []segment.Range{{Start: nextOffset, End: nextOffset + 1}}, salvaged.GetRecentRanges())
		salvaged.KeepUnproven(expectedUnproven)
		require.Equal(t, []segment.Range{{End: nextOffset + 1}}, salvaged.GetRecentRanges())
	}
}

func TestSalvageKeepsNoReplacedEntryAtTheLogEnd(t *testing.T) {
	for replacedCount := range int64(3) {
		salvaged := lostWriteScenario{batchCount: 3, replacedCount: replacedCount}.salvageReplica(t)
		require.Equal(t, []segment.Range{{End: 3 - replacedCount}}, salvaged.GetRecentRanges())
		require.Empty(t, salvaged.GetWholeHistory().UnprovenBatches)
	}
}

func TestSalvageOfAnOldWALKeepsNoReplacedEntryAtTheLogEnd(t *testing.T) {
	for _, endsAtGap := range []bool{false, true} {
		salvaged := lostWriteScenario{batchCount: 1, replacedCount: 1, isOldFormat: true, endsAtGap: endsAtGap}.salvageReplica(t)
		require.Empty(t, salvaged.GetRecentRanges())
		require.Equal(t, []segment.Range{{End: 1}}, salvaged.GetWholeHistory().UnprovenBatches)
	}
}

func TestKeptUnprovenBatchHasItsNamedProducer(t *testing.T) {
	const lastIndex = 20 // a record lists only the 16 previous terms
	entries := []receivedEntry{{1, 1, nil, false}, {1, 2, new(int64(0)), false}}
	for index := uint64(3); index < lastIndex; index++ {
		entries = append(entries, receivedEntry{index, index, nil, true})
	}
	_, salvaged := replayProducerEntries(t, "truck", append(entries, receivedEntry{lastIndex - 1, lastIndex, new(int64(1)), false}))
	listSequences := func() (sequences []int64) {
		p := salvaged.producers.list[0]
		for _, stored := range p.window[:p.windowCount] {
			sequences = append(sequences, stored.sequence)
		}
		return sequences
	}
	require.Equal(t, []int64{lastIndex}, listSequences())
	salvaged.KeepUnproven(salvaged.GetWholeHistory().UnprovenBatches)
	require.Equal(t, []int64{lastIndex, 2}, listSequences())
}
