package admin

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
	"pacelog/internal/wire"
)

// walHost collects the WAL records of a follower.
type walHost struct {
	replica.Host
	records  []*wire.Writer
	sequence uint64
}

func (*walHost) Now() time.Duration                         { return time.Hour }
func (*walHost) GetJitter(time.Duration) time.Duration      { return 0 }
func (*walHost) GetLink(ids.Node) *raft.Link                { return &raft.Link{} }
func (*walHost) GetElectionPriority() raft.ElectionPriority { return raft.NormalPriority }
func (*walHost) CanFillDisk() bool                          { return true }
func (*walHost) GetEpoch() uint64                           { return 1 }
func (*walHost) GetQuiescenceKey() uint64                   { return 0 }
func (*walHost) AdvanceEpoch()                              {}
func (*walHost) Send(ids.Node, *raft.Message)               {}
func (*walHost) EndRecord(bool) uint64                      { return 1 }
func (h *walHost) GetOpenSequence() uint64                  { return h.sequence }
func (*walHost) MarkDirty()                                 {}
func (h *walHost) BeginRecord() *wire.Writer {
	h.records = append(h.records, &wire.Writer{})
	return h.records[len(h.records)-1]
}

// modelEntry without offsets is a leader's entry if it is the first of its term, and otherwise a control entry.
type modelEntry struct {
	term, index uint64
	offsets     segment.Range
}

type modelWrite struct {
	records           []*wire.Writer
	entries           []modelEntry
	term, commitIndex uint64
	isLost            bool
	removedID         raft.ReplicaID // of a tombstone
	storeID           uint64         // of base
	base              []byte
}

// modelVoter has the log of a Raft model, and the WAL that a replica writes for that log.
type modelVoter struct {
	walHost
	id         ids.Node
	follower   *replica.Replica
	log        []modelEntry // log[0] is a zero entry
	term       uint64
	writes     []modelWrite
	stored     modelRecords // in the segments of the latest replica
	storeID    uint64
	baseWriter wire.Writer
	// extraVoterCount voters exist only in the membership.
	extraVoterCount int
	nextMembership  *raft.Membership // for control entries; nil keeps the membership
}

func (v *modelVoter) newReplica(t *testing.T) *replica.Replica {
	membership := &raft.Membership{NextID: raft.ReplicaID(4 + v.extraVoterCount)}
	for id := 1; id <= 3+v.extraVoterCount; id++ {
		membership.Members = append(membership.Members, raft.Member{ID: raft.ReplicaID(id), Node: ids.Node(id), IsVoter: true})
	}
	r, err := replica.New(&v.walHost, membership.Members[v.id-1], replica.NewFirstCheckpoint(membership))
	require.NoError(t, err)
	return r
}

// firstStoreID is above the numbers that a salvage gives to logs without a base.
const firstStoreID = 1000

// startFirstReplica gives v an empty log, whose base no damage reaches unless the test marks writes[0].
func (v *modelVoter) startFirstReplica(t *testing.T) {
	v.follower, v.log, v.storeID = v.newReplica(t), []modelEntry{{}}, firstStoreID
	v.follower.SaveBase(v)
}

func (v *modelVoter) BeginBase(bool) *wire.Writer { return &v.baseWriter }

func (v *modelVoter) EndBase() int {
	v.writes = append(v.writes, modelWrite{base: v.baseWriter.Buffer, storeID: v.storeID, term: v.term, commitIndex: v.follower.GetCommitIndex()})
	v.baseWriter = wire.Writer{}
	return 0
}

func (v *modelVoter) getLastEntry() modelEntry { return v.log[len(v.log)-1] }

