package node

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/node/flush"
	"pacelog/internal/replica"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/version"
)

// appendOwnChecksum returns a value whose CRC-32C depends only on the length of payload.
func appendOwnChecksum(payload string) string {
	return string(binary.LittleEndian.AppendUint32([]byte(payload), crc32.Checksum([]byte(payload), crc32.MakeTable(crc32.Castagnoli))))
}

func (s *scenario) deleteRecordsBefore(offset int64) {
	leader := s.findLeader()
	s.awaitCall(func(done func(error)) {
		leader.loop.Post(func() {
			complete := replica.CompleterFunc(func(outcome replica.Outcome) { done(outcome.Err) })
			leader.getGroup().ProposeRetention(replica.Retention{LogStart: offset}, time.Hour, complete)
		})
	})
	s.runFor(time.Second)
}

func TestValuesWithEqualChecksumsAreNoRetry(t *testing.T) {
	t.Parallel()
	first, second := appendOwnChecksum("speed=074"), appendOwnChecksum("door=open")
	for _, idleTime := range []time.Duration{0, 2 * flush.MaxUnsyncedAge} {
		runAtEachVersion(t, func(_ *testing.T, s *scenario) {
			c := s.connectProducer()
			c.requireResult(nil, 0, first)
			c.runFor(idleTime)
			c.requireResult(nil, 0, first)
			// The next batch arrives during the comparison.
			reusing := c.buildRequest(0, second)
			reusing.Done = func(result AppendResult) { require.ErrorIs(s.t, result.Err, replica.ErrSequenceReused) }
			c.leader.node.Append(reusing)
			c.requireResult(replica.ErrSequenceGap, 1, "next")
			c.requireResult(nil, 0, second)
			c.requireResult(nil, 1, "next")
			c.requireConvergence(first, second, "next")
		})
	}
}

func TestRetryOfADeletedBatchNeedsAFingerprint(t *testing.T) {
	t.Parallel()
	first, second := appendOwnChecksum("speed=074"), appendOwnChecksum("door=open")
	runAtEachVersion(t, func(t *testing.T, s *scenario) {
		c, storedVersion := s.connectProducer(), s.leader.node.GetClusterVersion()
		c.requireResult(nil, 0, first)
		c.requireResult(nil, 1, "plain")
		c.deleteRecordsBefore(3)
		c.runFor(2 * flush.MaxUnsyncedAge)
		c.restartWithVersion(version.NewestCluster, c.members...)
		require.NoError(t, c.finalizeUpgrade(c.leader))
		c.runFor(3 * time.Second)
		switch storedVersion {
		case version.Cluster2:
			c.requireResult(replica.ErrSequenceTooOld, 0, "other")
		case version.Cluster3:
			c.requireResult(replica.ErrBatchRemoved, 1, "plain")
			c.requireResult(replica.ErrBatchRemoved, 0, first)
			c.requireResult(replica.ErrSequenceReused, 0, "other")
		default:
			c.requireResult(nil, 0, first)
			c.requireResult(replica.ErrSequenceReused, 0, second)
		}
	})
}

func TestEveryRecordOfAnOldRetryIsCompared(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	for sequence := range uint32(10) {
		c.requireResult(nil, sequence, fmt.Sprint(sequence))
	}
	c.requireResult(replica.ErrDuplicate, 0, "0", "1", "2")
	c.requireResult(replica.ErrSequenceConflict, 0, "0", "new")
	c.requireResult(replica.ErrSequenceConflict, 0, "0", "1", "new")
}

func TestOldRetryWithoutAStoredBatchIsNoDuplicate(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	for sequence := range uint32(10) {
		c.requireResult(nil, sequence, fmt.Sprint(sequence))
	}
	c.deleteRecordsBefore(2)
	c.requireResult(replica.ErrBatchRemoved, 0, "new")
	c.requireResult(replica.ErrDuplicate, 1, "1")
}

func buildNamedRequest(sequence int64, value string) *AppendRequest {
	data := batch.Build([]batch.Record{{Key: []byte(value), Value: []byte(value)}})
	producer := &replica.NamedProducer{Name: "truck", Sequence: sequence, Fingerprint: uint64(data.GetChecksum())}
	return &AppendRequest{Group: testGroup, Batch: data, Producer: producer, Timeout: time.Second}
}

func TestRetryOfALostAppendIsWrittenAgain(t *testing.T) {
	t.Parallel()
	for _, keepsMembership := range []bool{true, false} {
		runAtEachVersion(t, func(t *testing.T, s *scenario) {
			c, overtaken := s.connectProducer(), s.connectProducer()
			s.cutPower(s.third)
			c.requireResult(nil, 0, "kafka")
			overtaken.requireResult(nil, 0, "overtaken")
			require.NoError(t, c.sendRequest(s.leader, buildNamedRequest(1, "named")))
			s.moveToSegments(s.leader)
			overtaken.requireResult(nil, 1, "kept")
			directory := s.leader.node.stores.GetStoreDirectory(s.leader.getGroup())
			s.cutPower(s.leader, s.second)
			s.second.fs = memfs.New(2)
			removeFiles(t, s.leader.fs, directory)
			s.start(s.members...)
			s.runFor(10 * time.Second)
			if keepsMembership {
				s.abandonLeaderGaps()
			} else {
				s.cutPower(s.second, s.third)
				s.runFor(5 * time.Second)
				s.recoverGroups(s.leader, testGroup)
				s.start(s.second, s.third)
			}
			s.requireConvergence("kept")

			overtaken.requireResult(replica.ErrAppendLost, 0, "overtaken")
			for range 2 {
				c.requireResult(nil, 0, "kafka")
				require.NoError(t, c.sendRequest(s.findLeader(), buildNamedRequest(1, "named")))
			}
			s.requireConvergence("kept", "kafka", "named")
		})
	}
}

