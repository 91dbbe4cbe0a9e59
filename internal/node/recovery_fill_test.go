package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/transport"
)

func (s *scenario) quarantine(m *testMember) {
	s.cutPower(m)
	require.NoError(s.t, m.fs.FlipBit("/"+datadir.IdentityFileName, 200))
	s.start(m)
}

func getCopyReport(n *Node, awaitCall func(func(done func(error)))) (report CopyReport) {
	awaitCall(func(done func(error)) {
		n.GetGroupCopies(testGroup, func(copies *GroupCopies) {
			report = append(copies.Quarantined, copies.Current...)[0]
			done(nil)
		})
	})
	return report
}

// The longest log has a gap. Another survivor holds it in its segments, its WAL and its uncommitted entries.
func TestRecoveryFillsGapsFromAnotherSurvivor(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isSourceQuarantined, isDonorQuarantined bool }{
		"current donor": {true, false}, "quarantined donor": {false, true}, "both quarantined": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			source, donor := s.third, s.second
			s.cutPower(source)
			s.appendKeys("stored")
			s.runFor(2 * time.Second)
			donor.loop.Post(func() { donor.node.flusher.SyncEverything(donor.getGroup()) })
			s.runFor(time.Second)
			s.appendKeys("committed")
			s.appendKeys("uncommitted")
			s.isBlocked = func(a, _ *testMember) bool { return a == donor }
			s.cutPower(donor)
			s.droppedLanes = []transport.Lane{transport.Bulk}
			s.cutPower(s.leader) // empties its tail
			s.start(s.leader, source)
			s.appendKeys("newest")
			s.cutPower(s.leader)
			s.leader.fs = memfs.New(2)
			s.start(donor)
			if test.isSourceQuarantined {
				s.quarantine(source)
			}
			if test.isDonorQuarantined {
				s.quarantine(donor)
			}
			s.isBlocked, s.droppedLanes = nil, nil
			s.start(s.leader)
			s.runFor(2 * time.Second)

			recovered, other := getCopyReport(source.node, s.awaitCall), getCopyReport(donor.node, s.awaitCall)
			require.NotEmpty(t, recovered.Gaps)
			require.Less(t, other.CommitOffset, other.History.EndOffset)
			require.EqualValues(t, 4, recovered.History.FindSharedEnd(other.History, other.CommitOffset))
			fills := []Fill{{Node: donor.id, StoreID: other.StoreID, Offsets: segment.Range{Start: recovered.Gaps[0].Start, End: 4}}}
			for _, request := range []RecoveryRequest{{Group: ids.MetadataGroup}, {Group: testGroup, Fills: fills}} {
				request.FromQuarantine = test.isSourceQuarantined
				s.recoverGroup(source, request)
			}
			s.requireConvergence("stored", "committed", "uncommitted", "newest")
		})
	}
}

func TestBackfillAfterRecoveryIgnoresAnOldReplica(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.isBlocked = func(a, _ *testMember) bool { return a == s.third }
	s.appendKeys("old")
	s.runFor(3 * time.Second)
	s.cutPower(s.leader)
	s.leader.fs = memfs.New(2)
	s.isBlocked = func(a, b *testMember) bool { return a == s.third && b == s.second }
	s.recoverGroups(s.third, ids.MetadataGroup, testGroup)
	s.appendKeys("new")
	s.runFor(3 * time.Second)
	s.second.loop.Post(func() { s.second.node.flusher.SyncEverything(s.second.getGroup()) })
	s.start(s.leader)
	s.runFor(10 * time.Second)
	s.isBlocked = nil
	s.requireConvergence("new")
}

func TestNewReplicaWaitsForTheBackfillOfItsPredecessor(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPower(s.third)
	s.appendKeys("missed")
	s.runFor(3 * time.Second)
	s.droppedLanes = []transport.Lane{transport.Bulk}
	s.start(s.third)
	s.waitUntil("the backfill starts", func() bool { return s.third.node.catchUp.GetProgress(testGroup) != nil })
	old := s.third.getGroup()
	s.third.loop.Post(func() {
		s.third.node.replicas.RemoveGroup(old, true)
		self := old.GetSelf()
		self.ID += 100
		s.third.node.replicas.CreateGroup(testGroup, self, replica.NewFirstCheckpoint(old.GetMembership()))
	})
	require.True(t, s.scheduler.RunUntil(func() bool {
		return s.third.getGroup() != old && *accessGroupField[bool](s.third.getGroup(), "stores", "isStoreOpening")
	}, time.Minute))
	require.Nil(t, s.third.node.catchUp.GetProgress(testGroup))
}
