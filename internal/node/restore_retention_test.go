package node

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/loop/looptest"
	"pacelog/internal/storage/vfs/memfs"
)

func TestCompactedGroupIsNotCutToSizeDuringItsRestore(t *testing.T) {
	source := newSoleNode(t)
	source.appendValues("first")
	export, state := source.GetCatalog().BuildExport(), source.groups.FindGroup(dataGroup).EncodeSnapshot()
	s := &soleNode{t: t, scheduler: looptest.NewScheduler(), files: memfs.New(2)}
	s.startProcess()
	s.awaitCall(func(done func(error)) { s.InitCluster(time.Minute, done) })
	s.runRestoreStep(controller.RestoreStep{Begin: &controller.BeginRestore{
		Topics: export.Topics, NextGroup: export.NextGroup, SetConfig: map[string]string{"cleanup.policy": "compact,delete", "retention.bytes": "300000"},
	}})
	s.awaitCall(func(done func(error)) {
		s.GetSnapshots().RestoreReplica(dataGroup, state, 1, func(_ *RestoredReplica, err error) { done(err) })
	})
	s.scheduler.RunFor(2 * time.Second) // for the election
	for range 5 {
		update := batch.Build([]batch.Record{{Key: []byte("key"), Value: []byte(strings.Repeat("v", 200_000))}})
		s.awaitCall(func(done func(error)) {
			s.Append(&AppendRequest{Group: dataGroup, Batch: update, Timeout: time.Minute, Done: func(result AppendResult) { done(result.Err) }})
		})
	}
	s.syncSegments()
	s.scheduler.RunFor(10 * time.Second)
	require.EqualValues(t, 1, s.groups.FindGroup(dataGroup).GetState().LogStart)
	s.runRestoreStep(controller.RestoreStep{Finish: &controller.FinishRestore{}})
	s.scheduler.RunFor(10 * time.Second)
	require.Greater(t, s.groups.FindGroup(dataGroup).GetState().LogStart, int64(1))
}
