package admin

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/wire"
)

// checkRecoveredRecords returns an error if a recovery from survivors puts another record at an acknowledged offset.
func (c scriptedCluster) checkRecoveredRecords(survivors ...*modelNode) error {
	return c.checkRecoveredGroup(2, survivors...)
}

func (c scriptedCluster) checkRecoveredGroup(id ids.Group, survivors ...*modelNode) error {
	result, err := recoverNodes(c.t, id, exportUnproven, survivors)
	require.NoError(c.t, err)
	for offset := range result.endOffset {
		if term, isHeld := result.termByOffset[offset]; isHeld && term != c.acknowledged[offset] {
			return fmt.Errorf("offset %d has an abandoned record of term %d", offset, term)
		}
	}
	return nil
}

// removePreviousTerms gives the writes from firstWriteIndex on the format of release 0.3.0.
func (v *modelVoter) removePreviousTerms(firstWriteIndex int) {
	for _, write := range v.writes[firstWriteIndex:] {
		var suffix wire.Writer
		for _, start := range slices.Backward(v.follower.GetTermStarts()) {
			if len(write.entries) > 0 && start.Index < write.entries[0].index {
				suffix.PutUint(start.Term)
				suffix.PutUint(start.Index)
			}
		}
		for _, record := range write.records {
			record.Buffer = bytes.TrimSuffix(record.Buffer, suffix.Buffer)
		}
	}
}

func TestSalvageOfARebuiltReplicaInAnOldWALKeepsNoAbandonedRecord(t *testing.T) {
	c, abandoned, wiped, source := newScriptedCluster(t)
	c.commitRecords(6, wiped)
	c.requireRecovery(source)
	c.commitRecords(len(abandoned.log)-len(source.log), wiped)
	abandoned.loseWrites(func() { c.syncFollowers(abandoned) })
	firstWriteIndex := len(abandoned.writes)
	c.startTerm(c.term+1, []*modelNode{source, abandoned})
	c.commitRecords(4, abandoned)
	require.NoError(t, c.checkRecoveredRecords(abandoned))

	abandoned.removePreviousTerms(firstWriteIndex)
	require.NoError(t, c.checkRecoveredRecords(abandoned))
}

// newIndependentlyRecoveredCluster returns a cluster whose recovery has reached the generation of an unknown earlier one.
func newIndependentlyRecoveredCluster(t *testing.T) (c scriptedCluster, abandoned, wiped *modelNode) {
	c, abandoned, wiped, source := newScriptedCluster(t)
	sharedTerm := c.term
	c.requireRecovery(abandoned)
	c.commitRecords(2, wiped)
	abandonedTerm := c.term

	c.term = sharedTerm + 10 // before cluster version 5, the clock chose the term
	c.requireRecovery(source)
	require.Greater(t, c.term, abandonedTerm)
	require.Equal(t, raft.GetGeneration(abandonedTerm), raft.GetGeneration(c.term))
	wiped.writes = nil
	return c, abandoned, wiped
}

func TestSalvageKeepsNoRecordOfAnAbandonedRecoveryOfTheSameGeneration(t *testing.T) {
	c, abandoned, wiped := newIndependentlyRecoveredCluster(t)
	c.commitRecords(4, wiped)
	abandoned.loseWrites(func() { c.syncFollowers(abandoned) })
	firstWriteIndex := len(abandoned.writes)
	c.commitRecords(4, abandoned)
	require.NoError(t, c.checkRecoveredRecords(abandoned))

	abandoned.removePreviousTerms(firstWriteIndex)
	require.NoError(t, c.checkRecoveredRecords(abandoned))
}

func TestSourceWithoutABaseTakesNoRecordOfAnAbandonedRecoveryOfTheSameGeneration(t *testing.T) {
	c, abandoned, rebuilt := newIndependentlyRecoveredCluster(t)
	rebuilt.loseWrites(func() { c.commitRecords(1, rebuilt) })
	c.commitRecords(4, rebuilt)
	require.NoError(t, c.checkRecoveredRecords(rebuilt, abandoned))
}

