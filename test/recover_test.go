package test

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

func formatNumberedLines(first, end int) string {
	var lines strings.Builder
	for number := first; number < end; number++ {
		fmt.Fprintf(&lines, "record %d\n", number)
	}
	return lines.String()
}

// startWithRecords returns three nodes that all hold lines 0 to 99 in the only group of topic "t".
func startWithRecords(t *testing.T) *testcluster.Cluster {
	c := testcluster.Start(t, testcluster.Options{})
	c.CreateTopic(api.CreateTopicRequest{Name: "t"})
	c.MustRun(formatNumberedLines(0, 100), "produce", "t")
	c.RequireEqualReplicas()
	return c
}

// waitForRecoveryPlan waits until node 1 accepts a dry run, which it does once the group has no leader.
func waitForRecoveryPlan(c *testcluster.Cluster, group string) (plan *api.Recovery) {
	c.WaitUntil("group "+group+" can be recovered", func(ctx context.Context) (err error) {
		plan, err = c.GetNodeClient(1).RecoverGroup(ctx, group, api.RecoverRequest{})
		return err
	})
	return plan
}

// recoverGroups requires that each dry run lists exactly the abandoned nodes as unreachable.
func recoverGroups(c *testcluster.Cluster, abandoned []ids.Node, groups ...string) {
	for _, group := range groups {
		arguments := []string{"group", "recover", group, "--force", "--server", c.GetURL(1)}
		c.WaitUntil(fmt.Sprint("the unreachable nodes are ", abandoned), func(context.Context) error {
			if listed := waitForRecoveryPlan(c, group).UnreachableNodes; !slices.Equal(listed, abandoned) {
				return fmt.Errorf("the plan for group %s lists %v", group, listed)
			}
			return nil
		})
		for _, id := range abandoned {
			arguments = append(arguments, "--abandon-nodes", fmt.Sprint(id))
		}
		c.MustRun("", arguments...)
	}
}

func TestRecoverAfterTwoNodesAreGone(t *testing.T) {
	t.Parallel()
	c := startWithRecords(t)
	_, err := c.GetClient().RecoverGroup(t.Context(), "t:0", api.RecoverRequest{})
	require.ErrorContains(t, err, "needs no recovery")

	c.Wipe(2, 3)
	plan := waitForRecoveryPlan(c, "t:0")
	require.False(t, plan.IsDone)
	require.Equal(t, ids.Node(1), plan.Source.Node)
	require.Equal(t, []ids.Node{2, 3}, plan.UnreachableNodes)
	_, err = c.GetClient().RecoverGroup(t.Context(), "t:0", api.RecoverRequest{Confirmation: "yes"})
	require.ErrorContains(t, err, "repeat the dry run")

	recoverGroups(c, []ids.Node{2, 3}, controller.MetadataGroupName, "t:0")
	c.MustRun(formatNumberedLines(100, 200), "produce", "t")
	c.AddNode("rack-2")
	c.AddNode("rack-3")
	for _, id := range []ids.Node{2, 3} {
		c.WaitUntil("the lost node is being decommissioned", func(ctx context.Context) error {
			_, err := c.GetClient().StartDecommission(ctx, id)
			return err
		})
	}
	c.MustRun("", "node", "decommission", "2", "--force")
	c.MustRun("", "node", "decommission", "3", "--force")
	c.RequireEqualReplicas()
	c.Kill(1)
	c.WaitForLeader("t:0")
	require.Equal(t, formatNumberedLines(0, 200), c.MustRun("", "consume", "t"))
}

func TestRecoverAfterTwoDisksAreWiped(t *testing.T) {
	t.Parallel()
	c := startWithRecords(t)
	c.Kill(1)
	c.WaitForLeader("t:0")
	c.MustRun("acknowledged, but only on the lost disks\n", "produce", "t")
	c.Wipe(2, 3)
	c.Restart(1, 2, 3)
	recoverGroups(c, nil, controller.MetadataGroupName)
	require.Contains(t, waitForRecoveryPlan(c, "t:0").MayBeLost[0], "Acknowledged records")
	result := c.Run("", "group", "recover", "t:0", "--force", "--server", c.GetURL(1))
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stderr, "Acknowledged records")
	c.MustRun(formatNumberedLines(100, 200), "produce", "t")
	c.WaitUntil("the group has three voters again", func(ctx context.Context) error {
		group, err := c.GetClient().DescribeGroup(ctx, "t:0")
		if err == nil && (group.Health != api.GroupHealthy || len(group.Voters) != 3) {
			err = fmt.Errorf("group %+v", group.Group)
		}
		return err
	})
	c.RequireEqualReplicas()
	require.Equal(t, formatNumberedLines(0, 200), c.MustRun("", "consume", "t"))
}

func TestRecoverAfterEveryNodeWasQuarantined(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1, RackCount: 1})
	c.CreateTopic(api.CreateTopicRequest{Name: "t", ReplicaCount: 1})
	c.MustRun(formatNumberedLines(0, 100), "produce", "t")
	c.Terminate(1)
	paths, err := filepath.Glob(filepath.Join(c.GetNode(1).GetDataDirectory(), "data-*", "wal", "*.wal"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(paths[len(paths)-1]))
	c.Restart(1)

	require.True(t, waitForRecoveryPlan(c, controller.MetadataGroupName).Source.IsQuarantined)
	recoverGroups(c, nil, controller.MetadataGroupName, "t:0")
	c.MustRun(formatNumberedLines(100, 200), "produce", "t")
	c.WaitUntilHealthy()
	require.Equal(t, formatNumberedLines(0, 200), c.MustRun("", "consume", "t"))
}

