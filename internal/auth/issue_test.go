package auth

import (
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs"
)

var oneNode = CertificateRequest{Nodes: map[ids.Node][]string{1: {"one.test"}}}

func TestExpiryIncludesTheAuthority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, authorityExpiry := t.TempDir(), time.Now().Add(authorityValidity)
		require.NoError(t, CreateCertificates(directory, oneNode))
		time.Sleep(authorityValidity - leafValidity/2)
		require.NoError(t, CreateCertificates(directory, oneNode))
		certificates, err := LoadCertificates(GetNodeDirectory(directory, 1), slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.WithinDuration(t, authorityExpiry, certificates.GetExpiry(), time.Second)
	})
}

func TestCreatedCertificatesAreDurable(t *testing.T) {
	isContentSynced, isNameSynced, originalSync := map[string]bool{}, map[string]bool{}, vfs.SyncPath
	t.Cleanup(func() { vfs.SyncPath = originalSync })
	vfs.SyncPath = func(path string) error {
		isContentSynced[path] = true
		entries, _ := os.ReadDir(path) // a file has none
		for _, entry := range entries {
			isNameSynced[filepath.Join(path, entry.Name())] = true
		}
		return originalSync(path)
	}
	root := filepath.Join(t.TempDir(), "parent")
	require.NoError(t, CreateCertificates(filepath.Join(root, "certificates"), oneNode))
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		require.True(t, isNameSynced[path] && (entry.IsDir() || isContentSynced[path+".new"]), path)
		return err
	}))
}