// newClusterWithLostElection returns a donor that has recovered the group and committed offset 1, and a source whose
// intact writes start at offset 3 of a later term. That term follows an election, or an independent recovery.
func newClusterWithLostElection(t *testing.T, isIndependent bool) (c scriptedCluster, donor, source *modelNode) {
	c, donor, source, leader := newScriptedCluster(t)
	sharedTerm := c.term
	c.requireRecovery(donor)
	c.commitRecords(1, source)
	c.writeSegments(donor, c.commitIndex)
	if isIndependent {
		c.term = sharedTerm + 10
		c.requireRecovery(leader)
		c.appendEntry(0)
		c.commitRecords(1, source)
	} else {
		c.syncFollowers(leader)
		c.startTerm(c.term+10, []*modelNode{leader, source})
		c.syncFollowers(source)
	}
	c.commitRecords(1, source)
	source.loseWAL()
	c.commitRecords(2, source)
	return c, donor, source
}

func TestIntactWritesDoNotShowWhetherADonorRecoveredIndependently(t *testing.T) {
	elected, electedDonor, electedSource := newClusterWithLostElection(t, false)
	recovered, recoveredDonor, recoveredSource := newClusterWithLostElection(t, true)
	listIntactWrites := func(n *modelNode) []modelWrite {
		return slices.DeleteFunc(slices.Clone(n.writes), func(write modelWrite) bool { return write.isLost })
	}
	require.Equal(t, electedDonor.writes, recoveredDonor.writes)
	require.Equal(t, listIntactWrites(electedSource), listIntactWrites(recoveredSource))
	require.NotEqual(t, elected.acknowledged[1], recovered.acknowledged[1])
	require.Contains(t, elected.requireRecoveryWithChoices(keepUnproven, electedSource, electedDonor).termByOffset, int64(1))
}

func TestSourceWithoutPreviousTermsTakesNoRecordOfAnIndependentRecovery(t *testing.T) {
	c, donor, source := newClusterWithLostElection(t, true)
	require.NoError(t, c.checkRecoveredRecords(source, donor))
	requireUnprovenRecord(t, 2, modelRecord{1, donor.stored[1]}, &source.modelVoter, &donor.modelVoter)
}

func TestSalvageOfACatalogKeepsNoRecordOfAnAbandonedRecoveryOfTheSameGeneration(t *testing.T) {
	c, abandoned, wiped := newIndependentlyRecoveredCluster(t)
	c.commitRecords(4, wiped)
	abandoned.loseWrites(func() { c.syncFollowers(abandoned) })
	c.commitRecords(4, abandoned)
	_, err := recoverNodes(t, ids.MetadataGroup, exportUnproven, []*modelNode{abandoned})
	require.ErrorContains(t, err, "are unproven: node 1 has a later log")

	c.writeSegments(abandoned, c.commitIndex)
	require.NoError(t, c.checkRecoveredGroup(ids.MetadataGroup, abandoned))
}

func TestRebuiltReplicaWithoutABaseKeepsItsRecordsBeforeALostElection(t *testing.T) {
	c, rebuilt, _, source := newRecoveredCluster(t)
	rebuilt.loseWrites(func() { c.syncFollowers(rebuilt) })
	c.commitRecords(2, rebuilt)
	rebuilt.loseWrites(func() {
		c.startTerm(c.term+1, []*modelNode{source, rebuilt})
		c.commitRecords(2, rebuilt)
	})
	c.commitRecords(1, rebuilt)
	require.Subset(t, c.requireRecoveryWithChoices(keepUnproven, rebuilt).termByOffset, modelRecords{1: c.acknowledged[1], 2: c.acknowledged[2]})
}

func TestSalvageWithoutBothBasesKeepsNoRecordOfAnAbandonedRecovery(t *testing.T) {
	c, abandoned, wiped := newIndependentlyRecoveredCluster(t)
	tombstoneIndex := slices.IndexFunc(abandoned.writes, func(write modelWrite) bool { return write.removedID != 0 })
	for index := range 4 { // the tombstone, base, vote and leader's entry of its own recovery
		abandoned.writes[tombstoneIndex+index].isLost = true
	}
	c.commitRecords(4, wiped)
	abandoned.loseWrites(func() { c.syncFollowers(abandoned) })
	firstWriteIndex := len(abandoned.writes)
	c.commitRecords(4, abandoned)
	require.NoError(t, c.checkRecoveredRecords(abandoned))

	abandoned.removePreviousTerms(firstWriteIndex)
	require.NoError(t, c.checkRecoveredRecords(abandoned))
}
