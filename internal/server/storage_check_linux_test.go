package server

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStorageWarnings(t *testing.T) {
	if _, err := exec.LookPath("mkfs.xfs"); err != nil || os.Getenv("PACELOG_TEST_KERNEL") == "" {
		t.Skip("needs root, mkfs.xfs and PACELOG_TEST_KERNEL=1")
	}
	directory := t.TempDir()
	requireWarningsAfter := func(script string, expected ...string) {
		command := exec.Command("sh", "-ec", script)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		warnings, err := checkStorage(filepath.Join(directory, "volume"))
		require.NoError(t, err)
		require.Equal(t, expected, warnings, script)
	}
	t.Cleanup(func() { require.NoError(t, exec.Command("umount", filepath.Join(directory, "volume")).Run()) })
	requireWarningsAfter("mkdir volume; mount -t tmpfs tmpfs volume", volatileWarning)
	requireWarningsAfter("umount volume; truncate -s 320M image; mkfs.xfs -q image; mount -o loop image volume")
	requireWarningsAfter("mkdir -p volume/data-1/wal; dd if=/dev/zero of=volume/data-1/wal/0 bs=1M count=1 conv=fsync")
	requireWarningsAfter("cp --reflink=always volume/data-1/wal/0 volume/copy", sharedWALWarning)
	requireWarningsAfter("truncate -s 0 volume/copy")
}