func TestIsolatedLeaderAcknowledgesNoRetry(t *testing.T) {
	t.Parallel()
	for name, buildRetry := range map[string]func(*kafkaConnection) *AppendRequest{
		"recent": func(c *kafkaConnection) *AppendRequest { return c.buildRequest(9, "9") },
		"old":    func(c *kafkaConnection) *AppendRequest { return c.buildRequest(0, "0") },
		"named":  func(*kafkaConnection) *AppendRequest { return buildNamedRequest(1, "named") },
	} {
		t.Run(name, func(t *testing.T) {
			c := newScenario(t).connectProducer()
			for sequence := range uint32(10) {
				c.requireResult(nil, sequence, fmt.Sprint(sequence))
			}
			require.NoError(t, c.sendRequest(c.leader, buildNamedRequest(1, "named")))
			c.isBlocked = func(a, _ *testMember) bool { return a == c.leader }
			require.ErrorIs(t, c.sendRequest(c.leader, buildRetry(c)), ErrNotLeader)
		})
	}
}

func TestSequenceGapThatDoesNotCloseGetsAFinalAnswer(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.requireResult(nil, 0, "a")
	sendBatch := func(sequence uint32) error { return c.sendRequest(c.leader, c.buildRequest(sequence, "c")) }
	for range 3 {
		require.Equal(t, replica.ErrSequenceGap, sendBatch(2))
		require.Equal(t, replica.ErrSequenceGap, sendBatch(3))
		c.runFor(time.Second)
	}
	require.Equal(t, replica.ErrPermanentGap, sendBatch(2))
	c.isBlocked = func(a, _ *testMember) bool { return a == c.leader }
	require.Equal(t, ErrNotLeader, sendBatch(2), "another leader may have the missing batch")
}

func TestResendSkipsOnlyTheSequencesThatItsClientHasGivenUp(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	sendBatch := func(skippedSequence int32, sequence uint32) error {
		request := c.buildRequest(sequence, fmt.Sprint(sequence))
		request.SkippedSequence = &skippedSequence
		return c.sendRequest(c.leader, request)
	}
	require.Equal(t, replica.ErrSequenceGap, sendBatch(0, 1))
	require.NoError(t, sendBatch(0, 1))
	for range 2 {
		require.Equal(t, replica.ErrSequenceGap, sendBatch(3, 4), "sequence 2 is missing too")
	}
	c.requireResult(nil, 2, "2")
	require.Equal(t, replica.ErrSequenceGap, sendBatch(3, 4))
	require.NoError(t, sendBatch(3, 4))
	c.requireResult(replica.ErrSequenceTooOld, 3, "3")
	c.requireConvergence("1", "2", "4")
}

func TestStableTimestampsDistinguishEqualValues(t *testing.T) {
	t.Parallel()
	runAtEachVersion(t, func(t *testing.T, s *scenario) {
		c := s.connectProducer()
		sendCopy := func(original *AppendRequest, hasStableTimestamps bool) error {
			request := *original
			request.Batch, request.Fingerprint.HasStableTimestamps = bytes.Clone(request.Batch), hasStableTimestamps
			return c.sendRequest(c.leader, &request)
		}
		first := c.buildRequest(0, "open")
		c.runFor(time.Second)
		second := c.buildRequest(0, "open")
		for _, hasStableTimestamps := range []bool{true, true, false} {
			require.NoError(t, sendCopy(first, hasStableTimestamps))
		}
		require.ErrorIs(t, sendCopy(second, true), replica.ErrSequenceReused)
		require.NoError(t, sendCopy(second, true))
		c.requireConvergence("open", "open")

		for sequence := range uint32(5) {
			c.requireResult(nil, 1+sequence, "later")
		}
		require.ErrorIs(t, sendCopy(second, true), replica.ErrDuplicate)
		require.ErrorIs(t, sendCopy(c.buildRequest(0, "open"), true), replica.ErrSequenceConflict)
	})
}

func TestBatchDoesNotOvertakeARefusedOneWithAnEqualChecksum(t *testing.T) {
	t.Parallel()
	runAtEachVersion(t, func(t *testing.T, s *scenario) {
		c := s.connectProducer()
		c.requireResult(nil, 0, appendOwnChecksum("speed=074"))
		// The node becomes the leader between two batches of one connection.
		require.ErrorIs(t, c.sendRequest(c.second, c.buildRequest(0, appendOwnChecksum("door=open"))), ErrNotLeader)
		c.requireResult(replica.ErrSequenceGap, 1, "next")
	})
}

func TestLargeRetryOfADeletedBatchSucceedsWithUniqueSequences(t *testing.T) {
	t.Parallel()
	c, value := newScenarioAtVersion(t, version.Cluster3).connectProducer(), strings.Repeat("v", 70_000)
	c.requireResult(nil, 0, value)
	c.deleteRecordsBefore(2)
	c.runFor(2 * flush.MaxUnsyncedAge)
	endOffset, retry := c.leader.getGroup().GetState().NextOffset, c.buildRequest(0, value)
	retry.Fingerprint.HasUniqueSequences = true
	require.NoError(t, c.sendRequest(c.leader, retry))
	require.Equal(t, endOffset, c.leader.getGroup().GetState().NextOffset)
}
