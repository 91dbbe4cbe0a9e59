package admin

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/ids"
)

// scriptedCluster is a modelCluster of three nodes, on which the first has committed offset 0.
type scriptedCluster struct {
	*modelCluster
	t *testing.T
}

func newScriptedCluster(t *testing.T) (c scriptedCluster, first, second, third *modelNode) {
	c = scriptedCluster{newModelCluster(t, rand.New(rand.NewPCG(0, 0)), 3), t}
	c.syncFollowers(c.nodes...)
	c.startTerm(c.term+1, c.nodes)
	c.commitRecords(1, c.nodes[1:]...)
	return c, c.nodes[0], c.nodes[1], c.nodes[2]
}

func (c scriptedCluster) syncFollowers(followers ...*modelNode) {
	for _, follower := range followers {
		if c.needsRebuild(follower) {
			c.sendCheckpoint(c.t, follower)
		}
		c.replicateEntries(follower, len(c.leader.log))
		c.replicateEntries(follower, 0)
	}
	c.leader.saveEntries(c.commitIndex, nil, c.commitIndex)
}

func (c scriptedCluster) commitRecords(count int, followers ...*modelNode) {
	for range count {
		c.appendEntry(1)
		c.syncFollowers(followers...)
	}
}

// loseWrites damages the WAL writes that n makes during action.
func (n *modelNode) loseWrites(action func()) {
	index := len(n.writes)
	for action(); index < len(n.writes); index++ {
		n.writes[index].isLost = true
	}
}

// requireRecovery recovers the group without the unproven records, and fails if an acknowledged offset gets another record.
func (c scriptedCluster) requireRecovery(survivors ...*modelNode) *modelRecovery {
	return c.requireRecoveryWithChoices(exportUnproven, survivors...)
}

func (c scriptedCluster) requireRecoveryWithChoices(choices *api.RecoverRequest, survivors ...*modelNode) *modelRecovery {
	result, err := recoverNodes(c.t, 2, choices, survivors)
	require.NoError(c.t, err)
	require.Subset(c.t, c.acknowledged, result.termByOffset, result)
	c.startGeneration(c.t, c.nodes[result.source.id-1], result.sourceCopy.Replica, result.termByOffset)
	return result
}

// newRecoveredCluster returns a cluster whose recovery reuses the offsets from 1 on.
func newRecoveredCluster(t *testing.T) (c scriptedCluster, abandoned, wiped, source *modelNode) {
	c, abandoned, wiped, source = newScriptedCluster(t)
	c.commitRecords(3, wiped)
	wiped.writes = nil
	c.requireRecovery(source)
	return c, abandoned, wiped, source
}

func TestRecoveryPrefersSegmentsOfALaterTermToADeposedLeader(t *testing.T) {
	c, deposed, damaged, wiped := newScriptedCluster(t)
	c.appendEntry(3)
	damaged.loseWrites(func() {
		c.startTerm(c.term+1, []*modelNode{wiped, damaged})
		c.commitRecords(2, damaged)
	})
	c.writeSegments(damaged, c.commitIndex)
	require.Len(t, c.requireRecovery(deposed, damaged).termByOffset, 3)
}

func TestSalvageRevertsAssumedBatchesThatItsSegmentsReplace(t *testing.T) {
	c, damaged, second, third := newScriptedCluster(t)
	damaged.loseWrites(func() { c.commitRecords(1, second) })
	c.appendEntry(3)
	c.startTerm(c.term+1, []*modelNode{second, third})
	damaged.loseWrites(func() { c.commitRecords(1, damaged) })
	c.writeSegments(damaged, c.commitIndex)
	require.Len(t, c.requireRecovery(damaged).termByOffset, 3)
}

func TestSalvageThatLostTheAdditionOfVotersKeepsNoReplacedRecord(t *testing.T) {
	c, first, second, source := newRecoveredCluster(t)
	source.writes[len(source.writes)-2].isLost = true
	source.loseLastWrite()
	c.commitRecords(1, first, second)
	c.appendEntry(1)
	c.startTerm(c.term+1, []*modelNode{first, second})
	source.loseWrites(func() { c.commitRecords(2, source) })
	c.commitRecords(1, source)
	c.requireRecovery(source)
}

func TestSecondRecoveryPrefersSegmentsToAnAbandonedLog(t *testing.T) {
	c, abandoned, rebuilt, _ := newRecoveredCluster(t)
	rebuilt.loseWrites(func() { c.commitRecords(2, rebuilt) })
	c.writeSegments(rebuilt, c.commitIndex)
	delete(rebuilt.stored, 1)
	require.Len(t, c.requireRecovery(abandoned, rebuilt).termByOffset, 2)
}

func TestThirdRecoveryTakesNoRecordThatTheFirstAbandoned(t *testing.T) {
	for name, lostIndex := range map[string]int{"lost base": -5, "lost leader's entry": -3} {
		t.Run(name, func(t *testing.T) {
			c, abandoned, rebuilt, source := newRecoveredCluster(t)
			source.writes[len(source.writes)+lostIndex].isLost, source.writes[len(source.writes)-3].isLost = true, true
			c.commitRecords(2, rebuilt)
			c.requireRecovery(source)
			c.commitRecords(1, rebuilt)
			c.requireRecovery(abandoned, rebuilt)
		})
	}
}

func TestSalvageOfARecoverySourceContinuesWithoutItsBase(t *testing.T) {
	c, _, rebuilt, source := newRecoveredCluster(t)
	for index := 1; index < len(source.writes); index++ {
		source.writes[index].isLost = len(source.writes[index].records) == 0
	}
	c.commitRecords(2, rebuilt)
	clear(source.stored)
	require.Len(t, c.requireRecoveryWithChoices(keepUnproven, source).termByOffset, 3)
}

func TestSalvageOfARebuiltReplicaKeepsNoAbandonedRecord(t *testing.T) {
	for recordCount := range 4 { // the first entry of the rebuilt replica is below, at or above the end of the abandoned log
		c, abandoned, wiped, source := newScriptedCluster(t)
		c.commitRecords(4, wiped)
		c.requireRecovery(source)
		c.commitRecords(recordCount, wiped)
		abandoned.loseWrites(func() { c.syncFollowers(abandoned) })
		c.startTerm(c.term+1, []*modelNode{source, abandoned})
		c.commitRecords(4, abandoned)
		require.Len(t, c.requireRecovery(abandoned).termByOffset, 4)
	}
}

func TestLaterBaseConfirmsTheBatchesOfAnAbandonedReplica(t *testing.T) {
	c, abandoned, _, _ := newRecoveredCluster(t)
	abandoned.loseWrites(func() { c.syncFollowers(abandoned) })
	c.commitRecords(2, abandoned)
	abandoned.follower.SaveBase(abandoned)
	require.Len(t, c.requireRecovery(abandoned).termByOffset, 3)
}

func TestRecoveryFromAnAbandonedCatalogNamesTheEarlierRecovery(t *testing.T) {
	c, abandoned, _, _ := newRecoveredCluster(t)
	abandoned.loseWrites(func() { c.syncFollowers(abandoned) })
	c.commitRecords(2, abandoned)
	result, err := recoverNodes(t, ids.MetadataGroup, keepUnproven, []*modelNode{abandoned})
	require.NoError(t, err)
	require.Contains(t, result.refusals, "predates an earlier recovery")
}
