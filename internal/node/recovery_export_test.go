package node

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/recovery"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

// readExport returns the values in the export of testGroup.
func readExport(t *testing.T, files *memfs.FS) (records []string) {
	displaced, err := recovery.OpenDisplaced(files, path.Join("/", datadir.DisplacedName, datadir.FormatExportName(testGroup)), 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	require.NoError(t, err)
	require.NoError(t, displaced.VisitBatches(func(data batch.Batch) error {
		return data.VisitRecords(func(record *batch.Record) bool {
			records = append(records, string(record.Value))
			return true
		})
	}))
	return records
}

// The WAL has one page per write, and a record's write follows the election of a restart.
func TestTwoDamagedWALWritesDestroyOnlyTheirOwnRecords(t *testing.T) {
	t.Parallel()
	s := newSoleNode(t)
	pageByValue := map[string]int64{}
	for index := range 6 {
		value := fmt.Sprint("value ", index)
		if index == 2 || index == 5 {
			s.cutPower()
			s.startProcess()
		}
		s.appendValues(value)
		pageByValue[value] = int64(s.wal.GetSyncedSequence())
	}
	filePath := path.Join(s.directory.GetCurrentDirectory(), datadir.WALDirectoryName, "000000.wal")
	s.cutPower()
	original, unprovenCount := s.files, 0
	for firstPage := pageByValue["value 0"]; firstPage < pageByValue["value 5"]; firstPage++ {
		for _, keepsUnproven := range []bool{false, true} {
			s.files = original.Clone()
			pageCount := 2 + 2*(firstPage%2) // a term's previous terms are in two writes
			for page := firstPage; page < firstPage+pageCount; page++ {
				require.NoError(t, s.files.FlipBit(filePath, 8*(page*vfs.Alignment+20)))
			}
			require.NoError(t, s.files.FlipBit("/"+datadir.IdentityFileName, 200))
			s.startProcess()
			s.recoverFromQuarantine(ids.MetadataGroup)
			request := RecoveryRequest{Group: dataGroup, FromQuarantine: true, Exporters: []recovery.Exporter{{Node: s.GetID()}}}
			unproven := getCopyReport(s.Node, s.awaitCall).History.UnprovenBatches
			if unprovenCount += len(unproven); keepsUnproven {
				request.KeptBatches = unproven
			}
			s.awaitCall(func(done func(error)) { s.RecoverGroup(request, done) })
			s.scheduler.RunFor(2 * time.Second)
			s.cutPower()
			s.startProcess()
			kept, exported := s.readValues(), readExport(t, s.files)
			description := fmt.Sprintf("first page %d, kept %q, exported %q", firstPage, kept, exported)
			require.Len(t, exported, len(unproven)-len(request.KeptBatches), description)
			for value, page := range pageByValue {
				if page < firstPage || page >= firstPage+pageCount {
					require.NotEqual(t, slices.Contains(kept, value), slices.Contains(exported, value), "%s; %s", value, description)
				}
			}
			s.cutPower()
		}
	}
	require.Positive(t, unprovenCount)
}

// The plan has chosen the wrong source, so the export alone saves the other survivor's records.
func TestRecoveryExportsWhatItsSourceLacks(t *testing.T) {
	t.Parallel()
	for name, isQuarantined := range map[string]bool{"current replica": false, "quarantined replica": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(t)
			source, holder := s.third, s.second
			s.appendKeys("shared")
			s.moveToSegments(source)
			s.isBlocked = func(a, _ *testMember) bool { return a == source }
			s.appendKeys("stored")
			s.moveToSegments(holder)
			s.appendKeys("recent")
			s.cutPower(s.leader, holder)
			s.isBlocked, s.leader.fs = nil, memfs.New(2)
			if isQuarantined {
				require.NoError(t, holder.fs.FlipBit("/"+datadir.IdentityFileName, 200))
			}
			s.start(holder)
			if !isQuarantined { // they must not elect a leader
				s.runFor(time.Millisecond)
				holder.loop.Post(func() { holder.node.rollback.StopReplica(holder.getGroup()) })
			}
			s.runFor(5 * time.Second)
			if isQuarantined {
				s.awaitCall(func(done func(error)) { source.node.RecoverGroup(RecoveryRequest{Group: ids.MetadataGroup}, done) })
				s.runFor(5 * time.Second)
			}

			request := RecoveryRequest{Group: testGroup, KnownTerm: 100, Exporters: []recovery.Exporter{{Node: source.id}, {Node: holder.id}}}
			holder.failWrites(datadir.DisplacedName)
			err := s.awaitError(t, func(done func(error)) { source.node.RecoverGroup(request, done) })
			require.ErrorContains(t, err, "could not export")
			require.NotEqual(t, source, s.findLeader())

			holder.fs.SetFaultHook(nil)
			s.awaitCall(func(done func(error)) { source.node.RecoverGroup(request, done) })
			s.cutPower(source, holder)
			require.Equal(t, []string{"stored", "recent"}, readExport(t, holder.fs))
			require.Empty(t, readExport(t, source.fs))
		})
	}
}

