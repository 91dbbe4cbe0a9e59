package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
	"pacelog/internal/version"
)

func TestCopyWithoutAWALReportsItsLogStart(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	source := c.third
	c.moveToSegments(source)
	c.deleteRecordsBefore(1)
	c.runFor(time.Second)
	c.appendKeys("kept")
	c.moveToSegments(source)
	directory := source.node.directory.GetCurrentDirectory()
	c.cutPower(c.members...)
	removeFiles(t, source.fs, directory+"/wal")
	c.start(source)
	var copies *GroupCopies
	c.awaitCall(func(done func(error)) {
		source.node.GetGroupCopies(testGroup, func(found *GroupCopies) { copies = found; done(nil) })
	})
	require.Len(t, copies.Quarantined, 1)
	require.Equal(t, []segment.Range{{End: 1}}, copies.Quarantined[0].Gaps)
	require.EqualValues(t, 1, copies.Quarantined[0].RecordedLogStart)
}

func TestFinalizationRecordsAnUnchangedLogStart(t *testing.T) {
	t.Parallel()
	c := newScenarioOfLastRelease(t).connectProducer()
	c.restartWithVersion(version.NewestCluster, c.members...)
	c.moveToSegments(c.third)
	c.deleteRecordsBefore(1)
	c.runFor(time.Second)
	g := c.third.node.groups.FindGroup(testGroup)
	require.Zero(t, g.GetCoverage().RecordedLogStart, "release 0.4.0 would not update the marker after a rollback")
	require.NoError(t, c.finalizeUpgrade(c.leader))
	c.runFor(time.Second)
	require.EqualValues(t, 1, g.GetCoverage().RecordedLogStart)
}
