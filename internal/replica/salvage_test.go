package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/raft"
	"pacelog/internal/storage/segment"
	"pacelog/internal/wire"
)

// recordingHost keeps the WAL records of a follower.
type recordingHost struct {
	testHost
	records []*wire.Writer
}

func (h *recordingHost) BeginRecord() *wire.Writer {
	h.records = append(h.records, &wire.Writer{})
	return h.records[len(h.records)-1]
}

// newSalvage returns a salvage that has read the base of follower.
func newSalvage(t *testing.T, follower *Replica) *Salvage {
	s := &Salvage{
		CreateReplica:     func(build func(Host) (*Replica, error)) (*Replica, error) { return build(follower.host) },
		MaxInheritedBytes: 1 << 20,
	}
	addBase(t, s, follower)
	return s
}

func addBase(t *testing.T, s *Salvage, follower *Replica) {
	var base wire.Writer
	follower.encodeBaseWithoutBatches(&base)
	require.NoError(t, s.AddBase(1, &wire.Reader{Buffer: base.Buffer}))
}

// finishSalvage returns the replica of the last log.
func finishSalvage(s *Salvage) *Replica {
	log := s.Logs[len(s.Logs)-1]
	log.Finish(0, 0)
	return log.Replica
}

func TestSalvageDropsEntriesThatALostWriteReplaced(t *testing.T) {
	h := &recordingHost{}
	membership := &raft.Membership{NextID: 3, Members: []raft.Member{{ID: 1, Node: 1, IsVoter: true}, {ID: 2, Node: 2, IsVoter: true}}}
	newFollower := func() *Replica {
		r, err := New(h, membership.Members[0], NewFirstCheckpoint(membership))
		require.NoError(t, err)
		return r
	}
	follower := newFollower()
	const leaderEntry = -1
	receiveEntry := func(term, index uint64, offset int64) {
		entry := raft.Entry{Term: term, Index: index, Kind: raft.EntryLeader}
		if offset != leaderEntry {
			data := buildBatch(-1, -1, -1, 1)
			data.SetPosition(offset, int32(term))
			entry.Kind, entry.Data = entryBatch, data
		}
		follower.consensus.Step(2, &raft.Message{
			Kind: raft.MessageAppend, From: 2, To: 1, Term: term, Index: index - 1, LogTerm: follower.consensus.GetTermAt(index - 1),
			Commit: min(index, 2), Entries: []raft.Entry{entry},
		})
		follower.consensus.Flush()
		require.Equal(t, index, follower.consensus.GetLastIndex())
	}
	receiveEntry(1, 1, leaderEntry)
	for offset := range int64(3) {
		receiveEntry(1, uint64(offset)+2, offset)
	}
	intactCount := len(h.records)
	receiveEntry(2, 3, leaderEntry)
	receiveEntry(2, 4, 1)
	h.records = h.records[:intactCount]
	receiveEntry(2, 5, 2) // continues the replaced entries' indexes
	salvageRecords := func(records []*wire.Writer) *Salvage {
		s := newSalvage(t, newFollower())
		for index, record := range records {
			if index == intactCount {
				s.NoteLostWrite()
			}
			require.NoError(t, s.AddRecord(&wire.Reader{Buffer: record.Buffer}))
		}
		return s
	}

	salvaged := finishSalvage(salvageRecords(h.records))
	require.Equal(t, []segment.Range{{End: 1}, {Start: 2, End: 3}}, salvaged.GetRecentRanges())
	require.EqualValues(t, 2, salvaged.recent.batches[1].Data.GetLeaderEpoch())

	follower.consensus.CommitAll()
	for maxBytes, expected := range map[int][]segment.Range{1 << 20: {{End: 1}}, 0: nil} {
		s := salvageRecords(h.records[:intactCount])
		s.MaxInheritedBytes = maxBytes
		addBase(t, s, follower)
		require.Equal(t, expected, finishSalvage(s).GetRecentRanges())
	}
}
