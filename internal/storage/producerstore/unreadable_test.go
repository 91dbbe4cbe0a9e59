package producerstore

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

// newReplicasWithOneRun returns two replicas that are each other's source.
func newReplicasWithOneRun(t *testing.T) ([]*testReplica, *model) {
	replicas, m := newTestReplicas(t, 1, 2), newModel(200)
	m.evictRandomKeys(m.keyCount, replicas...)
	for index, r := range replicas {
		r.waitUntilSettled()
		r.peers = []*testReplica{replicas[1-index]}
	}
	return replicas, m
}

// failReadsOfExistingFiles then makes the store notice, by a lookup or by loading its runs.
func (r *testReplica) failReadsOfExistingFiles(shouldRestart bool) {
	files := r.fs.ListFiles()
	require.NoError(r.t, vfs.WriteSmallFile(r.fs, "/store/readable", nil))
	if shouldRestart {
		r.restartAfterPowerLoss()
	}
	r.fs.SetFaultHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Read && slices.ContainsFunc(files, func(file memfs.FileInfo) bool { return file.Path == path }) {
			return syscall.EIO
		}
		return nil
	})
	_, err := r.FindRecord(newKey(0))
	require.ErrorIs(r.t, err, ErrLoading)
}

func TestUnreadableRunIsFetchedAndThenDeleted(t *testing.T) {
	for _, shouldRestart := range []bool{false, true} {
		replicas, m := newReplicasWithOneRun(t)
		r := replicas[0]
		r.failReadsOfExistingFiles(shouldRestart)
		r.scheduler.RunFor(10 * time.Second)
		m.requireEqual(r)
		require.Len(t, r.fs.ListFiles(), 2)
	}
}

func TestReadErrorsOnAllReplicasDiscardNoRun(t *testing.T) {
	for _, shouldRestart := range []bool{false, true} {
		replicas, m := newReplicasWithOneRun(t)
		for _, r := range replicas {
			r.failReadsOfExistingFiles(shouldRestart)
		}
		replicas[0].scheduler.RunFor(time.Minute)
		for _, r := range replicas {
			r.fs.SetFaultHook(nil)
		}
		for _, r := range replicas {
			r.waitUntilSettled()
			m.requireEqual(r)
		}
	}
}

func TestReadErrorsOfTheWholeDiskOpenNoGap(t *testing.T) {
	replicas, _ := newReplicasWithOneRun(t)
	r := replicas[0]
	r.fs.SetFaultHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.Read {
			return syscall.EIO
		}
		return nil
	})
	r.StartFullVerification()
	r.scheduler.RunFor(time.Minute)
	require.Positive(t, r.errorCount)
	require.Zero(t, r.damageCount)
}
