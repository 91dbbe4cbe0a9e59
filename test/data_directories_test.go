package test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

func TestDataDirectoryIsAddedLostAndReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, 3)
	node, added := c.GetNode(1), t.TempDir()
	incarnation := waitForIncarnation(t, c.Cluster, 1)
	c.Kill(1)
	node.Arguments = []string{"--data-dir", added} // before the existing one
	c.Restart(1)
	c.waitForNode(1, "the added directory gets replicas", func(node api.Node) bool {
		return len(node.Directories) == 2 && node.Directories[1].Path == added && node.Directories[1].StoreCount > 0 &&
			node.DiskTotalBytes == node.Directories[0].TotalBytes // they share a file system
	})
	require.NoError(t, c.load.Preload(t.Context(), "history", 24<<20))
	c.WaitUntil("it holds segments", func(context.Context) error {
		if paths, _ := filepath.Glob(added + "/data-*/groups/*/*.seg"); len(paths) == 0 {
			return fmt.Errorf("none in %s", added)
		}
		return nil
	})
	require.Regexp(t, regexp.QuoteMeta(added)+` .* \d+ replicas?\n`, c.MustRun("", "node", "list"))
	c.Kill(1)
	c.Restart(1)
	c.WaitUntilHealthy()
	require.Equal(t, incarnation, waitForIncarnation(t, c.Cluster, 1))

	c.Kill(1)
	require.NoError(t, os.RemoveAll(added))
	require.NoError(t, os.Mkdir(added, 0o700))
	refusal := testcluster.RunCommand(t, testcluster.NewCommand(t, node.GetCommand()[1:]...), "")
	match := regexp.MustCompile(`is missing; .* add (--abandon-data-dir) (\w+),`).FindStringSubmatch(refusal.Stderr)
	require.NotNil(t, match, refusal.Stderr)
	node.Arguments = append(node.Arguments, match[1:]...)
	c.Restart(1)
	c.WaitUntilHealthy()
	require.Equal(t, incarnation, waitForIncarnation(t, c.Cluster, 1))
	c.finishLoad()
}

func TestAbandonedSecondaryStopsNoSoleReplicaThatHasLostNothing(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	node, added := c.GetNode(1), t.TempDir()
	c.Kill(1)
	node.Arguments = []string{"--data-dir", added}
	c.Restart(1)
	c.WaitUntilHealthy()
	c.Kill(1)
	labels, err := filepath.Glob(added + "/directory-*")
	require.NoError(t, err)
	incarnations, err := filepath.Glob(node.GetDataDirectory() + "/data-*")
	require.NoError(t, err)
	node.Arguments = []string{"--abandon-data-dir", labels[0][strings.LastIndex(labels[0], "-")+1:]}
	c.Restart(1)
	c.WaitUntilHealthy() // The metadata group has one replica.
	require.Equal(t, filepath.Base(incarnations[0]), fmt.Sprintf("data-%016x", uint64(waitForIncarnation(t, c, 1))))
}
