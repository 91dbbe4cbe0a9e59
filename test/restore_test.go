package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

func copyDirectory(t *testing.T, source, destination string) {
	output, err := exec.Command("cp", "-a", source+"/.", destination).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func getIncarnation(c *testcluster.Cluster, id ids.Node) (incarnation ids.Incarnation) {
	c.WaitUntil("the node reports", func(ctx context.Context) error {
		report, err := c.GetNodeClient(id).GetNodeReport(ctx, id, false)
		if err == nil {
			incarnation = report.Incarnation
		}
		return err
	})
	return incarnation
}

// Node 3 is down from before the backup, so only node 1 has seen the writes that node 2 loses.
func TestRestoredDirectoryWaitsForItsOnlyWitness(t *testing.T) {
	t.Parallel()
	for _, isInPlace := range []bool{false, true} {
		t.Run(fmt.Sprint("isInPlace=", isInPlace), func(t *testing.T) {
			t.Parallel()
			c := startWithRecords(t)
			incarnation, directory, backup := getIncarnation(c, 2), c.GetNode(2).GetDataDirectory(), t.TempDir()
			c.Kill(3, 2)
			copyDirectory(t, directory, backup)
			c.Restart(2)
			c.WaitForLeader("t:0")
			c.MustRun(formatNumberedLines(100, 200), "produce", "t")
			c.Kill(1, 2)
			if !isInPlace {
				c.Wipe(2)
			}
			copyDirectory(t, backup, directory)

			c.Restart(2, 3)
			c.WaitUntil("node 2 has noticed the restore", func(ctx context.Context) error {
				report, err := c.GetNodeClient(2).GetNodeReport(ctx, 2, false)
				if err == nil && report.Incarnation == incarnation && !strings.Contains(fmt.Sprint(report.Problems), "wait for nodes [1]") {
					err = fmt.Errorf("problems %q", report.Problems)
				}
				return err
			})
			c.Restart(1)
			c.WaitUntilHealthy()
			c.RequireEqualReplicas()
			require.Equal(t, formatNumberedLines(0, 200), c.MustRun("", "consume", "t"))
		})
	}
}

func TestChangedPermissionsAndMovesKeepTheData(t *testing.T) {
	t.Parallel()
	c := startWithRecords(t)
	incarnation := getIncarnation(c, 1)
	c.Kill(1, 2, 3)
	for _, member := range c.Nodes {
		directory := member.GetDataDirectory()
		copyDirectory(t, directory, directory+".new")
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(directory+".new", directory))
	}
	c.Restart(1, 2, 3)
	c.WaitUntilHealthy()
	c.MustRun(formatNumberedLines(100, 200), "produce", "t")
	c.RequireEqualReplicas()

	// Neither the confirmed move nor new change times make a node wait for more than a majority.
	c.Terminate(1, 2, 3)
	require.NoError(t, exec.Command("chmod", "-R", "g+r", c.GetNode(1).GetDataDirectory()).Run())
	c.Restart(1, 2)
	c.WaitForLeader(controller.MetadataGroupName)
	require.Equal(t, formatNumberedLines(0, 200), c.MustRun("", "consume", "t"))
	require.Equal(t, incarnation, getIncarnation(c, 1))
}
