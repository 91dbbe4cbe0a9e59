package admin

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
)

var salvageSeedCount = flag.Uint64("salvage-seeds", 5000, "number of histories in TestRecoveryFromDamagedWALs")

// modelRecovery is the outcome of a recovery from the salvaged WALs of survivors.
type modelRecovery struct {
	survivors    []*modelVoter
	source       *modelVoter
	termByOffset map[int64]uint64 // identifies the records of the recovered log
	endOffset    int64
	messages     []string
}

func recoverModel(t *testing.T, survivors ...*modelVoter) *modelRecovery {
	replicas, copies := map[ids.Node]*replica.Replica{}, map[ids.Node]*node.GroupCopies{}
	for _, v := range survivors {
		replicas[v.id] = v.salvageWAL(t, true)
		copies[v.id] = &node.GroupCopies{Quarantined: []node.CopyReport{buildCopyReport(replicas[v.id])}, PlacedNodes: []ids.Node{1, 2, 3}}
	}
	plan, request, err := planRecovery(&controller.Group{ID: 2, Topic: "t", Voters: []ids.Node{1, 2, 3}}, copies, "")
	require.NoError(t, err)
	result := &modelRecovery{
		survivors: survivors, termByOffset: map[int64]uint64{}, messages: plan.MayBeLost, endOffset: replicas[plan.Source.Node].GetWholeHistory().EndOffset,
		source: survivors[slices.IndexFunc(survivors, func(v *modelVoter) bool { return v.id == plan.Source.Node })],
	}
	for _, fill := range append(request.Fills, node.Fill{Node: plan.Source.Node, Offsets: segment.Range{End: result.endOffset}}) {
		for offset := fill.Offsets.Start; offset < fill.Offsets.End; offset++ {
			for _, held := range replicas[fill.Node].GetBatchesInMemory(segment.Range{Start: offset, End: offset + 1}, 1) {
				result.termByOffset[offset] = uint64(held.Data.GetLeaderEpoch())
			}
		}
	}
	return result
}

// namesOffset reports whether a message has format, with a first and a last offset that enclose offset.
func (r *modelRecovery) namesOffset(format string, offset int64) bool {
	return slices.ContainsFunc(r.messages, func(message string) bool {
		var first, last int64
		_, err := fmt.Sscanf(message, format, &first, &last)
		return err == nil && first <= offset && offset <= last
	})
}

func (v *modelVoter) hasIntactEntry(matches func(modelWrite, modelEntry) bool) bool {
	return slices.ContainsFunc(v.writes, func(write modelWrite) bool {
		return !write.isLost && slices.ContainsFunc(write.entries, func(entry modelEntry) bool { return matches(write, entry) })
	})
}

// findIntactWrite returns the index of the write that added entry to the final log, or -1 if that write is lost.
func (v *modelVoter) findIntactWrite(entry modelEntry) int {
	for index, write := range slices.Backward(v.writes) {
		if slices.Contains(write.entries, entry) {
			if write.isLost || !slices.Contains(v.log, entry) {
				break
			}
			return index
		}
	}
	return -1
}

// hasLostElectionBeforeCommit reports whether the term changes in lost writes before an intact one commits entry.
// The salvage then discards entry; see TestRecoveryKeepsADiscardedRecordThatTheSourceConfirms.
func (v *modelVoter) hasLostElectionBeforeCommit(entry modelEntry) bool {
	lastTerm, isAfterLoss := entry.term, false
	for _, write := range v.writes[v.findIntactWrite(entry):] {
		if isAfterLoss = isAfterLoss || write.isLost; write.isLost || isAfterLoss && len(write.entries) == 0 {
			continue
		}
		for _, later := range write.entries {
			if isAfterLoss && later.term != lastTerm && later.offsets.Start < later.offsets.End {
				return true
			}
			lastTerm, isAfterLoss = later.term, false
		}
		if write.commitIndex >= entry.index {
			break
		}
	}
	return false
}

