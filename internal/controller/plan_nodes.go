package controller

import (
	"maps"
	"slices"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/version"
)

// ChooseInitialVoters picks the first voters of the metadata group from the seeds.
func ChooseInitialVoters(seeds []Node) []InitialVoter {
	catalog := NewCatalog()
	for _, seed := range seeds {
		seed.State = NodeActive
		catalog.Nodes[seed.ID] = &seed
	}
	layout := newLayout(catalog, newAllAliveView())
	group := &placedGroup{Group: &Group{ID: ids.MetadataGroup}}
	voters := layout.fillVoters(nil, layout.getMetadataVoterCount(), layout.getRepairCost(group, false))
	slices.SortFunc(voters, compareServerIDs)
	return getInitialVoters(voters)
}

// PlanBootstrap returns the first records of a cluster: its seeds, and the metadata group's placement.
func PlanBootstrap(seeds []Node, initialVoters []InitialVoter, clusterVersion version.Cluster) []batch.Record {
	records := []batch.Record{newFormatRecord(clusterVersion)}
	for _, seed := range seeds {
		seed.State = NodeActive
		records = append(records, newNodeRecord(seed))
	}
	return append(records, newGroupRecord(&Group{ID: ids.MetadataGroup, InitialVoters: initialVoters}))
}

func planRegisterNode(catalog *Catalog, view View, node Node) ([]batch.Record, *Error) {
	if node.ID < 0 || node.ID > ids.MaxNode || node.Incarnation == 0 {
		return nil, newError(CodeInvalid, "node ID %d must be from 0 to %d, and incarnation %d must not be 0", node.ID, ids.MaxNode, node.Incarnation)
	}
	node.State = NodeActive
	if previous := catalog.Nodes[node.ID]; previous != nil {
		node.State, node.WasDrained, node.DiskReplacementMillis = previous.State, previous.WasDrained, previous.DiskReplacementMillis
		if node.Incarnation != previous.Incarnation && catalog.ClusterVersion >= version.Cluster6 {
			node.DiskReplacementMillis = view.TimeMillis
		}
		if node == *previous {
			return nil, nil
		}
		if previous.State == NodeDecommissioned {
			return nil, newError(CodeConflict, "node %d was decommissioned; start the server with an unused node ID and an empty data directory", node.ID)
		}
	}
	return []batch.Record{newNodeRecord(node)}, nil
}

func planSetNodeState(catalog *Catalog, view View, command *SetNodeState) ([]batch.Record, *Error) {
	if command.State != NodeActive && command.State != NodeDrained && command.State != NodeDecommissioning {
		return nil, newError(CodeInvalid, "node state %.20q is not one of %s, %s and %s", command.State, NodeActive, NodeDrained, NodeDecommissioning)
	}
	var records []batch.Record
	var retainedNodes []ids.Node
	next := *catalog
	next.Nodes = maps.Clone(catalog.Nodes)
	for _, id := range command.Nodes {
		node := next.Nodes[id]
		switch {
		case node == nil:
			return nil, newError(CodeNotFound, "node %d does not exist", id)
		case node.State == command.State, node.State == NodeDecommissioned && command.State == NodeDecommissioning:
			continue
		case node.State == NodeDrained && command.From == NodeDecommissioning: // a repeated cancellation
			continue
		case node.State == NodeDecommissioning && node.WasDrained && command.From == NodeDrained: // an undrain; the decommissioning continues
			changed := *node
			changed.WasDrained = false
			records = append(records, newNodeRecord(changed))
			continue
		case node.State == NodeDecommissioned, command.From != "" && node.State != command.From:
			return nil, newError(CodeConflict, "node %d is %s, so this command cannot make it %s", id, node.State, command.State)
		case node.State == NodeDecommissioning:
			retainedNodes = append(retainedNodes, id)
		}
		changed := *node
		changed.State, changed.WasDrained = command.State, node.State == NodeDrained && command.State == NodeDecommissioning
		if node.State == NodeDecommissioning && node.WasDrained {
			changed.State = NodeDrained
		}
		next.Nodes[id] = &changed
		records = append(records, newNodeRecord(changed))
	}
	if len(records) > 0 && command.State == NodeDecommissioning {
		if err := checkRemainingNodes(&next); err != nil {
			return nil, err
		}
	}
	return append(records, planCancelledMoves(catalog, view, retainedNodes)...), nil
}

// checkRemainingNodes refuses a catalog whose staying nodes, dead ones included, cannot hold its topics.
func checkRemainingNodes(catalog *Catalog) *Error {
	racks := newLayout(catalog, newAllAliveView()).rackSizes
	if len(racks) == 0 {
		return newError(CodeConflict, "the last node cannot be decommissioned")
	}
	for _, name := range slices.Sorted(maps.Keys(catalog.Topics)) {
		if err := racks.checkReplicaCount(catalog.Topics[name].ReplicaCount); err != nil {
			return newError(CodeConflict, "the remaining nodes cannot hold topic %q: %v; add a node first", name, err)
		}
	}
	return nil
}

// planCancelledMoves reverts the moves away from retainedNodes that have not reached the joint step.
func planCancelledMoves(catalog *Catalog, view View, retainedNodes []ids.Node) []batch.Record {
	if len(retainedNodes) == 0 {
		return nil
	}
	var records []batch.Record
	for _, id := range catalog.GetGroupIDs() {
		group, current := catalog.Groups[id], view.GetGroup(id)
		isLeaving := func(node ids.Node) bool {
			return slices.Contains(current.Voters, node) && !slices.Contains(group.Voters, node)
		}
		if !current.IsChanging && len(current.Voters) == len(group.Voters) && slices.ContainsFunc(retainedNodes, isLeaving) {
			records = append(records, newVotersRecord(id, current.Voters))
		}
	}
	return records
}
