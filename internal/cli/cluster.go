package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/retry"
	"pacelog/internal/version"
)

func newClusterCommand() *cobra.Command {
	return newParentCommand("cluster", "Initialize, inspect, configure, restart and verify the cluster",
		newClusterInitCommand(), newClusterStatusCommand(), newClusterConfigCommand(),
		newRollingRestartCommand(), newFinalizeUpgradeCommand(), newClusterVerifyCommand(), newProxyConfigCommand())
}

func newClusterInitCommand() *cobra.Command {
	return newAdminCommand(&cobra.Command{
		Use:     "init",
		Short:   "Found the cluster from its seed nodes",
		Long:    "Found the cluster once all seed nodes run. Repeating the command changes nothing.",
		Example: "  pacelog cluster init --server http://127.0.0.1:9480",
	}, func(s *session, _ []string) error {
		result, err := s.initCluster()
		if err != nil {
			return err
		}
		outcome := "Initialized cluster %016x."
		if result.WasAlreadyInitialized {
			outcome = "Cluster %016x is already initialized."
		}
		return s.printMessage(result, outcome+"\nAdd this line to every node's config file:\n  cluster-id: \"%016[1]x\"", result.Cluster)
	})
}

func newFinalizeUpgradeCommand() *cobra.Command {
	return newAdminCommand(&cobra.Command{
		Use:   "finalize-upgrade",
		Short: "Turn on the formats and settings of the installed release",
		Long: `Turn on the formats and settings of the installed release. Every node that is not decommissioned
must be running that release. Afterwards no node can return to the previous one.`,
		Example: "  pacelog cluster finalize-upgrade",
	}, func(s *session, _ []string) error {
		result, err := s.client.FinalizeUpgrade(s.ctx)
		if err != nil {
			return err
		}
		// A node finalizes its own release, which an earlier one can do without waiting for any upgrade.
		if result.ClusterVersion < version.NewestCluster {
			return fmt.Errorf("the cluster version is %d, not %d: the node that answered runs an earlier release; upgrade every node and repeat the command",
				result.ClusterVersion, version.NewestCluster)
		}
		return s.printMessage(result, "The cluster version is %d.", result.ClusterVersion)
	})
}

func (s *session) initCluster() (*api.InitResponse, error) {
	timeout := s.connection.timeout
	return retryTransient(s.ctx, timeout, func() (*api.InitResponse, error) {
		return s.client.InitCluster(s.ctx, api.InitRequest{TimeoutSeconds: timeout.Seconds()})
	})
}

func newClusterStatusCommand() *cobra.Command {
	var waitTimeout time.Duration
	command := addWatchFlag(newAdminCommand(&cobra.Command{
		Use:   "status",
		Short: "Say whether the cluster is healthy, and why not",
		Long:  "Say whether the cluster is healthy, and why not. The exit code is 2 if it is unhealthy.",
		Example: `  pacelog cluster status
  pacelog cluster status --watch
  pacelog cluster status --wait 5m --json`,
	}, func(s *session, _ []string) error {
		var healthyStatus *api.Status
		if waitTimeout > 0 {
			healthyStatus, _ = s.waitUntilHealthy(waitTimeout, 0) // the status below reports a failure
		}
		getStatus := func() (*api.Status, error) {
			if status := healthyStatus; status != nil {
				healthyStatus = nil // --watch continues with current ones
				return status, nil
			}
			return s.client.GetStatus(s.ctx)
		}
		status, err := show(s, getStatus, renderStatus)
		if err == nil && status != nil && !status.IsHealthy {
			return errAnswerIsNo
		}
		return err
	}))
	command.Flags().DurationVar(&waitTimeout, "wait", 0, "first wait up to this `duration` for the cluster to be healthy")
	command.MarkFlagsMutuallyExclusive("wait", "watch")
	return command
}

// statusDelayPerGroup slows the polling of a large cluster, because every node visits all its replicas for each status.
const statusDelayPerGroup = 100 * time.Microsecond

func (s *session) waitUntilHealthy(timeout time.Duration, minNodeCount int) (healthyStatus *api.Status, err error) {
	var pollDelay time.Duration
	err = s.waitUntil(timeout, func() (string, error) {
		if pollDelay >= pollInterval && !retry.Sleep(s.ctx, min(pollDelay, timeout)) {
			return "", s.ctx.Err()
		}
		status, err := s.client.GetStatus(s.ctx)
		if err != nil {
			return "", err
		}
		switch pollDelay = time.Duration(status.GroupCount) * statusDelayPerGroup; {
		case !status.IsHealthy:
			return status.Problems[0].Message, nil
		case len(status.Nodes) < minNodeCount:
			return fmt.Sprintf("%d of %d nodes have joined", len(status.Nodes), minNodeCount), nil
		}
		healthyStatus = status
		return "", nil
	})
	return healthyStatus, err
}

