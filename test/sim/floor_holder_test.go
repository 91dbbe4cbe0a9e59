package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/transport"
)

func TestMajorityElectsWithoutAHolderThatCannotDeliver(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		restarted := s.followers[0]
		restarted.cutPower()
		s.network.shouldDrop = func(path route, lane transport.Lane) bool {
			return path.from == s.leader.config.ID && lane != transport.Control
		}
		s.sendRecord(s.leader, "a", "value")
		s.scheduler.RunFor(200 * time.Millisecond)
		s.leader.cutPower()
		s.leader.start()
		s.scheduler.RunFor(5 * time.Second)
		restarted.start()
		s.waitUntil("a leader among the others", 20*time.Second, func() bool { return slices.ContainsFunc(s.followers, s.isLeader) })
	})
}

func TestMajorityElectsWithoutAnUnconfirmedCopy(t *testing.T) {
	t.Parallel()
	runScenario(t, 5, 5, func(s *scenario) {
		holder, majority := s.followers[0], s.followers[1:]
		s.stopWithUncommittedEntryOn(holder)
		holder.replaceDisk(holder.takeSnapshot((*memfs.FS).CopyFiles))
		for _, started := range s.followers {
			started.start()
		}
		s.waitUntil("a leader among the others", 20*time.Second, func() bool { return slices.ContainsFunc(majority, s.isLeader) })
		s.leader.start()
	})
}

// stopWithUncommittedEntryOn stops all servers while only the leader and holder have the last entry.
func (s *scenario) stopWithUncommittedEntryOn(holder *server) {
	s.network.shouldDrop = func(path route, _ transport.Lane) bool { return path.to != holder.config.ID }
	s.sendRecord(s.leader, "a", "value")
	s.scheduler.RunFor(200 * time.Millisecond)
	for _, stopped := range s.servers {
		stopped.cutPower()
	}
	s.network.shouldDrop = nil
}

func TestVoteFloorLastsWhileNoMajorityHearsItsHolder(t *testing.T) {
	t.Parallel()
	runScenario(t, 5, 5, func(s *scenario) {
		s.restoreSnapshotAmongFive()
		s.network.shouldDrop = func(path route, _ transport.Lane) bool {
			return path.from == s.followers[0].config.ID && path.to != s.leader.config.ID
		}
		running := []*server{s.leader, s.followers[0], s.followers[2], s.followers[3]}
		for _, started := range running {
			started.start()
		}
		s.waitUntil("a leader with the holder's log", time.Minute, func() bool { return slices.ContainsFunc(running, s.isLeader) })
		// This append would take the offset of the acknowledged one, which the run's checks report as a loss.
		s.appendKeys(s.awaitLeader(), "b")
		s.followers[1].start()
	})
}

func TestVoteFloorLastsWhileAnIsolatedHoldersLogIsUnavailable(t *testing.T) {
	t.Parallel()
	runScenario(t, 5, 5, func(s *scenario) {
		s.restoreSnapshotAmongFive()
		s.network.shouldDrop = func(path route, lane transport.Lane) bool {
			return path.from == s.followers[0].config.ID && (path.to != s.leader.config.ID || lane == transport.Bulk)
		}
		running := []*server{s.leader, s.followers[0], s.followers[2], s.followers[3]}
		for _, started := range running {
			started.start()
		}
		s.scheduler.RunFor(time.Minute)
		require.False(t, slices.ContainsFunc(running, s.isLeader))
		s.followers[1].start()
	})
}

// The first voter of the majority cannot tell this run from TestVoteFloorLastsWhileTheLongerLogAnswers.
func TestMajorityElectsWithoutAnIsolatedHolder(t *testing.T) {
	t.Parallel()
	for name, needsCheckpoint := range map[string]bool{"entries": false, "checkpoint": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 5, 5, func(s *scenario) {
				holder, majority := s.followers[0], s.followers[1:]
				if needsCheckpoint {
					s.network.shouldDrop = func(path route, _ transport.Lane) bool { return path.to == majority[0].config.ID }
					s.appendKeys(s.leader, "missed")
					s.scheduler.RunFor(tailExpiry)
				}
				s.stopWithUncommittedEntryOn(holder)
				s.network.shouldDrop = func(path route, _ transport.Lane) bool {
					ends := []ids.Node{path.from, path.to}
					return slices.Contains(ends, holder.config.ID) && !slices.Contains(ends, majority[0].config.ID)
				}
				holder.start()
				if needsCheckpoint {
					s.scheduler.RunFor(tailExpiry)
				}
				for _, started := range majority {
					started.start()
				}
				s.waitUntil("a leader among the others", time.Minute, func() bool { return slices.ContainsFunc(majority, s.isLeader) })
				s.leader.start()
			})
		})
	}
}

func TestSnapshotOfASoleVoterWaitsForConnectingWitnesses(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 1, func(s *scenario) {
		s.leader.cutPower()
		snapshot := s.leader.takeSnapshot((*memfs.FS).Clone)
		s.leader.start()
		s.scheduler.RunFor(tailExpiry)
		s.changeReplicaCount(3)
		s.appendKeys(s.awaitLeader(), "a")
		s.scheduler.RunFor(tailExpiry)
		s.leader.cutPower()
		s.leader.replaceDisk(snapshot)
		s.network.shouldDrop = func(path route, _ transport.Lane) bool { return path.to == s.leader.config.ID }
		s.leader.start()
		require.False(t, s.scheduler.RunUntil(func() bool { return s.isLeader(s.leader) }, 4*time.Second))
		s.network.shouldDrop = nil
	})
}
