package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/transport"
)

func (s *scenario) requestReplicaCount(replicaCount int) {
	s.execute(controller.Command{AlterTopic: &controller.AlterTopic{Name: topicName, ReplicaCount: replicaCount}})
}

func (s *scenario) changeReplicaCount(replicaCount int) {
	s.requestReplicaCount(replicaCount)
	s.waitUntil("the new membership", 10*time.Minute, func() bool {
		membership := s.getDataModel().membership
		return len(membership.Members) == replicaCount && !membership.IsJoint() &&
			!slices.ContainsFunc(membership.Members, func(member raft.Member) bool { return !member.IsVoter })
	})
}

// restoreSnapshotAmongFive leaves an acknowledged record only on the first two followers, and all servers stopped.
func (s *scenario) restoreSnapshotAmongFive() {
	s.followers[2].cutPower()
	s.followers[3].cutPower()
	s.scheduler.RunFor(tailExpiry)
	resume, sent := s.leader.suspendDisk(), s.sendRecord(s.leader, "a", "value")
	s.scheduler.RunFor(50 * time.Millisecond)
	snapshot := s.leader.takeSnapshot((*memfs.FS).Clone)
	s.network.shouldDrop = func(route, transport.Lane) bool { return true }
	resume()
	s.awaitAcknowledgement(sent)
	for _, stopped := range []*server{s.leader, s.followers[0], s.followers[1]} {
		stopped.cutPower()
	}
	s.leader.replaceDisk(snapshot)
	s.network.shouldDrop = nil
}

func TestVoteFloorLastsWhileTheLongerLogAnswers(t *testing.T) {
	t.Parallel()
	runScenario(t, 5, 5, func(s *scenario) {
		s.restoreSnapshotAmongFive()
		s.network.shouldDrop = func(path route, _ transport.Lane) bool {
			ends := []ids.Node{path.from, path.to}
			return slices.Contains(ends, s.followers[0].config.ID) && !slices.Contains(ends, s.leader.config.ID)
		}
		running := []*server{s.leader, s.followers[0], s.followers[2], s.followers[3]}
		for _, started := range running {
			started.start()
		}
		s.waitUntil("a leader with the holder's log", 30*time.Second, func() bool { return slices.ContainsFunc(running, s.isLeader) })
		// This append would take the offset of the acknowledged one, which the run's checks report as a loss.
		s.appendKeys(s.awaitLeader(), "b")
		s.followers[1].start()
	})
}

// This is a documented limit. The snapshot equals the disk after a crash during the write, after which this majority must
// elect a leader.
func TestSnapshotThatNoReachableNodeContradictsMayVote(t *testing.T) {
	t.Parallel()
	runScenario(t, 5, 5, func(s *scenario) {
		s.restoreSnapshotAmongFive()
		// Without the live lane, no entry replaces the acknowledged one, so the run's other checks still apply.
		s.network.shouldDrop = func(_ route, lane transport.Lane) bool { return lane == transport.Live }
		for _, started := range []*server{s.leader, s.followers[2], s.followers[3]} {
			started.start()
		}
		s.waitUntil("the snapshot may vote", time.Minute, func() bool { return !s.leader.getReplica(dataGroup).HasVoteFloor() })
		s.followers[2].cutPower()
		s.followers[3].cutPower()
		s.network.shouldDrop = nil
		s.followers[0].start()
		s.followers[1].start()
		s.awaitLeader()
		s.followers[2].start()
		s.followers[3].start()
	})
}

func TestVoterThatMissedAMembershipChangeVotes(t *testing.T) {
	t.Parallel()
	runScenario(t, 5, 3, func(s *scenario) {
		returning := s.followers[0]
		returning.cutPower()
		s.changeReplicaCount(5)
		s.appendKeys(s.awaitLeader(), "a")
		s.leader.cutPower()
		s.followers[1].cutPower()
		s.network.shouldDrop = isBulkFrame // no copy of the catalog arrives
		returning.start()
		s.appendKeys(s.awaitLeader(), "b")
		s.leader.start()
		s.followers[1].start()
	})
}

func TestCopyOfASoleVoterWaitsForTheCluster(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 1, func(s *scenario) {
		s.leader.cutPower()
		copied := s.leader.takeSnapshot((*memfs.FS).CopyFiles)
		s.leader.start()
		s.scheduler.RunFor(tailExpiry)
		s.changeReplicaCount(3)
		s.appendKeys(s.awaitLeader(), "a")
		s.scheduler.RunFor(tailExpiry)
		s.restartAllServers(func() { s.leader.replaceDisk(copied) })
		s.network.shouldDrop = func(route, transport.Lane) bool { return true }
		s.scheduler.RunFor(20 * time.Second)
		require.False(t, s.isLeader(s.leader))
	})
}

func TestReplicaFromACheckpointHasAVoteFloorAfterARestart(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 1, func(s *scenario) {
		receiver := s.servers[slices.IndexFunc(s.servers, func(other *server) bool { return other != s.leader })]
		receiver.cutPower()
		receiver.start()
		s.scheduler.RunFor(tailExpiry)
		s.requestReplicaCount(3)
		require.True(t, s.scheduler.RunUntil(func() bool { return receiver.getReplica(dataGroup) != nil }, time.Minute))
		require.True(t, receiver.getReplica(dataGroup).HasVoteFloor())
	})
}

func TestVoteFloorOmitsWhatADeposedLeaderNeverCommitted(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		restarted, other := s.followers[0], s.followers[1]
		restarted.cutPower()
		// The leader answers polls, but delivers no entry.
		s.network.shouldDrop = func(path route, lane transport.Lane) bool {
			return path.from == s.leader.config.ID && (lane == transport.Live || path.to == other.config.ID)
		}
		s.sendRecord(s.leader, "a", "value")
		s.waitUntil("the stepdown", time.Minute, func() bool { return !s.isLeader(s.leader) })
		restarted.start()
		s.waitUntil("the end of the vote floor", 30*time.Second, func() bool { return !restarted.getReplica(dataGroup).HasVoteFloor() })
	})
}
