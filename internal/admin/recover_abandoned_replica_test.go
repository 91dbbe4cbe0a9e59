package admin

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/raft"
	"pacelog/internal/wire"
)

// checkRecoveredRecords returns an error if a recovery from survivors puts another record at an acknowledged offset.
func (c scriptedCluster) checkRecoveredRecords(survivors ...*modelNode) error {
	result, err := c.recoverGroup(c.t, 2, survivors)
	require.NoError(c.t, err)
	for offset := range result.endOffset {
		if term, isHeld := result.termByOffset[offset]; isHeld && term != c.acknowledged[offset] {
			return fmt.Errorf("offset %d has an abandoned record of term %d", offset, term)
		}
	}
	return nil
}

// removePreviousTerms gives the writes from firstWriteIndex on the format of release 0.3.0.
func (n *modelNode) removePreviousTerms(firstWriteIndex int) {
	for _, write := range n.writes[firstWriteIndex:] {
		var suffix wire.Writer
		for _, start := range slices.Backward(n.follower.GetTermStarts()) {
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
	expectedtest.RequireFailure(t, c.checkRecoveredRecords(abandoned), "has an abandoned record")
}

// newIndependentlyRecoveredCluster returns a cluster whose recovery has reached the generation of an unknown earlier one.
func newIndependentlyRecoveredCluster(t *testing.T) (c scriptedCluster, abandoned, wiped *modelNode) {
	c, abandoned, wiped, source := newScriptedCluster(t)
	sharedTerm := c.term
	c.requireRecovery(abandoned)
	c.commitRecords(2, wiped)
	abandonedTerm := c.term

	c.term = sharedTerm + 10 // stands for raft.GetClockTerm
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
	expectedtest.RequireFailure(t, c.checkRecoveredRecords(abandoned), "has an abandoned record")
}

func TestSourceWithoutABaseTakesNoRecordOfAnAbandonedRecoveryOfTheSameGeneration(t *testing.T) {
	c, abandoned, rebuilt := newIndependentlyRecoveredCluster(t)
	rebuilt.loseWrites(func() { c.commitRecords(1, rebuilt) })
	c.commitRecords(4, rebuilt)
	expectedtest.RequireFailure(t, c.checkRecoveredRecords(rebuilt, abandoned), "has an abandoned record")
}
