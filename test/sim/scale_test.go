package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
)

// maxDetectionTime is what heartbeats at 1 s between all pairs achieve: their interval, the timeout and a tick.
const maxDetectionTime = 1700 * time.Millisecond

// runIdleCluster runs script on an idle cluster with two groups per server.
func runIdleCluster(t *testing.T, serverCount int, minSparseInterval time.Duration, script func(*cluster)) {
	t.Helper()
	p := newScaleProfile(serverCount)
	p.memoryBytes, p.minSparseHeartbeatInterval = 2<<20, minSparseInterval
	c := newCluster(rand.New(rand.NewPCG(1, 0)), p, nil)
	require.Nil(t, c.catchViolation(func() {
		c.initialize()
		c.waitUntil("registrations", scaleTimeout, func() bool { return len(c.catalog.Nodes) == serverCount })
		c.scheduler.RunFor(2 * time.Second)
		c.createGroups(2 * serverCount)
		c.waitUntil("leaders", scaleTimeout, func() bool { return c.countLeaders() == 2*serverCount+1 })
		c.scheduler.RunFor(3 * time.Second)
		script(c)
	}))
}

// runSparseCluster has so long an interval that no sparse heartbeat can help script.
func runSparseCluster(t *testing.T, script func(*cluster)) {
	t.Helper()
	runIdleCluster(t, 40, time.Hour, script)
}

// findSparsePair returns a follower with its group, and a server that has no frames to exchange with it.
func (c *cluster) findSparsePair() (follower *server, group ids.Group, other *server) {
	isUsed := map[route]bool{}
	c.network.shouldDrop = func(path route, _ transport.Lane) bool {
		isUsed[path] = true
		return false
	}
	c.scheduler.RunFor(1500 * time.Millisecond)
	c.network.shouldDrop = nil
	for _, group := range c.catalog.GetGroupIDs()[1:] {
		follower := c.getServer(c.catalog.Groups[group].Voters[1])
		for _, other := range c.servers {
			if other != follower && !isUsed[route{follower.config.ID, other.config.ID}] {
				return follower, group, other
			}
		}
	}
	panic("every follower sends frames to every other server")
}

func TestIdleTrafficPerServerDoesNotGrowWithTheCluster(t *testing.T) {
	t.Parallel()
	measureTraffic := func(serverCount int64) (frameCount, byteCount int64) {
		runIdleCluster(t, int(serverCount), 0, func(c *cluster) {
			before := c.network
			c.scheduler.RunFor(6 * time.Second)
			frameCount = (c.network.frameCount - before.frameCount) / serverCount
			byteCount = (c.network.byteCount - before.byteCount) / serverCount
		})
		return frameCount, byteCount
	}
	smallFrameCount, smallByteCount := measureTraffic(64)
	largeFrameCount, largeByteCount := measureTraffic(128)
	require.Less(t, largeFrameCount, smallFrameCount*5/4)
	require.Less(t, largeByteCount, smallByteCount*5/4)
}

func TestSparseHeartbeatsDetectPowerLossInTime(t *testing.T) {
	t.Parallel()
	for name, lostCount := range map[string]int{"one server": 1, "half of the servers": 20, "all but one": 39} {
		t.Run(name, func(t *testing.T) {
			runSparseCluster(t, func(c *cluster) {
				for _, s := range c.servers[len(c.servers)-lostCount:] {
					s.cutPower()
				}
				c.waitUntil("the detection", maxDetectionTime, c.isLivenessAccurate)
			})
		})
	}
}

func TestSparseHeartbeatsDetectLossOfServersThatShareNoGroupWithASurvivor(t *testing.T) {
	t.Parallel()
	runSparseCluster(t, func(c *cluster) {
		deletion := controller.Command{DeleteTopic: &controller.DeleteTopic{Name: "topic0"}}
		c.awaitCall("deletion", func(done func(error)) { c.servers[0].process.node.Execute(deletion, scaleTimeout, done) })
		// The metadata leader has just sent its slow heartbeats, so their absence shows too late.
		c.scheduler.RunFor(9*time.Second - c.getTime()%time.Second + 100*time.Millisecond)
		for _, id := range c.catalog.Groups[ids.MetadataGroup].Voters {
			c.getServer(id).cutPower()
		}
		c.waitUntil("the detection", maxDetectionTime, c.isLivenessAccurate)
	})
}