// hasProof reports whether the intact writes prove that holder has entry, and that it belongs to the recovered log.
func (r *modelRecovery) hasProof(holder *modelVoter, entry modelEntry) bool {
	writeIndex := holder.findIntactWrite(entry)
	if writeIndex < 0 {
		return false
	}
	// The writes of holder form a chain from entry until a lost write is followed by another term.
	var lastTerm uint64
	isVerified := true
	for _, write := range holder.writes[writeIndex:] {
		if isVerified = isVerified && !write.isLost; write.isLost || !isVerified && len(write.entries) == 0 {
			continue
		}
		if !isVerified && write.entries[0].term != lastTerm {
			return false
		}
		if isVerified = true; write.commitIndex >= entry.index {
			return true
		}
		for _, later := range write.entries {
			lastTerm = later.term
			if holder != r.source && later.index >= entry.index && slices.Contains(holder.log, later) && slices.ContainsFunc(r.source.log, func(own modelEntry) bool {
				return own.term == later.term && own.index >= entry.index && r.termByOffset[own.offsets.Start] == own.term &&
					r.source.findIntactWrite(own) >= 0 && !r.source.hasLostElectionBeforeCommit(own)
			}) {
				return true
			}
		}
	}
	isAccepted := func(write modelWrite, saved modelEntry) bool { return saved == entry && write.term == entry.term }
	return holder != r.source && holder.term <= entry.term+1 && holder.hasIntactEntry(isAccepted) && r.source.hasIntactEntry(isAccepted)
}

func (r *modelRecovery) checkAcknowledgedOffset(entry modelEntry, offset int64, committed []modelEntry) error {
	term, isHeld := r.termByOffset[offset]
	hasLaterRecord := slices.ContainsFunc(committed, func(later modelEntry) bool {
		return later.offsets.Start > offset && r.termByOffset[later.offsets.Start] == later.term
	})
	switch {
	case term == entry.term:
		return nil
	case isHeld && hasLaterRecord:
		return errors.New("an uncommitted record precedes a committed one")
	case isHeld && !r.namesOffset("No reachable node has recorded the commit of offsets %d to %d.", offset):
		return errors.New("replaced without a message")
	case !isHeld && offset < r.endOffset && !r.namesOffset("Offsets %d to %d are lost", offset):
		return errors.New("lost without a message")
	}
	for _, v := range r.survivors {
		if r.hasProof(v, entry) && !v.hasLostElectionBeforeCommit(entry) {
			return errors.New("lost although a survivor provably holds it")
		}
		if v.findIntactWrite(entry) >= 0 && r.namesOffset("Offsets %d to %d are lost: no reachable node holds them.", offset) {
			return errors.New("the message denies that a survivor holds it")
		}
	}
	return nil
}

func (r *modelRecovery) formatState() string {
	var text strings.Builder
	for _, v := range r.survivors {
		for _, write := range v.writes {
			fmt.Fprintf(&text, "node %d: term %d, commit %d, lost %t, base %t: %v\n", v.id, write.term, write.commitIndex, write.isLost, write.base != nil, write.entries)
		}
	}
	return fmt.Sprintf("%ssource %d, terms by offset %v, messages %.70q", &text, r.source.id, r.termByOffset, r.messages)
}

func TestRecoveryFromDamagedWALs(t *testing.T) {
	for seed := range *salvageSeedCount {
		random, group := rand.New(rand.NewPCG(seed, 0)), newModelGroup(t)
		for range 6 + random.IntN(24) {
			group.runRandomStep(random)
		}
		random.Shuffle(3, func(i, j int) { group.voters[i], group.voters[j] = group.voters[j], group.voters[i] })
		survivors := group.voters[:1+random.IntN(3)]
		for _, v := range survivors {
			for range min(len(v.writes), random.IntN(3)) {
				v.writes[random.IntN(len(v.writes))].isLost = true
			}
		}
		result := recoverModel(t, survivors...)
		for _, entry := range group.committed {
			for offset := entry.offsets.Start; offset < entry.offsets.End; offset++ {
				if err := result.checkAcknowledgedOffset(entry, offset, group.committed); err != nil {
					t.Fatalf("seed %d, offset %d of entry %v: %v\n%s", seed, offset, entry, err, result.formatState())
				}
			}
		}
	}
}

func (v *modelVoter) loseLastWrite() { v.writes[len(v.writes)-1].isLost = true }

func (g *modelGroup) commitRecord(follower *modelVoter) {
	g.appendEntry(1)
	g.replicateEntries(follower, len(g.leader.log))
}

func TestRecoveryKeepsTheLastAppendOfACrashedLeader(t *testing.T) {
	g := newModelGroup(t)
	crashed, damaged, wiped := g.voters[0], g.voters[1], g.voters[2]
	g.appendEntry(1)
	g.appendEntry(1) // never committed
	g.replicateEntries(damaged, 2)
	g.electLeader(damaged, wiped, 2)
	damaged.loseLastWrite()
	g.commitRecord(wiped)
	require.Equal(t, map[int64]uint64{0: 1, 1: 2}, recoverModel(t, crashed, damaged).termByOffset)
	damaged.loseLastWrite() // it repeats the previous terms, so that only the quorum remains as a proof
	g.commitRecord(wiped)
	require.Equal(t, map[int64]uint64{0: 1, 2: 2}, recoverModel(t, crashed, damaged).termByOffset)
}

