package node

import (
	"errors"
	"path"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/recovery"
	"pacelog/internal/storage/segment"
)

func (m *testMember) readQuarantinedRange(storeID uint64, offsets segment.Range) ([]segment.Block, error) {
	request := recovery.CopyRead{Group: testGroup, Fill: Fill{Node: m.id, StoreID: storeID, Offsets: offsets}}
	return m.node.recovery.ReadQuarantined(request, m.node.directory.GetIdentity())
}

func TestFillFromAQuarantinedWALKeepsTheSegmentsInTheNextPlan(t *testing.T) {
	s := newScenario(t)
	donor := s.second
	s.appendKeys("in a segment")
	s.moveToSegments(donor)
	walOffset := donor.getGroup().GetState().NextOffset
	s.appendKeys("in the WAL")
	s.appendKeys("last")
	s.cutPower(s.leader, s.third)
	s.quarantine(donor)
	firstReport := getCopyReport(donor.node, s.awaitCall)
	require.Positive(t, firstReport.StoredBytes)

	blocks, err := donor.readQuarantinedRange(firstReport.StoreID, segment.Range{Start: walOffset, End: walOffset + 1})
	require.NoError(t, err)
	require.NotEmpty(t, blocks)

	nextReport := getCopyReport(donor.node, s.awaitCall)
	require.Equal(t, firstReport.StoredBytes, nextReport.StoredBytes)
	require.Equal(t, firstReport.CountHeldOffsets(), nextReport.CountHeldOffsets())
}

func TestUnreadableRangeOfAQuarantinedDonorIsNotOfferedAgain(t *testing.T) {
	s := newScenarioWithFullSegments(t)
	donor := s.second
	badPath, offsets := donor.listFullSegments()[0], segment.Range{End: donor.getGroup().GetState().NextOffset}
	walDirectory := path.Join(donor.node.directory.GetCurrentDirectory(), datadir.WALDirectoryName)
	s.runFor(time.Minute) // all records reach synced segments
	s.cutPower(s.members...)
	removeFiles(t, donor.fs, walDirectory)
	require.NoError(t, donor.fs.SyncDirectory(walDirectory))
	s.start(donor)
	s.quarantine(donor)
	s.restartWithBadPage(donor, badPath, 50, new(true))
	firstReport := getCopyReport(donor.node, s.awaitCall)
	require.Nil(t, donor.getGroup(), "the only copy must be the quarantined one")
	require.Empty(t, firstReport.WALRanges)
	require.Empty(t, firstReport.Gaps)

	_, err := donor.readQuarantinedRange(firstReport.StoreID, offsets)
	require.ErrorIs(t, err, syscall.EIO)
	s.runFor(time.Second)

	var planErr error
	if len(getCopyReport(donor.node, s.awaitCall).Gaps) == 0 {
		planErr = errors.New("the donor still offers the unreadable range")
	}
	expectedtest.RequireFailure(t, planErr, "still offers the unreadable range")
}
