package node

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/flush"
	"pacelog/internal/replica"
	"pacelog/internal/storage/vfs/memfs"
)

func TestBatchBehindTheWindowIsComparedWithTheLog(t *testing.T) {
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

func TestTrueRetrySucceedsIfItsSearchTimesOut(t *testing.T) {
	c := newScenario(t).connectProducer()
	for sequence := range uint32(10) {
		c.requireResult(nil, sequence, fmt.Sprint(sequence))
	}
	request := c.buildRequest(0, "0")
	request.Timeout = time.Nanosecond
	require.ErrorIs(t, c.sendRequest(c.findLeader(), request), replica.ErrDuplicate)
}
