package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

func newNodeCommand() *cobra.Command {
	return newParentCommand("node", "List nodes, and take them out of service",
		newNodeListCommand(), newSafeToStopCommand(), newDrainCommand(), newUndrainCommand(), newDecommissionCommand())
}

func newNodeListCommand() *cobra.Command {
	return addWatchFlag(newAdminCommand(&cobra.Command{
		Use:     "list",
		Short:   "List the nodes with their addresses and versions",
		Example: "  pacelog node list",
	}, func(s *session, _ []string) error {
		_, err := show(s, func() (*api.Nodes, error) { return s.client.ListNodes(s.ctx) }, renderNodes)
		return err
	}))
}

func renderNodes(w io.Writer, list *api.Nodes) {
	writeRow(w, "NODE", "RACK", "STATE", "REPLICAS", "LEADS", "KAFKA", "HTTP", "UPTIME", "VERSION")
	for _, node := range list.Nodes {
		leaderCount, uptime, version := "-", "-", "-"
		if node.IsAlive {
			leaderCount, uptime, version = fmt.Sprint(node.LeaderCount), formatSeconds(node.UptimeSeconds), node.Version
		}
		writeRow(w, node.ID, node.Rack, describeNodeState(node), node.PlacedCount, leaderCount, node.KafkaAddress, node.HTTPAddress, uptime, version)
	}
	if slices.ContainsFunc(list.Nodes, func(node api.Node) bool { return len(node.Directories) > 0 }) {
		fmt.Fprintln(w)
		writeRow(w, "NODE", "DIRECTORY", "PATH", "FREE", "SIZE", "WRITTEN BY")
	}
	for _, node := range list.Nodes {
		for _, directory := range node.Directories {
			writers := formatCount(directory.StoreCount, "replica")
			if directory.HasWAL {
				writers += ", WAL"
			}
			writeRow(w, node.ID, directory.ID, directory.Path, formatBytes(directory.FreeBytes), formatBytes(directory.TotalBytes), writers)
		}
	}
}

func describeNodeState(node api.Node) string {
	if node.State == controller.NodeDecommissioned {
		return string(node.State)
	}
	states := []string{"up"}
	if !node.IsAlive {
		states[0] = "down"
	} else if !node.IsReady {
		states[0] = "not ready"
	}
	if node.State != controller.NodeActive {
		states = append(states, string(node.State))
	}
	if node.IsOverloaded {
		states = append(states, "overloaded")
	}
	if node.IsQuarantined {
		states = append(states, "quarantined")
	}
	return strings.Join(states, ", ")
}

// newSelectionCommand is newAdminCommand for a command that takes node IDs or --rack.
func newSelectionCommand(command *cobra.Command, run func(*session, api.NodeSelection) error) *cobra.Command {
	var selection api.NodeSelection
	command.Flags().StringVar(&selection.Rack, "rack", "", "select all nodes of the rack with this `name`")
	return newAdminCommand(command, func(s *session, arguments []string) error {
		for _, argument := range splitList(arguments) {
			id, err := parseNodeID(argument)
			if err != nil {
				return err
			}
			selection.Nodes = append(selection.Nodes, id)
		}
		if len(selection.Nodes) == 0 && selection.Rack == "" {
			return errors.New("give node IDs or --rack; see 'pacelog node list'")
		}
		return run(s, selection)
	})
}

func newSafeToStopCommand() *cobra.Command {
	return newSelectionCommand(&cobra.Command{
		Use:   "safe-to-stop [NODE...]",
		Short: "Say whether nodes or a rack can be stopped now",
		Long: `Say whether the nodes can be stopped together now, or which partitions would lose their majority or
their only complete copy. Only voters that hold every record count toward the majority.
The exit code is 2 if the nodes cannot be stopped.`,
		Example: "  pacelog node safe-to-stop 4\n  pacelog node safe-to-stop --rack rack-2",
	}, func(s *session, selection api.NodeSelection) error {
		answer, err := show(s, func() (*api.SafeToStop, error) { return s.client.CheckSafeToStop(s.ctx, selection) }, renderSafeToStop)
		if err == nil && !answer.IsSafe {
			return errAnswerIsNo
		}
		return err
	})
}

