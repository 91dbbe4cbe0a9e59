package sim

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/raft"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/transport"
)

func TestHeldBackFollowerRejoinsAfterItsGapWasDeleted(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.fallOutRepeatedly(s.followers[0])
		s.compactEverything()
		s.getDataModel().maxLogStart = s.getDataModel().getNextOffset()
		s.awaitCall("deletion", func(done func(error)) { s.leader.process.node.DeleteRecords(dataGroup, -1, math.MaxInt64, done) })
		s.scheduler.RunFor(tailExpiry)
	})
}

func TestTopicDeletionUnderLoadLeavesAReplayableWAL(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		// Each batch of the leader's tasks then starts with an append, which is saved only at its end.
		leader := s.leader.process
		leader.loop.GetBatchDelay = func() time.Duration { return time.Millisecond }
		for step := range time.Duration(1000) {
			s.scheduler.After(step*50*time.Microsecond, func() {
				if sent := s.sendRecord(s.leader, "a", "value"); sent.attemptCount == 0 {
					sent.producer.sendAttempt(sent) // the producer knows of the deletion
				}
			})
		}
		s.execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: topicName}})
		s.scheduler.RunFor(50 * time.Millisecond)
		s.leader.cutPower()
		s.leader.start()
	})
}

// startSlowDiskRequest runs start, and delays the disk work that its request causes on the leader.
func (s *scenario) startSlowDiskRequest(start func()) {
	loop := s.leader.process.loop
	getDelay := loop.GetWorkDelay
	loop.GetWorkDelay = func() time.Duration { return 5 * time.Second }
	start()
	s.scheduler.RunFor(0)
	loop.GetWorkDelay = getDelay
}

func TestColdReadIsLabelledWithConcurrentCompaction(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.appendKeys(s.leader, "x", "a")
		s.compactEverything()
		s.scheduler.RunFor(time.Second + 10*time.Millisecond)
		request := &node.ReadRequest{Consistency: node.Local, MaxBytes: 1000, Groups: []node.GroupRead{{Group: dataGroup, MaxBytes: 1000, Term: node.NoTerm}}}
		isDone := false
		s.startSlowDiskRequest(func() { s.startRead(s.leader.process, request, func() { isDone = true }) })
		s.appendKeys(s.leader, "x")
		s.compactEverything()
		if isDone {
			t.Fatal("the read ended before the compaction, so it tests nothing")
		}
		s.waitUntil("the read", time.Minute, func() bool { return isDone })
		if part := request.Groups[0]; part.Err != nil || part.Position.LogEnd != 3 {
			t.Errorf("read has error %v and position %+v, expected log end 3: x@0 was dropped for x@2", part.Err, part.Position)
		}
	})
}

// startLookupsOnRemovedSegments starts timestamp lookups that wait for the disk, and removes the leader's segments.
func (s *scenario) startLookupsOnRemovedSegments(lookupCount int, done func(node.LookupResult)) {
	s.appendKeys(s.leader, "x")
	s.compactEverything()
	s.scheduler.RunFor(time.Second + 10*time.Millisecond)
	s.blockBackfill()
	s.startSlowDiskRequest(func() {
		for range lookupCount {
			s.leader.process.node.StartLookup(&node.Lookup{Group: dataGroup, Kind: node.LookupTimestamp, Consistency: node.Local, Term: node.NoTerm, Done: done})
		}
	})
	for _, file := range s.leader.disk.ListFiles() {
		if strings.Contains(file.Path, "/groups/2-") && strings.HasSuffix(file.Path, ".seg") {
			s.leader.recordFileDamage(file.Path)
			require.NoError(s.t, s.leader.disk.Remove(file.Path))
		}
	}
}

func TestTimestampLookupDoesNotSkipADamagedRange(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		var result *node.LookupResult
		s.startLookupsOnRemovedSegments(1, func(r node.LookupResult) { result = &r })
		read := &node.ReadRequest{Consistency: node.Local, MaxBytes: 1000, Groups: []node.GroupRead{{Group: dataGroup, MaxBytes: 1000, Term: node.NoTerm}}}
		s.startRead(s.leader.process, read, func() {})
		s.waitUntil("the read finds the damage", time.Minute, func() bool { return len(s.leader.getReplica(dataGroup).GetGaps()) > 0 })
		require.Nil(t, result, "the lookup ended before the damage was found")
		s.waitUntil("the lookup", time.Minute, func() bool { return result != nil })
		require.ErrorIs(t, result.Err, node.ErrUnavailable)
	})
}

