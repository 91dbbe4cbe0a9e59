package node

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs/memfs"
)

func TestNewSegmentIsDeletedLaterIfItsWriteAndItsRemovalFail(t *testing.T) {
	t.Parallel()
	for _, failingOperation := range []memfs.Operation{memfs.Write, memfs.Sync} {
		t.Run(string(failingOperation), func(t *testing.T) {
			s := newSoleNode(t)
			s.appendValues("value")
			s.scheduler.RunFor(time.Second)
			var unusedPaths []string
			s.files.SetFaultHook(func(operation memfs.Operation, path string) error {
				if !strings.HasSuffix(path, ".seg") || operation != failingOperation && operation != memfs.Remove {
					return nil
				}
				if operation == memfs.Remove {
					unusedPaths = append(unusedPaths, path)
				}
				return syscall.EIO
			})
			s.process.Loop.Post(func() { s.flusher.SyncEverything(s.groups.FindGroup(dataGroup)) })
			require.True(t, s.scheduler.RunUntil(func() bool { return len(unusedPaths) > 0 }, time.Minute))
			s.files.SetFaultHook(nil)
			s.scheduler.RunFor(10 * time.Second)
			require.False(t, slices.ContainsFunc(s.files.ListFiles(), func(file memfs.FileInfo) bool { return file.Path == unusedPaths[0] }))
			require.Equal(t, []string{"value"}, s.readValues())
		})
	}
}
