package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/recovery"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs/memfs"
)

// moveToSegments leaves the committed records of m in its segments alone.
func (s *scenario) moveToSegments(m *testMember) {
	s.runFor(2 * time.Second)
	m.loop.Post(func() { m.node.flusher.SyncEverything(m.getGroup()) })
	s.runFor(time.Second)
	m.loop.Post(m.getGroup().SaveBase)
	s.runFor(time.Second)
}

// newScenarioWithLostRecord returns a group that still commits, although no replica holds offset 1.
func newScenarioWithLostRecord(t *testing.T) *scenario {
	s := newScenario(t)
	s.cutPower(s.third)
	s.appendKeys("lost")
	s.moveToSegments(s.leader)
	s.appendKeys("kept")
	directory := s.leader.node.stores.GetStoreDirectory(s.leader.getGroup())
	s.cutPower(s.leader, s.second)
	s.second.fs = memfs.New(2)
	removeFiles(t, s.leader.fs, directory)
	s.start(s.members...)
	s.runFor(10 * time.Second)
	require.Equal(t, []segment.Range{{Start: 1, End: 2}}, s.findLeader().getGroup().GetGaps())
	return s
}

func (s *scenario) abandonLeaderGaps() {
	leader := s.findLeader()
	request := RecoveryRequest{Group: testGroup, KeepsMembership: true, LostRanges: leader.getGroup().GetGaps()}
	s.awaitCall(func(done func(error)) { leader.node.RecoverGroup(request, done) })
}

func TestLeaderAbandonsAGapWithoutReplacingItsFollowers(t *testing.T) {
	t.Parallel()
	s := newScenarioWithLostRecord(t)
	follower := s.third.getGroup()
	s.abandonLeaderGaps()
	s.appendKeys("new")
	s.requireConvergence("kept", "new")
	require.Same(t, follower, s.third.getGroup())
}

func TestOnlyConfirmedRangesAreAbandoned(t *testing.T) {
	t.Parallel()
	s := newScenarioWithLostRecord(t)
	request := RecoveryRequest{Group: testGroup, KeepsMembership: true, LostRanges: []segment.Range{{Start: 2, End: 3}}}
	s.awaitCall(func(done func(error)) { s.findLeader().node.RecoverGroup(request, done) })
	require.Len(t, s.findLeader().getGroup().GetGaps(), 1)
	s.abandonLeaderGaps()
	s.requireConvergence("kept")
}

func TestDamagedBlockOfAQuarantinedCopyIsNotOfferedAgain(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	donor := s.second
	s.appendKeys("damaged")
	s.moveToSegments(donor)
	s.cutPower(s.leader, s.third)
	s.quarantine(donor)
	report := getCopyReport(donor.node, s.awaitCall)
	for _, file := range donor.fs.ListFiles() {
		if strings.Contains(file.Path, datadir.FormatStoreName(testGroup, report.StoreID)) && strings.HasSuffix(file.Path, ".seg") {
			require.NoError(t, donor.fs.FlipBit(file.Path, 8*8200)) // in the first block
		}
	}
	_, err := donor.node.recovery.ReadQuarantined(recovery.CopyRead{Group: testGroup, Fill: Fill{Node: donor.id, StoreID: report.StoreID, Offsets: segment.Range{Start: 1, End: 2}}}, donor.node.directory.GetIdentity())
	require.ErrorContains(t, err, "repeat the command")
	require.Less(t, getCopyReport(donor.node, s.awaitCall).StoredBytes, report.StoredBytes)
}

func TestUnfillableGapIsReportedAndBoundsTheLog(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	const retainBytes, allowanceBytes, inFlightBytes = 256 << 10, 512 << 10, 1 << 20
	s := newScenarioWithLostRecord(t)
	s.setCompactionAllowance(allowanceBytes)
	leader := s.findLeader()
	alter := &controller.AlterTopic{Name: "topic", SetConfig: map[string]string{"compaction.retain.bytes": fmt.Sprint(retainBytes)}}
	s.awaitCall(func(done func(error)) {
		leader.node.Execute(controller.Command{AlterTopic: alter}, time.Minute, done)
	})
	require.Contains(t, fmt.Sprint(leader.node.status.BuildReport(nil).Problems), "run `pacelog group recover topic:0`")

	load := s.startOpenLoop(&openLoop{
		groups: []ids.Group{testGroup}, bytesPerSecond: 200e3, batchBytes: 2000, randomBytes: 1, maxPendingBytes: 64 << 10, timeout: time.Minute,
	})
	s.runFor(30 * time.Second)
	require.Greater(t, load.acknowledgedBytes, 3*retainBytes+allowanceBytes)
	require.Less(t, leader.getGroup().GetCoverage().UncompactedBytes, int64(3*retainBytes+2*allowanceBytes+inFlightBytes))
	require.False(t, s.leader.node.appends.HasHeldAppends(leader.getGroup()), "appends are refused without a wait")

	s.abandonLeaderGaps()
	s.runFor(10 * time.Second)
	acknowledgedBytes := load.acknowledgedBytes
	s.runFor(5 * time.Second)
	require.InEpsilon(t, 1e6, load.acknowledgedBytes-acknowledgedBytes, 0.01)
	require.Empty(t, leader.node.status.BuildReport(nil).Problems)
}
