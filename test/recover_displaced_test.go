package test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

// Node 3 has the only copy of the last records, and is merely stopped.
func TestStoppedVoterIsGivenUpOnlyByNameAndKeepsItsRecords(t *testing.T) {
	t.Parallel()
	c := startWithRecords(t)
	// The metadata group then keeps its majority, so no node is fenced.
	c.AddNode("rack-4")
	c.AddNode("rack-5")
	c.WaitUntil("the metadata group has five voters", func(ctx context.Context) error {
		group, err := c.GetClient().DescribeGroup(ctx, "metadata")
		if err == nil && (len(group.Voters) != 5 || group.Health != api.GroupHealthy) {
			err = fmt.Errorf("group %+v", group.Group)
		}
		return err
	})
	c.WaitUntilHealthy()
	c.Kill(1)
	c.WaitForLeader("t:0")
	c.MustRun(formatNumberedLines(100, 200), "produce", "t")
	c.Wipe(2)
	c.Kill(3)
	c.Restart(1)
	c.WaitForLeader("metadata")
	plan := waitForRecoveryPlan(c, "t:0")
	_, err := c.GetNodeClient(1).RecoverGroup(t.Context(), "t:0", api.RecoverRequest{Confirmation: plan.Confirmation})
	require.ErrorContains(t, err, "unreachable nodes (2, 3)")
	requireCommandError(t, c.Run("", "group", "recover", "t:0", "--force", "--abandon-nodes", "2", "--server", c.GetURL(1)), "unreachable nodes (3)")

	recoverGroups(c, []ids.Node{2, 3}, "t:0")
	c.Restart(2, 3)
	c.WaitUntil("the status names the displaced replicas", func(ctx context.Context) error {
		report, err := c.GetClient().GetNodeReport(ctx, 3, false)
		if err == nil && !strings.Contains(fmt.Sprint(report.Warnings), "that a recovery has left out") {
			err = fmt.Errorf("warnings %q", report.Warnings)
		}
		return err
	})
	c.WaitUntilHealthy()
	directories, err := filepath.Glob(filepath.Join(c.GetNode(3).GetDataDirectory(), "displaced", "2-*"))
	require.NoError(t, err)
	require.Len(t, directories, 1)
	var values strings.Builder
	for line := range strings.Lines(c.MustRun("", "group", "print-displaced", directories[0])) {
		var record struct{ Value string }
		require.NoError(t, json.Unmarshal([]byte(line), &record))
		require.Contains(t, line, `"group":null`)
		fmt.Fprintln(&values, record.Value)
	}
	require.Equal(t, formatNumberedLines(0, 200), values.String())

	c.MustRun("", "topic", "delete", "t", "--purge", "--force")
	c.WaitUntil("the deleted topic has no displaced replica", func(context.Context) error {
		if _, err := os.Stat(directories[0]); !os.IsNotExist(err) {
			return fmt.Errorf("%s exists", directories[0])
		}
		return nil
	})
}

func TestGroupWithoutACopyIsRecovered(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.CreateTopic(api.CreateTopicRequest{Name: "t", ReplicaCount: 1})
	c.MustRun("lost\n", "produce", "t")
	c.WaitUntilHealthy()
	group, err := c.GetClient().DescribeGroup(t.Context(), "t:0")
	require.NoError(t, err)
	c.Wipe(group.Voters[0])
	c.Restart(group.Voters[0])
	c.WaitUntil("every node has answered", func(context.Context) error {
		if unreachable := waitForRecoveryPlan(c, "t:0").UnreachableNodes; len(unreachable) > 0 {
			return fmt.Errorf("nodes %v are unreachable", unreachable)
		}
		return nil
	})
	requireCommandError(t, c.Run("", "group", "recover", "t:0", "--force"), "--accept-loss")
	c.MustRun("", "group", "recover", "t:0", "--force", "--accept-loss")
	c.WaitUntilHealthy()
	c.MustRun("new\n", "produce", "t")
	require.Equal(t, "new\n", c.MustRun("", "consume", "t"))
}

func TestFencedCatalogShowsALostRevocation(t *testing.T) {
	t.Parallel()
	c := startWithRecords(t)
	c.MustRun("", "user", "create", "kept")
	c.MustRun("", "user", "create", "revoked")
	waitForUsers := func(expected string) {
		c.WaitUntil("the users are "+expected, func(context.Context) error {
			if result := c.Run("", "user", "list", "--server", c.GetURL(1)); result.Stdout != expected {
				return fmt.Errorf("user list: %+v", result)
			}
			return nil
		})
	}
	waitForUsers("kept\nrevoked\n")
	c.Kill(1)
	c.WaitForLeader("metadata")
	c.MustRun("", "user", "revoke", "revoked", "--force")
	c.Kill(2)
	c.Kill(3)
	c.Restart(1)
	recoverGroups(c, []ids.Node{2, 3}, "metadata")
	waitForUsers("kept\nrevoked\n")
	c.Restart(2, 3)
	printed := c.MustRun("", "group", "print-displaced", waitForFencedDirectory(c, 3), "--group-id", "1")
	require.Contains(t, printed, `"key":"user/revoked"}`, "a record without a value")
}
