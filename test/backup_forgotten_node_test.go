package test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

// addHolder adds a node, and waits until nodes 2 and 3 have accepted it.
func addHolder(c *testcluster.Cluster) ids.Node {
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
	return holder
}

// recoverInitialNodes requires that all nodes are stopped.
func recoverInitialNodes(c *testcluster.Cluster) {
	recoverMetadataFromNode1(c)
	c.Restart(2, 3)
	c.WaitUntil("node 1 reports a healthy cluster", func(ctx context.Context) error {
		status, err := c.GetNodeClient(1).GetStatus(ctx)
		if err == nil && !status.IsHealthy {
			err = fmt.Errorf("problems %+v", status.Problems)
		}
		return err
	})
}

// No running node knows the holder. It was absent from the recovery, so its data is no longer part of the cluster.
func TestHolderThatARecoveryForgotIsFenced(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutNode1(t)
	holder := addHolder(c)
	c.CreateTopic(api.CreateTopicRequest{Name: "forgotten"})
	c.MustRun("value\n", "produce", "forgotten")
	c.Kill(holder)
	c.Wipe(2, 3)
	recoverInitialNodes(c)
	result := createBackupThroughNode1(t, c)
	require.Zero(t, result.ExitCode, result.Stderr)

	c.Restart(holder)
	require.Equal(t, "value\n", printDisplacedValues(t, c, waitForFencedDirectory(c, holder), "--group-id", "2"))
	requireCommandError(t, createBackupThroughNode1(t, c), "lacks the groups that a metadata recovery forgot")
}

// Only the fenced WALs of nodes 2 and 3 name the holder.
func TestBackupReportsAForgottenNodeThatAPeerKnows(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutNode1(t)
	holder := addHolder(c)
	c.Kill(holder, 2, 3)
	recoverInitialNodes(c)
	waitForFencedDirectory(c, 2)
	requireCommandError(t, createBackupThroughNode1(t, c), fmt.Sprintf("the unreachable nodes [%d] may hold", holder))
}
