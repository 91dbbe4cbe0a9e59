package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/vfs"
)

func TestRollingRestartStateIsDurable(t *testing.T) {
	var syncedPaths []string
	originalSync := vfs.SyncPath
	t.Cleanup(func() { vfs.SyncPath = originalSync })
	vfs.SyncPath = func(path string) error {
		syncedPaths = append(syncedPaths, path)
		return originalSync(path)
	}
	root := t.TempDir()
	directory := filepath.Join(root, "pacelog")
	r := &rollingRestart{statePath: filepath.Join(directory, "state.json")}
	unlock, err := r.lockStateFile()
	require.NoError(t, err)
	defer unlock()
	require.NoError(t, r.saveState())
	require.Equal(t, []string{root, directory, r.statePath + ".new", directory}, syncedPaths)
}
