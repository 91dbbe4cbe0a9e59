package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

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
