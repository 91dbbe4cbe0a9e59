package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/storage/segment"
	"pacelog/internal/transport"
)

func TestRestartedLeaderSendsItsUncommittedTail(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.appendKeys(s.leader, "a", "b")
		s.scheduler.RunFor(tailExpiry)
		s.followers[0].kill()
		reconnect := s.isolateServers(s.leader)
		var uncommitted []*appendModel
		for range 10 {
			uncommitted = append(uncommitted, s.sendRecord(s.leader, "c", "value"))
		}
		s.scheduler.RunFor(100 * time.Millisecond)
		s.leader.cutPower()
		reconnect()
		s.leader.start()
		s.waitUntil("the commit of the old tail", 10*time.Second, func() bool { return uncommitted[9].offset >= 0 })
		s.scheduler.RunFor(time.Second)
		if count := s.followers[1].process.report.Counters.CheckpointInstallCount; count != 0 {
			t.Errorf("the follower installed %d checkpoints, expected entries only", count)
		}
		s.followers[0].start()
	})
}

func TestCheckpointKeepsTheMatchingSuffix(t *testing.T) {
	t.Parallel()
	for _, hasEarlierGap := range []bool{false, true} {
		t.Run(fmt.Sprintf("hasEarlierGap=%v", hasEarlierGap), func(t *testing.T) {
			runScenario(t, 3, 3, func(s *scenario) {
				holder, other := s.followers[0], s.followers[1]
				s.blockBackfill()
				var expectedGaps []segment.Range
				if hasEarlierGap {
					s.createGap(holder, "a")
					expectedGaps = append(expectedGaps, segment.Range{Start: 0, End: 1})
				}
				// The holder is one of the two copies of x, and stops before it learns that x is committed.
				other.cutPower()
				s.appendKeys(s.leader, "x")
				holder.cutPower()
				end := s.getDataModel().getNextOffset()
				s.restartAndRejoin(other)
				s.appendKeys(s.leader, "b")
				expectedGaps = append(expectedGaps, segment.Range{Start: end, End: end + 1})
				gaps := s.restartAndRejoin(holder).GetGaps()
				if s.checkDurableCopies(); !slices.Equal(gaps, expectedGaps) {
					t.Errorf("gaps = %v, expected %v", gaps, expectedGaps)
				}
			})
		})
	}
}

func TestSnapshotIsUnreadableBelowItsCompactionPoint(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		follower := s.followers[0]
		s.blockBackfill()
		s.appendKeys(s.leader, "a", "x", "b", "c")
		s.createGap(follower, "d", "x", "e")
		s.appendKeys(s.leader, "f", "g")
		s.createGap(follower, "x")
		s.compactEverything()
		s.scheduler.RunFor(tailExpiry)
		s.network.shouldDrop = func(_ route, lane transport.Lane) bool {
			if lane == transport.Bulk {
				s.blockBackfill() // after this one chunk
			}
			return false
		}
		s.waitUntil("the first gap's snapshot", time.Minute, func() bool { return len(follower.getReplica(dataGroup).GetGaps()) == 1 })
		if part := s.readGroup(follower, dataGroup, 0, node.Local); part.Err != nil || part.Position.LogEnd != 4 {
			t.Errorf("read has error %v and position %+v, expected log end 4: x@5 was dropped for x@9", part.Err, part.Position)
		}
	})
}

func TestLeaderWithGapReportsItsCommitPoint(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		successor, other := s.followers[0], s.followers[1]
		s.blockBackfill()
		s.appendKeys(s.leader, "a")
		s.createGap(successor, "b")
		other.cutPower()
		s.appendKeys(s.leader, "c")
		s.leader.cutPower()
		other.start()
		if leader := s.awaitLeader(); leader != successor {
			t.Fatalf("node %d leads, expected node %d with the longest log", leader.config.ID, successor.config.ID)
		}
		s.appendKeys(successor, "d")
		if part := s.readGroup(successor, dataGroup, 0, node.Linearizable); part.Err != nil || part.Position.LogEnd != 4 || part.NextOffset != 1 {
			t.Errorf("read has error %v, position %+v and next offset %d, expected log end 4 and a stop at the gap", part.Err, part.Position, part.NextOffset)
		}
		if part := s.readGroup(successor, dataGroup, 1, node.Linearizable); !errors.Is(part.Err, node.ErrUnavailable) {
			t.Errorf("read inside the gap has error %v, expected %v", part.Err, node.ErrUnavailable)
		}
		s.leader.start()
	})
}

