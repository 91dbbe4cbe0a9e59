package test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// Without cluster-id, and while its cluster is down, a wiped sole seed is in the state of a first start.
func TestWipedSoleSeedThatStartsFirst(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, singleNode)
	c.AddNode("rack-2")
	c.AddNode("rack-3")
	c.WaitUntil("the status explains why no node joins", func(context.Context) error {
		if output := c.Run("", "cluster", "status", "--server", c.GetURL(1)).Stdout; !strings.Contains(output, "set its cluster-id") {
			return errors.New(output)
		}
		return nil
	})
	c.WaitUntil("the second node explains it too", func(ctx context.Context) error {
		_, err := c.GetNodeClient(2).InitCluster(ctx, api.InitRequest{TimeoutSeconds: 2})
		require.Error(t, err)
		if strings.Contains(err.Error(), "has not admitted it") {
			return nil
		}
		return err
	})
	joining, err := c.GetNodeClient(2).GetNodeReport(t.Context(), 2, false)
	require.NoError(t, err)
	require.Zero(t, joining.Cluster, "a sole seed without a cluster-id has admitted a second node")

	seed, err := c.GetNodeClient(1).GetNodeReport(t.Context(), 1, false)
	require.NoError(t, err)
	c.Terminate(1)
	c.GetNode(1).Arguments = append(c.GetNode(1).Arguments, "--cluster-id", fmt.Sprintf("%016x", uint64(seed.Cluster)))
	c.Restart(1)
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
	_, err = c.GetNodeClient(1).InitCluster(t.Context(), api.InitRequest{TimeoutSeconds: 3})
	require.ErrorContains(t, err, "founds no cluster")

	// Without the cluster-id, the seed founds a cluster of one node, which is not ready once the others return.
	c.Terminate(1)
	c.GetNode(1).Arguments = c.GetNode(1).Arguments[:len(c.GetNode(1).Arguments)-2]
	c.Restart(1)
	c.MustRun("", "cluster", "init", "--server", c.GetURL(1))
	c.Restart(2, 3)
	c.WaitUntil("the seed is not ready", func(ctx context.Context) error {
		report, err := c.GetNodeClient(1).GetNodeReport(ctx, 1, false)
		if err == nil && (report.IsReady || !strings.Contains(report.NotReadyReason, "of another cluster")) {
			err = fmt.Errorf("not_ready_reason is %q", report.NotReadyReason)
		}
		return err
	})
}
