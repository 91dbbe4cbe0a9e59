package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// planWithFenced is planRecovery that considers fenced copies. Each one that may hold more than the plan's source is a risk.
func planWithFenced(
	group *controller.Group, copies map[ids.Node]*node.GroupCopies, choices *api.RecoverRequest, abandoned []ids.Node,
) (*api.Recovery, *node.RecoveryRequest, error) {
	planSource := planRecovery
	if choices.FencedSource != nil {
		planSource = planFencedSource
	}
	plan, request, err := planSource(group, copies, choices, abandoned...)
	if err == nil {
		addHiddenDiskRisks(plan, copies, choices)
	}
	if err != nil || plan.KeepsReplicas {
		return plan, request, err
	}
	holder := copies[plan.Source.Node]
	source := slices.DeleteFunc(slices.Concat(holder.Current, holder.Quarantined, holder.Fenced), func(report node.CopyReport) bool {
		return request.StartsEmpty || report.StoreID != request.StoreID
	})
	for _, id := range slices.Sorted(maps.Keys(copies)) {
		for _, fenced := range copies[id].Fenced {
			if fenced.History.EndOffset == 0 || id == plan.Source.Node && fenced.StoreID == request.StoreID {
				continue
			}
			// A damaged WAL can hide the end of a log, so the comparison is that of the choice of a source.
			ranked, _ := rankSurvivors(map[ids.Node]*node.GroupCopies{id: {Current: source, Quarantined: []node.CopyReport{fenced}}})
			advice := fmt.Sprintf("Recover from it alone with --fenced-source %d, or continue without it with --accept-loss", id)
			if fenced.IsUnordered {
				advice = "It is from another lineage's history, so continue with --accept-loss, and then run `pacelog group append-displaced`"
			} else if plan.LostOffsetCount == 0 && len(ranked) > 0 && !ranked[0].IsQuarantined {
				continue
			}
			addRisk(plan, choices.AcceptsLoss, fmt.Sprintf("Node %d has a fenced copy that ends at offset %d, and may hold records that the recovered log lacks.",
				id, fenced.History.EndOffset), advice)
		}
	}
	return plan, request, nil
}

// planFencedSource plans as if the chosen fenced copy were the only one. The others export what it lacks.
func planFencedSource(
	group *controller.Group, copies map[ids.Node]*node.GroupCopies, choices *api.RecoverRequest, abandoned ...ids.Node,
) (*api.Recovery, *node.RecoveryRequest, error) {
	others, err := rankSurvivors(copies)
	if err != nil {
		return nil, nil, err
	}
	if index := slices.IndexFunc(others, survivor.isLeader); index >= 0 {
		return nil, nil, newError(controller.CodeConflict, "group %s needs no recovery: node %d leads it", group.GetName(), others[index].Node)
	}
	if err := checkElectableMajority(group, copies); err != nil {
		return nil, nil, err
	}
	holder, fencedIndex := *choices.FencedSource, -1
	if copies[holder] != nil {
		fencedIndex = slices.IndexFunc(copies[holder].Fenced, func(report node.CopyReport) bool { return !report.IsUnordered })
	}
	if fencedIndex < 0 {
		return nil, nil, newError(controller.CodeConflict, "node %d has reported no fenced copy of group %s that can be a source; "+
			"one that was recovered in another lineage can only be read, with `pacelog group print-displaced`", holder, group.GetName())
	}
	soleCopies := map[ids.Node]*node.GroupCopies{}
	for id, answer := range copies {
		soleCopies[id] = &node.GroupCopies{
			KnownTerm: answer.KnownTerm, KnownLeader: answer.KnownLeader, PlacedNodes: listSilentMembers(group, copies),
			ReadError: answer.ReadError, ReadErrorScope: answer.ReadErrorScope,
		}
	}
	source := soleCopies[holder]
	source.Quarantined = copies[holder].Fenced[fencedIndex:][:1]
	for _, other := range others {
		source.KnownTerm = max(source.KnownTerm, other.report.Position.Term, other.report.History.CurrentTerm)
	}
	plan, request, err := planRecovery(group, soleCopies, choices, abandoned...)
	if err != nil {
		return nil, nil, err
	}
	history := source.Quarantined[0].History
	request.FromFenced, request.Exporters = true, listExporters(history, copies, abandoned)
	plan.Confirmation += "-fenced"
	for _, other := range others {
		sharedEnd := min(history.FindSharedEnd(other.report.History, other.CommitOffset), history.EndOffset)
		if end := other.report.History.EndOffset; sharedEnd < end || plan.LostOffsetCount > 0 {
			addRisk(plan, choices.AcceptsLoss, fmt.Sprintf("Node %d has a copy that ends at offset %d, and may hold records that the fenced source lacks.", other.Node, end),
				"It exports those; continue with --accept-loss")
		}
	}
	return plan, request, nil
}

// describeFencedDirectories advises their deletion only once no replica needs them.
func (s *Service) describeFencedDirectories(ctx context.Context) []string {
	directories, advice := s.node.ListFencedDirectories(), "delete it once the cluster is healthy"
	if len(directories) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	if isNeeded, err := node.Await(ctx, s.node.MayNeedEarlierWAL); isNeeded || err != nil {
		advice = "do not delete it yet, because a recovered replica may still read its WAL"
	}
	return []string{fmt.Sprintf("a recovery of the metadata group has fenced data that may hold acknowledged records (%s); read it with "+
		"`pacelog group print-displaced DIRECTORY --group-id ID`, and %s", formatList(directories), advice)}
}