func TestSparseHeartbeatsDetectPartitionInTime(t *testing.T) {
	t.Parallel()
	for name, sideCount := range map[string]int{"one server": 1, "half of the servers": 20} {
		t.Run(name, func(t *testing.T) {
			runSparseCluster(t, func(c *cluster) {
				reconnect := c.isolateServers(c.servers[len(c.servers)-sideCount:]...)
				c.waitUntil("the detection", maxDetectionTime, c.isLivenessAccurate)
				reconnect()
				c.waitUntil("the reconnection", 500*time.Millisecond, c.isLivenessAccurate)
			})
		})
	}
}

func TestReportOfReachableServerTakesItDownNowhere(t *testing.T) {
	t.Parallel()
	runSparseCluster(t, func(c *cluster) {
		voters := c.catalog.Groups[dataGroup].Voters
		c.blockRoutes([]route{{voters[1], voters[2]}, {voters[2], voters[1]}})
		c.waitUntil("the detection", time.Second, c.isLivenessAccurate)
		for range 200 {
			c.scheduler.RunFor(10 * time.Millisecond)
			require.True(t, c.isLivenessAccurate())
		}
	})
}

func TestLostAnnouncementRevealsBrokenSparseLinkToBothEnds(t *testing.T) {
	t.Parallel()
	runSparseCluster(t, func(c *cluster) {
		target, group, other := c.findSparsePair()
		c.blockRoutes([]route{{target.config.ID, other.config.ID}, {other.config.ID, target.config.ID}})
		leader, targetID := c.findLeader(group), target.getReplica(group).GetSelf().ID
		leader.loop.Post(func() {
			cause := raft.Cause{Reason: raft.ReasonLeaderLost}
			require.NoError(t, leader.getReplica(group).Transfer(targetID, cause, true))
		})
		c.waitUntil("the detection", maxDetectionTime, c.isLivenessAccurate)
	})
}

func TestDigestRestoresLostAnnouncement(t *testing.T) {
	t.Parallel()
	runScenario(t, 4, 3, func(s *scenario) {
		outsider := s.servers[slices.IndexFunc(s.servers, func(c *server) bool { return c.getReplica(dataGroup) == nil })]
		getKnownTerm := func() uint64 { return outsider.process.node.GetGroupView(dataGroup).Term }
		// A loss that no timeout notices: it lies between two slow heartbeats.
		s.scheduler.RunFor(time.Second - s.getTime()%time.Second + 300*time.Millisecond)
		oldTerm := getKnownTerm()
		s.network.shouldDrop = func(path route, _ transport.Lane) bool { return path.to == outsider.config.ID }
		s.leader.process.loop.Post(func() {
			s.leader.getReplica(dataGroup).StepDown(raft.Cause{Reason: raft.ReasonLeaderLost})
		})
		s.scheduler.RunFor(300 * time.Millisecond)
		s.network.shouldDrop = nil
		require.Greater(t, s.awaitLeader().getReplica(dataGroup).GetTerm(), oldTerm)
		require.Equal(t, oldTerm, getKnownTerm())
		s.waitUntil("the repetition", 6*time.Second, func() bool { return getKnownTerm() > oldTerm })
	})
}

func TestServersThatStopSharingAGroupStayAlive(t *testing.T) {
	t.Parallel()
	runScenario(t, 8, 3, func(s *scenario) {
		// The deletions fall on different phases of the slow interval.
		for index := range 5 {
			name := fmt.Sprint("shared", index)
			s.execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: name, GroupCount: 8, ReplicaCount: 3}})
			s.scheduler.RunFor(2*time.Second - s.getTime()%time.Second + time.Duration(index)*200*time.Millisecond)
			s.execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: name}})
			require.False(t, s.scheduler.RunUntil(func() bool { return !s.isLivenessAccurate() }, 2*time.Second))
		}
	})
}

func TestDecommissionedServerReconnectsAfterItsHeartbeatsHaveEnded(t *testing.T) {
	t.Parallel()
	runScenario(t, 5, 3, func(s *scenario) {
		retired := s.getServer(5)
		s.setNodeState(5, "", controller.NodeDecommissioning)
		s.waitUntil("the decommission", time.Minute, func() bool {
			return s.catalog.Nodes[5].State == controller.NodeDecommissioned
		})
		retired.kill()
		s.scheduler.RunFor(10 * time.Second)
		retired.start()
		s.waitUntil("the reconnection", time.Second, s.isLivenessAccurate)
		require.False(t, s.scheduler.RunUntil(func() bool { return !s.isLivenessAccurate() }, 10*time.Second))
		s.retireDecommissionedServers()
	})
}
