package test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"pacelog/internal/expectedtest"
	"pacelog/test/testcluster"
)

// Without cluster-id, and while its cluster is down, a wiped sole seed is in the state of a first start.
func TestWipedSoleSeedThatStartsFirst(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, singleNode)
	c.AddNode("rack-2")
	c.AddNode("rack-3")
	for _, member := range c.Nodes {
		c.WaitUntil("the node is ready", func(ctx context.Context) error {
			report, err := c.GetNodeClient(member.ID).GetNodeReport(ctx, member.ID, false)
			if err == nil && !report.IsReady {
				err = errors.New(report.NotReadyReason)
			}
			return err
		})
	}
	c.Terminate(2, 3)
	c.Wipe(1)
	c.Restart(1)
	var err error
	if c.Run("", "cluster", "init", "--server", c.GetURL(1)).ExitCode == 0 {
		err = errors.New("the seed has founded a second cluster")
	}
	expectedtest.RequireFailure(t, err, "founded a second cluster")

	c.Restart(2, 3)
	c.WaitUntil("the seed is not ready", func(ctx context.Context) error {
		report, err := c.GetNodeClient(1).GetNodeReport(ctx, 1, false)
		if err == nil && (report.IsReady || !strings.Contains(report.NotReadyReason, "of another cluster")) {
			err = fmt.Errorf("not_ready_reason is %q", report.NotReadyReason)
		}
		return err
	})
}
