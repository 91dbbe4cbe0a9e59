package node

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/recovery"
	"pacelog/internal/raft"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

// damageWAL flips a bit of the first WAL page that holds text.
func damageWAL(t *testing.T, files *memfs.FS, text string) {
	for _, info := range files.ListFiles() {
		if strings.HasSuffix(info.Path, ".wal") {
			file, err := files.Open(info.Path, vfs.Existing)
			require.NoError(t, err)
			content := vfs.NewBuffer(int(info.Size))
			_, err = file.ReadAt(content, 0)
			require.NoError(t, err)
			require.NoError(t, file.Close())
			if index := bytes.Index(content, []byte(text)); index >= 0 {
				require.NoError(t, files.FlipBit(info.Path, 8*int64(index)))
				return
			}
		}
	}
	t.Fatalf("no WAL file holds %q", text)
}

func removeFiles(t *testing.T, files *memfs.FS, directory string) {
	for _, info := range files.ListFiles() {
		if strings.HasPrefix(info.Path, directory) {
			require.NoError(t, files.Remove(info.Path))
		}
	}
}

// restartWithDamagedWAL quarantines the data.
func (s *soleNode) restartWithDamagedWAL(text string) {
	s.cutPower()
	damageWAL(s.t, s.files, text)
	s.startProcess()
	require.Empty(s.t, s.groups.ListGroups())
}

func (s *soleNode) recoverFromQuarantine(groups ...ids.Group) {
	s.t.Helper()
	for _, id := range groups {
		request := RecoveryRequest{Group: id, FromQuarantine: true}
		s.awaitCall(func(done func(error)) {
			s.GetGroupCopies(id, func(copies *GroupCopies) { request.KnownTerm = copies.KnownTerm; done(nil) })
		})
		s.awaitCall(func(done func(error)) { s.RecoverGroup(request, done) })
	}
	s.scheduler.RunFor(2 * time.Second)
}

func TestRecoveryKeepsSegmentsThatAreAheadOfADamagedWAL(t *testing.T) {
	t.Parallel()
	// The topic's name is in the catalog's log, which precedes the group's first base.
	for _, damagedText := range []string{"second", "events"} {
		t.Run(damagedText, func(t *testing.T) {
			s := newSoleNode(t)
			s.appendValues("first", "second", "third")
			s.syncSegments()
			s.restartWithDamagedWAL(damagedText)
			s.recoverFromQuarantine(ids.MetadataGroup, dataGroup)
			s.appendValues("fourth")
			s.syncSegments()
			require.Equal(t, []string{"first", "second", "third", "fourth"}, s.readValues())
		})
	}
}

func TestInterruptedRecoveryCanBeRepeated(t *testing.T) {
	t.Parallel()
	s := newSoleNode(t)
	s.appendValues("first", "second")
	s.syncSegments()
	s.restartWithDamagedWAL("second")
	s.recoverFromQuarantine(ids.MetadataGroup)

	s.RecoverGroup(RecoveryRequest{Group: dataGroup, FromQuarantine: true}, func(error) { t.Error("the recovery ended without a WAL write") })
	require.True(t, s.scheduler.RunUntil(func() bool { return s.groups.FindGroup(dataGroup) != nil }, time.Second))
	s.cutPower()
	s.startProcess()
	s.scheduler.RunFor(3 * recovery.QuarantineInterval)
	require.Nil(t, s.groups.FindGroup(dataGroup))

	s.recoverFromQuarantine(dataGroup)
	require.Equal(t, []string{"first", "second"}, s.readValues())
}

func TestRecoveryPassesTheKnownTerm(t *testing.T) {
	t.Parallel()
	s := newSoleNode(t)
	const knownTerm = 200_000
	s.awaitCall(func(done func(error)) {
		s.RecoverGroup(RecoveryRequest{Group: dataGroup, KnownTerm: knownTerm}, done)
	})
	s.appendValues("first")
	require.Greater(t, raft.GetGeneration(s.GetGroupView(dataGroup).Term), raft.GetGeneration(knownTerm))
	require.Greater(t, s.groups.FindGroup(dataGroup).GetSelf().ID, raft.ReplicaID(knownTerm))
}

func TestRecoveredCatalogNeitherReusesNorDeletesForgottenGroups(t *testing.T) {
	t.Parallel()
	s := newSoleNode(t)
	const forgottenGroup = dataGroup + 1
	s.process.Loop.Post(func() {
		s.replicas.BootstrapGroup(forgottenGroup, []controller.InitialVoter{{Node: 1, Incarnation: s.directory.GetIdentity().Incarnation}})
	})
	s.awaitCall(func(done func(error)) { s.RecoverGroup(RecoveryRequest{Group: ids.MetadataGroup}, done) })
	for i := range 2 {
		s.createTopic(fmt.Sprint("later", i))
	}
	require.Len(t, s.GetCatalog().Groups, 4)
	require.NotContains(t, s.GetCatalog().Groups, forgottenGroup)
	require.NotNil(t, s.groups.FindGroup(forgottenGroup))
}

// startWithLostSegment returns a node that holds only the second of two records.
func startWithLostSegment(t *testing.T) *soleNode {
	s := newSoleNode(t)
	s.appendValues("first")
	s.syncSegments()
	s.process.Loop.Post(s.groups.FindGroup(dataGroup).SaveBase) // replay no longer restores the record
	s.appendValues("second")
	directory := s.stores.GetStoreDirectory(s.groups.FindGroup(dataGroup))
	s.cutPower()
	removeFiles(t, s.files, directory)
	s.startProcess()
	require.NotEmpty(t, s.groups.FindGroup(dataGroup).GetGaps())
	return s
}

func TestRetentionPassesALostSegment(t *testing.T) { startWithLostSegment(t).requireDeletionByAge() }

func (s *soleNode) requireDeletionByAge() {
	t := s.t
	s.syncSegments()
	s.awaitCall(func(done func(error)) {
		s.Execute(controller.Command{AlterTopic: &controller.AlterTopic{Name: "events", SetConfig: map[string]string{"retention.ms": "60000"}}}, time.Minute, done)
	})
	s.scheduler.RunFor(30 * time.Second)
	require.Zero(t, s.groups.FindGroup(dataGroup).GetState().LogStart)
	s.scheduler.RunFor(time.Minute)
	require.EqualValues(t, 2, s.groups.FindGroup(dataGroup).GetState().LogStart)
	require.Empty(t, s.groups.FindGroup(dataGroup).GetGaps())
}

func TestRecoveryLetsReadersPassALostSegment(t *testing.T) {
	t.Parallel()
	s := startWithLostSegment(t)
	s.awaitCall(func(done func(error)) { s.RecoverGroup(RecoveryRequest{Group: dataGroup}, done) })
	s.appendValues("third")
	require.Equal(t, []string{"second", "third"}, s.readValues())
}

func TestRetentionPassesAnAbandonedGap(t *testing.T) {
	t.Parallel()
	s := startWithLostSegment(t)
	s.awaitCall(func(done func(error)) { s.RecoverGroup(RecoveryRequest{Group: dataGroup}, done) })
	s.requireDeletionByAge()
}