// saveEntries adds one WAL write, in which entries replace those after previousIndex.
func (v *modelVoter) saveEntries(previousIndex uint64, entries []modelEntry, commitIndex uint64) {
	sender := v.id%3 + 1
	message := &raft.Message{
		Kind: raft.MessageAppend, From: raft.ReplicaID(sender), To: raft.ReplicaID(v.id), Term: v.term,
		Index: previousIndex, LogTerm: v.log[previousIndex].term, Commit: commitIndex,
	}
	for _, entry := range entries {
		encoded := raft.Entry{Term: entry.term, Index: entry.index, Kind: raft.EntryLeader, Time: int64(entry.term)}
		if count := entry.offsets.End - entry.offsets.Start; count > 0 {
			data := batch.Build(make([]batch.Record, count))
			data.SetPosition(entry.offsets.Start, int32(entry.term))
			encoded.Kind, encoded.Data = raft.FirstUserEntry, data
		} else if v.log[entry.index-1].term == entry.term {
			var w wire.Writer
			cmp.Or(v.nextMembership, v.follower.GetMembership()).Encode(&w)
			encoded.Kind, encoded.Data = raft.EntryMembership, w.Buffer
		}
		message.Entries, v.log = append(message.Entries, encoded), append(v.log[:entry.index], entry)
	}
	v.follower.Step(sender, message)
	v.follower.Flush()
	v.follower.SaveCommit()
	v.finishWrite(entries)
}

func (v *modelVoter) finishWrite(entries []modelEntry) {
	if len(v.records) > 0 {
		v.writes = append(v.writes, modelWrite{records: v.records, entries: slices.Clone(entries), term: v.term, commitIndex: v.follower.GetCommitIndex()})
	}
	v.records = nil
	v.sequence++
}

// modelGroup is Raft with three voters.
type modelGroup struct {
	voters            []*modelVoter
	leader            *modelVoter
	term, commitIndex uint64 // of leader
	committed         []modelEntry
}

func newModelGroup(t *testing.T) *modelGroup {
	g := &modelGroup{voters: []*modelVoter{{id: 1}, {id: 2}, {id: 3}}}
	for _, v := range g.voters {
		v.startFirstReplica(t)
	}
	g.electLeader(g.voters[0], g.voters[1], 1)
	return g
}

func (g *modelGroup) electLeader(candidate, voter *modelVoter, term uint64) {
	if a, b := candidate.getLastEntry(), voter.getLastEntry(); a.term < b.term || a.term == b.term && a.index < b.index {
		candidate, voter = voter, candidate
	}
	g.leader, g.commitIndex = candidate, candidate.follower.GetCommitIndex()
	g.term, candidate.term, voter.term = term, term, term
	voter.saveEntries(0, nil, 0) // only its term
	g.appendEntry(0)
}

func (g *modelGroup) appendEntry(recordCount int64) {
	last := g.leader.getLastEntry()
	entry := modelEntry{g.term, last.index + 1, segment.Range{Start: last.offsets.End, End: last.offsets.End + recordCount}}
	g.leader.saveEntries(last.index, []modelEntry{entry}, g.commitIndex)
}

func (g *modelGroup) replicateEntries(follower *modelVoter, maxCount int) {
	log, nextIndex := g.leader.log, 1
	for nextIndex < min(len(log), len(follower.log)) && log[nextIndex] == follower.log[nextIndex] {
		nextIndex++
	}
	endIndex := min(len(log), nextIndex+maxCount)
	follower.term = g.term
	follower.saveEntries(uint64(nextIndex-1), log[nextIndex:endIndex], g.commitIndex)
	if last := log[endIndex-1]; last.term == g.term && last.index > g.commitIndex {
		g.commitIndex, g.committed = last.index, slices.Clone(log[:endIndex])
	}
}

func (g *modelGroup) runRandomStep(random *rand.Rand) {
	index := random.IntN(3)
	switch voter, choice := g.voters[index], random.IntN(10); {
	case choice < 2:
		g.electLeader(voter, g.voters[(index+1+random.IntN(2))%3], g.term+1+random.Uint64N(4)/3)
	case choice < 5 || voter == g.leader:
		g.appendEntry(1 + random.Int64N(4)/3)
	default:
		g.replicateEntries(voter, 1+random.IntN(6))
	}
}
