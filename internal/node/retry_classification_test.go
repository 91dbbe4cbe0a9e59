package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/replica"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/version"
)

func TestConnectionNeedsOneResendAfterManyAbandonedBatches(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	for sequence := range uint32(5) {
		c.requireResult(nil, sequence, fmt.Sprint("abandoned ", sequence))
	}
	c.requireResult(replica.ErrSequenceReused, 0, "new")
	for sequence := range uint32(5) {
		c.requireResult(nil, sequence, "new")
	}
}

func TestStableTimestampsAreComparedWithABatchOfAnUnclassifiedConnection(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.requireResult(nil, 0, "open")
	event := c.openAnother().buildRequest(0, "open")
	event.Fingerprint.HasStableTimestamps = true
	require.ErrorIs(t, c.sendRequest(c.leader, event), replica.ErrSequenceReused)
}

func TestRefusalBySettingsAppliesOnlyToUnstoredBatches(t *testing.T) {
	t.Parallel()
	runAtEachVersion(t, func(t *testing.T, s *scenario) {
		c := s.connectProducer()
		sendOversized := func(sequence uint32, value string) error {
			request := c.buildRequest(sequence, value)
			request.Refusal = batch.ErrTooLarge
			return c.sendRequest(c.leader, request)
		}
		c.requireResult(nil, 0, "stored")
		require.NoError(t, sendOversized(0, "stored"))
		for sequence := range uint32(3) {
			require.ErrorIs(t, sendOversized(sequence, "new"), batch.ErrTooLarge)
		}
		c.requireConvergence("stored")
	})
}

func TestProducerContinuesInItsEpochAfterAPermanentGap(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.requireResult(nil, 0, "a")
	for _, expected := range []error{replica.ErrSequenceGap, replica.ErrSequenceGap, replica.ErrPermanentGap, replica.ErrPermanentGap} {
		c.requireResult(expected, 2, "failed")
		c.runFor(3 * time.Second)
	}
	c.requireResult(replica.ErrSequenceGap, 3, "b") // it may have been sent before the final error arrived
	c.requireResult(nil, 3, "b")
	c.requireResult(replica.ErrSequenceTooOld, 1, "late")
	c.requireConvergence("a", "b")
}

func TestPipelinedBatchDoesNotSkipAPermanentGap(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.requireResult(nil, 0, "a")
	for range 3 {
		c.requireResult(replica.ErrSequenceGap, 3, "d")
		c.requireResult(replica.ErrSequenceGap, 2, "c")
		c.runFor(3 * time.Second)
	}
	c.requireResult(replica.ErrPermanentGap, 2, "c")
	for range 2 {
		c.requireResult(replica.ErrSequenceGap, 3, "d")
	}
	c.requireResult(nil, 1, "b")
}

// abandonAppends has a recovery give up what appendRecords writes.
func (s *scenario) abandonAppends(appendRecords, appendKeptRecords func()) {
	s.cutPower(s.third)
	appendRecords()
	s.moveToSegments(s.leader)
	appendKeptRecords()
	directory := s.leader.node.stores.GetStoreDirectory(s.leader.getGroup())
	s.cutPower(s.leader, s.second)
	s.second.fs = memfs.New(2)
	removeFiles(s.t, s.leader.fs, directory)
	s.start(s.members...)
	s.runFor(10 * time.Second)
	s.abandonLeaderGaps()
	s.runFor(5 * time.Second)
}

func (s *scenario) upgradeAndFinalize() {
	s.restartWithVersion(version.NewestCluster, s.members...)
	require.NoError(s.t, s.finalizeUpgrade(s.leader))
	s.runFor(3 * time.Second)
}

func TestNamedAppendLostBeforeFinalizationIsNotAcknowledgedAfterIt(t *testing.T) {
	t.Parallel()
	c := newScenarioAtVersion(t, version.Cluster3).connectProducer()
	appendNamed := func() { require.NoError(t, c.sendRequest(c.findLeader(), buildNamedRequest(1, "named"))) }
	c.abandonAppends(appendNamed, func() {})
	c.upgradeAndFinalize()

	retry := buildNamedRequest(1, "named").Producer
	err := c.awaitError(t, func(done func(error)) {
		c.findLeader().node.StartLookup(&Lookup{
			Kind: LookupProducer, Group: testGroup, Term: NoTerm, Producer: retry.Name, Append: retry,
			Done: func(result LookupResult) { done(result.Err) },
		})
	})
	require.ErrorIs(t, err, replica.ErrAppendLost)
	appendNamed()
	c.requireConvergence("named")
}
