package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/transport"
)

// replaceVolume restarts m on volume, and returns the previous one.
func (s *scenario) replaceVolume(m *testMember, volume *memfs.FS) (previous *memfs.FS) {
	if m.node != nil {
		s.cutPower(m)
	}
	previous, m.fs = m.fs, volume
	s.start(m)
	return previous
}

func (s *scenario) startMajorityOnEmptyMountPoints() (leaderVolume, secondVolume *memfs.FS) {
	s.cutPower(s.leader, s.second)
	leaderVolume, secondVolume = s.replaceVolume(s.leader, memfs.New(11)), s.replaceVolume(s.second, memfs.New(12))
	s.runFor(5 * time.Second)
	return leaderVolume, secondVolume
}

func TestMajorityResumesAfterAStartOnEmptyMountPoints(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*scenario){
		"witness is a follower": func(*scenario) {},
		"witness is the leader": func(s *scenario) { s.leader, s.third = s.third, s.leader },
	} {
		for restarts, restartNodes := range map[string]func(*scenario){
			"no restart":           func(*scenario) {},
			"witness restarts":     func(s *scenario) { s.replaceVolume(s.third, s.third.fs) },
			"empty node restarts":  func(s *scenario) { s.replaceVolume(s.leader, s.leader.fs) },
			"second empty volumes": func(s *scenario) { s.startMajorityOnEmptyMountPoints() },
		} {
			t.Run(name+"/"+restarts, func(t *testing.T) {
				s := newScenario(t)
				s.appendKeys("a")
				prepare(s)
				leaderVolume, secondVolume := s.startMajorityOnEmptyMountPoints()
				restartNodes(s)
				s.runFor(5 * time.Second)
				s.cutPower(s.leader, s.second)
				s.replaceVolume(s.leader, leaderVolume)
				s.replaceVolume(s.second, secondVolume)
				s.requireConvergence("a")
				s.appendKeys("b")
			})
		}
	}
}

// The third node has not seen the return when the second asks it.
func TestVolumeReturnsBehindABrokenLinkToItsWitness(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.appendKeys("a")
	incarnation := s.leader.node.directory.GetIncarnation()
	leaderVolume, secondVolume := s.startMajorityOnEmptyMountPoints()
	s.cutPower(s.leader, s.second)
	s.runFor(5 * time.Second)
	s.isBlocked = func(a, b *testMember) bool { return a == s.leader && b == s.third }
	s.replaceVolume(s.second, secondVolume)
	s.waitUntil("the nodes connect", func() bool { return s.second.node.peers.EnsurePeer(s.third.id).Link.IsAlive })
	s.replaceVolume(s.leader, leaderVolume)
	s.runFor(10 * time.Second)
	require.Equal(t, incarnation, s.leader.node.directory.GetIncarnation())
}

func TestSnapshotIsRefusedAfterAStartOnEmptyMountPoints(t *testing.T) {
	t.Parallel()
	for name, isLinkBroken := range map[string]bool{"direct": false, "through another voter": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			incarnation, snapshot := s.leader.node.directory.GetIncarnation(), s.leader.fs.Clone()
			s.cutPower(s.second)
			s.appendKeys("a")
			s.runFor(time.Second)
			s.cutPower(s.leader)
			s.runFor(5 * time.Second)
			s.replaceVolume(s.leader, memfs.New(11))
			s.runFor(5 * time.Second)
			s.replaceVolume(s.third, s.third.fs)
			s.runFor(5 * time.Second)
			s.cutPower(s.leader)
			s.runFor(5 * time.Second)
			if isLinkBroken {
				s.isBlocked = func(a, b *testMember) bool { return a == s.leader && b == s.third }
				s.start(s.second)
				s.runFor(5 * time.Second)
			}
			s.replaceVolume(s.leader, snapshot)
			s.runFor(10 * time.Second)
			require.NotEqual(t, incarnation, s.leader.node.directory.GetIncarnation())
		})
	}
}

func TestVolumeIsRefusedAfterARecoveryWithoutIt(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	incarnation := s.leader.node.directory.GetIncarnation()
	leaderVolume, _ := s.startMajorityOnEmptyMountPoints()
	s.recoverGroups(s.third, testGroup)
	s.runFor(time.Second)
	s.cutPower(s.members...)
	s.start(s.third)
	s.replaceVolume(s.leader, leaderVolume)
	s.runFor(10 * time.Second)
	require.NotEqual(t, incarnation, s.leader.node.directory.GetIncarnation())
}

