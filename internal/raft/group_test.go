package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/wire"
)

func TestCommitNeedsAMajorityOfSyncedDisks(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[2].isDiskHung, c.nodes[3].isDiskHung = true, true
	c.nodes[1].propose("a")
	require.Empty(t, c.nodes[1].state)

	c.nodes[1].isDiskHung, c.nodes[2].isDiskHung, c.nodes[3].isDiskHung = true, false, false
	c.nodes[1].propose("b")
	require.Equal(t, "ab", string(c.nodes[1].state), "two followers commit without the leader's disk")
}

func TestPartialPartitionDoesNotDisturbTheLeader(t *testing.T) {
	c := newTestCluster(t, 3)
	c.setConnected(1, 3, false)
	c.runFor(20 * time.Second)
	c.setConnected(1, 3, true)
	c.nodes[1].propose("a")
	c.runFor(time.Second)
	require.EqualValues(t, 1, c.nodes[3].GetTerm())
	require.Equal(t, "a", string(c.nodes[3].state))
}

func TestIsolatedLeaderStepsDownAndLosesItsUncommittedEntry(t *testing.T) {
	c := newTestCluster(t, 3)
	c.setConnected(1, 2, false)
	c.setConnected(1, 3, false)
	c.nodes[1].propose("lost")
	c.runFor(100 * time.Millisecond)
	require.Equal(t, Follower, c.nodes[1].GetRole())
	require.True(t, c.nodes[2].IsEstablishedLeader())

	c.nodes[2].propose("kept")
	c.setConnected(1, 2, true)
	c.runFor(time.Second)
	require.Equal(t, "kept", string(c.nodes[1].state))
	c.nodes[1].restart()
	require.Equal(t, c.nodes[2].GetLastIndex(), c.nodes[1].GetLastIndex())
	require.EqualValues(t, 2, c.nodes[1].GetLastTerm())
}

func TestFollowerBehindTheTailRejoinsAtACheckpointAndVotes(t *testing.T) {
	c := newTestCluster(t, 3)
	c.setConnected(1, 3, false)
	c.nodes[1].propose("a")
	c.runFor(2 * time.Second)
	require.Zero(t, c.nodes[1].GetTailBytes())

	c.setConnected(1, 3, true)
	c.setConnected(1, 2, false)
	c.runFor(50 * time.Millisecond)
	c.nodes[1].propose("b")
	require.Equal(t, "ab", string(c.nodes[1].state), "the rejoined follower completes the quorum")
	require.False(t, c.nodes[3].IsInStep())

	c.nodes[3].restart()
	require.GreaterOrEqual(t, c.nodes[3].GetCommitIndex(), uint64(2), "the commit index never restarts below a checkpoint")
}

func TestCheckpointKeepsTheMatchingUncommittedPrefix(t *testing.T) {
	c := newTestCluster(t, 3)
	follower := c.nodes[2]
	c.nodes[1].propose("a")
	require.Empty(t, follower.state, "the follower holds the entry without knowing that it is committed")

	var applied []byte
	follower.machine = applyRecorder{follower, &applied}
	isReplaced, err := follower.installCheckpoint(&Checkpoint{Index: 9, TermStarts: TermStarts{{1, 1, 0}, {2, 5, 3}}, Membership: follower.GetMembership()})
	require.NoError(t, err)
	require.True(t, isReplaced)
	require.Equal(t, "a", string(applied))
}

type applyRecorder struct {
	StateMachine
	applied *[]byte
}

func (r applyRecorder) Apply(entry *Entry) int64 {
	*r.applied = append(*r.applied, entry.Data...)
	return 0
}

func TestTransferElectsTheTargetInTheNextTerm(t *testing.T) {
	c := newTestCluster(t, 5)
	require.ErrorIs(t, c.nodes[1].Transfer(1, Cause{}, false), ErrBadTransferTarget)
	require.NoError(t, c.nodes[1].Transfer(4, Cause{Reason: "test"}, false))
	require.False(t, c.nodes[1].CanPropose())
	c.settle()
	require.True(t, c.nodes[4].IsEstablishedLeader())
	require.EqualValues(t, 2, c.nodes[4].GetTerm())
	require.Equal(t, "test", c.nodes[4].GetElectionCause().Reason)
}