// The longest log has lost its segments, and only quarantined data still holds those records.
func TestRecoverFillsGapsFromQuarantinedData(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Arguments: []string{"--memory-limit", "64MiB"}})
	c.CreateTopic(api.CreateTopicRequest{Name: "t"})
	// More than the WAL keeps, also after compression.
	var lines strings.Builder
	for range 2000 {
		payload := make([]byte, 10_000)
		_, _ = rand.Read(payload) // never fails
		fmt.Fprintln(&lines, base64.StdEncoding.EncodeToString(payload))
	}
	early := lines.String()
	c.MustRun(early, "produce", "t")
	c.RequireEqualReplicas()
	for _, id := range []ids.Node{1, 3} {
		c.WaitUntil(fmt.Sprintf("node %d has released the first records from its WAL", id), func(ctx context.Context) error {
			report, err := c.GetClient().GetNodeReport(ctx, id, false)
			if err == nil && report.WALBytes > int64(len(early)/2) {
				err = fmt.Errorf("the WAL has %d bytes", report.WALBytes)
			}
			return err
		})
	}
	// The segments are deleted before the last records are appended, because a flush may move those there at any time.
	c.Kill(1, 2, 3)
	for _, id := range []ids.Node{1, 3} {
		stores, err := filepath.Glob(filepath.Join(c.GetNode(id).GetDataDirectory(), "data-*", "groups", "2-*"))
		require.NoError(t, err)
		require.Len(t, stores, 1)
		require.NoError(t, os.RemoveAll(stores[0]))
	}
	c.Restart(1, 3)
	c.WaitForLeader("t:0")
	c.MustRun(formatNumberedLines(2000, 2100), "produce", "t")
	c.Kill(1)
	c.Wipe(3)
	require.NoError(t, os.Remove(filepath.Join(c.GetNode(2).GetDataDirectory(), "identity")))
	c.Restart(1, 2, 3)

	recoverGroups(c, nil, controller.MetadataGroupName)
	c.WaitUntil("node 1 reaches the quarantined data", func(context.Context) error {
		if plan := waitForRecoveryPlan(c, "t:0"); plan.Source.Node != 1 || plan.Source.GapOffsets == 0 || plan.LostOffsetCount > 0 {
			return fmt.Errorf("plan %+v", plan)
		}
		return nil
	})
	recoverGroups(c, nil, "t:0")
	require.True(t, early+formatNumberedLines(2000, 2100) == c.MustRun("", "consume", "t"))
}

// Node 1 has the only copy of the catalog that survives. It is older than two topics on the other nodes.
func TestForgottenGroupsAreAdoptedOrDeleted(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.WaitUntilHealthy()
	c.Kill(1)
	c.WaitForLeader(controller.MetadataGroupName)
	c.CreateTopic(api.CreateTopicRequest{Name: "kept", GroupCount: 2})
	c.CreateTopic(api.CreateTopicRequest{Name: "dropped"})
	c.MustRun(formatNumberedLines(0, 100), "produce", "kept", "--group", "1")
	c.Kill(2, 3)
	c.Restart(1)
	recoverGroups(c, []ids.Node{2, 3}, controller.MetadataGroupName)
	c.Restart(2, 3)
	waitForForgottenGroups := func(expected ...ids.Group) {
		c.WaitUntil(fmt.Sprint("the forgotten groups are ", expected), func(ctx context.Context) error {
			list, err := c.GetNodeClient(1).ListForgottenGroups(ctx)
			if err == nil && !slices.EqualFunc(list.Groups, expected, func(group api.ForgottenGroup, id ids.Group) bool { return group.ID == id }) {
				err = fmt.Errorf("groups %+v", list.Groups)
			}
			return err
		})
	}
	waitForFencedDirectory(c, 2)
	waitForFencedDirectory(c, 3)
	waitForForgottenGroups(2, 3, 4)
	c.WaitUntilHealthy()

	c.MustRun("", "group", "forgotten", "adopt", "restored", "2-3", "--policy", "delete")
	recoverFromFenced(c, "restored:0", 2)
	recoverFromFenced(c, "restored:1", 3)
	c.MustRun(formatNumberedLines(100, 200), "produce", "restored", "--group", "1")
	require.ErrorContains(t, c.GetClient().DeleteForgottenGroups(t.Context(), api.DeleteForgottenRequest{Groups: []ids.Group{3, 4}}), "group ID 3 is not a forgotten group")
	c.MustRun("", "group", "forgotten", "delete", "4", "--force")
	waitForForgottenGroups()
	c.WaitUntilHealthy()
	c.RequireEqualReplicas()
	require.Equal(t, formatNumberedLines(0, 200), c.MustRun("", "consume", "restored"))
	for _, member := range c.Nodes {
		c.WaitUntil("the deleted group has no replica", func(ctx context.Context) error {
			report, err := c.GetClient().GetNodeReport(ctx, member.ID, false)
			if err == nil && report.ReplicaCount != 3 {
				err = fmt.Errorf("node %d has %d replicas", member.ID, report.ReplicaCount)
			}
			return err
		})
	}
}