func TestJointMembershipWaitsForAShortLog(t *testing.T) {
	t.Parallel()
	shrink := func(s *scenario) []ids.Node {
		s.execute(controller.Command{AlterTopic: &controller.AlterTopic{Name: topicName, ReplicaCount: 3}})
		s.waitUntil("the new placement", time.Minute, func() bool { return len(s.catalog.Groups[dataGroup].Voters) == 3 })
		return slices.DeleteFunc(slices.Clone(s.catalog.Groups[dataGroup].Voters), func(id ids.Node) bool { return id == s.leader.config.ID })
	}
	runScenario(t, 5, 5, func(s *scenario) {
		// Placement prefers followers that are in step, so the rack limit must exclude those.
		staying := []ids.Node{s.followers[0].config.ID, s.followers[1].config.ID}
		for _, follower := range s.followers[2:] {
			follower.cutPower()
			follower.config.Rack = s.leader.config.Rack
			s.restartAndRejoin(follower)
		}
		s.awaitConvergence()
		s.network.shouldDrop = func(path route, lane transport.Lane) bool {
			return lane == transport.Bulk || lane == transport.Live && path == route{s.leader.config.ID, staying[0]}
		}
		reconnect := s.isolateServers(s.getServer(staying[0]))
		s.createGap(s.getServer(staying[1]), "x")
		reconnect()
		s.scheduler.RunFor(time.Second)
		if actual := shrink(s); !slices.Equal(actual, staying) {
			t.Fatalf("followers %v stay, expected %v", actual, staying)
		}
		s.scheduler.RunFor(3 * time.Second)
		if s.checkDurableCopies(); !s.getDataModel().membership.IsJoint() {
			t.Errorf("membership = %v, expected a joint one: of the new voters only the leader holds x", *s.getDataModel().membership)
		}
	})
}

func TestPurgeWaitsForEveryMember(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.appendKeys(s.leader, "x")
		s.scheduler.RunFor(tailExpiry)
		s.followers[0].cutPower()
		s.awaitAcknowledgement(s.sendRecord(s.leader, "x", ""))
		s.appendKeys(s.leader, "a")
		s.compactEverything()
		s.scheduler.RunFor(10 * time.Second)
		if point := s.getDataModel().retention.PurgePoint; point != 0 {
			t.Errorf("purge point = %d while a member lacks the tombstone, expected 0", point)
		}
		s.followers[0].start()
		s.waitUntil("the purge", time.Minute, func() bool { return s.getDataModel().retention.PurgePoint == 3 })
	})
}

func TestLiveNodeDoesNotConfirmADeposedLeader(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		successor := s.followers[0]
		s.appendKeys(s.leader, "a")
		s.scheduler.RunFor(tailExpiry)
		term := s.leader.getReplica(dataGroup).GetTerm()
		// The third node keeps answering the old leader's heartbeats and read rounds.
		unblock := s.blockRoutes([]route{{successor.config.ID, s.leader.config.ID}})
		s.leader.process.node.TransferLeader(dataGroup, successor.config.ID, true, func(error) {})
		s.scheduler.RunUntil(func() bool { return successor.getReplica(dataGroup).GetTerm() > term }, time.Second)
		s.appendKeys(successor, "b")
		if !s.isLeader(s.leader) || !s.leader.process.node.IsNodeAlive(s.followers[1].config.ID) {
			t.Fatal("the old leader has noticed the election, so the read would test nothing")
		}
		if part := s.readGroup(s.leader, dataGroup, 0, node.Linearizable); !errors.Is(part.Err, node.ErrNotLeader) {
			t.Errorf("read has error %v and position %+v, expected %v", part.Err, part.Position, node.ErrNotLeader)
		}
		unblock()
	})
}

// fallOutRepeatedly makes a follower miss records five times, without a restart and without backfill.
func (s *scenario) fallOutRepeatedly(follower *server) {
	s.blockBackfill()
	for range 5 {
		reconnect := s.isolateServers(follower)
		s.appendKeys(s.leader, "missed")
		s.scheduler.RunFor(tailExpiry)
		reconnect()
		s.scheduler.RunFor(time.Second)
		s.appendKeys(s.leader, "received")
		s.scheduler.RunFor(time.Second)
	}
}

func TestSlowFollowerCollectsAtMostTwoGaps(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.fallOutRepeatedly(s.followers[0])
		if gaps := s.followers[0].getReplica(dataGroup).GetGaps(); len(gaps) != 2 {
			t.Errorf("gaps = %v, expected two", gaps)
		}
		// It rejoins at once when the group needs it.
		s.followers[1].kill()
		s.appendKeys(s.leader, "a")
		s.followers[1].start()
	})
}
