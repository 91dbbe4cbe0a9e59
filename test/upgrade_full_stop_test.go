package test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/version"
	"pacelog/test/testcluster"
)

const upgradeAdvice = "stop all nodes that run an earlier release, install release " + version.Release + " on each, then start them"

func TestOlderReleaseUpgradesWithAllNodesStopped(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the released versions")
	}
	t.Parallel()
	for name, releases := range map[string][]version.Cluster{
		"0.2.0": {version.Cluster2}, "0.3.0": {version.Cluster3}, "0.4.0 before its finalization": {version.Cluster3, version.Cluster4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			released, current := buildRelease(t, releases[0]), testcluster.GetBinary(t)
			c, install := startRelease(t, released)
			c.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1})
			c.CreateTopic(api.CreateTopicRequest{Name: "lines", GroupCount: 1})
			appendAsDevices(newHTTPCaller(t, c), 5, false)
			if len(releases) > 1 {
				released = buildRelease(t, releases[1])
				install(released)
				c.Restart(1, 2, 3)
				c.WaitUntilHealthy()
			}
			incarnation := waitForIncarnation(t, c, 3)

			// A rolling upgrade stops at its first node, which can return to its release.
			c.Terminate(3)
			install(current)
			refused := c.GetNode(3)
			require.NoError(t, refused.Start())
			c.WaitUntil("the upgraded node exits", func(context.Context) error {
				if refused.IsRunning() {
					return fmt.Errorf("its log ends with %s", refused.GetLogTail(1))
				}
				return nil
			})
			require.Contains(t, refused.GetLogTail(1), fmt.Sprint("runs an earlier release at cluster version ", int(releases[0])))
			require.Contains(t, refused.GetLogTail(1), upgradeAdvice)
			c.MustRun(formatNumberedLines(0, 100), "produce", "lines")
			install(released)
			c.Restart(3)
			c.WaitUntilHealthy()

			// A new server joins only once the others are upgraded.
			install(current)
			added := c.AddNode("other")
			c.WaitUntil("the new server names the upgrade step", func(ctx context.Context) error {
				status, err := c.GetNodeClient(added).GetStatus(ctx)
				if err == nil && !strings.Contains(fmt.Sprint(status.Warnings), upgradeAdvice) {
					err = fmt.Errorf("its warnings are %v", status.Warnings)
				}
				return err
			})

			// It can return to the cluster's release too, and then raises no node's cluster version.
			c.Terminate(added)
			install(released)
			c.Restart(added)
			c.WaitUntil("the new server joins", func(ctx context.Context) error {
				report, err := c.GetNodeClient(1).GetNodeReport(ctx, added, false)
				if err == nil && report.ClusterVersion > releases[0] {
					err = fmt.Errorf("its cluster version is %d, expected at most %d", report.ClusterVersion, releases[0])
				}
				return err
			})

			// A node that starts alone raises its directory, and refuses the nodes that return with their release.
			c.Kill(1, 2, 3, added)
			install(current)
			c.Restart(3)
			require.Equal(t, incarnation, waitForIncarnation(t, c, 3))
			install(released)
			c.Restart(1, 2)
			c.MustRun(formatNumberedLines(100, 200), "produce", "lines")
			c.WaitUntil("the upgraded node names the upgrade step", func(ctx context.Context) error {
				report, err := c.GetNodeClient(3).GetNodeReport(ctx, 3, false)
				if err == nil && !strings.Contains(strings.Join(report.Problems, "\n"), upgradeAdvice) {
					err = fmt.Errorf("its problems are %q", report.Problems)
				}
				return err
			})
			log, err := os.ReadFile(refused.GetLogPath())
			require.NoError(t, err)
			require.Regexp(t, "peer connection failed.*"+upgradeAdvice, string(log))

			c.Kill(1, 2)
			install(current)
			c.Restart(1, 2, added)
			for _, expected := range []version.Cluster{version.Cluster4, version.NewestCluster} {
				c.WaitUntilHealthy()
				status, err := c.GetClient().GetStatus(t.Context())
				require.NoError(t, err)
				require.Equal(t, expected, status.ClusterVersion)
				require.Equal(t, formatNumberedLines(0, 200), c.MustRun("", "consume", "lines"))
				appendAsDevices(newHTTPCaller(t, c), 5, true)
				c.RequireEqualReplicas()
				c.MustRun("", "cluster", "finalize-upgrade")
				c.Restart(1, 2, 3)
			}
			require.Equal(t, incarnation, waitForIncarnation(t, c, 3))
		})
	}
}

func waitForIncarnation(t *testing.T, c *testcluster.Cluster, id ids.Node) (incarnation ids.Incarnation) {
	c.WaitUntil("the node reports", func(ctx context.Context) error {
		report, err := c.GetNodeClient(id).GetNodeReport(ctx, id, false)
		if err == nil {
			incarnation = report.Incarnation
		}
		return err
	})
	return incarnation
}
