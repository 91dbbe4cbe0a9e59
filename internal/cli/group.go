package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
)

const groupNameHelp = "GROUP is a partition as TOPIC:NUMBER, or metadata for the metadata group."

func newGroupCommand() *cobra.Command {
	return newParentCommand("group", "Inspect and repair partitions, which pacelog calls groups",
		newGroupDescribeCommand(), newTransferLeaderCommand(), newGroupRecoverCommand(), newForgottenCommand(),
		newPrintDisplacedCommand(), newAppendDisplacedCommand())
}

func newGroupDescribeCommand() *cobra.Command {
	return addWatchFlag(newAdminCommand(&cobra.Command{
		Use:     "describe GROUP",
		Short:   "Show a partition's replicas, their lag and its leader changes",
		Long:    "Show a partition's replicas, their lag and its leader changes.\n" + groupNameHelp,
		Example: "  pacelog group describe telemetry:17\n  pacelog group describe metadata",
	}, func(s *session, arguments []string) error {
		_, err := show(s, func() (*api.GroupDetail, error) { return s.client.DescribeGroup(s.ctx, arguments[0]) }, renderGroup)
		return err
	}))
}

func renderGroup(w io.Writer, group *api.GroupDetail) {
	fmt.Fprintf(w, "Group %s (ID %d): %s, term %d\n", group.Name, group.ID, group.Health, group.Term)
	if group.Leader != ids.NoNode {
		fmt.Fprintf(w, "Log: start %d, compaction point %d, end %d; %s, %s on disk; %s\n", group.LogStart, group.CompactionPoint, group.LogEnd,
			formatBytes(group.RawBytes), formatBytes(group.StoredBytes), formatRate(group.BytesPerSecond))
		fmt.Fprintln(w, "Whole history:", describeHistory(group.WholeHistorySince))
	}
	if group.Health == api.GroupMoving || !slices.Equal(slices.Sorted(slices.Values(group.Voters)), slices.Sorted(slices.Values(group.TargetVoters))) {
		fmt.Fprintf(w, "Moving from nodes %s to nodes %s\n", formatList(group.Voters), formatList(group.TargetVoters))
	}
	fmt.Fprintln(w)
	writeRow(w, "NODE", "RACK", "ROLE", "IN STEP", "LAG", "GAPS", "NOTE")
	for _, replica := range group.Replicas {
		report := replica.Report
		if report == nil {
			writeRow(w, replica.Node, replica.Rack, "-", "no", "-", "-", "no report from this node")
			continue
		}
		inStep, note := "no", ""
		if report.IsInStep {
			inStep = "yes"
		}
		if progress := report.CatchUp; progress != nil && progress.Source == ids.NoNode {
			note = "queued for catch-up, " + formatBytes(progress.RemainingBytes)
		} else if progress != nil {
			note = fmt.Sprintf("%s from node %d, %s", progress.Form, progress.Source, formatBacklog(progress.RemainingBytes, progress.BytesPerSecond, progress.EstimatedSeconds))
		} else if report.HeldTransfer != "" {
			note = "keeps leading: " + report.HeldTransfer
		}
		writeRow(w, replica.Node, replica.Rack, report.Role, inStep, replica.LagOffsets, len(report.Gaps), note)
	}
	for _, replica := range group.Replicas {
		if report := replica.Report; report != nil && report.CatchUp != nil && report.CatchUp.Decision != "" {
			fmt.Fprintf(w, "\nCatch-up plan of node %d: %s\n", replica.Node, report.CatchUp.Decision)
		}
	}
	if len(group.LeaderChanges) > 0 {
		fmt.Fprintln(w)
		writeRow(w, "ELECTED", "TERM", "LEADER", "REASON", "DETAIL")
		for _, change := range group.LeaderChanges {
			writeRow(w, formatTime(change.Time), change.Term, change.Leader, change.Reason, change.Detail)
		}
	}
}

