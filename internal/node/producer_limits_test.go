package node

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/internal/replica"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/version"
)

func (s *scenario) setClusterSetting(name, value string) {
	command := controller.Command{AlterSettings: &controller.AlterSettings{Set: map[string]string{name: value}}}
	s.awaitCall(func(done func(error)) { s.second.node.Execute(command, time.Minute, done) })
}

// checkRetryWritesNothing sends a retry and its resend.
func (c *kafkaConnection) checkRetryWritesNothing(buildRetry func() *AppendRequest) error {
	leader := c.findLeader()
	endOffset := leader.getGroup().GetState().NextOffset
	for range 2 {
		_ = c.sendRequest(leader, buildRetry()) // a refusal is correct too
	}
	if leader.getGroup().GetState().NextOffset != endOffset {
		return errors.New("the retry was written again")
	}
	return nil
}

func TestDelayedCopyOfAnAbandonedBatchIsNotWrittenAfterManyReuses(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	for sequence := range uint32(5) {
		c.requireResult(nil, sequence, fmt.Sprint("abandoned ", sequence))
	}
	for index := range 10 {
		c.requireResult(replica.ErrSequenceReused, 0, fmt.Sprint("replacement ", index))
		c.requireResult(nil, 0, fmt.Sprint("replacement ", index))
	}
	for sequence := uint32(1); sequence < 5; sequence++ {
		c.openAnother().requireResult(replica.ErrSequenceGap, sequence, fmt.Sprint("abandoned ", sequence))
		c.requireResult(nil, sequence, "new")
	}
	c.requireResult(nil, 5, "beyond the abandoned sequences")
}

func TestExpiredProducerIsNotForgottenWhenItsTableFills(t *testing.T) {
	t.Parallel()
	runAtEachVersion(t, func(t *testing.T, s *scenario) {
		c := s.connectProducer()
		c.setClusterSetting("producer.expiry", "1s")
		c.requireResult(nil, 0, "a")
		buildRetry := func() *AppendRequest { return c.buildRequest(0, "a") }
		c.runFor(30 * time.Second)
		require.NoError(t, c.checkRetryWritesNothing(buildRetry))

		c.setClusterSetting("producers.max.per.group", "1")
		c.runFor(30 * time.Second)
		if g := c.leader.getGroup(); g.UsesProducerStore() {
			require.True(t, g.HasEvictedProducers())
		}
		require.NoError(t, c.checkRetryWritesNothing(buildRetry))
		s.connectProducer().requireResult(nil, 0, "of a new producer")
		c.requireConvergence("a", "of a new producer")
	})
}

// recoverFromSegments loses every WAL.
func (s *scenario) recoverFromSegments() {
	source := s.third
	s.runFor(time.Second)
	for _, g := range source.node.groups.ListGroups() {
		source.loop.Post(func() { source.node.flusher.SyncEverything(g) })
	}
	s.runFor(time.Second)
	s.recoverWithoutWAL()
}

// recoverWithoutWAL recovers from what the third node has synced to its segments so far.
func (s *scenario) recoverWithoutWAL() {
	source := s.third
	directory := source.node.directory.GetIncarnationDirectory(source.node.directory.GetIncarnation())
	s.cutPower(s.members...)
	s.leader.fs, s.second.fs = memfs.New(2), memfs.New(2)
	removeFiles(s.t, source.fs, directory+"/wal")
	require.NoError(s.t, source.fs.SyncDirectory(directory+"/wal")) // or the next power loss could restore the files
	s.start(s.members...)
	for _, id := range []ids.Group{ids.MetadataGroup, testGroup} {
		s.recoverGroup(source, RecoveryRequest{Group: id, FromQuarantine: true})
		s.runFor(2 * time.Second)
	}
}

func TestRecoveryFromSegmentsKeepsSequencesBeforeFinalization(t *testing.T) {
	t.Parallel()
	c := newScenarioAtVersion(t, version.Cluster2).connectProducer()
	c.requireResult(nil, 0, "kafka-value")
	c.recoverFromSegments()
	c.requireConvergence("kafka-value")
	require.NoError(t, c.checkRetryWritesNothing(func() *AppendRequest { return c.buildRequest(0, "kafka-value") }))
}

func TestRecoveryFromSegmentsKeepsNamedProducers(t *testing.T) {
	t.Parallel()
	runAtEachVersion(t, func(t *testing.T, s *scenario) {
		c := s.connectProducer()
		buildRetry := func() *AppendRequest { return buildNamedRequest(1, "named-value") }
		require.NoError(t, c.sendRequest(c.leader, buildRetry()))
		c.recoverFromSegments()
		c.requireConvergence("named-value")
		require.NoError(t, c.checkRetryWritesNothing(buildRetry))
		require.NoError(t, c.sendRequest(c.findLeader(), buildRetry()))
	})
}

