package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/loop/looptest"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs/memfs"
)

func TestCompactedGroupIsNotCutToSizeDuringItsRestore(t *testing.T) {
	t.Parallel()
	source := newSoleNode(t)
	source.appendValues("first")
	export, state := source.GetCatalog().BuildExportWithoutUsers(), source.groups.FindGroup(dataGroup).EncodeSnapshot()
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

func TestRestoredTombstonesDisplaceNoLiveKey(t *testing.T) {
	t.Parallel()
	appendRecord := func(s *soleNode, record batch.Record) {
		s.awaitCall(func(done func(error)) {
			data := batch.Build([]batch.Record{record})
			s.Append(&AppendRequest{Group: dataGroup, Batch: data, Timeout: time.Minute, Done: func(result AppendResult) { done(result.Err) }})
		})
	}
	appendValues := func(s *soleNode, prefix string, count int) (logStart int64) {
		for index := range count {
			appendRecord(s, batch.Record{Key: fmt.Append(nil, prefix, index), Value: make([]byte, largeValueSize)})
		}
		s.syncSegments()
		s.scheduler.RunFor(10 * time.Second)
		return s.groups.FindGroup(dataGroup).GetState().LogStart
	}
	// The backup has the last state of the source, and the chunks of an earlier run with the tombstones.
	restorePurgedGroup := func() *soleNode {
		source := newSoleNode(t)
		source.awaitCall(func(done func(error)) {
			config := map[string]string{"cleanup.policy": "compact,delete", "delete.retention.ms": "60000", "retention.bytes": "500000"}
			source.Execute(controller.Command{AlterTopic: &controller.AlterTopic{Name: "events", SetConfig: config}}, time.Minute, done)
		})
		appendValues(source, "live", 1)
		for index := range 20 {
			appendRecord(source, batch.Record{Key: fmt.Append(make([]byte, largeValueSize), index)})
		}
		source.syncSegments()
		blocks, _, err := source.stores.GetStore(source.groups.FindGroup(dataGroup)).ReadBlocks(segment.Range{End: 21}, 1<<20)
		require.NoError(t, err)
		source.awaitCall(func(done func(error)) { source.CompactGroup(dataGroup, 0, done) })
		source.scheduler.RunFor(2 * time.Minute)
		require.EqualValues(t, 21, source.groups.FindGroup(dataGroup).GetState().PurgePoint)
		export := source.GetCatalog().BuildExportWithoutUsers()

		s := &soleNode{t: t, scheduler: looptest.NewScheduler(), files: memfs.New(2)}
		s.scheduler.RunFor(source.scheduler.Now())
		s.startProcess()
		s.awaitCall(func(done func(error)) { s.InitCluster(time.Minute, done) })
		s.runRestoreStep(controller.RestoreStep{Begin: &controller.BeginRestore{Topics: export.Topics, NextGroup: export.NextGroup}})
		s.awaitCall(func(done func(error)) {
			s.GetSnapshots().RestoreReplica(dataGroup, source.groups.FindGroup(dataGroup).EncodeSnapshot(), 0, func(_ *RestoredReplica, err error) { done(err) })
		})
		s.awaitCall(func(done func(error)) { s.GetSnapshots().RestoreBlocks(dataGroup, blocks, true, done) })
		s.scheduler.RunFor(10 * time.Second)
		s.runRestoreStep(controller.RestoreStep{Finish: &controller.FinishRestore{}})
		return s
	}
	s := restorePurgedGroup()
	require.Zero(t, appendValues(s, "new", 15))
	s.scheduler.RunFor(time.Minute)
	require.EqualValues(t, 21, s.groups.FindGroup(dataGroup).GetState().PurgePoint)
	require.Zero(t, s.groups.FindGroup(dataGroup).GetState().LogStart)
	require.Positive(t, appendValues(s, "last", 15))

	require.Positive(t, appendValues(restorePurgedGroup(), "new", 40), "the later records alone exceed retention.bytes")
}
