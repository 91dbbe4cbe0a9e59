package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLogIsHeldOnlyByACompleteReachableMajority(t *testing.T) {
	for name, disqualifyHolder := range map[string]func(*testCluster){
		"the leader has a gap":        func(c *testCluster) { c.nodes[1].SetStatus(Status{}) },
		"the follower has a gap":      func(c *testCluster) { c.nodes[2].SetStatus(Status{}) },
		"the follower is unreachable": func(c *testCluster) { c.setConnected(1, 2, false) },
		"the follower lost its disk":  func(c *testCluster) { c.nodes[1].GetLink(2).Incarnation++ },
		"the leader has not synced":   func(c *testCluster) { c.nodes[1].isDiskHung = true; c.nodes[1].propose("a") },
		"the follower has not synced": func(c *testCluster) { c.nodes[2].isDiskHung = true; c.nodes[1].propose("a") },
	} {
		c := newTestCluster(t, 3)
		c.nodes[3].SetStatus(Status{})
		c.runFor(time.Second)
		require.True(t, c.nodes[1].IsLogHeldByMajority(), name)
		disqualifyHolder(c)
		c.runFor(100 * time.Millisecond)
		require.True(t, c.nodes[1].IsEstablishedLeader(), name)
		require.False(t, c.nodes[1].IsLogHeldByMajority(), name)
	}
}

func TestLeaderThatCommitsThroughItsFollowersIsNotInStep(t *testing.T) {
	c := newTestCluster(t, 3)
	require.True(t, c.nodes[1].GetOwnProgress().IsInStep)
	c.nodes[1].isDiskHung = true
	c.nodes[1].propose("a")
	c.runFor(2 * maxInStepLag)
	require.False(t, c.nodes[1].GetOwnProgress().IsInStep)
}

func TestCompleteLearnerStaysUntilAMajorityHoldsTheLog(t *testing.T) {
	c := newTestCluster(t, 4)
	leader := c.nodes[1]
	demoted := &Membership{NextID: 5}
	var placements []Placement
	for _, member := range leader.GetMembership().Members {
		if member.IsVoter = member.ID != 4; member.IsVoter {
			placements = append(placements, Placement{member.Node, member.Incarnation, true})
		}
		demoted.Members = append(demoted.Members, member)
	}
	leader.proposeMembership(demoted, 0)
	for _, isComplete := range []bool{false, true} {
		c.nodes[2].SetStatus(Status{IsComplete: isComplete})
		c.nodes[3].SetStatus(Status{})
		c.runFor(time.Second)
		leader.Reconfigure(placements, getEmptyRack, 0)
		require.Equal(t, isComplete, leader.GetMembership().HasRemoved(4))
	}
}