func renderSafeToStop(w io.Writer, answer *api.SafeToStop) {
	if !answer.IsSafe {
		fmt.Fprintf(w, "NO: stopping %s is not safe\n", formatNodes(answer.Nodes))
		for _, reason := range answer.Reasons {
			fmt.Fprintln(w, " ", reason)
		}
		return
	}
	fmt.Fprintf(w, "YES: %s can be stopped\n", formatNodes(answer.Nodes))
	if answer.LeaderCount > 0 {
		fmt.Fprintf(w, "  %s would change leader; 'pacelog node drain' does that first\n", formatCount(answer.LeaderCount, "group"))
	}
}

func newDrainCommand() *cobra.Command {
	var waitTimeout time.Duration
	command := newSelectionCommand(&cobra.Command{
		Use:   "drain [NODE...]",
		Short: "Move all leadership off nodes or a rack",
		Long: `Move all leadership off the nodes, which keep their replicas. A partition moves once it has had its
leader for a minute. The nodes lead nothing until 'pacelog node undrain', also after a restart.`,
		Example: "  pacelog node drain 4\n  pacelog node drain --rack rack-2 --wait 0",
	}, func(s *session, selection api.NodeSelection) error {
		list, err := s.client.DrainNodes(s.ctx, selection)
		if err != nil {
			return err
		}
		nodes := getNodeIDs(list.Nodes)
		if waitTimeout == 0 {
			return s.printMessage(api.NodeSelection{Nodes: nodes}, "Draining %s; 'pacelog node list' shows the progress.", formatNodes(nodes))
		}
		if err := s.waitUntilDrained(nodes, waitTimeout); err != nil {
			return fmt.Errorf("the drain of %s continues in the background: %w", formatNodes(nodes), err)
		}
		return s.printMessage(api.NodeSelection{Nodes: nodes}, "Drained %s.", formatNodes(nodes))
	})
	command.Flags().DurationVar(&waitTimeout, "wait", 5*time.Minute, "wait up to this `duration` for the last leadership to move; 0 returns at once")
	return command
}

func getNodeIDs(nodes []api.Node) []ids.Node {
	var nodeIDs []ids.Node
	for _, node := range nodes {
		nodeIDs = append(nodeIDs, node.ID)
	}
	return nodeIDs
}

func (s *session) waitUntilDrained(nodes []ids.Node, timeout time.Duration) error {
	return s.waitUntil(timeout, func() (string, error) {
		answer, err := s.client.CheckSafeToStop(s.ctx, api.NodeSelection{Nodes: nodes})
		if err != nil || answer.LeaderCount+answer.UnknownLeaderCount == 0 {
			return "", err
		}
		if answer.LeaderCount == 0 {
			return fmt.Sprintf("no leader answered for %s, which %s may still lead",
				formatCount(answer.UnknownLeaderCount, "group"), formatNodes(nodes)), nil
		}
		obstacle := fmt.Sprintf("%s still led by %s", formatCount(answer.LeaderCount, "group"), formatNodes(nodes))
		if answer.RecentChangeSeconds > 0 {
			obstacle += "; the one-minute rule holds the last for " + formatSeconds(answer.RecentChangeSeconds)
		}
		return obstacle, nil
	})
}

func newUndrainCommand() *cobra.Command {
	return newSelectionCommand(&cobra.Command{
		Use:     "undrain [NODE...]",
		Short:   "Let drained nodes lead again",
		Example: "  pacelog node undrain 4\n  pacelog node undrain --rack rack-2",
	}, func(s *session, selection api.NodeSelection) error {
		list, err := s.client.UndrainNodes(s.ctx, selection)
		if err != nil {
			return err
		}
		nodes := getNodeIDs(list.Nodes)
		return s.printMessage(api.NodeSelection{Nodes: nodes}, "Undrained %s; leadership returns gradually.", formatNodes(nodes))
	})
}

