package admin

import (
	"fmt"
	"maps"
	"slices"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/raft"
)

// planWithFenced is planRecovery that considers fenced copies. One that holds more than the plan's source is a risk,
// unless the operator chooses it as the source.
func planWithFenced(
	group *controller.Group, copies map[ids.Node]*node.GroupCopies, choices *api.RecoverRequest, abandoned []ids.Node,
) (*api.Recovery, *node.RecoveryRequest, error) {
	if choices.FencedSource != nil {
		return planFencedSource(group, copies, choices, abandoned)
	}
	plan, request, err := planRecovery(group, copies, choices, abandoned...)
	if err != nil || plan.KeepsReplicas {
		return plan, request, err
	}
	for _, id := range slices.Sorted(maps.Keys(copies)) {
		for _, fenced := range copies[id].Fenced {
			end, sourceEnd := raft.LogEnd{Term: fenced.LastTerm, Index: fenced.LastIndex}, raft.LogEnd{Term: plan.Source.LastTerm, Index: plan.Source.LastIndex}
			if fenced.History.EndOffset > 0 && (end.IsAfter(sourceEnd) || plan.LostOffsetCount > 0) {
				addRisk(plan, choices.AcceptsLoss, fmt.Sprintf("Node %d has a fenced copy that ends at offset %d, and may hold records that the recovered log lacks.",
					id, fenced.History.EndOffset), fmt.Sprintf("Recover from it alone with --fenced-source %d, or continue without it with --accept-loss", id))
			}
		}
	}
	return plan, request, nil
}

// planFencedSource plans as if the chosen fenced copy were the only one. The others export what it lacks.
func planFencedSource(
	group *controller.Group, copies map[ids.Node]*node.GroupCopies, choices *api.RecoverRequest, abandoned []ids.Node,
) (*api.Recovery, *node.RecoveryRequest, error) {
	holder := *choices.FencedSource
	if copies[holder] == nil || len(copies[holder].Fenced) == 0 {
		return nil, nil, newError(controller.CodeConflict, "node %d has reported no fenced copy of group %s that can be a source; "+
			"one that was recovered in another lineage can only be read, with `pacelog group print-displaced`", holder, group.GetName())
	}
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
	soleCopies := map[ids.Node]*node.GroupCopies{}
	for id, answer := range copies {
		soleCopies[id] = &node.GroupCopies{KnownTerm: answer.KnownTerm, KnownLeader: answer.KnownLeader, PlacedNodes: listSilentMembers(group, copies)}
	}
	source := soleCopies[holder]
	source.Quarantined, source.ReadError = copies[holder].Fenced[:1], copies[holder].ReadError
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

func describeFencedDirectories(directories []string) []string {
	if len(directories) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("a recovery of the metadata group has fenced data that may hold acknowledged records (%s); read it with "+
		"`pacelog group print-displaced DIRECTORY --group-id ID`, and delete it once the cluster is healthy", formatList(directories))}
}