func newTransferLeaderCommand() *cobra.Command {
	var request api.TransferRequest
	var target ids.Node
	command := newAdminCommand(&cobra.Command{
		Use:     "transfer-leader GROUP",
		Short:   "Move a partition's leadership to another replica",
		Long:    "Move a partition's leadership to another replica that is in step.\n" + groupNameHelp,
		Example: "  pacelog group transfer-leader telemetry:17\n  pacelog group transfer-leader telemetry:17 --to 4",
	}, func(s *session, arguments []string) error {
		if s.command.Flags().Changed("to") {
			request.Target = &target
		}
		result, err := s.client.TransferLeader(s.ctx, arguments[0], request)
		if err != nil {
			return err
		}
		if result.Leader == result.PreviousLeader {
			return s.printMessage(result, "Node %d already leads %s.", result.Leader, arguments[0])
		}
		return s.printMessage(result, "Moved the leadership of %s from node %d to node %d.", arguments[0], result.PreviousLeader, result.Leader)
	})
	command.Flags().Var((*nodeID)(&target), "to", "`node` that takes over (default: the one with the most headroom)")
	command.Flags().BoolVar(&request.Force, "force", false, "move even within a minute of the previous leader change")
	return command
}

func newGroupRecoverCommand() *cobra.Command {
	var isDryRun bool
	var abandonedNodes []string
	var request api.RecoverRequest
	var fencedSource ids.Node
	command := addForceFlag(newAdminCommand(&cobra.Command{
		Use:   "recover GROUP",
		Short: "Restart a partition that has lost its majority, or some of its records, for good",
		Long: `Restart a partition that has lost its majority for good, from the longest surviving log. Its gaps are
filled from the other survivors, quarantined data included. Acknowledged records that none of them holds are
lost, so first try to bring the other nodes back. A partition whose leader has a gap keeps its replicas: only the gap
is filled or given up. A partition without any copy restarts empty.

Recover 'metadata' first: it records every other recovery. Its own recovery fences all nodes that do not take part.
Each node first exports the intact records that the recovered log omits; see 'group append-displaced'. Even with
--force, the command refuses until each risk that the plan names is accepted by its own flag.
` + groupNameHelp,
		Example: "  pacelog group recover telemetry:17 --dry-run\n  pacelog group recover telemetry:17",
	}, func(s *session, arguments []string) error {
		request.AbandonedNodes = make([]ids.Node, len(abandonedNodes))
		for index, text := range abandonedNodes {
			if err := (*nodeID)(&request.AbandonedNodes[index]).Set(text); err != nil {
				return fmt.Errorf("--abandon-nodes: %w", err)
			}
		}
		if s.command.Flags().Changed("fenced-source") {
			request.FencedSource = &fencedSource
		}
		plan, err := s.client.RecoverGroup(s.ctx, arguments[0], request)
		if err != nil {
			return err
		}
		refusal := "\n  - " + strings.Join(plan.Refusals, "\n  - ")
		switch {
		case isDryRun && len(plan.Refusals) > 0:
			return s.printMessage(plan, "%s\nWithout --dry-run, this command is refused:%s", describeRecovery(plan), refusal)
		case isDryRun:
			return s.printMessage(plan, "%s", describeRecovery(plan))
		case len(plan.Refusals) > 0:
			return fmt.Errorf("nothing was changed, because the recovery of %s needs a decision (--dry-run shows the whole plan):%s", plan.Group, refusal)
		}
		s.command.PrintErrln(describeRecovery(plan)) // also with --force: nothing else reports what is lost
		if err := s.confirm("This cannot be undone."); err != nil {
			return err
		}
		request.Confirmation = plan.Confirmation
		result, err := s.client.RecoverGroup(s.ctx, arguments[0], request)
		if isTransient(err) && !plan.KeepsReplicas {
			if result, err = s.waitForRecovery(plan, request); err == nil && request.Credentials == api.ResetCredentials {
				if err := s.client.RevokeAll(s.ctx); err != nil { // The request may have ended before its own reset.
					return fmt.Errorf("the metadata group is recovered, but the reset of its credentials is incomplete; run pacelog user revoke-all: %w", err)
				}
			}
		}
		if err != nil {
			return err
		}
		if result.Warning != "" {
			s.command.PrintErrln("warning:", result.Warning)
		}
		const exportAdvice = "If a node has exported omitted records, 'pacelog cluster status' names the directory."
		if result.KeepsReplicas {
			return s.printMessage(result, "Closed the gaps of %s on node %d. The other replicas catch up from it.\n%s", result.Group, result.Source.Node, exportAdvice)
		}
		return s.printMessage(result, "Recovered %s from node %d. The other replicas are rebuilt from it.\n%s", result.Group, result.Source.Node, exportAdvice)
	}))
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "only show the surviving replicas and what may be lost")
	command.Flags().Var((*nodeID)(&fencedSource), "fenced-source", "recover only from the fenced copy on this `node`")
	command.Flags().StringSliceVar(&abandonedNodes, "abandon-nodes", nil, "comma-separated `IDs` of nodes whose data is given up unless they answer")
	command.Flags().BoolVar(&request.AcceptsLoss, "accept-loss", false, "give up the committed offsets that the plan names as lost")
	command.Flags().StringVar((*string)(&request.Unproven), "unproven", "",
		"`policy` for intact records that a later leader may have replaced: keep (an offset may hold a wrong record) or export (they leave the log)")
	command.Flags().StringVar((*string)(&request.Credentials), "credentials", "", "`policy`, required for metadata with TLS: "+api.CredentialPolicyHelp)
	command.Flags().BoolVar(&request.ForgetsProducers, "forget-producers", false, "continue without lost named producers, whose retries are then written again")
	command.Flags().StringVar((*string)(&request.StaleCopies), "stale-copies", "",
		"`policy` for records that only a copy from before a purge of tombstones holds: use (deleted keys may return) or ignore (they are lost)")
	return command
}

