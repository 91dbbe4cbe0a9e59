package producerstore

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/storage/vfs/spanfs"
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

func TestOnlyASegmentOnTheDiskOfARunProvesABadSector(t *testing.T) {
	roots := []spanfs.Root{{Path: "/a", LabelName: "label"}, {Path: "/b", LabelName: "label"}}
	for segmentDisk, segmentRoot := range roots {
		disks := memfs.New(1)
		for _, path := range []string{"/a", "/a/store", "/b", "/b/store"} {
			require.NoError(t, disks.MakeDirectory(path))
		}
		d := &directory{fs: spanfs.New(disks, roots, segment.IsDataFileName), path: "/a/store"}
		segmentPath := segmentRoot.Path + "/store/9.seg"
		for _, path := range []string{"/a/label", "/b/label", "/a/store/0", "/a/store/1", d.getPath(runID{}), segmentPath} {
			require.NoError(t, vfs.WriteSmallFile(disks, path, bytes.Repeat([]byte{1}, blockBytes)))
		}
		disks.SetFaultHook(func(operation memfs.Operation, path string) error {
			if operation == memfs.Read && strings.HasPrefix(path, "/a/") && path != segmentPath {
				return syscall.EIO
			}
			return nil
		})
		_, err := d.readBlocks(runID{}, 0, 1)
		require.ErrorIs(t, err, syscall.EIO)
		_, isBadSector := errors.AsType[*unreadableError](err)
		require.Equal(t, segmentDisk == spanfs.Primary, isBadSector, "segment in %s", segmentRoot.Path)
	}
}
