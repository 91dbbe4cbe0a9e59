package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/wire"
)

// receivedEntry is a leader's entry unless it has an offset.
type receivedEntry struct {
	term, index uint64
	offset      *int64
	isLost      bool // its WAL write is damaged
}

// salvageEntries returns the offsets that a recovery takes from the WAL of a follower which has committed only index 1.
func salvageEntries(t *testing.T, canSkip bool, entries ...receivedEntry) []segment.Range {
	h := &recordingHost{}
	membership := &raft.Membership{NextID: 3, Members: []raft.Member{{ID: 1, Node: 1, IsVoter: true}, {ID: 2, Node: 2, IsVoter: true}}}
	newFollower := func() *Replica {
		r, err := New(h, membership.Members[0], NewFirstCheckpoint(membership))
		require.NoError(t, err)
		return r
	}
	follower := newFollower()
	salvaged := newSalvage(t, follower)
	for _, received := range entries {
		entry := raft.Entry{Term: received.term, Index: received.index, Kind: raft.EntryLeader}
		if received.offset != nil {
			data := buildBatch(-1, -1, -1, 1)
			data.SetPosition(*received.offset, int32(received.term))
			entry.Kind, entry.Data = entryBatch, data
		}
		h.records = nil
		follower.consensus.Step(2, &raft.Message{
			Kind: raft.MessageAppend, From: 2, To: 1, Term: entry.Term, Index: entry.Index - 1,
			LogTerm: follower.consensus.GetTermAt(entry.Index - 1), Commit: 1, Entries: []raft.Entry{entry},
		})
		follower.consensus.Flush()
		if received.isLost {
			salvaged.NoteLostWrite()
			continue
		}
		for _, record := range h.records {
			require.NoError(t, salvaged.AddRecord(&wire.Reader{Buffer: record.Buffer}))
		}
	}
	if !canSkip {
		salvaged.Logs[0].TruncateAtGap(0)
	}
	r := finishSalvage(salvaged)
	r.consensus.CommitAll()
	return r.GetRecentRanges()
}

func TestSalvageKeepsNoEntryThatALostLeaderReplaced(t *testing.T) {
	firstTerm := []receivedEntry{{1, 1, nil, false}, {1, 2, new(int64(0)), false}, {1, 3, new(int64(1)), false}, {1, 4, new(int64(2)), false}}
	for name, later := range map[string][]receivedEntry{
		"one leader":      {{2, 3, nil, true}, {3, 4, nil, false}},
		"two leaders":     {{2, 3, nil, true}, {3, 4, nil, true}, {4, 5, nil, false}},
		"beyond the tail": {{2, 3, nil, true}, {3, 4, nil, true}, {4, 5, nil, true}, {5, 6, nil, false}},
	} {
		for _, canSkip := range []bool{true, false} {
			kept := salvageEntries(t, canSkip, append(firstTerm, later...)...)
			require.Equal(t, []segment.Range{{End: 1}}, kept, "%s, canSkip %t", name, canSkip)
		}
	}
}

func TestSalvageOfACatalogPassesAReplacedEntryWithoutOffsets(t *testing.T) {
	kept := salvageEntries(t, false, receivedEntry{1, 1, nil, false}, receivedEntry{1, 2, new(int64(0)), false}, receivedEntry{2, 3, nil, false},
		receivedEntry{3, 3, nil, true}, receivedEntry{4, 4, nil, false}, receivedEntry{4, 5, new(int64(1)), false})
	require.Equal(t, []segment.Range{{End: 2}}, kept)
}
