package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs/memfs"
)

func TestCopiedDirectoryIsSyncedAtTheStart(t *testing.T) {
	t.Parallel()
	s := newSoleNode(t)
	s.appendValues("first")
	s.syncSegments()
	s.cutPower()
	s.files = s.files.CopyFiles()
	isUnsynced := map[string]bool{}
	for _, file := range s.files.ListFiles() {
		isUnsynced[file.Path] = true
	}
	s.files.SetFaultHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Sync {
			delete(isUnsynced, path)
		}
		return nil
	})
	s.startProcess()
	require.Empty(t, isUnsynced)
}
