package node

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/flush"
	"pacelog/internal/replica"
)

// sendWithUniqueSequences sends a batch as Java does.
func (c *kafkaConnection) sendWithUniqueSequences(sequence uint32, values ...string) error {
	request := c.buildRequest(sequence, values...)
	request.Fingerprint.HasUniqueSequences = true
	return c.sendRequest(c.findLeader(), request)
}

// Java keeps sending to a new leader while one batch awaits the previous leader's response.
func TestRemovedOldRetryIsAcknowledgedIfItsSequencesAreUnique(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	const batchCount = 8
	for sequence := range uint32(batchCount) {
		c.requireResult(nil, sequence, fmt.Sprint(sequence))
	}
	c.deleteRecordsBefore(3)
	require.Equal(t, replica.ErrDuplicate, c.sendWithUniqueSequences(1, "1"))
	require.Equal(t, replica.ErrSequenceConflict, c.sendWithUniqueSequences(2, "other"), "the log still decides where it can")
	c.requireResult(replica.ErrBatchRemoved, 1, "1")

	// After a skip, the state no longer shows which earlier sequences were written.
	for _, expected := range []error{replica.ErrSequenceGap, nil} {
		request := c.buildRequest(batchCount+1, "after the skip")
		request.SkippedSequence = new(int32(batchCount))
		require.ErrorIs(t, c.sendRequest(c.leader, request), expected)
	}
	require.Equal(t, replica.ErrBatchRemoved, c.sendWithUniqueSequences(batchCount, "skipped"))
	require.Equal(t, replica.ErrBatchRemoved, c.sendWithUniqueSequences(1, "1"))
}

func TestRecoveryWithoutAWALRemembersARemovedBatch(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.requireResult(nil, 0, "removed")
	c.appendKeys("removed")            // a newer value of the key
	c.runFor(2 * flush.MaxUnsyncedAge) // the segments become durable before the removal
	c.commitCompactionPoint()
	require.EqualValues(t, 3, c.third.getGroup().GetCoverage().CompactedThrough)
	c.recoverWithoutWAL()
	require.NoError(t, c.checkRetryWritesNothing(func() *AppendRequest { return c.buildRequest(0, "removed") }))
	c.requireResult(nil, 0, "removed")
}

// State that is rebuilt from the log has the boundaries of the stored batches, which compaction may have split.
func TestRetryOfASplitBatchIsNoConflictAfterARecovery(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.requireResult(nil, 0, "a")
	c.requireResult(nil, 1, "b")
	c.recoverFromSegments()
	c.requireResult(replica.ErrSequenceReused, 0, "a", "b")
	c.requireResult(replica.ErrDuplicate, 0, "a", "b")
	c.requireResult(replica.ErrSequenceConflict, 0, "a", "other")
	c.requireResult(replica.ErrBatchRemoved, 0, "a", "b", "in a removed part")
	c.requireConvergence("a", "b")
}
