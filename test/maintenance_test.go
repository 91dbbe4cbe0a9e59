package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

func TestSafeToStopAndStatusFollowAFailure(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, 3)
	waitForAnswer := func(selection api.NodeSelection, losingMajorityCount int) {
		c.WaitUntil(fmt.Sprintf("stopping %+v costs %d majorities", selection, losingMajorityCount), func(ctx context.Context) error {
			answer, err := c.GetClient().CheckSafeToStop(ctx, selection)
			if err == nil && (answer.IsSafe != (losingMajorityCount == 0) || answer.LosingMajorityCount != losingMajorityCount) {
				err = fmt.Errorf("answer %+v", answer)
			}
			return err
		})
	}
	const allGroups = operationsGroupCount + 1
	waitForAnswer(api.NodeSelection{Rack: "rack-2"}, 0)
	waitForAnswer(api.NodeSelection{Nodes: []ids.Node{1, 2}}, allGroups)

	c.Kill(3)
	waitForAnswer(api.NodeSelection{Rack: "rack-2"}, allGroups)
	waitForAnswer(api.NodeSelection{Nodes: []ids.Node{3}}, 0)
	require.Equal(t, 2, c.Run("", "node", "safe-to-stop", "2").ExitCode)
	c.WaitUntil("the status names the risk and the node", func(ctx context.Context) error {
		status, err := c.GetClient().GetStatus(ctx)
		if err == nil && (status.AtRiskGroupCount != allGroups || len(status.Problems) < 2 || status.Problems[1].Message != "down: 1 node (3)") {
			err = fmt.Errorf("problems %+v", status.Problems)
		}
		return err
	})

	c.Restart(3)
	waitForAnswer(api.NodeSelection{Rack: "rack-2"}, 0)
	c.WaitUntilHealthy()
	c.finishLoad()
}

func TestDrainAndTransfer(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, 3)
	c.MustRun("", "node", "drain", "1")
	c.waitForGroups("node 1 leads nothing", func(group api.Group) bool { return group.Leader != 1 })
	c.MustRun("", "node", "undrain", "1")
	c.waitForNode(1, "is active", func(node api.Node) bool { return node.State == controller.NodeActive })

	const group = operationsTopic + ":0"
	target := c.WaitForLeader(group)%3 + 1
	c.WaitUntil("a forced transfer succeeds", func(ctx context.Context) error {
		_, err := c.GetClient().TransferLeader(ctx, group, api.TransferRequest{Target: &target, Force: true})
		return err
	})
	require.Equal(t, target, c.WaitForLeader(group))
	_, err := c.GetClient().TransferLeader(t.Context(), group, api.TransferRequest{})
	require.Error(t, err, "a second transfer within a minute needs force")
	c.finishLoad()
}

func TestRollingRestartFailsNoAppend(t *testing.T) {
	if testing.Short() {
		t.Skip("the one-minute rule makes it take over two minutes")
	}
	t.Parallel()
	c := startLoadedCluster(t, 6)
	// The command creates a file named after its node, and waits until this test has restarted the node.
	requests := t.TempDir()
	template := c.NewCommand("cluster", "rolling-restart", "--force", "--state-file", filepath.Join(t.TempDir(), "state"),
		"--exec", `touch "$REQUESTS/$PACELOG_NODE_ID"; while [ -e "$REQUESTS/$PACELOG_NODE_ID" ]; do sleep 0.1; done`)
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, template.Path, template.Args[1:]...)
	var output strings.Builder
	command.Env, command.Stdout, command.Stderr = append(template.Env, "REQUESTS="+requests), &output, &output
	require.NoError(t, command.Start())
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()

	var restarted []ids.Node
	for isRunning := true; isRunning; {
		select {
		case err := <-exited:
			require.NoError(t, err, output.String())
			isRunning = false
		case <-time.After(50 * time.Millisecond):
		}
		entries, err := os.ReadDir(requests)
		require.NoError(t, err)
		for _, entry := range entries {
			id, err := strconv.Atoi(entry.Name())
			require.NoError(t, err)
			c.Terminate(ids.Node(id))
			c.Restart(ids.Node(id))
			restarted = append(restarted, ids.Node(id))
			require.NoError(t, os.Remove(filepath.Join(requests, entry.Name())))
		}
	}
	require.ElementsMatch(t, []ids.Node{1, 2, 3, 4, 5, 6}, restarted)
	c.WaitUntilHealthy()
	c.finishLoad()

	for partition := range operationsGroupCount {
		detail, err := c.GetClient().DescribeGroup(t.Context(), fmt.Sprint(operationsTopic, ":", partition))
		require.NoError(t, err)
		changes := detail.LeaderChanges
		for i := 2; i < len(changes); i++ { // the first election does not count
			require.GreaterOrEqual(t, changes[i].Time.Sub(changes[i-1].Time), time.Minute, "leader changes of %s: %+v", detail.Name, changes)
		}
	}
}
