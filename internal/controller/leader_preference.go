package controller

import (
	"errors"
	"regexp"

	"pacelog/internal/ids"
)

// LeaderRackSetting names the rack in which a topic's leaders should be.
const LeaderRackSetting = "leader.rack"

var rackPattern = regexp.MustCompile(`^[\pL\pN._:/-]{0,64}$`)

// CheckRackName refuses a name that no node can have.
func CheckRackName(name string) error {
	if !rackPattern.MatchString(name) {
		return errors.New("must be at most 64 letters, digits and the characters . _ : / -")
	}
	return nil
}

// GetLeaderPreference returns whether an operator prefers a node as the leader of a group. The first node of an
// assignment overrides the topic's LeaderRackSetting. Without either, no node is preferred.
func (c *Catalog) GetLeaderPreference(id ids.Group) func(ids.Node) bool {
	preferredNode, preferredRack := ids.NoNode, ""
	if group := c.Groups[id]; group != nil && c.Topics[group.Topic] != nil {
		if assignment := c.GetAssignment(group); len(assignment) > 0 {
			preferredNode = assignment[0]
		} else {
			preferredRack = c.Topics[group.Topic].Overrides[LeaderRackSetting]
		}
	}
	return func(node ids.Node) bool {
		return node == preferredNode || preferredRack != "" && c.Nodes[node] != nil && c.Nodes[node].Rack == preferredRack
	}
}
