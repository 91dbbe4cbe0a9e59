package node

import (
	"path"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/recovery"
	"pacelog/internal/storage/segment"
)

func (m *testMember) readQuarantinedRange(storeID uint64, offsets segment.Range) ([]segment.Block, error) {
	request := recovery.CopyRead{Group: testGroup, Fill: Fill{Node: m.id, StoreID: storeID, Offsets: offsets}}
	return m.node.recovery.ReadQuarantined(request, m.node.directory.GetIdentity())
}

func TestFillFromAQuarantinedWALKeepsTheSegmentsInTheNextPlan(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	s, isFailing := newScenarioWithFullSegments(t), true
	donor := s.second
	badPath, offsets := donor.listFullSegments()[0], segment.Range{End: donor.getGroup().GetState().NextOffset}
	walDirectory := path.Join(donor.node.directory.GetCurrentDirectory(), datadir.WALDirectoryName)
	s.runFor(time.Minute) // all records reach synced segments
	s.cutPower(s.members...)
	removeFiles(t, donor.fs, walDirectory)
	require.NoError(t, donor.fs.SyncDirectory(walDirectory))
	s.start(donor)
	s.quarantine(donor)
	s.restartWithBadPage(donor, badPath, 50, &isFailing)
	firstReport := getCopyReport(donor.node, s.awaitCall)
	require.Nil(t, donor.getGroup(), "the only copy must be the quarantined one")
	require.Empty(t, firstReport.WALRanges)
	require.Empty(t, firstReport.Gaps)

	_, err := donor.readQuarantinedRange(firstReport.StoreID, offsets)
	require.ErrorIs(t, err, syscall.EIO)
	s.runFor(time.Second)

	gaps := getCopyReport(donor.node, s.awaitCall).Gaps
	require.Len(t, gaps, 1)
	offered := offsets.Subtract(gaps)
	require.Len(t, offered, 2, "the spans before and after the bad sector stay")
	for _, held := range offered {
		_, err = donor.readQuarantinedRange(firstReport.StoreID, held)
		require.NoError(t, err)
	}
	var readError string
	s.awaitCall(func(done func(error)) {
		donor.node.GetGroupCopies(testGroup, func(copies *GroupCopies) { readError = copies.ReadError; done(nil) })
	})
	require.Contains(t, readError, "are unreadable")

	isFailing = false
	require.Empty(t, getCopyReport(donor.node, s.awaitCall).Gaps, "an error that has passed discards nothing")
	blocks, err := donor.readQuarantinedRange(firstReport.StoreID, gaps[0])
	require.NoError(t, err)
	require.Equal(t, gaps[0], segment.Range{Start: blocks[0].Start, End: blocks[len(blocks)-1].End})
}

func TestWALOfAQuarantinedDonorSuppliesItsUnreadableRange(t *testing.T) {
	t.Parallel()
	s := newScenarioWithFullSegments(t)
	donor := s.second
	badPath, offsets := donor.listFullSegments()[0], segment.Range{End: donor.getGroup().GetState().NextOffset}
	s.runFor(time.Minute) // all records reach synced segments
	s.cutPower(s.leader, s.third)
	s.quarantine(donor)
	s.restartWithBadPage(donor, badPath, 50, new(true))
	storeID := getCopyReport(donor.node, s.awaitCall).StoreID
	_, err := donor.readQuarantinedRange(storeID, offsets)
	require.ErrorIs(t, err, syscall.EIO, "no plan has checked the batches of the WAL")

	require.Empty(t, getCopyReport(donor.node, s.awaitCall).Gaps)
	for offsets.Start < offsets.End {
		blocks, err := donor.readQuarantinedRange(storeID, offsets)
		require.NoError(t, err)
		require.Equal(t, offsets.Start, blocks[0].Start)
		offsets.Start = blocks[len(blocks)-1].End
	}
}

func TestEmptyDirectoryHidesNoQuarantinedStore(t *testing.T) {
	t.Parallel()
	for name, isQuarantinedAgain := range map[string]bool{"current incarnation": false, "later quarantine": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenarioWithFullSegments(t)
			source := s.second
			storeName := datadir.FormatStoreName(testGroup, source.getGroup().StoreID)
			s.runFor(time.Minute) // all records reach synced segments
			s.cutPower(s.leader, s.third)
			s.quarantine(source)
			expected := getCopyReport(source.node, s.awaitCall)
			require.Positive(t, expected.StoredBytes)
			storesDirectory := source.node.directory.GetStoresDirectory()
			require.NoError(t, source.fs.MakeDirectory(path.Join(storesDirectory, storeName)))
			require.NoError(t, source.fs.SyncDirectory(storesDirectory))
			if isQuarantinedAgain {
				s.quarantine(source)
			}

			require.Equal(t, expected.StoredBytes, getCopyReport(source.node, s.awaitCall).StoredBytes)
			for _, id := range []ids.Group{ids.MetadataGroup, testGroup} {
				s.recoverGroup(source, RecoveryRequest{Group: id, FromQuarantine: true})
			}
			s.runFor(5 * time.Second)
			require.Len(t, readValues(t, source.node, Local, s.awaitCall), int(expected.CountHeldOffsets()))
		})
	}
}