// startSoleReplicaOnAnEmptyMountPoint returns once the successor of the volume has joined the metadata group.
func (s *scenario) startSoleReplicaOnAnEmptyMountPoint() (holder *testMember, volume *memfs.FS) {
	s.appendKeys("a")
	s.setReplicaCount(1)
	holder = s.findLeader()
	volume = s.replaceVolume(holder, memfs.New(11))
	s.runFor(10 * time.Second)
	require.NotNil(s.t, holder.node.groups.FindGroup(ids.MetadataGroup))
	return holder, volume
}

func TestVolumeReturnsAfterItsSuccessorHasJoinedAnotherGroup(t *testing.T) {
	t.Parallel()
	for name, interpose := range map[string]func(s *scenario, holder *testMember){
		"at once": func(*scenario, *testMember) {},
		"after a second empty volume": func(s *scenario, holder *testMember) {
			s.replaceVolume(holder, memfs.New(12))
		},
		"after a restart of all nodes": func(s *scenario, _ *testMember) {
			s.cutPower(s.members...)
			for _, m := range s.members {
				s.start(m)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			holder, volume := s.startSoleReplicaOnAnEmptyMountPoint()
			interpose(s, holder)
			s.runFor(10 * time.Second)
			// The mount point keeps its data, so the two directories can take turns.
			for _, next := range []*memfs.FS{volume, holder.fs, volume} {
				s.replaceVolume(holder, next)
				s.runFor(30 * time.Second)
				require.True(t, holder.node.groups.FindGroup(ids.MetadataGroup).IsVoter())
			}
			require.Same(t, holder, s.findLeader())
			s.appendKeys("b")
			require.Equal(t, []string{"", "a", "b"}, readValues(t, holder.node, Local, s.awaitCall))
		})
	}
}

func TestSnapshotOfASupersededVolumeIsRefused(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	incarnation, snapshot := s.third.node.directory.GetIncarnation(), s.third.fs.Clone()
	s.appendKeys("a")
	s.runFor(time.Second)
	s.replaceVolume(s.third, memfs.New(11))
	s.requireConvergence("a")
	s.cutPower(s.members...)
	s.start(s.leader)
	s.start(s.second)
	s.replaceVolume(s.third, snapshot)
	s.runFor(10 * time.Second)
	require.NotEqual(t, incarnation, s.third.node.directory.GetIncarnation())
	s.requireConvergence("a")
}

// requireNoOutdatedAppendFor sends appends to testGroup on m throughout, which only a recovered replica may acknowledge.
func (s *scenario) requireNoOutdatedAppendFor(m *testMember, duration time.Duration) {
	for end := s.scheduler.Now() + duration; s.scheduler.Now() < end; s.runFor(5 * time.Millisecond) {
		m.node.Append(&AppendRequest{
			Group: testGroup, Batch: batch.Build([]batch.Record{{Key: []byte("late")}}), Timeout: time.Second,
			Done: func(result AppendResult) {
				require.True(s.t, result.Err != nil || raft.GetGeneration(m.getGroup().GetTerm()) > 0, "an outdated replica has acknowledged an append")
			},
		})
	}
}

// returnVolumeWithoutCatalog drops the lane of the catalog's transfer for the first seconds.
func (s *scenario) returnVolumeWithoutCatalog(m *testMember, volume *memfs.FS) {
	s.droppedLanes = []transport.Lane{transport.Bulk}
	s.replaceVolume(m, volume)
	s.requireNoOutdatedAppendFor(m, 8*time.Second)
	s.droppedLanes = nil
}

// The metadata leader has restarted, so it takes the answer of the mount point for that of the sole voter.
func TestVolumeReturnsWithoutTheTopicThatWasDeletedMeanwhile(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.setReplicaCount(1)
	holder := s.findLeader()
	incarnation := holder.node.directory.GetIncarnation()
	volume := s.replaceVolume(holder, memfs.New(11))
	s.runFor(10 * time.Second)
	s.restartAllMembers()
	s.runFor(10 * time.Second)
	s.executeOn(holder, topicDeletion)
	s.runFor(time.Second)
	s.cutPower(s.members...)
	s.start(s.members[holder.id%3])
	s.returnVolumeWithoutCatalog(holder, volume)
	s.requireNoOutdatedAppendFor(holder, 10*time.Second)
	require.Equal(t, incarnation, holder.node.directory.GetIncarnation())
}

