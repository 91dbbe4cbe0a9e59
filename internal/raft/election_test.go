package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCauseOfAStepDownLabelsOnlyOneElection(t *testing.T) {
	c := newTestCluster(t, 3)
	first := c.nodes[1]
	first.StepDown(Cause{Reason: "test"})
	first.GetLink(2).IsAlive = false // its messages still arrive
	c.runFor(100 * time.Millisecond)
	require.True(t, c.nodes[2].IsEstablishedLeader())
	require.Equal(t, "test", c.nodes[2].GetElectionCause().Reason)

	c.setConnected(2, 3, false)
	c.nodes[2].propose("only the first leader receives this entry")
	c.setConnected(2, 1, false)
	c.runFor(2 * time.Second)
	require.True(t, first.IsEstablishedLeader())
	require.Equal(t, ReasonLeaderLost, first.GetElectionCause().Reason)
}

func TestVotersAnswerBeforeTheCandidateHasSyncedItsVote(t *testing.T) {
	c := newTestCluster(t, 3)
	candidate := c.nodes[2]
	candidate.isDiskHung = true
	candidate.startElection(true)
	c.settle()
	require.Equal(t, candidate.self.ID, c.nodes[1].vote)
	require.Equal(t, candidate.self.ID, c.nodes[3].vote)
	require.Equal(t, Candidate, candidate.GetRole(), "a majority of other votes is not enough without its own durable term")

	candidate.isDiskHung = false
	c.runFor(50 * time.Millisecond)
	require.True(t, candidate.IsEstablishedLeader())
	require.EqualValues(t, 2, candidate.GetTerm())
}

func TestCandidateRequestsNoVoteForUnsyncedEntries(t *testing.T) {
	c := newTestCluster(t, 3)
	candidate := c.nodes[2]
	candidate.isDiskHung = true
	c.nodes[1].propose("a")
	candidate.startElection(true)
	c.settle()
	require.EqualValues(t, 1, c.nodes[3].GetTerm())
}