func TestTimestampLookupOfAStoppingNodeDoesNotSkipADamagedRange(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		var errs []error
		s.startLookupsOnRemovedSegments(2, func(r node.LookupResult) { errs = append(errs, r.Err) })
		s.leader.process.stop()
		s.waitUntil("the lookups", time.Minute, func() bool { return len(errs) == 2 })
		require.Equal(t, []error{node.ErrUnavailable, node.ErrUnavailable}, errs)
	})
}

func TestDeposedLeaderAnswersAsAFollower(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		s.appendKeys(s.leader, "a")
		old, successor := s.leader.process, s.followers[0]
		old.node.TransferLeader(dataGroup, successor.config.ID, true, func(error) {})
		s.scheduler.RunUntil(func() bool { return !s.leader.getReplica(dataGroup).CanPropose() }, time.Second)
		s.scheduler.RunFor(100 * time.Microsecond)
		// The old leader then learns of its successor and gets the read in one batch of tasks.
		old.loop.Pause()
		s.waitUntil("the transfer", time.Second, func() bool { return s.isLeader(successor) })
		s.appendKeys(successor, "b")
		require.True(t, s.isLeader(s.leader))
		s.scheduler.After(time.Millisecond, old.loop.Resume)
		part := s.readGroup(s.leader, dataGroup, 0, node.LeaderOrFollower)
		require.NoError(t, part.Err)
		require.False(t, part.Position.IsLeader)
	})
}

func TestDamagedCatalogDoesNotRefoundADeletedGroup(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		damaged := s.followers[0]
		// A restart begins a new segment file, and a quiet group's batches are synced after 30 s.
		s.scheduler.RunFor(time.Minute)
		damaged.kill()
		damaged.start()
		oldFiles := damaged.disk.ListFiles()
		s.execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: topicName}})
		s.scheduler.RunFor(time.Minute)
		damaged.kill()
		for _, file := range damaged.disk.ListFiles() {
			if strings.Contains(file.Path, "/groups/1-") && !slices.Contains(oldFiles, file) {
				damaged.recordFileDamage(file.Path)
				require.NoError(t, damaged.disk.Remove(file.Path))
			}
		}
		s.blockBackfill()
		damaged.start()
		s.scheduler.RunFor(tailExpiry)
		require.NotEmpty(t, damaged.getReplica(ids.MetadataGroup).GetGaps())
		require.Nil(t, damaged.getReplica(dataGroup))
		require.Empty(t, damaged.process.node.GetCatalog().Topics)
	})
}

func TestNewNodeRegistersThroughAFormerLeader(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		// The new node's only seed is the metadata leader, which hands over before the node registers.
		s.profile.seedCount = 1
		added := s.addServer()
		s.scheduler.RunUntil(func() bool { return added.process.node.GetGroupView(ids.MetadataGroup).Leader == 1 }, time.Second)
		added.process.loop.Pause()
		s.awaitCall("a transfer", func(done func(error)) { s.getServer(1).process.node.TransferLeader(ids.MetadataGroup, 2, true, done) })
		require.Nil(t, s.catalog.Nodes[added.config.ID])
		added.process.loop.Resume()
	})
}

// A leader sends term 0 for an entry whose term it has trimmed with the log start.
func TestFollowerRejectsAnUnknownTermBeyondItsLog(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		leader, follower := s.leader.getReplica(dataGroup), s.followers[0].getReplica(dataGroup)
		lastIndex := follower.GetLastIndex()
		s.followers[0].process.loop.Post(func() {
			follower.Step(s.leader.config.ID, &raft.Message{
				Kind: raft.MessageAppend, From: leader.GetSelf().ID, To: follower.GetSelf().ID, Term: leader.GetTerm(), Index: lastIndex + 5, Commit: lastIndex + 5,
			})
		})
		s.scheduler.RunFor(time.Second)
		require.Equal(t, lastIndex, follower.GetCommitIndex())
	})
}

func TestLeaderThatHearsNoRepliesIsNotElectedAgain(t *testing.T) {
	t.Parallel()
	for _, behind := range []int{0, 1} {
		runScenario(t, 3, 3, func(s *scenario) {
			// Restarted followers campaign as late as a failed leader does. All three logs differ.
			for _, follower := range s.followers {
				follower.kill()
				follower.start()
				s.scheduler.RunFor(tailExpiry)
			}
			require.True(t, s.isLeader(s.leader))
			dropped := []ids.Node{s.leader.config.ID}
			s.network.shouldDrop = func(path route, lane transport.Lane) bool {
				return lane == transport.Live && slices.Contains(dropped, path.to)
			}
			for _, follower := range []*server{s.followers[behind], s.followers[1-behind]} {
				dropped = append(dropped, follower.config.ID)
				s.sendRecord(s.leader, "a", "value")
				s.scheduler.RunFor(50 * time.Millisecond)
			}
			dropped = dropped[:1]
			s.scheduler.RunFor(8 * time.Second)
			require.False(t, s.isLeader(s.leader))
			s.appendKeys(s.awaitLeader(), "b")
		})
	}
}