func TestGapRepairExportsOnlyTheLostOffsets(t *testing.T) {
	t.Parallel()
	s := newScenarioWithLostRecord(t)
	leader := s.findLeader()
	request := RecoveryRequest{Group: testGroup, KeepsMembership: true, LostRanges: []segment.Range{{Start: 1, End: 2}}}
	for _, m := range s.members {
		request.Exporters = append(request.Exporters, recovery.Exporter{Node: m.id})
	}
	s.awaitCall(func(done func(error)) { leader.node.RecoverGroup(request, done) })
	var exported []string
	for _, m := range s.members {
		exported = append(exported, readExport(t, m.fs)...)
	}
	require.Equal(t, []string{"lost"}, exported, "the WAL still has the record")
}

// The first recovery has moved the store out of a quarantine whose WAL is still readable, and still names that store.
func TestSecondRecoveryBesideTheFirstWALKeepsANamedProducer(t *testing.T) {
	t.Parallel()
	s := newSoleNode(t)
	s.appendValues("first", "damaged", "last")
	s.syncSegments()
	s.restartWithDamagedWAL("damaged")
	firstFiles := s.files.Clone()
	s.recoverFromQuarantine(ids.MetadataGroup, dataGroup)
	s.appendWithSequence("named", 7)
	s.syncSegments()
	directory := s.directory.GetCurrentDirectory()
	s.cutPower()
	removeFiles(t, s.files, path.Join(directory, datadir.WALDirectoryName))
	for _, file := range firstFiles.ListFiles() {
		if !strings.HasPrefix(file.Path, directory) && strings.HasSuffix(file.Path, ".wal") {
			require.Contains(t, s.files.ListFiles(), file)
		}
	}
	s.startProcess()
	s.recoverFromQuarantine(ids.MetadataGroup, dataGroup)
	require.True(t, s.appendWithSequence("named", 7).IsDuplicate)
}

func TestRecoveryWithoutAWALNoticesTheLossOfAllProducerFiles(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	require.NoError(t, c.sendRequest(c.leader, buildNamedRequest(1, "evicted")))
	c.setClusterSetting("producers.max.per.group", "1")
	later := buildNamedRequest(1, "later")
	later.Producer.Name = "later"
	c.waitUntil("the producer is evicted", func() bool { return c.third.getGroup().HasEvictedProducers() })
	c.runFor(time.Minute)
	require.NoError(t, c.sendRequest(c.leader, later))
	source, directory := c.third, c.third.node.directory.GetCurrentDirectory()
	source.loop.Post(func() { source.node.flusher.SyncEverything(source.node.groups.FindGroup(ids.MetadataGroup)) })
	c.removeProducerFiles()
	c.leader.fs, c.second.fs = memfs.New(2), memfs.New(2)
	removeFiles(t, source.fs, path.Join(directory, datadir.WALDirectoryName))
	c.start(c.members...)
	c.awaitCall(func(done func(error)) {
		source.node.RecoverGroup(RecoveryRequest{Group: ids.MetadataGroup, FromQuarantine: true}, done)
	})
	c.runFor(2 * time.Second)
	request := RecoveryRequest{Group: testGroup, FromQuarantine: true, RequiresProducers: true}
	require.ErrorContains(t, c.awaitError(t, func(done func(error)) { source.node.RecoverGroup(request, done) }), "--forget-producers")
	request.RequiresProducers = false
	c.awaitCall(func(done func(error)) { source.node.RecoverGroup(request, done) })
}

