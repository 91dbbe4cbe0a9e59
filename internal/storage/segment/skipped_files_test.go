package segment_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/storage/vfs/spanfs"
)

func TestOpenDoesNotSkipAllFilesOfAnUnreadableDisk(t *testing.T) {
	fs, log := memfs.New(1), generateLog(1, 6)
	options := segment.Options{SkipsUnreadableManifest: true, SkipsUnreadableFiles: true}
	for index := range log.Batches { // each Open starts a file
		store, _, err := segment.Open(fs, "/store", options)
		require.NoError(t, err)
		writeAndSync(t, store, log.Batches[index:index+1])
	}
	_, _, err := segment.Open(&hookedFS{fs, func(bool, int64, int) error { return syscall.EIO }}, "/store", options)
	require.ErrorIs(t, err, syscall.EIO)
}

func TestReadablePrimaryDoesNotShowThatASecondaryWorks(t *testing.T) {
	inner, log := memfs.New(1), generateLog(1, 2)
	inner.AddMountPoints([]string{"/a", "/b"})
	roots := []spanfs.Root{{Path: "/a", LabelName: "probe"}, {Path: "/b", LabelName: "probe"}}
	for _, root := range roots {
		require.NoError(t, vfs.WriteSmallFile(inner, root.Path+"/probe", []byte("content")))
	}
	span := spanfs.New(inner, roots, segment.IsDataFileName)
	options := segment.Options{SkipsUnreadableManifest: true, SkipsUnreadableFiles: true, IsErrorLasting: true, ProbePath: "/a/probe"}
	for disk := range roots {
		store, _, err := segment.Open(span.NewView(func() int { return disk }), "/a/store", options)
		require.NoError(t, err)
		writeAndSync(t, store, log.Batches[disk:disk+1])
	}
	openWithUnreadable := func(prefix string) (*segment.Store, error) {
		inner.SetFaultHook(func(operation memfs.Operation, path string) error {
			if operation == memfs.Read && strings.HasPrefix(path, prefix) {
				return syscall.EIO
			}
			return nil
		})
		store, _, err := segment.Open(vfs.NewSplitFS(span, func() int { return 0 }), "/a/store", options)
		return store, err
	}
	_, err := openWithUnreadable("/b/")
	require.ErrorIs(t, err, syscall.EIO)
	store, err := openWithUnreadable("/b/store/")
	require.NoError(t, err)
	require.True(t, store.GetCoverage().HasSkippedFiles)
}

func TestSuspendedSegmentKeepsItsWALFiles(t *testing.T) {
	log := newReferencedLog(t, 10)
	failingFS := &hookedFS{FS: log.fs}
	store, _, err := segment.Open(failingFS, "/store", getReferenceOptions())
	require.NoError(t, err)
	expected := store.GetCoverage().References.Files
	require.NotEmpty(t, expected)
	failingFS.beforeIO = func(_ bool, position int64, _ int) error {
		if position < 2*vfs.Alignment { // both header slots
			return syscall.EIO
		}
		return nil
	}
	for range 20 {
		_, _, _ = store.ScrubStep() // the coverage shows the result
	}
	require.Empty(t, store.GetCoverage().Written)
	require.Equal(t, expected, store.GetCoverage().References.Files)
}