func newDecommissionCommand() *cobra.Command {
	var isCancel, isDetached bool
	command := addForceFlag(newAdminCommand(&cobra.Command{
		Use:   "decommission NODE",
		Short: "Move a live or dead node's replicas away and retire it",
		Long: `Move a live or dead node's replicas to other nodes, then retire its ID for good. The cluster does
the work: Ctrl-C only ends the display, and repeating the command shows the progress again.`,
		Example: "  pacelog node decommission 7\n  pacelog node decommission 7 --cancel",
	}, func(s *session, arguments []string) error {
		id, err := parseNodeID(arguments[0])
		if err != nil {
			return err
		}
		if !isCancel {
			return s.decommissionNode(id, isDetached)
		}
		if err := s.client.CancelDecommission(s.ctx, id); err != nil {
			return err
		}
		return s.printMessage(api.Empty{}, "Node %d is not being decommissioned.", id)
	}))
	command.Flags().BoolVar(&isCancel, "cancel", false, "stop an unfinished decommissioning")
	command.Flags().BoolVar(&isDetached, "detach", false, "print the progress once and return")
	command.MarkFlagsMutuallyExclusive("cancel", "detach")
	return command
}

func (s *session) decommissionNode(id ids.Node, isDetached bool) error {
	list, err := s.client.ListNodes(s.ctx)
	if err != nil {
		return err
	}
	index := slices.Index(getNodeIDs(list.Nodes), id)
	if index < 0 {
		return fmt.Errorf("node %d does not exist; see 'pacelog node list'", id)
	}
	if node := list.Nodes[index]; node.State == controller.NodeActive || node.State == controller.NodeDrained {
		if err := s.confirm("This moves %s off node %d and retires the node.%s", formatCount(node.PlacedCount, "replica"), id, describeRackLoss(list.Nodes, id)); err != nil {
			return err
		}
	}
	progress, err := s.client.StartDecommission(s.ctx, id)
	if err == nil && !isDetached {
		err = s.waitUntil(0, func() (obstacle string, err error) {
			if progress, err = s.client.GetDecommission(s.ctx, id); err != nil || progress.IsDone {
				return "", err
			}
			if progress.State != controller.NodeDecommissioning {
				return "", fmt.Errorf("the decommissioning of node %d was canceled", id)
			}
			return describeDecommission(progress), nil
		})
	}
	if err != nil {
		return err
	}
	return s.printMessage(progress, "%s", describeDecommission(progress))
}

// describeRackLoss returns a sentence if retiring a node leaves too few racks to survive the loss of one.
func describeRackLoss(nodes []api.Node, id ids.Node) string {
	racksBefore, racksAfter := map[string]bool{}, map[string]bool{}
	for _, node := range nodes {
		if node.State == controller.NodeActive || node.State == controller.NodeDrained {
			if racksBefore[node.Rack] = true; node.ID != id {
				racksAfter[node.Rack] = true
			}
		}
	}
	if len(racksBefore) < controller.MinRacksWithoutMajority || len(racksAfter) >= controller.MinRacksWithoutMajority {
		return ""
	}
	return fmt.Sprintf(" It is the last node of its rack: with %s, the loss of one stops the groups whose majority it holds.", formatCount(len(racksAfter), "rack"))
}

func describeDecommission(progress *api.Decommission) string {
	if progress.IsDone {
		return fmt.Sprintf("Node %d is decommissioned and can be stopped.", progress.Node)
	}
	text := fmt.Sprintf("node %d has %s, %d moving: %s", progress.Node, formatCount(progress.RemainingReplicas, "replica"),
		progress.MovingReplicas, formatBacklog(progress.RemainingBytes, progress.BytesPerSecond, progress.EstimatedSeconds))
	for _, reason := range progress.StallReasons {
		text += "\n  stalled: " + reason
	}
	return text
}
