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

// Only its holders know of a forgotten group.
func TestBackupReportsAForgottenGroupWithUnreachableHolders(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.WaitUntilHealthy()
	c.Kill(1)
	c.WaitForLeader(controller.MetadataGroupName)
	c.CreateTopic(api.CreateTopicRequest{Name: "forgotten"})
	c.MustRun("value\n", "produce", "forgotten")
	c.MustRun("", "backup", "create", filepath.Join(t.TempDir(), "backup")) // without a recovery, node 1 may be down
	c.Kill(2, 3)
	c.Restart(1)
	recoverGroups(c, []ids.Node{2, 3}, controller.MetadataGroupName)
	c.WaitForLeader(controller.MetadataGroupName)
	result := c.Run("", "backup", "create", filepath.Join(t.TempDir(), "backup"), "--server", c.GetURL(1), "--timeout", testcluster.Timeout.String())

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