func renderStatus(w io.Writer, status *api.Status) {
	if status.IsHealthy {
		fmt.Fprintln(w, "HEALTHY")
	} else {
		fmt.Fprintln(w, "UNHEALTHY")
	}
	renderProblems(w, "problem", status.Problems)
	renderProblems(w, "warning", status.Warnings)
	if len(status.Nodes) == 0 {
		return
	}
	fmt.Fprintf(w, "\n%s, %s, %s; metadata leader: %s\n", formatCount(len(status.Nodes), "node"),
		formatCount(status.TopicCount, "topic"), formatCount(status.GroupCount, "group"), formatNodeID(status.MetadataLeader))
	if status.CatchUp.ReplicaCount > 0 {
		fmt.Fprintln(w, "Catching up:", formatCatchUp(status.CatchUp))
	}
	fmt.Fprintln(w)
	writeRow(w, "NODE", "RACK", "STATE", "LEADS", "IN STEP", "DISK FREE (FULL IN)", "CATCHING UP")
	for _, node := range status.Nodes {
		if !node.IsAlive {
			writeRow(w, node.ID, node.Rack, describeNodeState(node), "-", "-", "-", "-")
			continue
		}
		disk := formatBytes(node.DiskFreeBytes)
		if node.SecondsUntilDiskFull > 0 {
			disk += " (" + formatSeconds(node.SecondsUntilDiskFull) + ")"
		}
		writeRow(w, node.ID, node.Rack, describeNodeState(node), node.LeaderCount,
			fmt.Sprintf("%d/%d", node.InStepCount, node.ReplicaCount), disk, formatCatchUp(node.CatchUp))
	}
}

func renderProblems(w io.Writer, label string, problems []api.Problem) {
	for _, problem := range problems {
		fmt.Fprintf(w, "  %s: %s\n", label, problem.Message)
	}
}

func newClusterConfigCommand() *cobra.Command {
	var unset []string
	command := newAdminCommand(&cobra.Command{
		Use:   "config [NAME=VALUE...]",
		Short: "Show or change the cluster's settings",
		Long:  "Show the cluster's settings, or change them. A change applies to all nodes without a restart.",
		Example: `  pacelog cluster config
  pacelog cluster config dead.node.timeout=4h
  pacelog cluster config --unset dead.node.timeout`,
	}, func(s *session, arguments []string) error {
		set, err := parseAssignments(arguments)
		if err != nil {
			return err
		}
		var settings *api.Settings
		if len(set)+len(unset) == 0 {
			settings, err = s.client.GetSettings(s.ctx)
			s.warnIfUnconfirmed(err == nil && settings.IsUnconfirmed)
		} else {
			settings, err = s.client.AlterSettings(s.ctx, api.AlterSettingsRequest{Set: set, Unset: unset})
		}
		if err != nil {
			return err
		}
		return s.print(settings, func(w io.Writer) {
			writeRow(w, "SETTING", "VALUE", "DEFAULT", "MEANING")
			for _, setting := range settings.Settings {
				if _, isSet := set[setting.Name]; isSet || slices.Contains(unset, setting.Name) || len(set)+len(unset) == 0 {
					writeRow(w, setting.Name, setting.Value, setting.Default, setting.Doc)
				}
			}
		})
	})
	command.Flags().StringSliceVar(&unset, "unset", nil, "`names` of settings to return to their defaults")
	return command
}

func getSettingValue(settings []controller.ConfigValue, name string) string {
	for _, setting := range settings {
		if setting.Name == name {
			return setting.Value
		}
	}
	return ""
}

func newClusterVerifyCommand() *cobra.Command {
	return newAdminCommand(&cobra.Command{
		Use:   "verify [TOPIC]",
		Short: "Compare the records of every partition's replicas",
		Long: `Compare the records of every partition's replicas, while the cluster runs. The exit code is 2 if
replicas differ or if one could not be compared.`,
		Example: "  pacelog cluster verify\n  pacelog cluster verify telemetry",
	}, func(s *session, arguments []string) error {
		result, err := s.verifyCluster(strings.Join(arguments, ""))
		if err != nil {
			return err
		}
		if err := s.print(result, func(w io.Writer) { renderVerification(w, result) }); err != nil {
			return err
		}
		if !result.IsEqual || !result.IsComplete {
			return errAnswerIsNo
		}
		return nil
	})
}

func (s *session) verifyCluster(topic string) (*api.Verification, error) {
	bar := s.newProgressBar("comparing groups", 1)
	defer func() { _ = bar.Finish() }()
	return s.client.VerifyCluster(s.ctx, topic, func(doneCount, groupCount int) {
		bar.ChangeMax(groupCount)
		_ = bar.Set(doneCount)
	})
}

func renderVerification(w io.Writer, result *api.Verification) {
	verdict := "EQUAL"
	if !result.IsEqual {
		verdict = "DIFFERENT"
	} else if !result.IsComplete {
		verdict = "INCOMPLETE"
	}
	fmt.Fprintf(w, "%s: compared %s in %s (%s read)\n", verdict, formatCount(result.RecordCount, "record"),
		formatCount(result.GroupCount, "group"), formatBytes(result.ReadBytes))
	var findings []string
	for _, finding := range result.Findings {
		if finding.Difference != "" {
			fmt.Fprintf(w, "  %s: %s\n", finding.Group, finding.Difference)
		}
		for _, reason := range finding.Skipped {
			findings = append(findings, finding.Group+": "+reason)
		}
	}
	for _, finding := range findings[:min(len(findings), maxListedItemCount)] {
		fmt.Fprintln(w, "  not compared:", finding)
	}
	if len(findings) > maxListedItemCount {
		fmt.Fprintf(w, "  not compared: %d more (--json lists all)\n", len(findings)-maxListedItemCount)
	}
}
