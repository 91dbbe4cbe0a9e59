package controller

import (
	"maps"
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/version"
)

// An assignment is an operator's choice of a group's nodes. It is a goal for Reconcile, which starts the move within
// the usual limits and does not rebalance the group. While one of its nodes is leaving or lost, the group is placed like
// any other, so an assignment never delays a repair.

// Reassign changes the assignments of some of a topic's groups.
type Reassign struct {
	Name string `json:"name"`
	// Replicas is indexed by partition. A nil list cancels the group's move, and removes its assignment.
	Replicas          map[int32][]ids.Node `json:"replicas"`
	KeepsReplicaCount bool                 `json:"keeps_replica_count,omitempty"`
}

// GetAssignment returns the nodes that an operator has chosen for a group, its preferred leader first, or nil.
func (c *Catalog) GetAssignment(group *Group) []ids.Node {
	topic := c.Topics[group.Topic]
	if topic == nil || len(topic.Assignments[group.Partition]) != topic.ReplicaCount {
		return nil
	}
	return topic.Assignments[group.Partition]
}

// IsNodeLeaving reports whether the node is being decommissioned, or is no member.
func (c *Catalog) IsNodeLeaving(id ids.Node) bool {
	return c.Nodes[id] == nil || c.Nodes[id].State == NodeDecommissioning || c.Nodes[id].State == NodeDecommissioned
}

// GetTargetVoters returns the group's assignment, unless one of its nodes is leaving, and otherwise its placement.
func (c *Catalog) GetTargetVoters(group *Group) []ids.Node {
	assignment := c.GetAssignment(group)
	if assignment == nil || slices.ContainsFunc(assignment, c.IsNodeLeaving) {
		return group.Voters
	}
	return assignment
}

// findAssignedServers returns nil unless the group has an assignment that it can follow now.
func (l *layout) findAssignedServers(group *placedGroup) []*server {
	assignment := l.catalog.GetAssignment(group.Group)
	if assignment == nil {
		return nil
	}
	// A receiver that has failed is replaced like any other, and gets the replica once it works again.
	voters := slices.DeleteFunc(slices.Clone(group.servers), func(s *server) bool {
		return len(group.view.Voters) > 0 && !slices.Contains(group.view.Voters, s.ID)
	})
	servers, _ := l.resolveAssignment(assignment, voters)
	return servers
}

// resolveAssignment returns the servers of a group that moves from present to nodes, or the cause why that is unsafe.
func (l *layout) resolveAssignment(nodes []ids.Node, present []*server) (servers []*server, _ *Error) {
	if count := len(nodes); count != 1 && count != defaultReplicaCount && count != maxReplicaCount {
		return nil, newError(CodeInvalidAssignment, "it names %d nodes, expected 1, 3 or 5: an even count tolerates no more failures than the odd count below it", count)
	}
	for _, id := range nodes {
		switch s, rackLimit := l.servers[id], l.rackLimits[len(nodes)]; {
		case s == nil:
			return nil, newError(CodeInvalidAssignment, "node %d is not a member of the cluster", id)
		case slices.Contains(servers, s):
			return nil, newError(CodeInvalidAssignment, "node %d is named twice", id)
		case !s.isEligible:
			return nil, newError(CodeInvalidAssignment, "node %d is being decommissioned, or has been down for dead.node.timeout", id)
		case (!s.isAlive || s.isFailed) && !slices.Contains(present, s):
			return nil, newError(CodeInvalidAssignment, "node %d cannot receive a replica: it is down or stopping, or its disk is full or failed", id)
		case !canJoin(s, servers, nil, rackLimit):
			return nil, newError(CodeInvalidAssignment, "rack %q would hold more than %d of the %d replicas, although the other racks have nodes for them", s.Rack, rackLimit, len(nodes))
		default:
			servers = append(servers, s)
		}
	}
	return servers, nil
}

func newAssignmentError(topic *Topic, partition int32, nodes []ids.Node, cause *Error) *Error {
	return newError(cause.Code, "the assignment %.100v of %s:%d is refused: %s", formatNodes(nodes), topic.Name, partition, cause.Message)
}

func formatNodes(nodes []ids.Node) string { return string(encodeJSON(nodes)) }

