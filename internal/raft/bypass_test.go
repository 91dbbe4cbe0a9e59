package raft

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startBypass makes node 3 bypass its WAL, and returns it with the leader's view of it.
func startBypass(c *testCluster) (*testNode, *follower) {
	n := c.nodes[3]
	n.SetStatus(Status{})
	n.SetWALBypass(true)
	c.settle()
	return n, c.nodes[1].leader.findFollower(3)
}

func countRecordKinds(n *testNode, firstRecord int) map[byte]int {
	counts := map[byte]int{}
	for _, record := range n.records[firstRecord:] {
		counts[record[0]]++
	}
	return counts
}

// commitNewsTime lets a follower learn the commit index without a further entry.
const commitNewsTime = commitDelay + 30*time.Millisecond

func TestBypassAcknowledgesCommittedEntriesWithoutAWrite(t *testing.T) {
	c := newTestCluster(t, 3)
	n, progress := startBypass(c)
	leader, firstRecord := c.nodes[1], len(n.records)
	leader.propose("a")
	leader.propose("b")
	require.Equal(t, "ab", string(leader.state))
	require.Less(t, progress.matchIndex, leader.commit, "an entry is acknowledged only once it is known to be committed")

	c.runFor(4 * tailRetention)
	require.Len(t, n.records, firstRecord)
	require.Zero(t, n.GetTailBytes(), "skipped entries leave the tail")
	require.Equal(t, leader.commit, progress.matchIndex)
	require.Zero(t, progress.heldIndex, "the acknowledgement is no copy")
	require.Zero(t, leader.GetMinDurableIndex())
	require.False(t, n.IsCommitWaiting())
	require.True(t, n.IsInQuorum())

	n.SetWALBypass(false)
	c.settle()
	require.Equal(t, map[byte]int{recordCheckpoint: 1}, countRecordKinds(n, firstRecord))
	n.restart()
	require.Equal(t, leader.commit, n.commit)
}

func TestFollowerRejoinsAfterLosingSkippedEntries(t *testing.T) {
	for _, idleTime := range []time.Duration{commitNewsTime, 4 * tailRetention} { // with and without the leader's tail
		c := newTestCluster(t, 3)
		n, progress := startBypass(c)
		leader := c.nodes[1]
		leader.propose("a")
		leader.propose("b")
		c.runFor(idleTime)
		require.Equal(t, leader.commit, progress.matchIndex)
		n.restart()
		require.Less(t, n.GetLastIndex(), progress.matchIndex)
		c.runFor(2 * HeartbeatInterval)
		require.Equal(t, "ab", string(n.state))
		require.Equal(t, leader.commit, n.savedIndex)
	}
}

func TestBypassSavesACheckpointBeforeAnEntryThatACommitNeeds(t *testing.T) {
	c := newTestCluster(t, 3)
	n, _ := startBypass(c)
	leader := c.nodes[1]
	leader.propose("a")
	c.runFor(4 * tailRetention)
	c.nodes[2].isDiskHung = true
	leader.propose("b")
	c.runFor(maxHoldTime + 25*time.Millisecond)
	require.Equal(t, "ab", string(leader.state))
	n.restart()
	require.Equal(t, leader.GetLastIndex(), n.GetLastIndex())
}

func TestBypassEndsWhileCommitsNeedTheReplica(t *testing.T) {
	c := newTestCluster(t, 3)
	n, _ := startBypass(c)
	leader := c.nodes[1]
	c.nodes[2].isDiskHung = true
	leader.propose("a")
	require.Empty(t, leader.state)
	c.runFor(maxHoldTime + 25*time.Millisecond)
	require.Equal(t, "a", string(leader.state))
	leader.propose("b")
	require.Equal(t, "ab", string(leader.state), "later entries are saved at once")
	require.Zero(t, n.GetSkippedBytes())
	n.restart()
	require.Equal(t, leader.GetLastIndex(), n.GetLastIndex())
}

func TestBypassSavesHeldEntriesBeforeAnElection(t *testing.T) {
	c := newTestCluster(t, 3)
	n, _ := startBypass(c)
	c.nodes[1].propose("a")
	c.nodes[1].propose("b")
	require.True(t, n.hasHeldEntries())
	lastIndex := n.GetLastIndex()
	n.Step(2, &Message{Kind: MessageVote, From: 2, To: 3, Term: n.term + 1, Index: lastIndex, LogTerm: n.term, IsTransfer: true})
	n.restart()
	require.EqualValues(t, 2, n.vote)
	require.Equal(t, lastIndex, n.GetLastIndex())
}

func TestBypassSavesEntriesThatAreSmallerThanACheckpoint(t *testing.T) {
	c := newTestCluster(t, 3)
	n, _ := startBypass(c)
	c.nodes[1].propose(strings.Repeat("a", 1000))
	c.runFor(commitNewsTime)
	n.SaveHeldEntries()
	firstRecord := len(n.records)
	c.nodes[1].propose("b")
	c.runFor(commitNewsTime)
	n.SaveHeldEntries()
	require.Equal(t, map[byte]int{recordEntries: 1}, countRecordKinds(n, firstRecord))
}