func TestNodeRoundConfirmsOnlyWhileItsEpochIsUnchanged(t *testing.T) {
	c := newTestCluster(t, 3)
	c.runFor(time.Second)
	leader := c.nodes[1]
	answerRound := func(round uint64) {
		for _, id := range []ids.Node{2, 3} {
			leader.GetLink(id).Round, leader.GetLink(id).Epoch = round, c.nodes[id].epoch
		}
	}
	answerRound(1)
	require.EqualValues(t, 1, leader.ConfirmRound(1))
	require.Empty(t, c.inflight, "no message per group")

	// The others elect a leader without the old one noticing.
	c.isCut[[2]ids.Node{2, 1}], c.isCut[[2]ids.Node{3, 1}] = true, true
	c.nodes[2].startElection(true)
	c.settle()
	require.True(t, c.nodes[2].IsEstablishedLeader())
	answerRound(2)
	leader.ConfirmRound(2)
	c.settle()
	require.Less(t, leader.ConfirmRound(2), uint64(2))
}

func TestRoundAwaitsAReplyOnlyIfNoFollowerNeedsAHeartbeat(t *testing.T) {
	sole := newTestCluster(t, 1)
	sole.runFor(time.Second)
	require.False(t, sole.nodes[1].RequestRound())

	c := newTestCluster(t, 3)
	c.runFor(time.Second)
	leader := c.nodes[1]
	leader.GetLink(2).Epoch, leader.GetLink(3).Epoch = c.nodes[2].epoch, c.nodes[3].epoch
	require.True(t, leader.RequestRound())
	require.Zero(t, leader.ConfirmRound(1))
	require.Empty(t, c.inflight)

	leader.GetLink(3).Epoch++
	require.False(t, leader.RequestRound())
	leader.GetLink(3).IsAlive = false
	require.True(t, leader.RequestRound())
}

func TestJointMembershipEndsOnlyWhenTheNewVotersHoldTheLog(t *testing.T) {
	c := newTestCluster(t, 5)
	placements := []Placement{{1, 1, true}, {2, 1, true}, {3, 1, true}}
	c.nodes[2].SetStatus(Status{})
	c.nodes[3].SetStatus(Status{})
	reconfigure := func() *Membership {
		for range 5 {
			require.False(t, c.nodes[1].Reconfigure(placements, getEmptyRack, 0))
			c.runFor(time.Second)
		}
		return c.nodes[1].GetCommittedMembership()
	}
	require.True(t, reconfigure().IsJoint())

	c.nodes[2].SetStatus(Status{IsComplete: true})
	membership := reconfigure()
	require.False(t, membership.IsJoint())
	require.Len(t, membership.Members, 3)
	require.True(t, membership.HasRemoved(4))
}

func TestTermStarts(t *testing.T) {
	starts := TermStarts{{Term: 2, Index: 5, Offset: 10}, {Term: 4, Index: 8, Offset: 12}, {Term: 5, Index: 9, Offset: 12}}
	for term, expected := range map[uint64][2]int64{1: {1, 10}, 2: {2, 12}, 3: {2, 12}, 4: {4, 12}, 5: {5, 20}} {
		foundTerm, offset := starts.FindTermEnd(term, 20)
		require.Equal(t, expected, [2]int64{int64(foundTerm), offset}, "term %d", term)
	}
	require.Zero(t, starts.GetTermAt(4))
	require.EqualValues(t, 5, starts.GetTermAtOffset(12))
}

func FuzzMessage(f *testing.F) {
	membership := &Membership{NextID: 2, Members: []Member{{ID: 1, IsVoter: true}}}
	for kind := MessageAppend; kind <= MessageVoteReply; kind++ {
		var w wire.Writer
		message := Message{Kind: kind, Term: 3, Entries: []Entry{{Kind: FirstUserEntry, Data: []byte("a")}}, Checkpoint: &Checkpoint{Membership: membership}}
		message.Encode(&w)
		f.Add(w.Buffer)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var first, second Message
		r := wire.Reader{Buffer: encoded}
		if first.Decode(&r); r.Err != nil {
			return
		}
		var w wire.Writer
		first.Encode(&w)
		second.Decode(&wire.Reader{Buffer: w.Buffer})
		require.Equal(t, first, second)
	})
}

func TestVoterAnswersARecentPreVoteOnceItLosesTheLeader(t *testing.T) {
	for delay, isElected := range map[time.Duration]bool{4 * time.Millisecond: true, preVoteInterval: false} {
		c := newTestCluster(t, 3)
		candidate, voter := c.nodes[2], c.nodes[3]
		c.setConnected(1, candidate.id, false)
		candidate.Tick(1 << 20)
		c.settle()
		require.Equal(t, PreCandidate, candidate.role)

		c.now += delay
		c.setConnected(1, voter.id, false)
		voter.Tick(1 << 20)
		c.settle()
		require.Equal(t, isElected, candidate.IsEstablishedLeader(), "delay %v", delay)
	}
}
