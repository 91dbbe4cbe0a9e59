package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/memfs"
)

func TestDetachedDirectoryIsReportedAsAFailedDisk(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	s.second.fs.SetFaultHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.GetSpace {
			return vfs.ErrDetached
		}
		return nil
	})
	s.runFor(time.Second)
	require.NoError(t, s.second.node.disk.GetStoreError())
	s.runFor(5 * time.Second)
	require.ErrorIs(t, s.second.node.disk.GetStoreError(), vfs.ErrDetached)
	require.NotEmpty(t, s.second.node.status.BuildReport(nil).Problems)

	s.second.fs.SetFaultHook(nil)
	s.requireConvergence()
	require.NoError(t, s.second.node.disk.GetStoreError())
}
