package admin

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/raft"
)

// readdReplicaWithoutBase gives n a replica with a new ID, and damages the writes of the tombstone and the base.
// The membership entry that promotes the new replica stays intact.
func (c scriptedCluster) readdReplicaWithoutBase(n, follower *modelNode) {
	id := c.membership.NextID
	for _, isVoter := range []bool{false, true} {
		members := slices.DeleteFunc(slices.Clone(c.membership.Members), func(member raft.Member) bool { return member.Node == n.id })
		c.membership = &raft.Membership{NextID: id + 1, Members: append(members, raft.Member{ID: id, Node: n.id, IsVoter: isVoter})}
		c.leader.nextMembership, follower.nextMembership, n.nextMembership = c.membership, c.membership, c.membership
		c.appendEntry(0)
		if c.syncFollowers(follower); isVoter {
			c.syncFollowers(n)
		} else {
			n.loseWrites(func() { c.syncFollowers(n) })
		}
	}
	c.leader.nextMembership, follower.nextMembership, n.nextMembership = nil, nil, nil
}

func TestReaddedReplicaWithoutABaseKeepsItsRecordsBeforeALostElection(t *testing.T) {
	checkRecovery := func(hasEarlierRecovery bool) error {
		c, leader, follower, readded := newScriptedCluster(t)
		if hasEarlierRecovery {
			c.requireRecovery(leader)
		}
		c.commitRecords(1, follower, readded)
		c.readdReplicaWithoutBase(readded, follower)
		c.commitRecords(2, follower, readded)
		readded.loseWrites(func() {
			c.startTerm(c.term+1, []*modelNode{leader, readded})
			c.commitRecords(2, readded)
		})
		c.commitRecords(1, readded)
		result := c.requireRecoveryWithChoices(keepUnproven, readded)
		for _, offset := range []int64{2, 3} {
			if result.termByOffset[offset] == 0 {
				return fmt.Errorf("the intact committed record at offset %d was given up", offset)
			}
		}
		return nil
	}
	require.NoError(t, checkRecovery(false))
	require.NoError(t, checkRecovery(true))
}

// A successor that an intact membership entry names can have a successor of its own.
func TestSalvageOfAReaddedReplicaKeepsNoRecordOfAnAbandonedRecovery(t *testing.T) {
	c, leader, source, readded := newScriptedCluster(t)
	sharedTerm, sharedWrites := c.term, slices.Clone(source.writes)
	c.requireRecovery(leader)
	c.commitRecords(1, source, readded)
	c.readdReplicaWithoutBase(readded, source)
	c.commitRecords(2, readded)

	// From here on, source stands for a fourth node, which missed the first recovery.
	source.writes, source.stored, source.storeID = sharedWrites, modelRecords{}, firstStoreID
	c.term = sharedTerm + 10 // before cluster version 5, the clock chose the term
	c.requireRecovery(source)
	c.commitRecords(4, leader)
	readded.loseWrites(func() { c.syncFollowers(readded) })
	firstWriteIndex := len(readded.writes)
	c.commitRecords(4, readded)
	readded.removePreviousTerms(firstWriteIndex)
	require.NoError(t, c.checkRecoveredRecords(readded))
}
