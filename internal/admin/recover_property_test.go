package admin

import (
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/storage/segment"
)

var salvageSeedCount = flag.Uint64("salvage-seeds", 5000, "number of histories in each model of recoveries")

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
// The entry may then be unproven; see TestRecoveryExportsARecordThatALostElectionHides.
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
	return false
}

func (r *modelRecovery) checkAcknowledgedOffset(entry modelEntry, offset int64, committed []modelEntry) error {
	term, isHeld := r.termByOffset[offset]
	hasLaterRecord := slices.ContainsFunc(committed, func(later modelEntry) bool {
		return later.offsets.Start > offset && r.termByOffset[later.offsets.Start] == later.term
	})
	switch {
	case term == entry.term:
		return nil
	case r.isUnproven(offset) && isHeld && r.keepsUnproven: // the operator has kept another record
		return r.checkExport(modelRecord{offset, entry.term})
	case isHeld && hasLaterRecord:
		return errors.New("an uncommitted record precedes a committed one")
	case isHeld && !r.isNamedUncommitted(offset):
		return errors.New("replaced without a message")
	case !isHeld && offset < r.endOffset && !r.isNamedLost(offset) && !r.isUnproven(offset):
		return errors.New("lost without a refusal")
	}
	for _, v := range r.survivors {
		if r.hasProof(v, entry) && !v.hasLostElectionBeforeCommit(entry) {
			return errors.New("lost although a survivor provably holds it")
		}
	}
	return r.checkExport(modelRecord{offset, entry.term})
}

func TestRecoveryFromDamagedWALs(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) {
		random, group := rand.New(rand.NewPCG(seed, 0)), newModelGroup(t)
		for range 6 + random.IntN(24) {
			group.runRandomStep(random)
		}
		random.Shuffle(3, func(i, j int) { group.voters[i], group.voters[j] = group.voters[j], group.voters[i] })
		survivors := group.voters[:1+random.IntN(3)]
		for _, v := range survivors {
			writes := v.writes[1:] // TestRepeatedRecoveriesFromDamagedWALs also damages bases
			for range min(len(writes), random.IntN(3)) {
				writes[random.IntN(len(writes))].isLost = true
			}
		}
		for _, choices := range []*api.RecoverRequest{keepUnproven, exportUnproven} {
			result, err := recoverWithChoices(t, 2, choices, survivors...)
			require.NoError(t, err)
			for _, entry := range group.committed {
				for offset := entry.offsets.Start; offset < entry.offsets.End; offset++ {
					if err := result.checkAcknowledgedOffset(entry, offset, group.committed); err != nil {
						t.Fatalf("seed %d, unproven %s, offset %d of entry %v: %v\n%s", seed, choices.Unproven, offset, entry, err, result)
					}
				}
			}
		}
	})
}

// requireUnprovenRecord requires that a recovery is refused until the operator keeps record at its offset or exports it.
func requireUnprovenRecord(t *testing.T, id ids.Group, record modelRecord, survivors ...*modelVoter) {
	kept, err := recoverWithChoices(t, id, keepUnproven, survivors...)
	require.NoError(t, err)
	require.True(t, kept.isUnproven(record.offset), kept)
	require.Equal(t, record.term, kept.termByOffset[record.offset], kept)
	exported, err := recoverWithChoices(t, id, exportUnproven, survivors...)
	require.NoError(t, err)
	require.NotContains(t, exported.termByOffset, record.offset, exported)
	require.True(t, exported.exported[record], exported)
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
	require.Equal(t, modelRecords{0: 1, 1: 2}, recoverModel(t, crashed, damaged).termByOffset)
	damaged.loseLastWrite() // it repeats the previous terms
	g.commitRecord(wiped)
	requireUnprovenRecord(t, 2, modelRecord{0, 1}, crashed, damaged)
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
	require.Equal(t, modelRecords{0: 1, 1: 1, 2: 2}, recoverModel(t, deposed, damaged).termByOffset)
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
	require.Equal(t, modelRecords{0: 1}, recoverModel(t, deposed, lagging).termByOffset)
}

func TestRecoveryExportsARecordThatALostElectionHides(t *testing.T) {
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
	result := recoverModel(t, source, donor)
	require.True(t, result.isNamedLost(0), result)
	require.True(t, result.exported[modelRecord{0, 1}], result)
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
	require.Equal(t, modelRecords{0: 1, 1: 2}, recoverModel(t, crashed, damaged).termByOffset)
	require.Equal(t, modelRecords{0: 1, 1: 2}, recoverModel(t, damaged).termByOffset)
	damaged.loseLastWrite() // it repeats the previous terms
	g.commitRecord(wiped)
	requireUnprovenRecord(t, 2, modelRecord{0, 1}, crashed, damaged)
}
