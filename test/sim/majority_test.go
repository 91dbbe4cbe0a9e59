package sim

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/transport"
)

// listSegmentPaths returns the data group's segment files of one incarnation.
func (s *server) listSegmentPaths(incarnation ids.Incarnation) (paths []string) {
	for _, file := range s.disk.ListFiles() {
		if parseStore(file.Path) == (store{incarnation, dataGroup}) && strings.HasSuffix(file.Path, ".seg") {
			paths = append(paths, file.Path)
		}
	}
	return paths
}

func TestWipedNodeIsNotReadyWhileItsLostReplicaMovesAway(t *testing.T) {
	t.Parallel()
	runScenario(t, 4, 3, func(s *scenario) {
		s.appendKeys(s.leader, "a")
		s.scheduler.RunFor(tailExpiry)
		wiped := s.followers[0]
		receiver := s.servers[slices.IndexFunc(s.servers, func(other *server) bool { return other.getReplica(dataGroup) == nil })]
		s.blockBackfillTo(receiver)
		s.execute(controller.Command{SetNodeState: &controller.SetNodeState{
			Nodes: []ids.Node{wiped.config.ID}, State: controller.NodeDecommissioning,
		}})
		s.waitUntil("a learner", time.Minute, func() bool { return receiver.getReplica(dataGroup) != nil })
		wiped.cutPower()
		wiped.replaceDisk(memfs.New(0))
		wiped.start()
		s.scheduler.RunFor(15 * time.Second)
		require.Contains(t, wiped.process.report.NotReadyReason, "group events:0 still counts on the replica")
	})
}

func TestQuarantineOutlivesALeaderWithAGap(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.appendKeys(s.leader, "a", "b")
		s.compactEverything()
		s.scheduler.RunFor(2 * tailExpiry)
		rebuilt, intact := s.followers[0], s.followers[1]
		incarnation := rebuilt.getIncarnation()
		quarantined := rebuilt.listSegmentPaths(incarnation)
		require.NotEmpty(t, quarantined)

		intact.kill() // a restart bars it from taking over
		intact.start()
		s.scheduler.RunFor(tailExpiry)
		restoreReads := intact.failSegmentReads()
		rebuilt.kill()
		for _, path := range s.leader.listSegmentPaths(s.leader.getIncarnation()) {
			s.leader.recordFileDamage(path)
			require.NoError(t, s.leader.disk.TruncateFile(path, 0))
		}
		require.Error(t, s.readGroup(s.leader, dataGroup, 0, node.Local).Err)
		rebuilt.recordFileDamage("/identity")
		require.NoError(t, rebuilt.disk.FlipBit("/identity", 200))
		rebuilt.start()
		s.scheduler.RunFor(20 * time.Second)
		require.NotEmpty(t, s.leader.getReplica(dataGroup).GetGaps())
		require.True(t, s.isLeader(s.leader))
		require.Equal(t, quarantined, rebuilt.listSegmentPaths(incarnation))
		restoreReads()
	})
}

func TestLeaderWithAGapIsNoPartOfADurableMajority(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		successor, complete := s.followers[0], s.followers[1]
		s.blockBackfill()
		s.appendKeys(s.leader, "a")
		s.createGap(successor, "b")
		complete.cutPower()
		s.appendKeys(s.leader, "c")
		s.leader.cutPower()
		complete.start()
		require.True(t, s.awaitLeader() == successor)
		s.appendKeys(successor, "d")
		for range 300 {
			s.scheduler.RunFor(10 * time.Millisecond)
			require.False(t, successor.getReplica(dataGroup).IsLogHeldByMajority())
		}
		s.leader.start()
	})
}

func (s *scenario) blockBackfillTo(receiver *server) {
	s.network.shouldDrop = func(path route, lane transport.Lane) bool {
		return lane == transport.Bulk && path.to == receiver.config.ID
	}
}

// failSegmentReads keeps the server from serving a backfill of the data group.
func (s *server) failSegmentReads() (restore func()) {
	s.diskFaultCount++
	s.disk.SetFaultHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Read && parseStore(path).group == dataGroup {
			return syscall.EIO
		}
		return nil
	})
	return func() {
		s.diskFaultCount--
		s.disk.SetFaultHook(nil)
	}
}