func TestLongestLogCampaignsAfterAShorterOne(t *testing.T) {
	t.Parallel()
	runScenario(t, 5, 5, func(s *scenario) {
		// The longest log is on a restarted node, which campaigns late. The hung one grants only pre-votes.
		longest, hung := s.followers[0], s.followers[1]
		reconnect := s.isolateServers(s.leader, longest)
		s.sendRecord(s.leader, "a", "value")
		s.scheduler.RunFor(50 * time.Millisecond)
		resume := hung.suspendDisk()
		s.leader.cutPower()
		longest.cutPower()
		reconnect()
		s.scheduler.RunFor(tailExpiry)
		longest.start()
		s.scheduler.RunFor(5 * time.Second)
		require.True(t, s.isLeader(longest))
		resume()
		s.leader.start()
	})
}

func TestReplicaWithAnObsoleteMembershipVotes(t *testing.T) {
	t.Parallel()
	runScenario(t, 4, 3, func(s *scenario) {
		absent, removed := s.followers[0], s.followers[1]
		absent.kill()
		s.execute(controller.Command{SetNodeState: &controller.SetNodeState{Nodes: []ids.Node{removed.config.ID}, State: controller.NodeDecommissioning}})
		s.waitUntil("the move", time.Minute, func() bool {
			membership := s.getDataModel().membership
			return len(membership.Members) == 3 && membership.Index > 0
		})
		s.scheduler.RunFor(tailExpiry)
		// The absent node learns the placement from the metadata group.
		removed.kill()
		s.leader.kill()
		absent.start()
		s.appendKeys(s.awaitLeader(), "a")
		s.leader.start()
		removed.start()
		s.superviseServers()
	})
}

func TestSingleReplicaSurvivesCrashesDuringSyncs(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, 1, func(s *scenario) {
		for range 200 {
			// The power fails between the WAL write of a sync base and the end of the sync.
			isSyncing := false
			s.leader.disk.SetFaultHook(func(operation memfs.Operation, path string) error {
				if operation == memfs.Sync && strings.Contains(path, "/groups/2-") {
					isSyncing = true
					return syscall.EIO
				}
				return nil
			})
			for !isSyncing {
				s.sendRecord(s.leader, "a", strings.Repeat("value", 100))
				s.scheduler.RunFor(s.drawDuration(time.Millisecond, 30*time.Millisecond))
			}
			s.scheduler.RunFor(s.drawDuration(100*time.Microsecond, 5*time.Millisecond))
			s.leader.disk.SetFaultHook(nil)
			for range 2 {
				s.leader.cutPower()
				s.leader.start()
				s.scheduler.RunFor(s.drawDuration(10*time.Millisecond, time.Second))
			}
			s.awaitLeader()
		}
	})
}

func TestLearnerJoinsWhileARemovedLeaderWaits(t *testing.T) {
	t.Parallel()
	runScenario(t, 4, 3, func(s *scenario) {
		// After a transfer, the leader that the move removes may not hand over for a minute.
		leaving, wiped := s.followers[0], s.followers[1]
		s.awaitCall("a transfer", func(done func(error)) { s.leader.process.node.TransferLeader(dataGroup, leaving.config.ID, true, done) })
		s.execute(controller.Command{SetNodeState: &controller.SetNodeState{Nodes: []ids.Node{leaving.config.ID}, State: controller.NodeDecommissioning}})
		s.enterJointMembership(leaving)
		wiped.cutPower()
		wiped.replaceDisk(memfs.New(0))
		wiped.start()
		s.waitUntil("a new replica", 10*time.Second, func() bool { return wiped.getReplica(dataGroup) != nil })
		s.superviseServers()
	})
}

func TestPeerWithoutHeartbeatsIsDownDespiteOtherFrames(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		silent := s.followers[0].config.ID
		s.network.shouldDrop = func(path route, lane transport.Lane) bool {
			return lane == transport.Control && path == route{silent, s.leader.config.ID}
		}
		for range 80 {
			s.appendKeys(s.leader, "a")
			s.scheduler.RunFor(100 * time.Millisecond)
		}
		require.False(t, s.leader.process.node.IsNodeAlive(silent))
	})
}