// No node has exported anything during the recovery, as if this one had missed it.
func TestUnprovenRecordsAreExportedBeforeTheirQuarantineIsDeleted(t *testing.T) {
	t.Parallel()
	s := newSoleNode(t)
	s.appendValues("unproven")
	firstPage := int64(s.wal.GetSyncedSequence()) + 1
	s.cutPower()
	s.startProcess()
	s.appendValues("damaged 1")
	s.appendValues("damaged 2")
	endPage := int64(s.wal.GetSyncedSequence()) + 1
	s.appendValues("last")
	filePath := path.Join(s.directory.GetCurrentDirectory(), datadir.WALDirectoryName, "000000.wal")
	s.cutPower()
	for page := firstPage; page < endPage; page++ {
		require.NoError(t, s.files.FlipBit(filePath, 8*(page*vfs.Alignment+20)))
	}
	s.startProcess()
	require.Len(t, getCopyReport(s.Node, s.awaitCall).History.UnprovenBatches, 1)
	s.recoverFromQuarantine(ids.MetadataGroup)
	s.awaitCall(func(done func(error)) { s.RecoverGroup(RecoveryRequest{Group: dataGroup, StartsEmpty: true}, done) })
	s.scheduler.RunFor(time.Minute)
	quarantined, err := s.directory.ListQuarantined(s.directory.GetIdentity())
	require.NoError(t, err)
	require.Empty(t, quarantined)
	require.Equal(t, []string{"unproven"}, readExport(t, s.files))
}

// The names of incarnations are random, so the earlier WAL can be listed last.
func TestSecondRecoveryPrefersTheLaterOfTwoWALsThatNameItsStore(t *testing.T) {
	t.Parallel()
	s := newSoleNode(t)
	var expected []string
	for round := range 6 {
		value, damaged := fmt.Sprint("kept ", round), fmt.Sprintf("damaged %d %x", round, sha256.Sum256([]byte{byte(round)}))
		s.appendValues(damaged, value)
		s.restartWithDamagedWAL(damaged)
		s.recoverFromQuarantine(ids.MetadataGroup, dataGroup)
		expected = append(expected, value)
		require.Equal(t, expected, s.readValues())
	}
}

// A recovery at cluster version 5 is the only one of its generation, so a lost election after it leaves the log whole.
func TestLostElectionAfterARecoveryLeavesCommittedRecordsProven(t *testing.T) {
	t.Parallel()
	s := newSoleNode(t)
	s.awaitCall(func(done func(error)) { s.RecoverGroup(RecoveryRequest{Group: dataGroup}, done) })
	s.appendValues("committed", "unproven")
	firstPage := int64(s.wal.GetSyncedSequence()) + 1
	for range 2 {
		s.cutPower()
		s.startProcess()
		s.appendValues("damaged", "damaged")
	}
	endPage := int64(s.wal.GetSyncedSequence()) + 1
	s.appendValues("last")
	filePath := path.Join(s.directory.GetCurrentDirectory(), datadir.WALDirectoryName, "000000.wal")
	s.cutPower()
	for page := firstPage; page < endPage; page++ {
		require.NoError(t, s.files.FlipBit(filePath, 8*(page*vfs.Alignment+20)))
	}
	s.startProcess()
	s.recoverFromQuarantine(ids.MetadataGroup, dataGroup)
	require.Subset(t, s.readValues(), []string{"committed", "last"})
}
