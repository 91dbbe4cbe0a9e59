package datadir_test

import (
	"path"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/datadir"
	"pacelog/internal/storage/vfs/memfs"
)

// startAndDamageWAL returns a stopped node on /a and /b that needs a new incarnation.
func startAndDamageWAL(t *testing.T) (*machine, *datadir.Directory) {
	m := newMachine(t, 1)
	first := m.start("/a", "/b")
	first.ReserveSpareSpace()
	walDirectory := first.GetWALDirectory(int64(first.GetIncarnation()))
	require.NoError(t, m.disk.Remove(path.Join(walDirectory, "manifest")))
	require.NoError(t, m.disk.SyncDirectory(walDirectory))
	return m, first
}

func TestNewIncarnationTakesTheSpareSpaceOfAFullSecondary(t *testing.T) {
	m, first := startAndDamageWAL(t)
	_, err := m.disk.GetFileID("/b/spare-space")
	require.NoError(t, err)
	isFull := true
	m.disk.SetFaultHook(func(operation memfs.Operation, name string) error {
		isFull = isFull && (operation != memfs.Remove || name != "/b/spare-space")
		if isFull && operation == memfs.MakeDirectory && strings.HasPrefix(name, "/b/") {
			return syscall.ENOSPC
		}
		return nil
	})
	require.NotEqual(t, first.GetIncarnation(), m.start("/a", "/b").GetIncarnation())
}

func TestStartsThatLackSpaceForAnIdentityLeaveNoIncarnation(t *testing.T) {
	m, first := startAndDamageWAL(t)
	m.failWritesWithoutSpace("^/a/" + datadir.IdentityFileName)
	for range 3 {
		_, err := m.tryStart("/a", "/b")
		require.ErrorIs(t, err, datadir.ErrNoSpaceForWAL)
	}
	directories, err := first.ListIncarnationDirectories()
	require.NoError(t, err)
	require.Equal(t, []string{first.GetCurrentDirectory()}, directories)
}