// waitForRecovery follows a recovery that has outlasted its request.
func (s *session) waitForRecovery(plan *api.Recovery, dryRun api.RecoverRequest) (*api.Recovery, error) {
	dryRun.Confirmation = ""
	failure := fmt.Errorf("node %d has not recovered %s; see its log, and repeat the command", plan.Source.Node, plan.Group)
	return plan, s.waitUntil(0, func() (string, error) {
		if group, err := s.client.DescribeGroup(s.ctx, plan.Group); err == nil && group.Leader != ids.NoNode {
			if plan.IsDone = raft.GetGeneration(group.Term) > raft.GetGeneration(plan.Source.LastTerm); !plan.IsDone {
				return "", failure
			}
			return "", nil
		}
		// A dry run is refused while the recovery runs.
		if _, err := s.client.RecoverGroup(s.ctx, plan.Group, dryRun); err != nil {
			return describeError(err), nil
		}
		return "", failure
	})
}

func describeRecovery(plan *api.Recovery) string {
	lines := []string{fmt.Sprintf("Recovery restarts %s from the replica on node %d.", plan.Group, plan.Source.Node)}
	if plan.KeepsReplicas {
		lines[0] = fmt.Sprintf("Recovery closes the gaps of %s on node %d, which leads it.", plan.Group, plan.Source.Node)
	}
	if len(plan.Candidates) == 0 {
		lines[0] = fmt.Sprintf("Recovery restarts %s without records on node %d.", plan.Group, plan.Source.Node)
	}
	for _, candidate := range plan.Candidates {
		line := fmt.Sprintf("  node %d: term %d, index %d, committed up to offset %d, %s missing", candidate.Node,
			candidate.LastTerm, candidate.LastIndex, candidate.CommitOffset, formatCount(candidate.GapOffsets, "offset"))
		if candidate.IsQuarantined {
			line += " (quarantined data)"
		}
		lines = append(lines, line)
	}
	if filledCount := plan.Source.GapOffsets - plan.LostOffsetCount; filledCount > 0 {
		lines = append(lines, fmt.Sprintf("  other copies supply %s that the replica on node %d lacks", formatCount(filledCount, "offset"), plan.Source.Node))
	}
	if len(plan.UnreachableNodes) > 0 {
		lines = append(lines, "  unreachable: "+formatNodes(plan.UnreachableNodes))
	}
	return strings.Join(append(lines, plan.MayBeLost...), "\n")
}
