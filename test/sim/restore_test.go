package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/transport"
)

// suspendLeaderWrite returns while the leader writes a record that only its first follower has acknowledged.
func (s *scenario) suspendLeaderWrite() (sent *appendModel, resume func()) {
	s.network.shouldDrop = func(path route, lane transport.Lane) bool {
		return lane == transport.Live && path.to == s.followers[1].config.ID
	}
	resume, sent = s.leader.suspendDisk(), s.sendRecord(s.leader, "a", "value")
	s.scheduler.RunFor(50 * time.Millisecond)
	require.Positive(s.t, s.followers[0].getReplica(dataGroup).GetUncommittedBytes())
	return sent, resume
}

// restoreLeaderFromMidWrite restarts all servers, the leader on a copy that lacks an acknowledged record. No peer
// has heard that the write ended. The follower that holds the record is slow to campaign.
func (s *scenario) restoreLeaderFromMidWrite(copyDisk func(*memfs.FS) *memfs.FS) {
	sent, resume := s.suspendLeaderWrite()
	snapshot := s.leader.takeSnapshot(copyDisk)
	s.network.shouldDrop = func(route, transport.Lane) bool { return true }
	resume()
	s.awaitAcknowledgement(sent)
	s.restartAllServers(func() {
		s.leader.replaceDisk(snapshot)
		s.followers[0].extraNetworkDelay = 100 * time.Millisecond
	})
}

func (s *scenario) restartAllServers(whileDown func()) {
	for _, stopped := range s.servers {
		stopped.cutPower()
	}
	whileDown()
	s.network.shouldDrop = nil
	for _, stopped := range s.servers {
		stopped.start()
	}
}

func TestLeaderCopiedDuringAWriteLosesNoAppend(t *testing.T) {
	t.Parallel()
	for name, copyDisk := range map[string]func(*memfs.FS) *memfs.FS{"file-level copy": (*memfs.FS).CopyFiles, "block snapshot": (*memfs.FS).Clone} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 3, func(s *scenario) {
				s.restoreLeaderFromMidWrite(copyDisk)
				s.appendKeys(s.awaitLeader(), "b")
			})
		})
	}
}

func TestCopyWaitsForTheLongestLogAcrossRestarts(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		copied, holder := s.leader, s.followers[0]
		s.restoreLeaderFromMidWrite((*memfs.FS).CopyFiles)
		// The holder confirms the copy and reports its log end, but replicates nothing.
		s.network.shouldDrop = func(_ route, lane transport.Lane) bool { return lane == transport.Live }
		s.scheduler.RunFor(tailExpiry)
		holder.cutPower()
		s.network.shouldDrop = nil
		for range 2 {
			s.scheduler.RunFor(20 * time.Second)
			require.False(t, s.isLeader(copied) || s.isLeader(s.followers[1]))
			require.Contains(t, copied.process.report.Problems[0], fmt.Sprintf("wait for nodes [%d]", holder.config.ID))
			copied.cutPower()
			copied.start()
		}
		holder.start()
	})
}

func TestPowerLossDuringALeaderWriteRebuildsNoNode(t *testing.T) {
	t.Parallel()
	for _, movedCount := range []int{0, 3} {
		runScenario(t, 3, 3, func(s *scenario) {
			_, resume := s.suspendLeaderWrite()
			s.restartAllServers(func() {
				resume()
				for _, moved := range s.servers[:movedCount] {
					moved.disk = moved.takeSnapshot((*memfs.FS).CopyFiles)
				}
			})
			s.appendKeys(s.awaitLeader(), "b")
			require.Zero(t, s.counts["data quarantined"])
		})
	}
}

func TestRestartedMajorityDoesNotWaitForALostLongerLog(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		_, resume := s.suspendLeaderWrite()
		s.restartAllServers(resume)
		s.network.shouldDrop = func(_ route, lane transport.Lane) bool { return lane != transport.Control }
		s.scheduler.RunFor(500 * time.Millisecond)
		require.True(t, s.leader.getReplica(dataGroup).HasVoteFloor())
		s.followers[0].cutPower()
		s.network.shouldDrop = nil
		failureTime := s.getTime()
		s.awaitLeader()
		require.Less(t, s.getTime()-failureTime, 1500*time.Millisecond)
		s.followers[0].start()
	})
}

