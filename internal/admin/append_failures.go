package admin

import (
	"fmt"
	"maps"
	"slices"

	"pacelog/internal/api"
	"pacelog/internal/appendhealth"
	"pacelog/internal/ids"
)

// mergedFailure is one cause on all nodes that report it.
type mergedFailure struct {
	first  appendhealth.Failure // that of nodes[0]
	nodes  []ids.Node
	groups []ids.Group
}

// describeAppendFailures returns one line per cause. Brief failures and clients' own errors are warnings.
func (c *clusterState) describeAppendFailures() (problems, warnings []api.Problem) {
	var merged []mergedFailure
	for _, id := range slices.Sorted(maps.Keys(c.reports)) {
		for _, failure := range c.reports[id].AppendFailures {
			index := slices.IndexFunc(merged, func(m mergedFailure) bool {
				return m.first.Cause == failure.Cause && m.first.IsOutage() == failure.IsOutage()
			})
			if index < 0 {
				index, merged = len(merged), append(merged, mergedFailure{first: failure})
			}
			merged[index].nodes = append(merged[index].nodes, id)
			merged[index].groups = append(merged[index].groups, failure.Groups...)
		}
	}
	for _, failure := range merged {
		if failure.first.IsOutage() {
			problems = append(problems, c.describeFailure("appends are failing", failure))
		} else {
			warnings = append(warnings, c.describeFailure("some appends failed", failure))
		}
	}
	return problems, warnings
}

func (c *clusterState) describeFailure(message string, failure mergedFailure) api.Problem {
	slices.Sort(failure.groups)
	var names []string
	for _, id := range slices.Compact(failure.groups) {
		if group := c.catalog.Groups[id]; group != nil {
			names = append(names, group.GetName())
		}
	}
	if len(names) > 0 {
		message += " in " + formatGroups(names)
	}
	first := failure.first
	message += fmt.Sprintf(": %s for %s; node %d reports: %s",
		first.Cause, formatSeconds(max(first.Duration.Seconds(), 1)), failure.nodes[0], first.Message)
	return api.Problem{
		Kind: api.ProblemAppendsFailing, Cause: first.Cause, Message: message,
		Nodes: failure.nodes, GroupCount: len(names), Groups: limitGroups(names),
	}
}
