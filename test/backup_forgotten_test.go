package test

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

func startClusterWithoutNode1(t *testing.T) *testcluster.Cluster {
	c := testcluster.Start(t, testcluster.Options{})
	c.WaitUntilHealthy()
	c.Kill(1)
	c.WaitForLeader(controller.MetadataGroupName)
	return c
}

func recoverMetadataFromNode1(c *testcluster.Cluster) {
	c.Restart(1)
	recoverGroups(c, []ids.Node{2, 3}, controller.MetadataGroupName)
	c.WaitForLeader(controller.MetadataGroupName)
}

func createBackupThroughNode1(t *testing.T, c *testcluster.Cluster) testcluster.Result {
	return c.Run("", "backup", "create", filepath.Join(t.TempDir(), "backup"), "--server", c.GetURL(1), "--timeout", testcluster.Timeout.String())
}

// Only its holders know of a forgotten group.
func TestBackupReportsAForgottenGroupWithUnreachableHolders(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutNode1(t)
	c.CreateTopic(api.CreateTopicRequest{Name: "forgotten"})
	c.MustRun("value\n", "produce", "forgotten")
	c.MustRun("", "backup", "create", filepath.Join(t.TempDir(), "backup")) // without a recovery, node 1 may be down
	c.Kill(2, 3)
	recoverMetadataFromNode1(c)
	result := createBackupThroughNode1(t, c)

	c.Restart(2, 3)
	c.WaitUntil("a forgotten group is listed", func(ctx context.Context) error {
		list, err := c.GetNodeClient(1).ListForgottenGroups(ctx)
		if err == nil && len(list.Groups) != 1 {
			err = fmt.Errorf("groups %+v", list.Groups)
		}
		return err
	})
	requireCommandError(t, result, "nodes [2 3] may hold groups that a metadata recovery forgot")
}