func TestOriginalIsRebuiltAfterItsTwinHasAcknowledged(t *testing.T) {
	t.Parallel()
	for name, listRestarted := range map[string]func(*scenario) []*server{
		"no restart":              func(*scenario) []*server { return nil },
		"voters restart":          func(s *scenario) []*server { return []*server{s.leader, s.followers[1]} },
		"original restarts twice": func(s *scenario) []*server { return []*server{s.followers[0], s.followers[0]} },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 4, 3, func(s *scenario) { s.contradictConfirmedTwin(listRestarted(s)) })
		})
	}
}

func (s *scenario) contradictConfirmedTwin(restartedServers []*server) {
	original := s.followers[0]
	outsider := s.servers[slices.IndexFunc(s.servers, func(candidate *server) bool { return candidate.getReplica(dataGroup) == nil })]
	// Only the outsider witnesses the original's later writes, and it meets the others after the twin has voted.
	var routes []route
	for _, voter := range []*server{s.leader, s.followers[1]} {
		routes = append(routes, route{outsider.config.ID, voter.config.ID}, route{voter.config.ID, outsider.config.ID})
	}
	incarnation, reconnect := original.getIncarnation(), s.blockRoutes(routes)
	s.scheduler.RunFor(tailExpiry)
	stop := original.startTwin(s.leader, s.followers[1])
	s.scheduler.RunFor(witnessDuration)
	s.appendKeys(s.awaitLeader(), "a")
	s.scheduler.RunFor(100 * time.Millisecond)
	require.Equal(s.t, s.getDataModel().commitIndex, s.faults.twin.getReplica(dataGroup).GetLastIndex())
	for _, restarted := range restartedServers {
		restarted.kill()
		restarted.start()
		if restarted != original {
			// A hung disk keeps the voter's new check of the twin open.
			s.scheduler.RunUntil(func() bool { return restarted.process.endpoint.handler != nil }, time.Second)
			s.faults.undos = append(s.faults.undos, restarted.suspendDisk())
		}
		s.scheduler.RunFor(200 * time.Millisecond)
	}
	s.faults.twin.process.loop.Pause()
	reconnect()
	s.scheduler.RunFor(300 * time.Millisecond)
	s.endFaults()
	stop()
	s.scheduler.RunFor(witnessDuration)
	require.NotEqual(s.t, incarnation, original.getIncarnation())
}

func TestTwinsOfTheInitialVoterStartOneCluster(t *testing.T) {
	t.Parallel()
	c := newCluster(rand.New(rand.NewPCG(1, 0)), newPlainProfile(3), nil)
	require.Nil(t, c.catchViolation(func() {
		original := c.servers[0]
		c.scheduler.RunFor(time.Second)
		stop := original.startTwin(c.servers[1:]...)
		// The original still takes the other seeds for alive.
		for _, initialVoter := range []*server{original, c.faults.twin} {
			initialVoter.process.node.InitCluster(time.Second, func(error) {})
			c.waitUntil("a cluster ID", time.Second, func() bool { return initialVoter.process.node.GetCluster() != 0 })
		}
		c.scheduler.RunFor(2 * time.Second)
		stop()
		c.awaitConvergence()
	}))
}

func TestCopyStaysUnconfirmedUntilItsCatalogIsCurrent(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		moved := s.followers[0]
		moved.cutPower()
		s.execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: "new", GroupCount: 1, ReplicaCount: 3}})
		s.scheduler.RunFor(tailExpiry)
		s.blockBackfill()
		moved.disk = moved.takeSnapshot((*memfs.FS).CopyFiles)
		s.restartAndRejoin(moved)
		s.scheduler.RunFor(witnessDuration)
		require.Nil(t, moved.process.node.GetCatalog().Topics["new"])
		require.Zero(t, s.counts["copy confirmed"])
		s.network.shouldDrop = nil
		s.waitUntil("the confirmation", time.Minute, func() bool { return s.counts["copy confirmed"] == 1 })
	})
}
