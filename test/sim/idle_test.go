package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
)

func (s *server) countActiveReplicas() (count int) {
	s.process.node.GetReport(nil, func(report *node.Report) { count = report.ActiveCount })
	s.cluster.scheduler.RunUntil(func() bool { return count > 0 }, time.Second) // the metadata group is always active
	return count
}

// awaitIdleGroup waits until only the metadata group is active on each running server.
func (s *scenario) awaitIdleGroup() {
	s.scheduler.RunFor(4 * time.Second)
	isActive := func(candidate *server) bool { return candidate.process != nil && candidate.countActiveReplicas() > 1 }
	for deadline := s.getTime() + 5*time.Second; slices.ContainsFunc(s.servers, isActive); s.scheduler.RunFor(10 * time.Millisecond) {
		require.Less(s.t, s.getTime(), deadline, "a replica stays active")
	}
}

func (s *scenario) awaitSuccessor(timeout time.Duration) {
	term := s.followers[0].getReplica(dataGroup).GetTerm()
	s.waitUntil("a successor", timeout, func() bool {
		for _, candidate := range s.servers {
			if r := candidate.getReplica(dataGroup); r != nil && r.IsEstablishedLeader() && r.GetTerm() > term {
				return true
			}
		}
		return false
	})
}

func TestIdleGroupsAddNoTraffic(t *testing.T) {
	t.Parallel()
	measureBytes := func(groupCount int) (byteCount int64) {
		p := newScaleProfile(3)
		p.rackCount = 3
		c := newCluster(rand.New(rand.NewPCG(1, 0)), p, nil)
		require.Nil(t, c.catchViolation(func() {
			c.initialize()
			c.waitUntil("registrations", scaleTimeout, func() bool { return len(c.catalog.Nodes) == 3 })
			c.scheduler.RunFor(2 * time.Second)
			c.createGroups(groupCount)
			c.waitUntil("leaders", scaleTimeout, func() bool { return c.countLeaders() == groupCount+1 })
			c.runIdle(3 * time.Second)
			before := c.network.byteCount
			c.runIdle(5 * time.Second)
			byteCount = c.network.byteCount - before
			require.Less(t, c.servers[0].countActiveReplicas(), groupCount/10)
		}))
		return byteCount
	}
	require.Less(t, measureBytes(1200), measureBytes(400)*11/10)
}

func TestIdleGroupElectsAtOnceAfterItsLeaderIsKilled(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.awaitIdleGroup()
		s.leader.kill()
		s.awaitSuccessor(150 * time.Millisecond)
		s.awaitIdleGroup() // a dead follower keeps no replica active
		s.leader.start()
		s.waitUntil("the returned replica", time.Second, func() bool { return s.leader.getReplica(dataGroup).IsInStep() })
	})
}

func TestIdleGroupLeavesALeaderWhoseLiveLaneIsBlocked(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.awaitIdleGroup()
		s.network.shouldDrop = func(path route, lane transport.Lane) bool {
			return path.from == s.leader.config.ID && lane == transport.Live
		}
		s.scheduler.RunFor(1600 * time.Millisecond)
		require.False(t, s.followers[0].getReplica(dataGroup).IsInStep())
		s.awaitSuccessor(25 * time.Second) // the timeout allows for 15 s in a queue
	})
}

// Nothing but the digest tells the followers: their links stay up, and carry the heartbeats of the other groups.
func TestIdleFollowersNoticeALostResignation(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: "others", GroupCount: 6, ReplicaCount: 3}})
		s.awaitIdleGroup()
		s.network.shouldDrop = func(path route, _ transport.Lane) bool { return path.from == s.leader.config.ID }
		s.leader.process.loop.Post(func() {
			s.leader.getReplica(dataGroup).StepDown(raft.Cause{Reason: raft.ReasonLeaderLost})
			s.leader.getReplica(dataGroup).PostponeElection(time.Minute) // its pre-vote would tell them too
		})
		s.scheduler.RunFor(10 * time.Millisecond)
		s.network.shouldDrop = nil
		s.scheduler.RunFor(1600 * time.Millisecond)
		require.False(t, s.followers[0].getReplica(dataGroup).IsInStep())
		s.awaitSuccessor(5 * time.Second)
	})
}

