package node

import (
	"fmt"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

func (s *soleNode) appendWithSequence(value string, sequence int64) (result AppendResult) {
	s.awaitCall(func(done func(error)) {
		s.Append(&AppendRequest{
			Group: dataGroup, Batch: batch.Build([]batch.Record{{Value: []byte(value)}}), Producer: &replica.NamedProducer{Name: "truck", Sequence: sequence},
			Timeout: time.Minute, Done: func(outcome AppendResult) { result = outcome; done(outcome.Err) },
		})
	})
	return result
}

func TestRecoveryKeepsRecordsAndSequencesAfterWALDamage(t *testing.T) {
	t.Parallel()
	s := newSoleNode(t)
	s.appendValues("early", "damaged")
	s.appendWithSequence("late", 7)
	s.restartWithDamagedWAL("damaged")
	require.Equal(t, []segment.Range{{Start: 1, End: 2}}, getCopyReport(s.Node, s.awaitCall).Gaps)
	s.recoverFromQuarantine(ids.MetadataGroup, dataGroup)
	retry := s.appendWithSequence("late", 7)
	require.True(t, retry.IsDuplicate)
	require.EqualValues(t, 2, retry.BaseOffset)
	require.Equal(t, []string{"early", "late"}, s.readValues())
}

// The WAL has one page per write: bases of both kinds, elections, and appends with and without a copy in segments.
func TestDamagedWALWriteLosesAtMostItsOwnRecord(t *testing.T) {
	t.Parallel()
	s := newSoleNode(t)
	values := []string{"a", "b", "c", "d", "e", "f"}
	s.appendValues(values[:2]...)
	s.syncSegments()
	s.appendValues(values[2:4]...)
	s.cutPower()
	s.startProcess()
	s.appendValues(values[4:]...)
	filePath, pageCount := path.Join(s.directory.GetIncarnationDirectory(s.directory.GetIdentity().Incarnation), datadir.WALDirectoryName, "000000.wal"), int64(s.wal.GetSyncedSequence())+1
	s.cutPower()
	original := s.files
	var lostValues []string
	for pageIndex := range pageCount {
		s.files = original.Clone()
		require.NoError(t, s.files.FlipBit(filePath, 8*(pageIndex*vfs.Alignment+20)))
		require.NoError(t, s.files.FlipBit("/"+datadir.IdentityFileName, 200)) // damage to a released write quarantines nothing
		s.startProcess()
		s.recoverFromQuarantine(ids.MetadataGroup, dataGroup)
		s.appendValues("new")
		s.syncSegments()
		s.cutPower()
		s.startProcess()
		require.Empty(t, s.groups.FindGroup(dataGroup).GetGaps())
		actual, expected := s.readValues(), append(slices.Clone(values), "new")
		if index := slices.IndexFunc(values, func(value string) bool { return !slices.Contains(actual, value) }); index >= 0 {
			lostValues, expected = append(lostValues, values[index]), slices.Delete(expected, index, index+1)
		}
		require.Equal(t, expected, actual, "page %d", pageIndex)
		s.cutPower()
	}
	require.Equal(t, values[2:], lostValues)
}

// The digests after the gap are unknown, and must not contradict the blocks that fill it.
func TestGapFromWALDamageIsFilledByAnotherSurvivor(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	source, donor := s.third, s.second
	source.loop.Post(source.getGroup().SaveBase) // or a periodic base could repeat the damaged entry
	s.runFor(10 * time.Millisecond)
	s.appendKeys("early", "damaged")
	s.runFor(time.Second)
	s.cutPower(donor)
	s.appendKeys("late")
	s.cutPower(s.leader, source)
	s.leader.fs = memfs.New(2)
	damageWAL(t, source.fs, "damaged")
	s.start(s.members...)
	s.runFor(2 * time.Second)
	recovered, other := getCopyReport(source.node, s.awaitCall), getCopyReport(donor.node, s.awaitCall)
	require.Len(t, recovered.Gaps, 1)
	require.Equal(t, recovered.Gaps[0].End, recovered.History.FindSharedEnd(other.History, other.CommitOffset))
	for _, request := range []RecoveryRequest{{Group: ids.MetadataGroup}, {Group: testGroup, Fills: []Fill{{Node: donor.id, StoreID: other.StoreID, Offsets: recovered.Gaps[0]}}}} {
		request.FromQuarantine = true
		s.recoverGroup(source, request)
	}
	s.requireConvergence("early", "damaged", "late")
}

func TestCatalogIsRecoveredUpToItsFirstLostRecord(t *testing.T) {
	t.Parallel()
	s := newSoleNode(t)
	for i := range 2 {
		s.createTopic(fmt.Sprint("later", i))
	}
	s.restartWithDamagedWAL("later0")
	s.recoverFromQuarantine(ids.MetadataGroup)
	require.Contains(t, s.GetCatalog().Topics, "events")
	require.NotContains(t, s.GetCatalog().Topics, "later1")
}

func TestLostSegmentIsFilledFromWALRecordsBeforeTheBase(t *testing.T) {
	t.Parallel()
	s := startWithLostSegment(t)
	report := getCopyReport(s.Node, s.awaitCall)
	require.Empty(t, report.Gaps[0].Subtract(report.WALRanges))
	s.awaitCall(func(done func(error)) {
		s.RecoverGroup(RecoveryRequest{Group: dataGroup, Fills: []Fill{{Node: 1, StoreID: report.StoreID, Offsets: report.Gaps[0]}}}, done)
	})
	s.appendValues("third")
	require.Equal(t, []string{"first", "second", "third"}, s.readValues())
}

// The damaged write had replaced a deposed leader's entries. A commit index follows it, and possibly a later election.
func TestWALDamageRestoresNoReplacedEntry(t *testing.T) {
	t.Parallel()
	for _, hasSecondElection := range []bool{false, true} {
		s := newScenarioWithMemory(t, 128<<20) // so that no base follows the damage
		startAppend := func(m *testMember) {
			m.node.Append(&AppendRequest{Group: testGroup, Batch: batch.Build([]batch.Record{{Key: []byte("key")}}), Timeout: time.Second, Done: func(AppendResult) {}})
		}
		deposed := s.leader
		s.isBlocked = func(a, _ *testMember) bool { return a == deposed }
		for range 3 {
			startAppend(deposed)
		}
		s.waitUntil("another node leads", func() bool { return deposed.getGroup().LedTerm == 0 && s.findLeader() != nil })
		s.appendKeys("damaged")
		// Only the deposed leader's write can commit the next entry.
		leader := s.findLeader()
		s.isBlocked = func(a, _ *testMember) bool { return a != deposed && a != leader }
		startAppend(leader)
		s.runFor(2 * time.Second)
		if hasSecondElection {
			s.awaitCall(func(done func(error)) { leader.node.TransferLeader(testGroup, deposed.id, true, done) })
		}
		s.appendKeys("late")
		s.runFor(time.Second)
		s.cutPower(s.members...)
		damageWAL(t, deposed.fs, "damaged")
		s.start(deposed)
		require.Equal(t, []segment.Range{{Start: 1, End: 3}}, getCopyReport(deposed.node, s.awaitCall).Gaps, "hasSecondElection %t", hasSecondElection)
	}
}
