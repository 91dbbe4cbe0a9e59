package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
)

// forgottenGroups collects the groups that have replicas but no topic, which a backup cannot include.
type forgottenGroups struct {
	groups  map[ids.Group]bool
	lastErr error
	// unreachableNodes may hold further ones, and were missing from the last listing.
	unreachableNodes []ids.Node
}

func (f *forgottenGroups) collectGroups(ctx context.Context, cluster *Cluster) {
	f.unreachableNodes, f.lastErr = retryRequest(ctx, cluster, func() ([]ids.Node, error) {
		// A node may start or stop during the listing.
		nodesBefore, err := listUnreachableHolders(ctx, cluster.Client)
		if err != nil {
			return nil, err
		}
		list, err := cluster.Client.ListForgottenGroups(ctx)
		if err != nil {
			return nil, err
		}
		for _, group := range list.Groups {
			f.groups[group.ID] = true
		}
		nodesAfter, err := listUnreachableHolders(ctx, cluster.Client)
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(nodesBefore, nodesAfter)))), err
	})
}

// listUnreachableHolders returns the unreachable nodes that may hold a forgotten group, of which only its holders know.
func listUnreachableHolders(ctx context.Context, client *api.Client) (nodes []ids.Node, err error) {
	metadata, err := client.DescribeGroup(ctx, controller.MetadataGroupName)
	if err != nil || raft.GetGeneration(metadata.Term) == 0 { // only a recovery forgets groups
		return nil, err
	}
	list, err := client.ListNodes(ctx)
	if err != nil {
		return nil, err
	}
	isRegistered := func(id ids.Node) bool {
		return slices.ContainsFunc(list.Nodes, func(node api.Node) bool { return node.ID == id })
	}
	for _, node := range list.Nodes {
		if node.IsAlive {
			// A WAL keeps every peer that its node has accepted, also one whose registration a recovery forgot.
			report, err := client.GetNodeReport(ctx, node.ID, false)
			if isNotFound(err) { // by a node whose catalog lags; checkOmissions would ignore that error
				return nil, newTransientError("get the report of node %d: %v", node.ID, err)
			}
			if err != nil {
				return nil, err
			}
			nodes = append(nodes, slices.DeleteFunc(slices.Concat(report.UnreachablePeers, report.FencedPeers), isRegistered)...)
		} else if node.State != controller.NodeDecommissioned {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes, nil
}

// checkOmissions returns an error if the committed manifest m lacks a collected group, or may lack another.
func (f *forgottenGroups) checkOmissions(m *manifest) error {
	omitted := slices.DeleteFunc(slices.Sorted(maps.Keys(f.groups)), func(id ids.Group) bool { return m.Groups[id] != nil })
	if len(omitted) > 0 {
		return fmt.Errorf("the backup was written and can be restored, but it lacks the groups that a metadata recovery forgot "+
			"(%d, the first with ID %d); adopt or delete them and repeat the backup, see pacelog group forgotten --help", len(omitted), omitted[0])
	}
	if f.lastErr != nil && !isNotFound(f.lastErr) { // release 0.2.0 has no such request
		return fmt.Errorf("the backup was written and can be restored, but the check for forgotten groups failed: %w", f.lastErr)
	}
	if len(f.unreachableNodes) > 0 {
		return fmt.Errorf("the backup was written and can be restored, but the unreachable nodes %v may hold groups that a "+
			"metadata recovery forgot; start or decommission those nodes and repeat the backup "+
			"(to decommission a lost node that is not registered, first start it with an empty data directory)", f.unreachableNodes)
	}
	return nil
}
