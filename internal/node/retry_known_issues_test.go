package node

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/flush"
	"pacelog/internal/replica"
	"pacelog/internal/version"
)

// checkAcknowledgedBatchIsWritten calls send for a batch that the log lacks, and for its resend.
func (s *scenario) checkAcknowledgedBatchIsWritten(send func() error) error {
	leader := s.findLeader()
	endOffset := leader.getGroup().GetState().NextOffset
	for range 2 {
		if send() == nil && leader.getGroup().GetState().NextOffset == endOffset {
			return errors.New("the batch was acknowledged and not written")
		}
	}
	return nil
}

// KafkaJS sends the same bytes for a retry, and for an equal event after it has given up on a send.
func TestEqualEventWithoutStableTimestampsIsTakenForARetry(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	for range 2 {
		c.requireResult(nil, 0, "open")
		c.runFor(time.Second)
	}
	c.requireResult(replica.ErrSequenceReused, 0, "open, with a unique ID")
	c.requireResult(nil, 0, "open, with a unique ID")
	c.requireConvergence("open", "open, with a unique ID")
}

func TestEqualChecksumOfADeletedBatchIsNoRetry(t *testing.T) {
	t.Parallel()
	c := newScenarioAtVersion(t, version.Cluster3).connectProducer()
	c.requireResult(nil, 0, appendOwnChecksum("speed=074"))
	c.deleteRecordsBefore(2)
	c.runFor(2 * flush.MaxUnsyncedAge)
	err := c.checkAcknowledgedBatchIsWritten(func() error {
		return c.sendRequest(c.leader, c.buildRequest(0, appendOwnChecksum("door=open")))
	})
	require.NoError(t, err)
}

func TestAppendLostBeforeFinalizationIsNotAcknowledgedAfterCompaction(t *testing.T) {
	t.Parallel()
	runAtEachVersion(t, func(t *testing.T, s *scenario) {
		c := s.connectProducer()
		sendBatch := func() error { return c.sendRequest(c.findLeader(), c.buildRequest(0, "lost")) }
		sendNamed := func() error { return c.sendRequest(c.findLeader(), buildNamedRequest(1, "named")) }
		c.abandonAppends(func() { require.NoError(t, errors.Join(sendBatch(), sendNamed())) }, func() {})
		c.commitCompactionPoint()
		require.NoError(t, c.checkAcknowledgedBatchIsWritten(sendBatch))
		require.NoError(t, c.checkAcknowledgedBatchIsWritten(sendNamed))
	})
}

// commitCompactionPoint compacts the whole log, and waits until memory holds none of it.
func (s *scenario) commitCompactionPoint() {
	leader := s.findLeader()
	s.awaitCall(func(done func(error)) {
		leader.loop.Post(func() {
			g, complete := leader.getGroup(), replica.CompleterFunc(func(outcome replica.Outcome) { done(outcome.Err) })
			g.ProposeRetention(replica.Retention{CompactionPoint: g.GetState().NextOffset}, time.Hour, complete)
		})
	})
	s.runFor(2 * flush.MaxUnsyncedAge)
}

func TestVersion4RemembersEarlierLosses(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	for _, lossVersion := range []version.Cluster{version.Cluster2, version.Cluster3} {
		t.Run(fmt.Sprint("version ", lossVersion), func(t *testing.T) { requireLossIsRemembered(t, lossVersion) })
	}
}

func requireLossIsRemembered(t *testing.T, lossVersion version.Cluster) {
	for recoveryCount := range 3 {
		c := newScenarioAtVersion(t, lossVersion).connectProducer()
		sendLost := func() error { return c.sendRequest(c.findLeader(), buildNamedRequest(1, "lost")) }
		c.abandonAppends(func() { require.NoError(t, sendLost()) }, func() {})
		c.upgradeAndFinalize()
		c.appendKeys("later")
		for range recoveryCount {
			survivor := c.findLeader()
			others := slices.DeleteFunc(slices.Clone(c.members), func(m *testMember) bool { return m == survivor })
			c.cutPower(others...)
			c.runFor(10 * time.Second)
			c.recoverGroups(survivor, testGroup)
			c.start(others...)
			c.runFor(30 * time.Second)
		}
		c.commitCompactionPoint()
		require.NoError(t, c.checkAcknowledgedBatchIsWritten(sendLost), "after %d recoveries", recoveryCount)
		g := c.findLeader().getGroup()
		require.EqualValues(t, 2*recoveryCount, g.GetState().LastRecovery.Generation, "each follows a recovery of the metadata group")
		require.False(t, g.MayBeLost(g.GetState().CompactionPoint-1), "after %d recoveries", recoveryCount)
	}
}

// The Kafka front end turns the error into one after which no client sends the kept batch in a new epoch.
func TestLostBatchBeforeAKeptOneIsUnverifiable(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.abandonAppends(func() { c.requireResult(nil, 0, "lost") }, func() { c.requireResult(nil, 1, "kept") })
	for range 2 {
		c.requireResult(replica.ErrAppendLost, 0, "lost")
		c.requireResult(nil, 1, "kept")
	}
	c.requireConvergence("kept")
}
