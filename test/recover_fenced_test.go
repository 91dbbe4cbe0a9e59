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
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

// waitForFencedDirectory returns the directory that the report of a node names.
func waitForFencedDirectory(c *testcluster.Cluster, id ids.Node) (directory string) {
	c.WaitUntil(fmt.Sprintf("node %d has fenced its data", id), func(ctx context.Context) error {
		markers, _ := filepath.Glob(filepath.Join(c.GetNode(id).GetDataDirectory(), "data-*", "fenced")) // the pattern is valid
		if len(markers) != 1 {
			return fmt.Errorf("the markers are %q", markers)
		}
		directory = filepath.Dir(markers[0])
		report, err := c.GetNodeClient(1).GetNodeReport(ctx, id, false)
		if err == nil && !strings.Contains(fmt.Sprint(report.Warnings), directory) {
			err = fmt.Errorf("warnings %q", report.Warnings)
		}
		return err
	})
	return directory
}

func printDisplacedValues(t *testing.T, c *testcluster.Cluster, arguments ...string) string {
	var values strings.Builder
	for line := range strings.Lines(c.MustRun("", append([]string{"group", "print-displaced"}, arguments...)...)) {
		var record struct{ Value string }
		require.NoError(t, json.Unmarshal([]byte(line), &record))
		fmt.Fprintln(&values, record.Value)
	}
	return values.String()
}

// recoverFromFenced waits until the copy on holder can be the source.
func recoverFromFenced(c *testcluster.Cluster, group string, holder ids.Node) {
	c.WaitUntil("the fenced copy can be the source", func(ctx context.Context) error {
		plan, err := c.GetNodeClient(1).RecoverGroup(ctx, group, api.RecoverRequest{FencedSource: &holder})
		if err == nil && len(plan.Refusals) > 0 {
			err = fmt.Errorf("refusals %q", plan.Refusals)
		}
		return err
	})
	c.MustRun("", "group", "recover", group, "--force", "--fenced-source", fmt.Sprint(holder), "--server", c.GetURL(1))
}

// fenceNodesWithLaterRecords leaves lines 100 to 199 of topic "t" only in the fenced data of nodes 2 and 3.
func fenceNodesWithLaterRecords(t *testing.T) (c *testcluster.Cluster, directory string) {
	c = startWithRecords(t)
	c.Kill(1)
	c.WaitForLeader("t:0")
	c.MustRun(formatNumberedLines(100, 200), "produce", "t")
	c.Kill(2, 3)
	c.Restart(1)
	require.Contains(t, fmt.Sprint(waitForRecoveryPlan(c, "t:0").Refusals), "run `pacelog group recover metadata` first")
	require.Contains(t, fmt.Sprint(waitForRecoveryPlan(c, controller.MetadataGroupName).MayBeLost), "These nodes take part: 1. Every other node is fenced")
	recoverGroups(c, []ids.Node{2, 3}, controller.MetadataGroupName)
	c.Restart(2, 3)
	waitForFencedDirectory(c, 2)
	return c, waitForFencedDirectory(c, 3)
}

func TestFencedCopyIsUsedOnlyWhenChosen(t *testing.T) {
	t.Parallel()
	c, _ := fenceNodesWithLaterRecords(t)
	requireCommandError(t, c.Run("", "group", "recover", "t:0", "--force", "--server", c.GetURL(1)), "--fenced-source 3")
	requireCommandError(t, c.Run("", "group", "recover", "t:0", "--force", "--fenced-source", "1"), "node 1 has reported no fenced copy")
	recoverFromFenced(c, "t:0", 3)
	c.MustRun(formatNumberedLines(200, 300), "produce", "t")
	c.WaitUntilHealthy()
	c.RequireEqualReplicas()
	require.Equal(t, formatNumberedLines(0, 300), c.MustRun("", "consume", "t"))
	requireCommandError(t, c.Run("", "group", "recover", "t:0", "--force", "--fenced-source", "2"), "needs no recovery")
}

func TestFencedDataOutlastsARecoveryWithoutIt(t *testing.T) {
	t.Parallel()
	c, directory := fenceNodesWithLaterRecords(t)
	c.MustRun("", "group", "recover", "t:0", "--force", "--accept-loss", "--server", c.GetURL(1))
	c.WaitUntilHealthy()
	require.Equal(t, formatNumberedLines(0, 100), c.MustRun("", "consume", "t"))
	c.MustRun("", "topic", "delete", "t", "--force")
	c.Kill(3)
	c.Restart(3)
	c.WaitUntilHealthy()
	require.Equal(t, formatNumberedLines(0, 200), printDisplacedValues(t, c, directory, "--group-id", "2"))

	require.NoError(t, os.RemoveAll(directory))
	c.WaitUntil("the warning ends", func(ctx context.Context) error {
		report, err := c.GetClient().GetNodeReport(ctx, 3, false)
		if err == nil && strings.Contains(fmt.Sprint(report.Warnings), "fenced") {
			err = fmt.Errorf("warnings %q", report.Warnings)
		}
		return err
	})
}

// The source's answer to node 1 is lost, because the recovery closes all connections.
func TestMetadataRecoveryThroughAParticipant(t *testing.T) {
	t.Parallel()
	c := startWithRecords(t)
	c.Wipe(1, 3)
	c.Restart(1)
	var plan *api.Recovery
	request := api.RecoverRequest{AbandonedNodes: []ids.Node{3}}
	c.WaitUntil("node 1 has a plan", func(ctx context.Context) (err error) {
		plan, err = c.GetNodeClient(1).RecoverGroup(ctx, controller.MetadataGroupName, request)
		return err
	})
	require.Equal(t, ids.Node(2), plan.Source.Node)
	request.Confirmation = plan.Confirmation
	result, err := c.GetNodeClient(1).RecoverGroup(t.Context(), controller.MetadataGroupName, request)
	require.NoError(t, err)
	require.True(t, result.IsDone)
	recoverGroups(c, []ids.Node{3}, "t:0")
	c.Restart(3)
	c.WaitUntilHealthy()
	require.Equal(t, formatNumberedLines(0, 100), c.MustRun("", "consume", "t"))
	for _, member := range c.Nodes {
		markers, err := filepath.Glob(filepath.Join(member.GetDataDirectory(), "data-*", "fenced"))
		require.NoError(t, err)
		require.Empty(t, markers)
	}
}