func TestGrowingGroupReplacesAWipedVoter(t *testing.T) {
	t.Parallel()
	runScenario(t, 5, 3, func(s *scenario) {
		wiped := s.followers[0]
		s.appendKeys(s.leader, "a")
		// Only the wiped node can backfill, so it is promoted before the two new ones.
		s.network.shouldDrop = func(path route, lane transport.Lane) bool {
			return lane == transport.Bulk && path.to != wiped.config.ID
		}
		s.execute(controller.Command{AlterTopic: &controller.AlterTopic{Name: topicName, ReplicaCount: 5}})
		s.scheduler.RunFor(tailExpiry)
		for range 2 {
			wiped.cutPower()
			wiped.replaceDisk(memfs.New(0))
			wiped.start()
			s.scheduler.RunFor(5 * time.Second)
			s.appendKeys(s.awaitLeader(), "b") // balancing may move the leader
		}
	})
}

func TestRemovedLeaderHandsOverToADrainedNode(t *testing.T) {
	t.Parallel()
	runScenario(t, 4, 3, func(s *scenario) {
		others := slices.DeleteFunc(s.catalog.GetNodeIDs(), func(id ids.Node) bool { return id == s.leader.config.ID })
		s.execute(controller.Command{SetNodeState: &controller.SetNodeState{Nodes: others, State: controller.NodeDrained}})
		s.execute(controller.Command{SetNodeState: &controller.SetNodeState{Nodes: []ids.Node{s.leader.config.ID}, State: controller.NodeDecommissioning}})
		s.waitUntil("the decommissioning", 5*time.Minute, func() bool {
			s.retireDecommissionedServers()
			return s.leader.isRetired
		})
	})
}

func TestPeerReconnectsAfterATwinEnds(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		peer, other := s.followers[0], s.followers[1]
		// The third node would relay the twin's boot.
		reconnect := s.isolateServers(other)
		stop := s.leader.startTwin(peer)
		peer.kill() // The original never sees the next boot.
		peer.start()
		s.scheduler.RunFor(tailExpiry)
		stop()
		s.scheduler.RunFor(tailExpiry)
		require.True(t, peer.process.node.IsNodeAlive(s.leader.config.ID))
		reconnect()
	})
}

func TestHeartbeatCommitsNoUnverifiedEntry(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		reconnect := s.isolateServers(s.leader)
		s.sendRecord(s.leader, "lost", "value")
		s.waitUntil("a new leader", time.Minute, func() bool { return !s.isLeader(s.leader) && slices.ContainsFunc(s.followers, s.isLeader) })
		successor := s.awaitLeader()
		s.appendKeys(successor, "a")
		leader, deposed := successor.getReplica(dataGroup), s.leader.getReplica(dataGroup)
		commitIndex := deposed.GetCommitIndex()
		require.Greater(t, deposed.GetLastIndex(), commitIndex)
		// The leader sends this if a twin of the deposed node has acknowledged its entries.
		s.leader.process.loop.Post(func() {
			deposed.Step(successor.config.ID, &raft.Message{
				Kind: raft.MessageHeartbeat, From: leader.GetSelf().ID, To: deposed.GetSelf().ID, Term: leader.GetTerm(), Index: leader.GetLastIndex(), Commit: leader.GetCommitIndex(),
			})
		})
		s.scheduler.RunFor(time.Second)
		require.Equal(t, commitIndex, deposed.GetCommitIndex())
		reconnect()
	})
}

func TestCopyStaysUnconfirmedBeforeTheClusterIsBootstrapped(t *testing.T) {
	t.Parallel()
	c := newCluster(rand.New(rand.NewPCG(1, 0)), newPlainProfile(3), nil)
	c.scheduler.RunFor(time.Second)
	c.servers[0].startTwin(c.servers[2])
	c.scheduler.RunFor(time.Second)
	require.Zero(t, c.counts["copy confirmed"])
}

func TestFollowerKeepsItsLeaderAfterAContradictedTwin(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		stop := s.leader.startTwin(s.followers[0])
		s.faults.twin.kill()
		reconnect := s.isolateServers(s.followers[0])
		s.appendKeys(s.leader, "a", "b", "c")
		s.scheduler.RunFor(200 * time.Millisecond)
		reconnect()
		s.scheduler.RunFor(200 * time.Millisecond)
		s.faults.twin.start()
		s.scheduler.RunUntil(func() bool { return s.counts["rollback detected"] > 0 }, time.Second)
		stop()
		require.Positive(t, s.counts["rollback detected"])
	})
}

