package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/replica"
)

func TestOldRetryIsFoundBeforeSequencesThatARecoveryHasLost(t *testing.T) {
	t.Parallel()
	runAtEachVersion(t, func(t *testing.T, s *scenario) {
		c := s.connectProducer()
		c.requireResult(nil, 0, "0")
		c.requireResult(nil, 1, "1")
		s.loseAppends(func() { require.NoError(t, c.sendRequest(s.leader, c.buildRequest(2, "lost"))) }, testGroup)
		if s.second.getGroup().GetState().LastRecovery.Generation == 0 {
			for range 2 {
				c.requireResult(replica.ErrSequenceGap, 3, "3") // version.Cluster2 skips no sequence after a recovery
			}
			return
		}
		c.requireResult(replica.ErrSequenceGap, 3, "3")
		c.requireResult(nil, 3, "3")

		c.requireResult(replica.ErrDuplicate, 0, "0")
		c.requireResult(replica.ErrDuplicate, 1, "1")
		c.requireResult(replica.ErrSequenceConflict, 1, "other")
		require.Equal(t, replica.ErrBatchRemoved, c.sendRequest(s.findLeader(), c.buildRequest(2, "lost")))
		require.Equal(t, replica.ErrBatchRemoved, c.sendRequest(s.findLeader(), c.buildRequest(1, "1", "lost")))
		require.EqualValues(t, 1+3, s.second.getGroup().GetState().NextOffset)
	})
}

func TestOldRetryIsFoundBehindAnAbandonedRange(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.requireResult(nil, 0, "intact")
	c.moveToSegments(c.third)
	c.abandonAppends(func() { c.requireResult(nil, 1, "lost") }, func() {
		for sequence := range uint32(6) {
			c.requireResult(nil, 2+sequence, fmt.Sprint(sequence))
		}
	})
	c.requireResult(replica.ErrDuplicate, 0, "intact")
	c.requireResult(replica.ErrBatchRemoved, 1, "lost")
}

// loseSequence gives up the batch at sequence in a recovery, and continues after it.
func (c *kafkaConnection) loseSequence(sequence uint32) {
	c.loseAppends(func() { require.NoError(c.t, c.sendRequest(c.findLeader(), c.buildRequest(sequence, "lost"))) }, testGroup)
	c.requireResult(replica.ErrSequenceGap, sequence+1, "next")
	c.requireResult(nil, sequence+1, "next")
}

func TestRemovedBatchBeforeALostSequenceIsNotReportedInvalid(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.requireResult(nil, 0, "0")
	c.loseSequence(1)
	c.deleteRecordsBefore(2)
	requireAnswers := func() {
		require.ErrorIs(t, c.sendRequest(c.findLeader(), c.buildRequest(0, "0")), replica.ErrBatchRemoved)
		require.Equal(t, replica.ErrBatchRemoved, c.sendRequest(c.findLeader(), c.buildRequest(1, "lost")))
		require.Equal(t, replica.ErrBatchRemoved, c.sendRequest(c.findLeader(), c.buildRequest(0, "0", "lost")))
	}
	requireAnswers()
	leader := c.findLeader()
	c.moveToSegments(leader)
	c.cutPower(leader)
	c.start(leader)
	c.runFor(10 * time.Second)
	requireAnswers()
	c.requireResult(nil, 3, "3")
}

func TestRemovedBatchBeforeTwoSkipsIsNotReportedInvalid(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.requireResult(nil, 0, "0")
	c.loseSequence(1)
	skipping := func() *AppendRequest {
		request := c.buildRequest(4, "4")
		request.SkippedSequence = new(int32(3))
		return request
	}
	require.ErrorIs(t, c.sendRequest(c.findLeader(), skipping()), replica.ErrSequenceGap)
	require.NoError(t, c.sendRequest(c.findLeader(), skipping()))
	c.requireResult(replica.ErrDuplicate, 0, "0")
	c.deleteRecordsBefore(3)
	c.requireResult(replica.ErrBatchRemoved, 0, "0")
}
