package node

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

// newScenarioWithHungCompaction returns 30 s after a read of the third node's pass has begun to hang for two minutes.
func newScenarioWithHungCompaction(t *testing.T) *scenario {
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
	s.appendKeys("replaced", "replaced")
	s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
	s.runFor(30 * time.Second)
	return s
}

func TestHungCompactionReleasesItsSlot(t *testing.T) {
	t.Parallel()
	s := newScenarioWithHungCompaction(t)
	s.runFor(time.Minute)
	usedSlotCount := accessField[int](&s.third.node.compactor, "compactionCount")
	require.Zero(t, *usedSlotCount)
	s.runFor(time.Minute)
	require.Zero(t, *usedSlotCount)
}

func TestReplicaWithAHungCompactionRemovesReplacedValues(t *testing.T) {
	t.Parallel()
	s := newScenarioWithHungCompaction(t)
	s.runFor(time.Minute)
	expected := readValues(t, s.leader.node, Linearizable, s.awaitCall)
	require.Equal(t, expected, readValues(t, s.third.node, Local, s.awaitCall))
	s.runFor(time.Minute)
	require.Equal(t, expected, readValues(t, s.third.node, Local, s.awaitCall))
}

func TestHungReadOfACompactionIsADiskProblem(t *testing.T) {
	t.Parallel()
	s := newScenarioWithHungCompaction(t)
	require.Contains(t, s.third.node.health.GetDiskProblem(), "a read has stalled")
	s.runFor(2 * time.Minute)
	require.Empty(t, s.third.node.health.GetDiskProblem())
}

func TestHungReadMovesALeaderOnlyAMinuteAfterThePreviousChange(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.awaitCall(func(done func(error)) { s.findLeader().node.TransferLeader(testGroup, s.third.id, true, done) })
	s.third.node.scheduler.SubmitJob(iosched.Job{Class: iosched.Compaction, Done: func() {}, Run: func() vfs.Usage {
		s.third.loop.GetDoneDelay = func() time.Duration {
			s.third.loop.GetDoneDelay = nil
			return 10 * time.Minute
		}
		return vfs.Usage{}
	}})
	for range 50 {
		s.appendKeys("a")
		s.runFor(time.Second)
	}
	require.Contains(t, s.third.node.health.GetDiskProblem(), "a read has stalled")
	require.Equal(t, s.third.id, s.findLeader().id)
	s.runFor(15 * time.Second)
	require.NotEqual(t, s.third.id, s.findLeader().id)
}

func TestCompactionThatCannotWriteIsADiskProblem(t *testing.T) {
	t.Parallel()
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
