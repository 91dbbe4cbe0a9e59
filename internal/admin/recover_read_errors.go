package admin

import (
	"fmt"
	"maps"
	"slices"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/recovery"
)

func describeReadError(id ids.Node, answer *node.GroupCopies) string {
	return fmt.Sprintf("Node %d may hold more records, but could not read them: %q.", id, answer.ReadError)
}

func describeReadErrors(copies map[ids.Node]*node.GroupCopies, omitted ...ids.Node) (descriptions []string) {
	for _, id := range slices.Sorted(maps.Keys(copies)) {
		if copies[id].ReadError != "" && !slices.Contains(omitted, id) {
			descriptions = append(descriptions, describeReadError(id, copies[id]))
		}
	}
	return descriptions
}

// addReadErrorRisks treats a node that cannot read its disk like one that has not answered, and unreadable sectors like
// lost records. isNeeded means that the plan may lack records. The result identifies the risks in the confirmation.
func addReadErrorRisks(
	plan *api.Recovery, copies map[ids.Node]*node.GroupCopies, choices *api.RecoverRequest, abandoned []ids.Node, isNeeded bool,
) (confirmation string) {
	for _, id := range slices.Sorted(maps.Keys(copies)) {
		answer, isAbandoned := copies[id], slices.Contains(abandoned, id)
		switch description := describeReadError(id, answer); {
		case answer.ReadError == "":
			continue
		case answer.ReadErrorScope == recovery.ScopeGaps || !isNeeded:
			plan.MayBeLost = append(plan.MayBeLost, description)
			continue
		case answer.ReadErrorScope == recovery.ScopeSectors:
			addRisk(plan, isAbandoned || choices.AcceptsLoss, description, "Repeat the command, or continue without its unreadable sectors with --accept-loss")
		default:
			addRisk(plan, isAbandoned, description, "Repeat the command once its disk works, or give up its data with --abandon-nodes")
		}
		confirmation += fmt.Sprintf("-unread%d", id)
	}
	return confirmation
}