func TestIdleLeaderThatWasReplacedAnswersNoRead(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.awaitIdleGroup()
		s.leader.process.loop.Pause()
		s.awaitSuccessor(2 * time.Second)
		s.appendKeys(s.followers[slices.IndexFunc(s.followers, s.isLeader)], "later")
		request := &node.ReadRequest{MaxBytes: 1000, Groups: []node.GroupRead{{Group: dataGroup, MaxBytes: 1000, Term: node.NoTerm}}}
		isDone := false
		s.startRead(s.leader.process, request, func() { isDone = true })
		s.leader.process.loop.Resume()
		s.waitUntil("the read", 3*time.Second, func() bool { return isDone })
		require.ErrorIs(t, request.Groups[0].Err, node.ErrNotLeader)
	})
}

func TestIdleGroupDeletesRecordsWithinASecondOfTheirExpiry(t *testing.T) {
	t.Parallel()
	const retention = 43 * time.Second
	runScenario(t, 3, 3, func(s *scenario) {
		s.execute(controller.Command{AlterTopic: &controller.AlterTopic{
			Name: topicName, SetConfig: map[string]string{"cleanup.policy": "delete", "retention.ms": "43000"},
		}})
		s.appendKeys(s.leader, "old")
		appendTime := s.getTime()
		s.awaitIdleGroup()
		s.waitUntil("the deletion", 2*retention, func() bool { return s.getDataModel().retention.LogStart == 1 })
		require.InDelta(t, (retention + 700*time.Millisecond).Seconds(), (s.getTime() - appendTime).Seconds(), 0.71)
	})
}

func TestWatchReportsAnIdleGroupOnceAndEndsTheWait(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		watch := &node.ReadWatch{}
		startRead := func(group ids.Group, offset int64, maxWait time.Duration) (part *node.GroupRead, isDone *bool) {
			request, isDone := &node.ReadRequest{
				Watch: watch, MinBytes: 1, MaxBytes: 1000, MaxWait: maxWait,
				Groups: []node.GroupRead{{Group: group, Offset: offset, MaxBytes: 1000, Term: node.NoTerm, ShouldWatch: true}},
			}, new(bool)
			request.Done = func() { *isDone = true }
			s.leader.process.node.Read(request)
			s.scheduler.RunFor(20 * time.Millisecond)
			return &request.Groups[0], isDone
		}
		part, _ := startRead(dataGroup, 0, 0)
		require.True(t, part.IsWatched)
		_, isDone := startRead(ids.MetadataGroup, s.leader.getReplica(ids.MetadataGroup).GetState().NextOffset, time.Minute)
		s.awaitIdleGroup()
		require.False(t, *isDone)
		s.appendKeys(s.leader, "a", "b")
		require.True(t, *isDone)
		require.Equal(t, []ids.Group{dataGroup}, watch.TakeChanges())

		part, _ = startRead(dataGroup, 1, 0)
		require.False(t, part.IsWatched, "the read has found a record")
		part, _ = startRead(dataGroup, 2, 0)
		require.True(t, part.IsWatched)
		s.awaitCall("the transfer", func(done func(error)) {
			s.leader.process.node.TransferLeader(dataGroup, s.followers[0].config.ID, true, done)
		})
		require.Equal(t, []ids.Group{dataGroup}, watch.TakeChanges())
	})
}

func TestWatchIsNotConfirmedByALeaderThatWasReplaced(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		watch, old := &node.ReadWatch{}, s.leader.process
		awaitRead := func(request *node.ReadRequest) *node.ReadRequest {
			isDone := false
			request.Watch, request.Done = watch, func() { isDone = true }
			old.node.Read(request)
			old.loop.Resume()
			s.waitUntil("the read", 3*time.Second, func() bool { return isDone })
			return request
		}
		watched := []node.GroupRead{{Group: dataGroup, MaxBytes: 1000, Term: node.NoTerm, ShouldWatch: true}}
		require.True(t, awaitRead(&node.ReadRequest{Groups: watched}).Groups[0].IsWatched)
		s.awaitIdleGroup()
		require.True(t, awaitRead(&node.ReadRequest{WatchMode: node.ConfirmWatch}).IsWatchConfirmed)

		// The old leader has heard nothing of the election when it gets the read.
		old.loop.Pause()
		s.network.shouldDrop = func(path route, _ transport.Lane) bool { return path.to == s.leader.config.ID }
		s.awaitSuccessor(2 * time.Second)
		s.appendKeys(s.followers[slices.IndexFunc(s.followers, s.isLeader)], "later")
		s.network.shouldDrop = nil
		require.False(t, awaitRead(&node.ReadRequest{WatchMode: node.ConfirmWatch}).IsWatchConfirmed)
	})
}
