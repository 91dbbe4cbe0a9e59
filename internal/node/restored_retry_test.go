package node

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/replica"
)

func (s *soleNode) sendAppend(request *AppendRequest) (result AppendResult) {
	s.awaitCall(func(done func(error)) {
		request.Group, request.Done = dataGroup, func(answer AppendResult) { result = answer; done(nil) }
		s.Append(request)
	})
	return result
}

func TestRetryIsRecognizedInABackupThatOverlappedACompaction(t *testing.T) {
	t.Parallel()
	buildKafkaRequest := func(index uint32) *AppendRequest {
		data := batch.Build([]batch.Record{{Key: []byte("key"), Value: []byte("v")}, {Key: []byte{byte(index)}, Value: []byte("v")}})
		binary.BigEndian.PutUint64(data[43:], 7)
		binary.BigEndian.PutUint16(data[51:], 0)
		binary.BigEndian.PutUint32(data[53:], 2*index)
		return &AppendRequest{Batch: data, Timeout: time.Minute}
	}
	source := newSoleNode(t)
	source.awaitCall(func(done func(error)) {
		source.Execute(newSettingCommand("events", "cleanup.policy", "compact"), time.Minute, done)
	})
	stored := source.sendAppend(buildNamedRequest(1, "key"))
	require.NoError(t, stored.Err)
	for index := range uint32(8) {
		require.NoError(t, source.sendAppend(buildKafkaRequest(index)).Err)
	}
	snapshot := source.groups.FindGroup(dataGroup).EncodeSnapshot()
	source.awaitCall(func(done func(error)) { source.CompactGroup(dataGroup, 0, done) })
	source.scheduler.RunFor(10 * time.Second)

	restored := source.restoreSnapshot(snapshot, 0)
	restored.runRestoreStep(controller.RestoreStep{Finish: &controller.FinishRestore{}})
	restored.scheduler.RunFor(5 * time.Second)
	require.Zero(t, restored.groups.FindGroup(dataGroup).GetState().CompactionPoint)
	retried := restored.sendAppend(buildNamedRequest(1, "key"))
	require.NoError(t, retried.Err)
	require.True(t, retried.IsDuplicate)
	require.Equal(t, stored.BaseOffset, retried.BaseOffset)
	// A batch without a fingerprint cannot be verified, but it must not be written again.
	require.ErrorIs(t, restored.sendAppend(buildKafkaRequest(6)).Err, replica.ErrSequenceTooOld)
	require.ErrorIs(t, restored.sendAppend(buildKafkaRequest(0)).Err, replica.ErrBatchRemoved)
}
