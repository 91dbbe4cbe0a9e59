package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/raft"
	"pacelog/internal/wire"
)

// replayReceivedEntries returns a follower that has committed only index 1, and the salvage of its WAL.
// The producer ID of a batch is its index.
func replayReceivedEntries(t *testing.T, entries ...receivedEntry) (follower, salvaged *Replica) {
	return replayProducerEntries(t, "", entries)
}

// replayProducerEntries is replayReceivedEntries. Unless producerName is empty, a batch's index is its named sequence.
func replayProducerEntries(t *testing.T, producerName string, entries []receivedEntry) (follower, salvaged *Replica) {
	h := &recordingHost{}
	membership := &raft.Membership{NextID: 3, Members: []raft.Member{{ID: 1, Node: 1, IsVoter: true}, {ID: 2, Node: 2, IsVoter: true}}}
	follower, err := New(h, membership.Members[0], NewFirstCheckpoint(membership))
	require.NoError(t, err)
	salvage := newSalvage(t, follower)
	for _, received := range entries {
		entry := raft.Entry{Term: received.term, Index: received.index, Kind: raft.EntryLeader, Time: int64(received.term)}
		if received.offset != nil {
			data := buildBatch(int64(received.index), 0, 0, 1)
			data.SetPosition(*received.offset, int32(received.term))
			entry.Kind, entry.Data = entryBatch, data
			if producerName != "" {
				entry.Kind, entry.Data = encodeBatchEntry(data, &NamedProducer{Name: producerName, Sequence: int64(received.index)})
			}
		}
		h.records = nil
		follower.Step(2, &raft.Message{
			Kind: raft.MessageAppend, From: 2, To: 1, Term: entry.Term, Index: entry.Index - 1,
			LogTerm: follower.GetTermAt(entry.Index - 1), Commit: 1, Entries: []raft.Entry{entry},
		})
		follower.Flush()
		if received.isLost {
			salvage.NoteLostWrite()
			continue
		}
		for _, record := range h.records {
			require.NoError(t, salvage.AddRecord(&wire.Reader{Buffer: record.Buffer}))
		}
	}
	return follower, finishSalvage(salvage)
}

func TestSalvageRevertsReplacedEntriesBeforeAGap(t *testing.T) {
	_, salvaged := replayReceivedEntries(t, []receivedEntry{
		{1, 1, nil, false}, {1, 2, new(int64(0)), false}, {1, 3, new(int64(1)), false}, {1, 4, new(int64(2)), true},
		{1, 5, new(int64(3)), false}, {2, 3, nil, false},
	}...)
	salvaged.consensus.CommitAll()
	require.EqualValues(t, 1, salvaged.state.NextOffset)
	require.Len(t, salvaged.producers.list, 1, "the retry of a replaced batch must be no duplicate")
}

func TestRecoveryFromALostElectionContinuesTheHistory(t *testing.T) {
	buildHistory := func(entries ...receivedEntry) *History {
		follower, _ := replayReceivedEntries(t, entries...)
		follower.consensus.CommitAll()
		return new(follower.GetRecentHistory())
	}
	entries := []receivedEntry{
		{1, 1, nil, false}, {1, 2, new(int64(0)), false}, {2, 3, nil, true}, {3, 4, nil, true}, {3, 5, new(int64(1)), false},
	}
	for _, isSecondElectionLost := range []bool{true, false} {
		entries[3].isLost = isSecondElectionLost
		_, salvaged := replayReceivedEntries(t, entries...)
		recovered, err := salvaged.PlanRecovery(&testHost{}, raft.Member{Node: 1}, 0)
		require.NoError(t, err)
		recovered.consensus.AppendEntries(raft.Entry{Term: recovered.GetTerm() + 1, Index: recovered.GetLastIndex() + 1, Kind: raft.EntryLeader})
		recovered.consensus.CommitAll()
		require.True(t, recovered.ContinuesHistory(buildHistory(entries...)))
		require.False(t, recovered.ContinuesHistory(buildHistory(append(entries[:5:5], receivedEntry{3, 6, new(int64(2)), false})...)))
		require.False(t, recovered.ContinuesHistory(buildHistory(append(entries[:3:3], receivedEntry{2, 4, new(int64(1)), false})...)))
	}
}

func TestSharedStateHasNoSequenceOfAReplacedAppend(t *testing.T) {
	common := []receivedEntry{{1, 1, nil, false}, {1, 2, new(int64(0)), false}}
	elections := common[:2:2]
	for index := uint64(3); index <= 6+windowLength; index++ {
		elections = append(elections, receivedEntry{index, index, nil, index < 6+windowLength})
	}
	_, source := replayReceivedEntries(t, elections...)
	for _, isDonorDamaged := range []bool{false, true} {
		entries := common[:2:2]
		for index := uint64(3); index < 6+windowLength; index++ {
			entries = append(entries, receivedEntry{1, index, new(int64(index - 2)), isDonorDamaged && index == 4})
		}
		_, donor := replayProducerEntries(t, "truck", entries)
		request := source.NewStateRequest()
		request.FirstUnappliedOffset = 0
		encoded, err := donor.EncodeSharedState(request, nil)
		require.NoError(t, err)
		shared, err := source.DecodeSharedState(encoded)
		require.NoError(t, err)
		require.Len(t, shared.replica.producers.list, 1)
		require.EqualValues(t, 2, shared.replica.producers.list[0].window[0].sequence, "isDonorDamaged %t", isDonorDamaged)
	}
}
