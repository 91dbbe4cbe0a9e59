package controller

import (
	"slices"

	"pacelog/internal/ids"
)

// Reachability is the result of a call from the metadata leader to a node.
type Reachability uint8

// The values of Reachability.
const (
	Unreachable Reachability = iota // the node may be running behind a partition
	Stopped                         // its host refuses connections
	Reachable
)

// CheckDeletionReachesGroups refuses to delete an existing topic while a partition may hide the deletion from a
// majority of one of its groups, which would go on acknowledging appends.
func (c *Catalog) CheckDeletionReachesGroups(view View, name string, reachability map[ids.Node]Reachability) *Error {
	for _, id := range c.Topics[name].Groups {
		sets := listVoterSides(view.GetGroup(id))
		if len(view.GetGroup(id).Voters) == 0 {
			sets = [][]ids.Node{c.Groups[id].Voters}
		}
		for _, voters := range sets {
			missing := slices.DeleteFunc(slices.Clone(voters), func(voter ids.Node) bool {
				node := c.Nodes[voter]
				return reachability[voter] == Reachable || node == nil || node.State == NodeDecommissioning || node.State == NodeDecommissioned
			})
			if len(missing) > len(voters)/2 && slices.ContainsFunc(missing, func(voter ids.Node) bool { return reachability[voter] == Unreachable }) {
				slices.Sort(missing)
				return newError(CodeConflict, "topic %q is not deleted: nodes %v, a majority of group %s, are unreachable and may still acknowledge appends; "+
					"reconnect or decommission them, or recover the group", name, missing, c.Groups[id].GetName())
			}
		}
	}
	return nil
}