func TestStopAnswersALongPollBelowItsMinimum(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		p := s.leader.process
		s.startRead(p, &node.ReadRequest{
			Consistency: node.Local, MinBytes: 1 << 20, MaxBytes: 1 << 20, MaxWait: time.Minute, Groups: []node.GroupRead{{Group: dataGroup, MaxBytes: 1 << 20, Term: node.NoTerm}},
		}, func() {})
		s.sendRecord(s.leader, "a", "value")
		s.scheduler.RunUntil(func() bool { return s.followers[0].getReplica(dataGroup).GetUncommittedBytes() > 0 }, time.Second)
		// The commit and the stop fall into one batch of tasks.
		p.loop.Pause()
		s.scheduler.RunFor(50 * time.Millisecond)
		p.stop()
		p.loop.Resume()
		s.scheduler.RunFor(time.Second)
	})
}

func TestIdentityOfAFailedStartBecomesDurable(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		damaged := s.followers[0]
		damaged.kill()
		damaged.recordFileDamage("/identity")
		require.NoError(t, damaged.disk.FlipBit("/identity", 200))
		isRenamed := false
		damaged.disk.SetFaultHook(func(operation memfs.Operation, path string) error {
			if isRenamed = isRenamed || operation == memfs.Rename && !strings.HasPrefix(path, "/data-"); isRenamed && operation == memfs.SyncDirectory {
				return syscall.EIO
			}
			return nil
		})
		damaged.diskFaultCount++
		damaged.start()
		require.Nil(t, damaged.process)
		damaged.disk.SetFaultHook(nil)
		s.awaitConvergence()
		for range 20 {
			s.checkDurableCopies()
		}
	})
}

func TestWipedInitialVoterStartsNoSecondCluster(t *testing.T) {
	t.Parallel()
	p := newPlainProfile(4)
	p.seedCount = 3
	c := newCluster(rand.New(rand.NewPCG(1, 0)), p, nil)
	require.Nil(t, c.catchViolation(func() {
		initialVoter, outsider := c.servers[0], c.servers[3]
		c.scheduler.RunFor(2 * time.Second) // a node first listens for members of an existing cluster
		reconnect := c.blockRoutes([]route{{1, 2}, {1, 3}, {4, 2}, {4, 3}})
		initialVoter.process.node.InitCluster(time.Second, func(error) {})
		c.scheduler.RunFor(300 * time.Millisecond)
		require.NotZero(t, initialVoter.process.node.GetCluster())
		outsider.kill()
		initialVoter.kill()
		initialVoter.replaceDisk(memfs.New(0))
		reconnect()
		initialVoter.start()
		c.scheduler.RunFor(2 * time.Second)
		c.initialize()
		outsider.start()
		c.awaitConvergence()
	}))
}

func TestInitialVoterWithoutTheCatalogJoinsItsGroup(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		const newGroup = dataGroup + 1
		absent := s.servers[2]
		absent.kill()
		s.scheduler.RunFor(tailExpiry)
		s.execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: "new", GroupCount: 1, ReplicaCount: 3}})
		s.scheduler.RunFor(tailExpiry)
		s.servers[0].kill()
		s.scheduler.RunFor(tailExpiry)
		// No peer can bring the absent initial voter the catalog or a checkpoint.
		s.network.shouldDrop = func(_ route, lane transport.Lane) bool { return lane != transport.Control }
		absent.start()
		s.waitUntil("the replica", 10*time.Second, func() bool { return absent.getReplica(newGroup) != nil })
		require.Nil(t, absent.process.node.GetCatalog().Groups[newGroup])
		s.servers[0].start()
	})
}

func TestLaterBootIsNotTakenForATwin(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		asking, restarted := s.followers[0], s.followers[1]
		incarnation := restarted.getIncarnation()
		// The question about the second boot times out, and its repetition is answered after the third.
		s.network.shouldDrop = func(path route, _ transport.Lane) bool { return path == route{asking.config.ID, s.leader.config.ID} }
		restarted.kill()
		restarted.start()
		s.scheduler.RunFor(200 * time.Millisecond)
		reconnect := s.blockRoutes([]route{{asking.config.ID, restarted.config.ID}, {restarted.config.ID, asking.config.ID}})
		restarted.kill()
		restarted.start()
		s.scheduler.RunFor(200 * time.Millisecond)
		s.network.shouldDrop = nil
		s.scheduler.RunFor(tailExpiry)
		reconnect()
		s.scheduler.RunFor(tailExpiry)
		require.Equal(t, incarnation, restarted.getIncarnation())
	})
}