// assignGroups places the new groups of topic on the nodes of assignments, which has the same length.
func (l *layout) assignGroups(groups []*placedGroup, topic *Topic, assignments [][]ids.Node) *Error {
	if err := l.catalog.CheckClusterVersion(version.Cluster5, "a replica assignment"); err != nil {
		return err
	}
	if len(assignments) != len(groups) {
		return newError(CodeInvalidAssignment, "the assignment lists %d partitions, expected the %d new ones", len(assignments), len(groups))
	}
	topic.cloneAssignments()
	for index, group := range groups {
		servers, err := l.resolveAssignment(assignments[index], nil)
		if err == nil && len(servers) != topic.ReplicaCount {
			err = newError(CodeInvalidAssignment, "every partition of the topic has %d replicas", topic.ReplicaCount)
		}
		if err != nil {
			return newAssignmentError(topic, group.Partition, assignments[index], err)
		}
		group.setServers(servers)
		topic.Assignments[group.Partition] = assignments[index]
	}
	return nil
}

// cloneAssignments gives the topic a map that is not nil, and that no catalog shares.
func (t *Topic) cloneAssignments() {
	shared := t.Assignments
	t.Assignments = map[int32][]ids.Node{}
	maps.Copy(t.Assignments, shared)
}

func planReassign(catalog *Catalog, view View, command *Reassign) (records []batch.Record, _ *Error) {
	if err := catalog.CheckClusterVersion(version.Cluster5, "a reassignment"); err != nil {
		return nil, err
	}
	previous := catalog.Topics[command.Name]
	if previous == nil || previous.IsHidden() {
		return nil, NewUnknownTopicError(command.Name)
	}
	topic, l := *previous, newLayout(catalog, view)
	topic.cloneAssignments()
	for _, partition := range slices.Sorted(maps.Keys(command.Replicas)) {
		if partition < 0 || int(partition) >= len(topic.Groups) {
			return nil, newError(CodeNotFound, "topic %q has partitions 0 to %d, and not %d", topic.Name, len(topic.Groups)-1, partition)
		}
		group, nodes := catalog.Groups[topic.Groups[partition]], command.Replicas[partition]
		if nodes == nil {
			reverted, err := planMoveCancellation(catalog, view, group)
			if err != nil {
				return nil, err
			}
			records = append(records, reverted)
			delete(topic.Assignments, partition)
			continue
		}
		var present []*server
		for _, voter := range group.Voters {
			present = append(present, l.servers[voter])
		}
		_, err := l.resolveAssignment(nodes, present)
		if err == nil && len(nodes) != topic.ReplicaCount {
			err = l.changeReplicaCount(&topic, len(nodes), command)
		}
		if err != nil {
			return nil, newAssignmentError(&topic, partition, nodes, err)
		}
		topic.Assignments[partition] = nodes
	}
	return append(records, newTopicRecord(&topic)), nil
}

// changeReplicaCount follows a reassignment that gives every group of topic replicaCount nodes.
func (l *layout) changeReplicaCount(topic *Topic, replicaCount int, command *Reassign) *Error {
	if command.KeepsReplicaCount {
		return newError(CodeInvalidReplicaCount, "the request does not allow a change of the replica count %d", topic.ReplicaCount)
	}
	for partition := range topic.Groups {
		if len(command.Replicas[int32(partition)]) != replicaCount {
			return newError(CodeInvalidAssignment, "all partitions of a topic have the same replica count, now %d; "+
				"reassign all of them in one request, or run pacelog topic alter --replicas", topic.ReplicaCount)
		}
	}
	topic.ReplicaCount, topic.IsReplicaCountDefault = replicaCount, new(false)
	if err := topic.changeConfig(topic.Overrides, nil, nil); err != nil {
		return err
	}
	return l.checkCapacity(topic, len(topic.Groups))
}

// planMoveCancellation returns the record that places group on its present voters.
func planMoveCancellation(catalog *Catalog, view View, group *Group) (batch.Record, *Error) {
	current, target := view.GetGroup(group.ID), catalog.GetTargetVoters(group)
	switch {
	case len(current.Voters) == 0 || current.IsChanging:
		return batch.Record{}, newError(CodeConflict, "the move of %s cannot be cancelled: its voters are unknown or changing now", group.GetName())
	case haveSameNodes(current.Voters, target):
		return batch.Record{}, newError(CodeNotMoving, "%s is not being reassigned", group.GetName())
	case len(current.Voters) != len(target):
		return batch.Record{}, newError(CodeConflict, "the move of %s follows the topic's replica count; change that back with pacelog topic alter --replicas", group.GetName())
	}
	return newVotersRecord(group.ID, current.Voters), nil
}
