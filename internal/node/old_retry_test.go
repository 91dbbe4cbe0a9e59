package node

import (
	"errors"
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

func TestRepeatedRequestContinuesASearchThatTimedOut(t *testing.T) {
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
				for attempt := 0; attempt < 20 && errors.Is(err, replica.ErrProducerUnavailable); attempt++ {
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
