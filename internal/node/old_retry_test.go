package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/node/flush"
	"pacelog/internal/replica"
	"pacelog/internal/storage/vfs/memfs"
)

func TestBatchBehindTheWindowIsComparedWithTheLog(t *testing.T) {
	t.Parallel()
	for name, idleTime := range map[string]time.Duration{"memory": 0, "segments": 2 * flush.MaxUnsyncedAge} {
		t.Run(name, func(t *testing.T) {
			c := newScenario(t).connectProducer()
			other := c.connectProducer()
			c.requireResult(nil, 0, "a", "b")
			for sequence := range uint32(40) {
				c.requireResult(nil, 2+sequence, fmt.Sprint(sequence))
				other.requireResult(nil, sequence, "x")
			}
			c.runFor(idleTime)
			c.requireResult(replica.ErrDuplicate, 0, "a", "b")
			c.requireResult(replica.ErrDuplicate, 1, "b", "0")
			c.requireResult(replica.ErrDuplicate, 36, "34")
			c.requireResult(replica.ErrSequenceConflict, 0, "a", "x")
			c.requireResult(replica.ErrSequenceConflict, 1, "x")
			c.requireResult(replica.ErrSequenceConflict, 36, "x")
			c.requireResult(nil, 42, "next")
		})
	}
}

func TestBatchBehindTheWindowIsRefusedWhileTheLogIsUnreadable(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	for sequence := range uint32(10) {
		c.requireResult(nil, sequence, fmt.Sprint(sequence))
	}
	c.runFor(2 * flush.MaxUnsyncedAge)
	leader := c.findLeader()
	leader.fs.SetFaultHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.Read {
			return syscall.EIO
		}
		return nil
	})
	c.requireResult(replica.ErrProducerUnavailable, 0, "x")
	leader.fs.SetFaultHook(nil)
	c.requireResult(replica.ErrSequenceConflict, 0, "x")
}

// sendExpiredRetries sends the sequences below count at once, with the shortest timeout.
func (c *kafkaConnection) sendExpiredRetries(count int) (countByError map[error]int) {
	countByError = map[error]int{}
	answerCount := 0
	for sequence := range uint32(count) {
		request := c.buildRequest(sequence, fmt.Sprint(sequence))
		request.Timeout, request.Stream = time.Nanosecond, nil
		request.Done = func(result AppendResult) {
			countByError[result.Err]++
			answerCount++
		}
		c.findLeader().node.Append(request)
	}
	c.waitUntil("every retry is answered", func() bool { return answerCount == count })
	return countByError
}

func TestOnlySearchesThatDoNotAdvanceAreAnOutage(t *testing.T) {
	t.Parallel()
	const batchCount = 400
	c := newScenarioWithMemory(t, 64<<20).connectProducer()
	for sequence := range uint32(batchCount) {
		c.requireResult(nil, sequence, fmt.Sprint(sequence))
	}
	c.runFor(2 * flush.MaxUnsyncedAge)
	leader := c.findLeader()
	for range 3 {
		require.Equal(t, map[error]int{replica.ErrSearchUnfinished: 2}, c.sendExpiredRetries(2))
		c.runFor(time.Second)
	}
	failures := leader.node.status.BuildReport(nil).AppendFailures
	require.Len(t, failures, 1)
	require.Equal(t, "old_retry", failures[0].Cause)
	require.True(t, failures[0].IsPersistent)
	require.Empty(t, leader.listOutages())

	for range 3 {
		require.Contains(t, c.sendExpiredRetries(batchCount/4), replica.ErrSearchFailed)
		c.runFor(time.Second)
	}
	outages := leader.listOutages()
	require.Len(t, outages, 1)
	require.Equal(t, replica.ErrSearchFailed.Error(), outages[0].Message)
}

func TestRepeatedRequestContinuesASearchThatTimedOut(t *testing.T) {
	t.Parallel()
	for name, idleTime := range map[string]time.Duration{"memory": 0, "segments": 2 * flush.MaxUnsyncedAge} {
		t.Run(name, func(t *testing.T) {
			c := newScenario(t).connectProducer()
			for sequence := range uint32(100) {
				c.requireResult(nil, sequence, fmt.Sprint(sequence))
			}
			c.runFor(idleTime)
			sendExpired := func(sequence uint32, value string) error {
				request := c.buildRequest(sequence, value)
				request.Timeout = time.Nanosecond
				return c.sendRequest(c.findLeader(), request)
			}
			repeatRequest := func(sequence uint32, value string) error {
				err := sendExpired(sequence, value)
				require.ErrorIs(t, err, replica.ErrProducerUnavailable)
				for attempt := 0; attempt < 3 && errors.Is(err, replica.ErrProducerUnavailable); attempt++ {
					err = sendExpired(sequence, value)
				}
				return err
			}
			for sequence := uint32(0); sequence < 70; sequence += 2 {
				require.ErrorIs(t, repeatRequest(sequence, fmt.Sprint(sequence)), replica.ErrDuplicate)
				require.ErrorIs(t, sendExpired(sequence, "x"), replica.ErrSequenceConflict)
				require.ErrorIs(t, repeatRequest(sequence+1, "x"), replica.ErrSequenceConflict)
			}
		})
	}
}

func TestRetryOfSeveralRecordsIsComparedWithItsWholeBatchInSegments(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	startOffset := c.findLeader().getGroup().GetState().NextOffset
	for range 2 {
		request := c.buildRequest(0, "a", "b", "c")
		request.Fingerprint = batch.Fingerprints{} // only the log can tell
		require.NoError(t, c.sendRequest(c.findLeader(), request))
		c.runFor(2 * flush.MaxUnsyncedAge)
	}
	require.Equal(t, startOffset+3, c.findLeader().getGroup().GetState().NextOffset)
}

func TestExpiredSearchLeavesNoCutBatchToOtherReads(t *testing.T) {
	t.Parallel()
	const batchCount, recordCount = 40, 7
	c := newScenarioWithMemory(t, 64<<20).connectProducer()
	leader, values := c.findLeader(), slices.Repeat([]string{strings.Repeat("x", 3000)}, recordCount)
	startOffset := leader.getGroup().GetState().NextOffset
	for index := range uint32(batchCount) {
		c.requireResult(nil, index*recordCount, values...)
	}
	c.runFor(2 * flush.MaxUnsyncedAge)
	for err := replica.ErrSearchUnfinished; errors.Is(err, replica.ErrSearchUnfinished); {
		retry := c.buildRequest(0, values...)
		retry.Timeout = time.Nanosecond // allows one read
		err = c.sendRequest(leader, retry)
		for index := range int64(batchCount) {
			offset := startOffset + index*recordCount
			read := &ReadRequest{Consistency: Local, MaxBytes: 1, Groups: []GroupRead{{Group: testGroup, Offset: offset, MaxBytes: 1, Term: NoTerm}}}
			c.awaitCall(func(done func(error)) {
				read.Done = func() { done(read.Groups[0].Err) }
				leader.node.Read(read)
			})
			require.Equal(t, recordCount, batch.Batch(read.Groups[0].Chunks[0]).GetRecordCount(), "offset %d", offset)
		}
	}
}
