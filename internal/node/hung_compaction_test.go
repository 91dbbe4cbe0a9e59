package node

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs/memfs"
)

func TestHungReadOfACompactionIsADiskProblem(t *testing.T) {
	s, isHanging, doneDelay := newScenarioWithFullSegments(t), false, time.Duration(0)
	hungPath := s.third.listFullSegments()[0]
	s.restartWithReadHook(s.third, func(name string, _, _ int64) error {
		if isHanging && name == hungPath && s.third.node.compactor.IsRewriting(s.third.getGroup()) {
			isHanging, doneDelay = false, 2*time.Minute
		}
		return nil
	})
	s.third.loop.GetDoneDelay = func() (delay time.Duration) {
		delay, doneDelay = doneDelay, 0
		return delay
	}
	s.runFor(3 * time.Second)
	isHanging = true
	s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
	s.runFor(30 * time.Second)
	require.Contains(t, s.third.node.health.GetDiskProblem(), "a read has stalled")
	s.runFor(2 * time.Minute)
	require.Empty(t, s.third.node.health.GetDiskProblem())
}

func TestCompactionThatCannotWriteIsADiskProblem(t *testing.T) {
	s := newScenario(t)
	s.appendKeys("a", "a")
	directory := s.third.node.stores.GetStoreDirectory(s.third.getGroup())
	s.third.fs.SetFaultHook(func(operation memfs.Operation, name string) error {
		if operation == memfs.Write && strings.HasPrefix(name, directory) && strings.HasSuffix(name, ".tmp") {
			return syscall.EIO
		}
		return nil
	})
	s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
	for range 12 {
		s.runFor(time.Second)
		require.Contains(t, s.third.node.health.GetDiskProblem(), "segment write failed")
	}
	s.third.fs.SetFaultHook(nil)
	s.runFor(10 * time.Second)
	require.Empty(t, s.third.node.health.GetDiskProblem())
}
