package test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

func TestBackupReportsAGroupWhoseHolderARecoveryForgot(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.WaitUntilHealthy()
	c.Kill(1)
	c.WaitForLeader(controller.MetadataGroupName)
	holder := c.AddNode("added")
	c.WaitUntil("the added node is alive", func(ctx context.Context) error {
		for _, id := range []ids.Node{2, 3} {
			list, err := c.GetNodeClient(id).ListNodes(ctx)
			if err != nil || len(list.Nodes) < int(holder) || !list.Nodes[holder-1].IsAlive {
				return errors.Join(err, fmt.Errorf("node %d lists %+v", id, list))
			}
		}
		return nil
	})
	c.CreateTopic(api.CreateTopicRequest{Name: "forgotten"})
	c.MustRun("value\n", "produce", "forgotten")
	c.Kill(holder)
	c.Wipe(2, 3)
	c.Restart(1)
	recoverGroups(c, []ids.Node{2, 3}, controller.MetadataGroupName)
	c.Restart(2, 3)
	c.WaitUntil("node 1 reports a healthy cluster", func(ctx context.Context) error {
		status, err := c.GetNodeClient(1).GetStatus(ctx)
		if err == nil && !status.IsHealthy {
			err = fmt.Errorf("problems %+v", status.Problems)
		}
		return err
	})

	result := c.Run("", "backup", "create", filepath.Join(t.TempDir(), "backup"), "--server", c.GetURL(1), "--timeout", testcluster.Timeout.String())
	var err error
	if result.ExitCode == 0 {
		err = errors.New("backup create exited with 0 without the forgotten group")
	} else {
		require.Contains(t, result.Stderr, "forgot")
	}
	expectedtest.RequireFailure(t, err, "exited with 0")
}
