package admin

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
)

// damageWrites marks no write, one write, or a random subset of the writes of survivors as lost.
func (c *modelCluster) damageWrites(survivors []*modelNode) {
	mode := c.random.IntN(4)
	for _, n := range survivors {
		percentage, basePercentage := c.random.IntN(3)*15, c.random.IntN(3)*50
		for index := range n.writes {
			write, draw := &n.writes[index], c.random.IntN(100)
			write.isLost = mode > 1 && (draw < percentage || len(write.records) == 0 && index > 0 && draw < basePercentage)
		}
	}
	if writes := survivors[0].writes; mode == 1 {
		writes[c.random.IntN(len(writes))].isLost = true
	}
}

// damageDisks flushes committed records of survivors to segments, and removes random ranges of those, and whole WALs.
func (c *modelCluster) damageDisks(survivors []*modelNode) (lostRecordCount int) {
	for _, n := range survivors {
		if commitIndex := n.follower.GetCommitIndex(); !c.needsRebuild(n) {
			c.writeSegments(n, min(commitIndex, c.random.Uint64N(3*commitIndex+1)))
		}
		start := c.random.Int64N(int64(len(n.stored) + 1))
		for index := range c.random.Int64N(3) {
			delete(n.stored, start+index)
			lostRecordCount++
		}
		if c.random.IntN(2) == 0 {
			n.loseWAL()
		}
	}
	return lostRecordCount
}

func (n *modelNode) loseWAL() {
	for index := range n.writes {
		n.writes[index].isLost = true
	}
}

func countLostWrites(survivors []*modelNode) (lostCount int) {
	for _, n := range survivors {
		for _, write := range n.writes {
			if write.isLost {
				lostCount++
			}
		}
	}
	return lostCount
}

func recoverNodes(t *testing.T, id ids.Group, choices *api.RecoverRequest, survivors []*modelNode) (*modelRecovery, error) {
	var voters []*modelVoter
	for _, n := range survivors {
		voters = append(voters, &n.modelVoter)
	}
	return recoverWithChoices(t, id, choices, voters...)
}

// hasStoredTermFrom reports whether the segments of v have a record of minTerm or later.
func (v *modelVoter) hasStoredTermFrom(minTerm uint64) bool {
	_, term := getLastStoredRecord(v.stored)
	return term != 0 && term >= minTerm
}

// hasEntryFrom reports whether an intact write or a segment of v has an entry of minTerm or later.
func (v *modelVoter) hasEntryFrom(minTerm uint64) bool {
	return v.hasStoredTermFrom(minTerm) || v.hasIntactEntry(func(_ modelWrite, entry modelEntry) bool { return entry.term >= minTerm })
}

func (e modelEntry) hasRecord(record modelRecord) bool {
	return e.term == record.term && e.offsets.Start <= record.offset && record.offset < e.offsets.End
}

// hasIntactRecord reports whether the latest replica of v has the record in a segment or in an intact write of entries.
func (v *modelVoter) hasIntactRecord(record modelRecord) bool {
	for _, write := range slices.Backward(v.writes) {
		if write.removedID != 0 {
			break
		}
		if !write.isLost && slices.ContainsFunc(write.entries, func(entry modelEntry) bool { return entry.hasRecord(record) && v.findIntactWrite(entry) >= 0 }) {
			return true
		}
	}
	return v.stored[record.offset] == record.term
}

// checkExport fails for an acknowledged record that is intact anywhere on a survivor's disk, and neither kept nor exported.
func (r *modelRecovery) checkExport(record modelRecord) error {
	if r.termByOffset[record.offset] != record.term && !r.exported[record] && slices.ContainsFunc(r.survivors, func(v *modelVoter) bool {
		return v.stored[record.offset] == record.term || v.hasIntactEntry(func(_ modelWrite, entry modelEntry) bool { return entry.hasRecord(record) })
	}) {
		return errors.New("intact, but neither kept nor exported")
	}
	return nil
}

