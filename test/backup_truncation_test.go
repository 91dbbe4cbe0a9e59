package test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/test/testcluster"
)

func TestTruncatedBackupRestoresFromItsFirstOffset(t *testing.T) {
	t.Parallel()
	source, directory := testcluster.Start(t, testcluster.Options{NodeCount: 3}), t.TempDir()
	source.MustRun("", "topic", "create", "events", "--groups", "1", "--policy", "delete")
	for range 3 {
		source.MustRun("value\n", "produce", "events")
	}
	createBackup(t, source, directory)
	// The manifest of a copy that retention has passed.
	manifestPath := filepath.Join(directory, "manifest")
	content, err := os.ReadFile(manifestPath)
	require.NoError(t, err)
	original, _, _ := strings.Cut(string(content), "\n")
	truncated := strings.Replace(original, `"offsets":{"start":0,`, `"offsets":{"start":2,`, 1)
	require.NotEqual(t, original, truncated)
	content = fmt.Appendf(nil, "%s\n%x\n", truncated, sha256.Sum256([]byte(truncated)))
	require.NoError(t, os.WriteFile(manifestPath, content, 0o600))

	target := testcluster.Start(t, testcluster.Options{NodeCount: 3})
	restoreBackup(target, directory)
	records := readRecordsUntil(t, target, "events", getLogEnds(target, "events"))
	require.Equal(t, [][2]int64{{0, 2}}, slices.Collect(maps.Keys(records)))
}
