package node

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/node/datadir"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/version"
)

// failWrites makes writes fail as on a full disk, in files whose path contains name.
func (m *testMember) failWrites(name string) {
	m.fs.SetFaultHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Write && strings.Contains(path, name) {
			return syscall.ENOSPC
		}
		return nil
	})
}

func TestNamedProducerSurvivesTheLossOfAllProducerFiles(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	buildRetry := func() *AppendRequest { return buildNamedRequest(1, "named") }
	require.NoError(t, c.sendRequest(c.leader, buildRetry()))
	c.setClusterSetting("producer.expiry", "1s")
	c.setClusterSetting("producers.max.per.group", "1")
	c.waitUntil("the producers are evicted", func() bool { return c.leader.getGroup().GetProducerCount() == 0 })
	c.appendKeys("later")
	c.removeProducerFiles()
	c.start(c.members...)
	c.runFor(10 * time.Second)
	request := RecoveryRequest{Group: testGroup, KeepsMembership: true, AbandonsProducers: true, RequiresProducers: true}
	require.ErrorContains(t, c.awaitError(t, func(done func(error)) { c.findLeader().node.RecoverGroup(request, done) }), "--forget-producers")
	require.NoError(t, c.checkRetryWritesNothing(buildRetry))

	request.RequiresProducers = false
	c.awaitCall(func(done func(error)) { c.findLeader().node.RecoverGroup(request, done) })
	require.NoError(t, c.sendRequest(c.findLeader(), buildNamedRequest(2, "next")))
}

// hasUnnamedRecords removes the third node's WAL, and reports whether its copy then makes a plan require --forget-producers.
func (s *scenario) hasUnnamedRecords() bool {
	directory := s.third.node.directory.GetCurrentDirectory()
	s.cutPower(s.members...)
	removeFiles(s.t, s.third.fs, directory+"/wal")
	s.start(s.third)
	report := getCopyReport(s.third.node, s.awaitCall)
	require.Empty(s.t, report.Gaps)
	require.Equal(s.t, []segment.Range{{End: report.History.EndOffset}}, report.History.SkippedRanges)
	return report.NamedSnapshotEnd < report.History.EndOffset
}

func TestCopyReportsNamedProducersThatCouldNotBeSaved(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.third.failWrites("named-producers")
	require.NoError(t, c.sendRequest(c.leader, buildNamedRequest(1, "named")))
	c.moveToSegments(c.third)
	require.True(t, c.hasUnnamedRecords())
}

// At version.Cluster2, as in release 0.3.0 at any version, a leader gives up a gap without an entry.
func TestAppendLostWithoutARecordIsNotAcknowledgedAfterCompaction(t *testing.T) {
	t.Parallel()
	checkRetryAfterUpgradeFrom := func(previous version.Cluster) error {
		c := newScenarioAtVersion(t, version.Cluster2).connectProducer()
		sendLost := func() error { return c.sendRequest(c.findLeader(), buildNamedRequest(1, "lost")) }
		c.abandonAppends(func() { require.NoError(t, sendLost()) }, func() {})
		if previous > version.Cluster2 {
			c.restartWithVersion(previous, c.members...)
			c.awaitCall(func(done func(error)) {
				c.leader.node.Execute(controller.Command{FinalizeUpgrade: &previous}, time.Minute, done)
			})
			c.runFor(5 * time.Second)
			require.Equal(t, previous, c.findLeader().getGroup().GetState().GetClusterVersion())
		}
		c.upgradeAndFinalize()
		c.commitCompactionPoint()
		return c.checkAcknowledgedBatchIsWritten(sendLost)
	}
	require.NoError(t, checkRetryAfterUpgradeFrom(version.Cluster2))
	require.NoError(t, checkRetryAfterUpgradeFrom(version.Cluster3))
}

func TestRestartUndoesNoCopiedRevocationWhoseVersionWasNotStored(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, cut, other := s.getMetadataRoles()
	leader.createOperator(t)
	s.runFor(time.Second)
	s.cutMetadataLink()
	cut.failWrites(datadir.IdentityFileName)
	leader.executeCommand(t, controller.Command{DeleteUser: &controller.DeleteUser{Name: "operator"}})
	require.Nil(t, cut.node.GetCatalog().GetUser("operator"))
	s.cutPower(s.members...)
	require.False(t, s.startWithRefusals(cut, leader, other))
}

func TestFailedDiskStopsNoNewUserOrRight(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, cut, _ := s.getMetadataRoles()
	s.cutMetadataLink()
	cut.failWrites(datadir.IdentityFileName)
	leader.createOperator(t)
	require.NotNil(t, cut.node.GetCatalog().GetUser("operator"))
}

func TestRestartUndoesNoRevocationThatAStalledDiskMissed(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	leader, stalled, other := s.getMetadataRoles()
	leader.createOperator(t)
	s.runFor(time.Second)
	stalled.loop.GetDoneDelay = func() time.Duration { return time.Hour }
	s.appendKeys("a") // Its WAL write does not return, so no later one starts.
	s.runFor(3 * time.Second)
	stalled.loop.GetDoneDelay = nil
	command := controller.Command{DeleteUser: &controller.DeleteUser{Name: "operator"}}
	require.NoError(t, s.awaitError(t, func(done func(error)) { leader.node.Execute(command, time.Minute, done) }))
	s.cutPower(s.members...)
	require.False(t, s.startWithRefusals(stalled, leader, other))
}