// checkOffset fails if the record that the latest generation has acknowledged at offset leaves the log without need, or if
// the plan does not tell the operator.
func (c *modelCluster) checkOffset(r *modelRecovery, offset int64, mustKeepIntact bool) error {
	term, isHeld := r.termByOffset[offset]
	hasLatestEntry := func(v *modelVoter) bool { return v.hasEntryFrom(c.recoveryTerm) }
	switch expectedTerm, isAcknowledged := c.acknowledged[offset]; {
	case !isAcknowledged || term == expectedTerm:
	case c.recoveryTerm > 0 && r.isUnproven(offset) && !r.keepsUnproven && !isHeld: // even one lost base can hide an earlier recovery's offset
	case mustKeepIntact && slices.ContainsFunc(r.survivors, func(v *modelVoter) bool {
		return hasLatestEntry(v) && v.hasIntactRecord(modelRecord{offset, expectedTerm})
	}):
		return errors.New("given up although a survivor holds it")
	case r.isUnproven(offset) && (r.keepsUnproven || !isHeld):
	case r.refusals == "" && r.group != ids.MetadataGroup && slices.ContainsFunc(r.survivors, func(v *modelVoter) bool {
		return v.stored[offset] == expectedTerm && v.hasStoredTermFrom(c.recoveryTerm)
	}):
		return errors.New("given up without a refusal although a survivor's segments hold it")
	case !isHeld:
		if offset < r.endOffset && !r.isNamedLost(offset) {
			return errors.New("lost without a refusal")
		}
	case r.isNamedUncommitted(offset):
	case r.sourceCopy.GetLastTerm() >= c.recoveryTerm:
		return errors.New("replaced without a message")
	case strings.Contains(r.refusals, "predates an earlier recovery"):
	case slices.ContainsFunc(r.survivors, hasLatestEntry):
		return errors.New("replaced by an abandoned log without a refusal")
	}
	return nil
}

func checkRandomRecoveries(t *testing.T, seed uint64, hasDiskDamage bool) error {
	random, choiceRandom := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
	c, id := newModelCluster(t, random, 3+2*(random.IntN(3)/2)), ids.Group(2)
	if random.IntN(5) == 0 {
		id = ids.MetadataGroup
	}
	for range 4 {
		if hasDiskDamage && random.IntN(5) == 0 {
			c.restoreBackup(t)
		}
		for range 3 + random.IntN(8*len(c.nodes)) {
			c.runRandomStep(t)
		}
		survivors := c.shuffleNodes()[:1+random.IntN(3)]
		var lostRecordCount int
		if c.damageWrites(survivors); hasDiskDamage {
			lostRecordCount = c.damageDisks(survivors)
		}
		mustKeepIntact := countLostWrites(survivors)+lostRecordCount <= 1 && id != ids.MetadataGroup // a catalog cannot pass a gap
		result, err := recoverNodes(t, id, []*api.RecoverRequest{keepUnproven, exportUnproven}[choiceRandom.IntN(2)], survivors)
		if err != nil && strings.Contains(err.Error(), "or continue with --unproven keep") { // the source itself is unproven
			result, err = recoverNodes(t, id, keepUnproven, survivors)
		}
		if err != nil && id == ids.MetadataGroup {
			continue // a catalog with a gap is refused
		} else if err != nil {
			return err
		}
		for record := range c.everAcknowledged {
			if err := result.checkExport(record); err != nil {
				return fmt.Errorf("group %d, record %v: %w\n%s", id, record, err, result)
			}
		}
		for offset := range int64(len(c.acknowledged) + len(c.givenUp)) {
			if err := c.checkOffset(result, offset, mustKeepIntact); err != nil {
				return fmt.Errorf("group %d, offset %d of %v: %w\n%s", id, offset, c.acknowledged, err, result)
			}
		}
		salvaged := result.sourceCopy.Replica
		if salvaged.GetLastTerm() < c.recoveryTerm {
			clear(c.acknowledged) // the gaps of an abandoned log never held these records
		}
		// Before cluster version 5, a recovery that did not know the previous one could reach its generation.
		if knownTerm := c.term + 10 - raft.GetFirstTerm(1); choiceRandom.IntN(2) == 0 && knownTerm < c.term && salvaged.GetTerm() < knownTerm {
			c.term = knownTerm
		}
		c.startGeneration(t, c.nodes[result.source.id-1], salvaged, result.termByOffset)
	}
	return nil
}

func TestRepeatedRecoveriesFromDamagedWALs(t *testing.T) {
	if testing.Short() {
		t.Skip("takes several seconds")
	}
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) {
		for _, hasDiskDamage := range []bool{false, true} {
			if err := checkRandomRecoveries(t, seed, hasDiskDamage); err != nil {
				t.Fatalf("seed %d, hasDiskDamage %t: %v", seed, hasDiskDamage, err)
			}
		}
	})
}

// runSeeds divides the seeds among parallel subtests.
func runSeeds(t *testing.T, checkSeed func(t *testing.T, seed uint64)) {
	const partCount = 8
	for firstSeed := range uint64(partCount) {
		t.Run(fmt.Sprint("part ", firstSeed), func(t *testing.T) {
			t.Parallel()
			for seed := firstSeed; seed < *salvageSeedCount; seed += partCount {
				checkSeed(t, seed)
			}
		})
	}
}
