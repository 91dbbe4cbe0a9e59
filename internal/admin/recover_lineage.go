package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/raft"
	"pacelog/internal/version"
)

// lineageTimeout covers the reconnection of the participants of a metadata recovery, and the source's election.
const lineageTimeout = 30 * time.Second

// includeLastSource counts the source of the group's last recovery as a voter: it may still be the only one.
func includeLastSource(group *controller.Group) *controller.Group {
	if group.Recovery.FirstTerm == 0 || slices.Contains(group.Voters, group.Recovery.Source) {
		return group
	}
	extended := *group
	extended.Voters = append(slices.Clone(group.Voters), group.Recovery.Source)
	return &extended
}

// planCommit adds what orders a recovery after the earlier ones: the catalog's record for a data group, and the
// participants for the metadata group. The repair of a leader's gaps goes through the group's own log, and needs neither.
func (s *Service) planCommit(recovery *api.Recovery, request *node.RecoveryRequest, copies map[ids.Node]*node.GroupCopies) {
	switch {
	case recovery.KeepsReplicas:
		return
	case request.Group == ids.MetadataGroup:
		request.Participants = slices.Sorted(maps.Keys(copies))
		for _, id := range request.Participants {
			recovery.Confirmation += fmt.Sprintf("-p%d", id)
		}
		recovery.MayBeLost = append(recovery.MayBeLost, fmt.Sprintf("These nodes take part: %s. Every other node is fenced: if it returns, "+
			"it sets the data of all its groups aside and rejoins empty.", formatList(request.Participants)))
	case s.node.GetGroupView(ids.MetadataGroup).Leader == ids.NoNode:
		recovery.Refusals = append(recovery.Refusals, "The metadata group has no leader to record this recovery. "+
			"Restore its majority, or run `pacelog group recover metadata` first")
	}
	if s.node.GetClusterVersion() < version.Cluster5 {
		recovery.MayBeLost = append(recovery.MayBeLost, fmt.Sprintf("This finalizes the upgrade to cluster version %d: "+
			"no rollback is possible afterwards. Upgrade every absent node before it starts: a node of an earlier release cannot connect, "+
			"so it would not learn of this recovery, and could acknowledge appends that then leave the log.", version.Cluster5))
	}
}

// runRecovery returns once the source leads the group, or after a timeout. A recovery of the metadata group closes all
// connections when it commits, so the source's answer may be lost.
func (s *Service) runRecovery(ctx context.Context, source ids.Node, request *node.RecoveryRequest) error {
	isRecovered := func() bool {
		view := s.node.GetGroupView(request.Group)
		return view.Leader == source && (request.KeepsMembership || view.Term >= raft.GetRecoveredTerm(request.KnownTerm))
	}
	// A backup learns from the catalog which nodes may hold forgotten groups.
	isComplete := func() bool {
		nodes := s.node.GetCatalog().Nodes
		return isRecovered() && !slices.ContainsFunc(request.Participants, func(id ids.Node) bool { return nodes[id] == nil })
	}
	timeout := leaderTimeout
	_, err := recoverMethod.call(ctx, s, source, recoverRequest{*request, s.describeAccess(ctx, "")})
	if err != nil {
		if len(request.Participants) == 0 || toAPIError(err).Code != api.CodeOutcomeUnknown {
			return err
		}
		timeout = lineageTimeout
	}
	if s.waitUntil(ctx, timeout, isComplete); isRecovered() {
		return nil
	}
	return err
}
