package test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/expectedtest"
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

// hashDataFiles returns the digest of each file of the stopped nodes, by path.
func hashDataFiles(t *testing.T, c *testcluster.Cluster, nodes ...ids.Node) map[string][sha256.Size]byte {
	digests := map[string][sha256.Size]byte{}
	for _, id := range nodes {
		err := filepath.WalkDir(c.GetNode(id).GetDataDirectory(), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content, err := os.ReadFile(path)
			digests[path] = sha256.Sum256(content)
			return err
		})
		if !errors.Is(err, fs.ErrNotExist) {
			require.NoError(t, err)
		}
	}
	return digests
}

func TestBackupReportsAForgottenNodeThatAPeerKnows(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutNode1(t)
	c.Kill(addHolder(c), 2, 3)
	recoverInitialNodes(c)
	requireCommandError(t, createBackupThroughNode1(t, c), "nodes [4] may hold groups that a metadata recovery forgot")
}

// The histories with and without the holder leave identical files on nodes 1 to 3, and one of them must exit with 0.
func TestBackupReportsAGroupWhoseHolderARecoveryForgot(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutNode1(t)
	filesWithoutHolder := hashDataFiles(t, c, 1) // all that remains if nodes 2 and 3 are wiped now
	require.NotEmpty(t, filesWithoutHolder)
	holder := addHolder(c)
	c.CreateTopic(api.CreateTopicRequest{Name: "forgotten"})
	c.MustRun("value\n", "produce", "forgotten")
	c.Kill(holder)
	c.Wipe(2, 3)
	require.Equal(t, filesWithoutHolder, hashDataFiles(t, c, 1, 2, 3))
	recoverInitialNodes(c)

	result := createBackupThroughNode1(t, c)
	var err error
	if result.ExitCode == 0 {
		err = errors.New("backup create exited with 0 without the forgotten group")
	} else {
		require.Contains(t, result.Stderr, "forgot")
	}
	expectedtest.RequireFailure(t, err, "exited with 0")
}
