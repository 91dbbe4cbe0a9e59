package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// keepOnlySegments stores the committed records of n, and removes its WAL.
func (c scriptedCluster) keepOnlySegments(n *modelNode) {
	c.writeSegments(n, n.follower.GetCommitIndex())
	n.loseWAL()
}

func TestSecondRecoveryPrefersSegmentsThatContinueALaggingCopy(t *testing.T) {
	c, lagging, damaged, _ := newRecoveredCluster(t)
	c.syncFollowers(lagging, damaged)
	c.startTerm(c.term+1, []*modelNode{c.leader, lagging})
	c.commitRecords(1, lagging, damaged)
	c.commitRecords(3, damaged)
	c.keepOnlySegments(damaged)
	require.Len(t, c.requireRecovery(lagging, damaged).termByOffset, 5)
}

func TestSegmentsWithDifferentLastTermsFillEachOthersGaps(t *testing.T) {
	c, lagging, damaged, _ := newRecoveredCluster(t)
	c.commitRecords(2, lagging, damaged)
	c.startTerm(c.term+1, []*modelNode{c.leader, damaged})
	c.commitRecords(2, damaged)
	c.keepOnlySegments(lagging)
	c.keepOnlySegments(damaged)
	delete(damaged.stored, 1)
	require.Len(t, c.requireRecoveryWithChoices(keepUnproven, lagging, damaged).termByOffset, 5)
}

// recoverIndependently returns the segments of two recoveries that reach one generation. The later has three records.
func recoverIndependently(t *testing.T, abandonedCount int) (c scriptedCluster, abandoned, source *modelNode) {
	c, abandoned, wiped, source := newScriptedCluster(t)
	sharedTerm := c.term
	c.requireRecovery(abandoned)
	c.commitRecords(abandonedCount, wiped)
	c.keepOnlySegments(abandoned)
	c.term = sharedTerm + 10
	c.requireRecovery(source)
	c.commitRecords(2, wiped)
	return c, abandoned, source
}

func TestLongerSegmentsOfAnIndependentRecoveryAreNoSource(t *testing.T) {
	for _, hasWAL := range []bool{true, false} {
		c, abandoned, source := recoverIndependently(t, 5)
		if !hasWAL {
			c.keepOnlySegments(source)
		}
		require.Len(t, c.requireRecovery(abandoned, source).termByOffset, 3)
	}
}

func TestSegmentsOfAnIndependentRecoveryFillNoGap(t *testing.T) {
	c, abandoned, source := recoverIndependently(t, 1)
	c.keepOnlySegments(source)
	delete(source.stored, 1)
	require.NoError(t, c.checkRecoveredRecords(abandoned, source))
	requireUnprovenRecord(t, 2, modelRecord{1, abandoned.stored[1]}, &abandoned.modelVoter, &source.modelVoter)
}

// The running digest after the gap covers the batch at offset 2, which no survivor holds, so it cannot be compared.
func TestIntactBatchesDoNotShowWhetherADonorRecoveredIndependently(t *testing.T) {
	elected, electedDonor, electedSource := newClusterWithLostElection(t, false)
	recovered, recoveredDonor, recoveredSource := newClusterWithLostElection(t, true)
	listIntactBatches := func(c scriptedCluster, donor, source *modelNode) []modelRecords {
		donor.loseWAL()
		c.keepOnlySegments(source)
		delete(source.stored, 1)
		delete(source.stored, 2)
		return []modelRecords{donor.stored, source.stored}
	}
	require.Equal(t, listIntactBatches(elected, electedDonor, electedSource), listIntactBatches(recovered, recoveredDonor, recoveredSource))
	require.NotEqual(t, elected.acknowledged[1], recovered.acknowledged[1])
	require.Contains(t, elected.requireRecoveryWithChoices(keepUnproven, electedSource, electedDonor).termByOffset, int64(1))
}

// The default number of seeds of TestRepeatedRecoveriesFromDamagedWALs omits these histories.
func TestRecoveriesAfterRareDiskDamage(t *testing.T) {
	for name, seed := range map[string]uint64{
		"later term below a stored commit":            14880,
		"assumed batches around a stored one":         9864,
		"uncommitted batch of an abandoned replica":   63532,
		"restored replica without its first election": 9053,
		"restored replica with only its base":         75667,
		"segments above the commit index":             13358,
		"term start without its base offset":          44884,
		"term start after skipped entries":            12968,
		"skip into an older generation":               8376,
		"tail of a deposed leader":                    8744,
		"inherited batch across a recovery":           16135,
		"lost election between own votes":             18540,
		"longest catalog has a gap":                   6563,
	} {
		t.Run(name, func(t *testing.T) { require.NoError(t, checkRandomRecoveries(t, seed, true)) })
	}
}

func TestKeptBatchBeyondTheLogEndLeavesAGap(t *testing.T) {
	require.NoError(t, checkRandomRecoveries(t, 21392, false))
}

func TestRecoveryKeepsSegmentsBelowAForkAfterSkippedEntries(t *testing.T) {
	require.NoError(t, checkRandomRecoveries(t, 35025, false))
}