// loseProducerFiles returns a stopped cluster that has lost the state of a producer with one batch.
func loseProducerFiles(t *testing.T) *kafkaConnection {
	c := newScenario(t).connectProducer()
	c.requireResult(nil, 0, "a")
	c.setClusterSetting("producer.expiry", "1s")
	c.waitUntil("the producer is evicted", func() bool { return c.leader.getGroup().HasEvictedProducers() })
	c.removeProducerFiles()
	return c
}

// removeProducerFiles stops the cluster.
func (c *kafkaConnection) removeProducerFiles() {
	for _, m := range c.members {
		c.moveToSegments(m)
	}
	c.cutPower(c.members...)
	for _, m := range c.members {
		for _, file := range m.fs.ListFiles() {
			if strings.HasSuffix(file.Path, ".run") {
				require.NoError(c.t, m.fs.Remove(file.Path))
			}
		}
	}
}

func TestRepairUnderALeaderRebuildsLostProducerFiles(t *testing.T) {
	t.Parallel()
	c := loseProducerFiles(t)
	c.start(c.members...)
	c.runFor(10 * time.Second)
	request := RecoveryRequest{Group: testGroup, KeepsMembership: true, AbandonsProducers: true}
	c.awaitCall(func(done func(error)) { c.findLeader().node.RecoverGroup(request, done) })
	require.NoError(t, c.checkRetryWritesNothing(func() *AppendRequest { return c.buildRequest(0, "a") }))
	c.runFor(30 * time.Second) // the restored producer is evicted again
	c.cutPower(c.findLeader())
	c.runFor(10 * time.Second)
	require.NoError(t, c.checkRetryWritesNothing(func() *AppendRequest { return c.buildRequest(0, "a") }))
	require.NoError(t, c.sendRequest(c.findLeader(), c.buildRequest(1, "b")))
}

// librdkafka renumbers after it has given up on a message. Its resend then equals a new event with the same content.
func TestEqualBatchInANewEpochIsWritten(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.requireResult(nil, 0, "a")
	c.epoch++
	for range 2 {
		c.requireResult(nil, 0, "a")
	}
	c.requireConvergence("a", "a")
}

// sendOldRetryOnASlowDisk repeats the first of batchCount batches. Each is followed by what the disk reads in 150 ms.
func sendOldRetryOnASlowDisk(t *testing.T, batchCount uint32) error {
	c := newScenarioWithTimedDisks(t, 1<<20).connectProducer()
	for sequence := range batchCount {
		c.requireResult(nil, sequence, fmt.Sprint(sequence))
		c.appendIncompressible(c.findLeader(), 5)
		c.runFor(2 * time.Second)
	}
	c.runFor(time.Minute)
	return c.sendRequest(c.findLeader(), c.buildRequest(0, "0"))
}

func TestOldRetryIsAnsweredWithinItsTimeoutOnASlowDisk(t *testing.T) {
	t.Parallel()
	require.ErrorIs(t, sendOldRetryOnASlowDisk(t, 10), replica.ErrDuplicate)
}

func TestDistantOldRetryIsAnsweredWithinItsTimeout(t *testing.T) {
	t.Parallel()
	err := sendOldRetryOnASlowDisk(t, 20)
	if errors.Is(err, replica.ErrDuplicate) {
		err = nil
	}
	expectedtest.RequireFailure(t, err, replica.ErrSearchUnfinished.Error())
}

func TestRecoveryRebuildsLostProducerFilesFromTheLog(t *testing.T) {
	t.Parallel()
	c := loseProducerFiles(t)
	source := c.second
	c.start(source)
	c.runFor(5 * time.Second)
	require.True(t, source.getGroup().GetProducerStore().HasGaps())
	c.recoverGroups(source, ids.MetadataGroup, testGroup)
	c.runFor(5 * time.Second)
	require.NoError(t, c.checkRetryWritesNothing(func() *AppendRequest { return c.buildRequest(0, "a") }))
	c.requireResult(nil, 1, "b")
}

func TestRecoveryKeepsTermsWithinKafkaLeaderEpochs(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPower(s.leader, s.third)
	s.runFor(5 * time.Second)
	err := s.awaitError(t, func(done func(error)) {
		s.second.node.RecoverGroup(RecoveryRequest{Group: testGroup, KnownTerm: 1<<31 - 100}, done)
	})
	require.ErrorContains(t, err, "leader epoch")
	s.start(s.leader)
	s.appendKeys("the replica is intact")
}