// Its replica has served for seconds when the volume first reaches a witness.
func TestLateWitnessSuspendsAReturnedVolume(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	holder, volume := s.startSoleReplicaOnAnEmptyMountPoint()
	s.restartAllMembers()
	s.runFor(10 * time.Second)
	s.executeOn(holder, topicDeletion)
	s.runFor(time.Second)
	s.isBlocked, s.droppedLanes = func(a, _ *testMember) bool { return a == holder }, []transport.Lane{transport.Bulk, transport.Live}
	s.replaceVolume(holder, volume)
	s.runFor(10 * time.Second)
	require.Same(t, holder, s.findLeader())
	s.isBlocked = nil
	s.runFor(3 * time.Second)
	s.requireNoOutdatedAppendFor(holder, 5*time.Second)
}

// Several sole replicas are on the volume, and one of them is given up.
func TestVolumeReturnsWithoutTheGroupThatWasRecoveredMeanwhile(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.setReplicaCount(1)
	holder := s.findLeader()
	s.executeOn(holder, controller.Command{CreateTopic: &controller.CreateTopic{Name: "other", GroupCount: 6, ReplicaCount: 1}})
	s.runFor(5 * time.Second)
	listLedGroups := func() (led []ids.Group) {
		for _, g := range holder.node.groups.ListGroups() {
			if g.ID != ids.MetadataGroup && g.GetLeaderTerm() != 0 {
				led = append(led, g.ID)
			}
		}
		return led
	}
	expected := listLedGroups()[1:]
	require.NotEmpty(t, expected)
	volume := s.replaceVolume(holder, memfs.New(11))
	s.runFor(10 * time.Second)
	s.recoverGroup(s.members[holder.id%3], RecoveryRequest{Group: testGroup, StartsEmpty: true, KnownTerm: 100})
	s.runFor(time.Second)
	s.returnVolumeWithoutCatalog(holder, volume)
	s.runFor(30 * time.Second)
	require.Subset(t, listLedGroups(), expected)
	s.requireNoOutdatedAppendFor(holder, time.Second)
}

func TestVolumeReturnsAfterAGapWasGivenUpWithoutIt(t *testing.T) {
	t.Parallel()
	t.Run("its node is abandoned", func(t *testing.T) { checkReturnAfterAGapWasGivenUp(t, true) })
	t.Run("its node answers from the mount point", func(t *testing.T) { checkReturnAfterAGapWasGivenUp(t, false) })
}

func checkReturnAfterAGapWasGivenUp(t *testing.T, isAbandoned bool) {
	s := newScenario(t)
	s.cutPower(s.third)
	s.appendKeys("abandoned")
	s.moveToSegments(s.leader)
	store, displaced := s.leader.node.stores.GetStoreDirectory(s.leader.getGroup()), s.second.getDisplacedPath()
	incarnation := s.second.node.directory.GetIncarnation()
	s.cutPower(s.leader, s.second)
	removeFiles(t, s.leader.fs, store)
	s.start(s.leader, s.third)
	s.runFor(10 * time.Second)
	volume := s.replaceVolume(s.second, memfs.New(11))
	s.runFor(10 * time.Second)
	request := RecoveryRequest{Group: testGroup, KeepsMembership: true, LostRanges: s.findLeader().getGroup().GetGaps()}
	if isAbandoned {
		s.cutPower(s.second)
		s.runFor(5 * time.Second)
		request.AbandonedNodes = []ids.Node{s.second.id}
	}
	require.NotEmpty(t, request.LostRanges)
	s.awaitCall(func(done func(error)) { s.findLeader().node.RecoverGroup(request, done) })
	s.runFor(time.Second)
	s.replaceVolume(s.second, volume)
	s.runFor(30 * time.Second)
	require.Equal(t, incarnation, s.second.node.directory.GetIncarnation())
	require.Contains(t, readDisplacedKeys(t, s.second, displaced), "abandoned")
	s.appendKeys("b")
	s.runFor(time.Second)
	for _, m := range s.members {
		values := readValues(t, m.node, Local, s.awaitCall)
		require.NotContains(t, values, "abandoned")
		require.Contains(t, values, "b")
	}
}

func TestVolumeReturnsAfterTheDeletionOfATopicThatHasReplacedIt(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.createTopicWithConfig("other", 1, nil)
	holder, volume := s.startSoleReplicaOnAnEmptyMountPoint()
	s.executeOn(holder, controller.Command{DeleteTopic: &controller.DeleteTopic{Name: "other"}})
	s.runFor(time.Second)
	s.replaceVolume(holder, volume)
	s.waitUntil("the sole replica leads", func() bool { return s.findLeader() == holder })
}
