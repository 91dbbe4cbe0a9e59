package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/transport"
)

// fillToReserve adds a file of another program, and leaves 4% of the disk free. Deleting 200 kB then ends the shortage.
func (s *scenario) fillToReserve(members ...*testMember) {
	for _, m := range members {
		file, err := m.fs.Open("/filler", vfs.Create)
		require.NoError(s.t, err)
		require.NoError(s.t, file.Allocate(10<<20))
		require.NoError(s.t, file.Sync())
		require.NoError(s.t, file.Close())
		require.NoError(s.t, m.fs.SyncDirectory("/"))
		m.fs.SetCapacity(1 << 30)
		freeBytes, totalBytes, err := m.fs.GetSpace("/")
		require.NoError(s.t, err)
		m.fs.SetCapacity((totalBytes - freeBytes) * 104 / 100)
	}
	s.runFor(2 * time.Second)
}

// appendReplacedValues adds 4 kB for each of valueCount, of which a pass keeps the last for each of keyCount.
func (s *scenario) appendReplacedValues(valueCount, keyCount int) {
	for index := range valueCount {
		s.appendRandomValue(testGroup, fmt.Sprint(index%keyCount), fmt.Sprint(index, keyCount))
		s.runFor(20 * time.Millisecond)
	}
	s.runFor(time.Second)
}

// newScenarioWithRecentElection returns a group whose leader may not hand it over for a minute.
func newScenarioWithRecentElection(t *testing.T) *scenario {
	s := newScenario(t)
	s.awaitCall(func(done func(error)) { s.leader.node.TransferLeader(testGroup, s.second.id, true, done) })
	s.leader, s.second = s.second, s.leader
	s.runFor(time.Second)
	return s
}

func (s *scenario) waitForCompleteLeader() {
	s.t.Helper()
	s.waitUntil("the leader has no gap", func() bool { return s.findLeader() != nil && len(s.findLeader().getGroup().GetGaps()) == 0 })
}

func TestFullLeaderWithAGapHandsOver(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	for name, endMajorityWithSpace := range map[string]func(*scenario){
		"one follower is full":    func(s *scenario) { s.fillToReserve(s.second) },
		"both followers are full": func(s *scenario) { s.fillToReserve(s.second, s.third) },
		"one follower is down":    func(s *scenario) { s.cutPower(s.second) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenarioWithRecentElection(t)
			s.fillToReserve(s.leader)
			s.appendKeys("a", "b")
			endMajorityWithSpace(s)
			s.waitUntil("the leader has a gap", func() bool { return len(s.leader.getGroup().GetGaps()) > 0 })
			s.waitForCompleteLeader()
			require.Equal(t, []string{"", "a", "b"}, readValues(t, s.findLeader().node, Linearizable, s.awaitCall))
			term := s.third.getGroup().GetTerm()
			s.runFor(3 * time.Minute)
			require.Equal(t, term, s.third.getGroup().GetTerm())
		})
	}
}

func TestFullLeaderWithoutACompleteFollowerFillsItsGap(t *testing.T) {
	t.Parallel()
	s := newScenarioWithRecentElection(t)
	s.fillToReserve(s.third)
	s.appendKeys("a")
	s.runFor(6 * time.Second)
	s.droppedLanes = []transport.Lane{transport.Bulk}
	s.third.setDiskFull(false)
	s.fillToReserve(s.leader)
	s.appendKeys("b")
	s.fillToReserve(s.third)
	s.cutPower(s.second)
	s.runFor(2 * time.Second)
	require.NotEmpty(t, s.leader.getGroup().GetGaps())
	require.NotEmpty(t, s.third.getGroup().GetGaps())
	s.droppedLanes = nil
	s.waitForCompleteLeader()
	require.Equal(t, []string{"", "a", "b"}, readValues(t, s.findLeader().node, Linearizable, s.awaitCall))
}

func TestFullLeaderWithAGapCompacts(t *testing.T) {
	t.Parallel()
	for name, compact := range map[string]func(*scenario){
		"setting": func(s *scenario) { require.NoError(s.t, s.alterTopicSetting("compaction.retain.bytes", "10000")) },
		"command": func(s *scenario) {
			s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 10000, done) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenarioWithRecentElection(t)
			s.appendReplacedValues(300, 3)
			s.fillToReserve(s.leader)
			s.appendReplacedValues(10, 3)
			s.fillToReserve(s.second, s.third)
			require.NotEmpty(t, s.leader.getGroup().GetGaps())
			compact(s)
			s.runFor(10 * time.Second)
			s.appendKeys("a")
		})
	}
}

func TestFullFollowerCompactsWhatPrecedesItsGap(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.appendReplacedValues(400, 3)
	s.fillToReserve(s.third)
	s.appendReplacedValues(150, 150) // more than the reserve
	s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
	s.waitUntil("the follower has caught up", func() bool { return !s.third.node.disk.IsFull() && s.third.getGroup().IsInStep() })
}

func TestFullNodeFetchesTheCatalog(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.cutPower(s.third)
	s.fillToReserve(s.third)
	s.createTopicWithConfig("missed", 1, map[string]string{controller.CleanupPolicySetting: "delete"})
	s.runFor(time.Minute)
	s.start(s.third)
	getMetadataGroup := func(m *testMember) *group.Group { return m.node.groups.FindGroup(ids.MetadataGroup) }
	logEnd := getMetadataGroup(s.leader).GetState().NextOffset
	s.waitUntil("the node holds the catalog's log", func() bool { return getMetadataGroup(s.third).GetPosition(false).LogEnd >= logEnd })
	require.True(t, s.third.node.disk.IsFull())
}

func TestFullFollowerWhoseGarbageIsReplacedOnlyInItsGap(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.appendReplacedValues(400, 400)
	s.fillToReserve(s.third)
	for index := range 400 {
		s.appendKeys(fmt.Sprint(index))
	}
	s.runFor(10 * time.Second)
	s.appendReplacedValues(150, 150) // more than the reserve
	s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
	s.waitUntil("the follower has caught up", func() bool { return !s.third.node.disk.IsFull() && s.third.getGroup().IsInStep() })
}

func TestFullFollowerWhoseGapStartsWithMoreLiveDataThanItsReserve(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.appendReplacedValues(400, 400)
	s.fillToReserve(s.third)
	s.appendIncompressible(s.leader, 20)
	for index := range 400 {
		s.appendKeys(fmt.Sprint(index))
	}
	s.awaitCall(func(done func(error)) { s.leader.node.CompactGroup(testGroup, 0, done) })
	s.runFor(2 * time.Minute)
	require.Less(t, s.leader.getGroup().GetCoverage().RawBytes, int64(1<<20))
	require.False(t, s.third.node.disk.IsFull())
	require.True(t, s.third.getGroup().IsInStep())
	require.Zero(t, s.third.getGroup().GetCoverage().DamageCount)
	require.Equal(t, readValues(t, s.leader.node, Linearizable, s.awaitCall), readValues(t, s.third.node, Local, s.awaitCall))
}