func TestRecoveryDoesNotPreferADeposedLeaderWithADamagedWAL(t *testing.T) {
	g := newModelGroup(t)
	deposed, damaged, wiped := g.voters[0], g.voters[1], g.voters[2]
	g.commitRecord(damaged)
	deposed.loseLastWrite()
	g.commitRecord(damaged)
	for range 5 {
		g.appendEntry(1)
	}
	g.electLeader(damaged, wiped, 2)
	damaged.loseLastWrite()
	g.commitRecord(wiped)
	require.Equal(t, map[int64]uint64{0: 1, 1: 1, 2: 2}, recoverModel(t, deposed, damaged).termByOffset)
}

func TestRecoveryPrefersCommittedRecordsToALaterTermThatTheyReplaced(t *testing.T) {
	g := newModelGroup(t)
	wiped, deposed, lagging := g.voters[0], g.voters[1], g.voters[2]
	g.appendEntry(1)
	g.electLeader(deposed, lagging, 2)
	g.electLeader(wiped, lagging, 3)
	g.replicateEntries(deposed, 3)
	deposed.loseLastWrite()
	g.replicateEntries(lagging, 2)
	require.Equal(t, map[int64]uint64{0: 1}, recoverModel(t, deposed, lagging).termByOffset)
}

func TestRecoveryKeepsADiscardedRecordThatTheSourceConfirms(t *testing.T) {
	g := newModelGroup(t)
	source, donor := g.voters[0], g.voters[1]
	g.appendEntry(1)
	source.loseLastWrite()
	g.commitRecord(donor)
	g.electLeader(source, donor, 2)
	g.appendEntry(1)
	g.replicateEntries(donor, 1)
	donor.loseLastWrite()
	g.commitRecord(donor)
	g.appendEntry(1)
	require.EqualValues(t, 1, recoverModel(t, source, donor).termByOffset[0])
	donor.loseLastWrite() // it repeats the previous terms
	g.commitRecord(donor)
	g.appendEntry(1)
	var err error
	if result := recoverModel(t, source, donor); result.termByOffset[0] != 1 {
		err = errors.New(strings.Join(result.messages, " "))
	}
	expectedtest.RequireFailure(t, err, "Offsets 0 to 0 are lost: reachable nodes (2) hold only unconfirmed records")
}

// Three of five voters can elect a leader without the record at offset 0. No recovery can tell whether they did.
func TestIntactWritesDoNotShowWhetherALostLeaderKeptARecord(t *testing.T) {
	first, second, third := segment.Range{End: 1}, segment.Range{Start: 1, End: 2}, segment.Range{Start: 2, End: 3}
	listIntactWrites := func(election ...modelEntry) []modelWrite {
		v := &modelVoter{id: 2, extraVoterCount: 2, term: 1, log: []modelEntry{{}}}
		v.follower = v.newReplica(t)
		v.saveEntries(0, []modelEntry{{1, 1, segment.Range{}}, {1, 2, first}}, 1)
		v.term = 2
		v.saveEntries(election[0].index-1, election, 1)
		v.saveEntries(3, []modelEntry{{2, 4, second}}, 3)
		v.saveEntries(4, []modelEntry{{2, 5, third}}, 4)
		require.Len(t, v.writes, 4)
		return slices.Delete(v.writes, 1, 3)
	}
	require.Equal(t, listIntactWrites(modelEntry{2, 3, segment.Range{Start: 1, End: 1}}),
		listIntactWrites(modelEntry{2, 2, segment.Range{}}, modelEntry{2, 3, first}))
}

func TestRecoveryKeepsTheLastAppendOfACrashedLeaderWithFiveVoters(t *testing.T) {
	g := newModelGroup(t)
	crashed, damaged, wiped := g.voters[0], g.voters[1], g.voters[2]
	crashed.extraVoterCount, damaged.extraVoterCount = 2, 2
	g.commitRecord(damaged)
	g.electLeader(damaged, wiped, 2)
	damaged.loseLastWrite()
	g.commitRecord(wiped)
	require.Equal(t, map[int64]uint64{0: 1, 1: 2}, recoverModel(t, crashed, damaged).termByOffset)
	require.Equal(t, map[int64]uint64{0: 1, 1: 2}, recoverModel(t, damaged).termByOffset)
	damaged.loseLastWrite() // it repeats the previous terms
	g.commitRecord(wiped)
	var err error
	if result := recoverModel(t, crashed, damaged); result.termByOffset[0] != 1 {
		err = errors.New(strings.Join(result.messages, " "))
	}
	expectedtest.RequireFailure(t, err, "Offsets 0 to 1 are lost: reachable nodes (1, 2) hold only unconfirmed records")
}
