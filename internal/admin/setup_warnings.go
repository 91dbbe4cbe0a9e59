package admin

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/peers"
)

// SetStorageWarnings replaces the warnings about this node's data directory.
func (s *Service) SetStorageWarnings(warnings []string) { s.storageWarnings.Store(&warnings) }

// unprotectedSeedWarning also keeps an upgrade from being finalized.
const unprotectedSeedWarning = "a node that is its own only seed would found a second cluster after the loss of its disk, and admits no second node; " +
	"set its cluster-id or list more seeds, and restart it"

func (s *Service) listSetupWarnings(ctx context.Context) []string {
	addresses := s.getPeerAddresses(ctx)
	warnings := checkSeeds(s.node.GetCatalog(), s.node.GetID(), addresses.Seeds)
	if addresses.IsUnprotectedSeed {
		warnings = append(warnings, unprotectedSeedWarning)
	}
	if storage := s.storageWarnings.Load(); storage != nil {
		warnings = append(warnings, *storage...)
	}
	return slices.Concat(warnings, describeDisplacedReplicas(s.node.ListDisplacedReplicas()), s.describeFencedDirectories(ctx))
}

func (s *Service) getPeerAddresses(ctx context.Context) peers.Addresses {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	addresses, _ := node.Await(ctx, s.node.GetPeerAddresses) // A timeout only omits a warning.
	return addresses
}

// checkSeeds warns unless some seed is a reachable node that stays in the cluster.
func checkSeeds(catalog *controller.Catalog, self ids.Node, seeds []peers.Seed) []string {
	remaining := slices.Clone(seeds)
	for id, member := range catalog.Nodes {
		if member.State != controller.NodeDecommissioning && member.State != controller.NodeDecommissioned {
			continue
		}
		if id == self {
			return nil
		}
		remaining = slices.DeleteFunc(remaining, func(seed peers.Seed) bool {
			return seed.Node == id || seed.Node == ids.NoNode && seed.Address == member.PeerAddress
		})
	}
	switch {
	case len(seeds) == 0 || slices.ContainsFunc(remaining, func(seed peers.Seed) bool { return seed.IsReachable }):
		return nil
	case len(remaining) == 0:
		return []string{"the last seed is decommissioned or decommissioning, so --seeds must name other nodes"}
	}
	return []string{"no seed is reachable, so a new node with the same --seeds cannot join"}
}

// describeUnreachableSeeds is for a node that has no catalog.
func (s *Service) describeUnreachableSeeds(ctx context.Context) []api.Problem {
	warnings := []api.Problem{}
	for _, seed := range s.getPeerAddresses(ctx).Seeds {
		if !seed.IsReachable {
			message := fmt.Sprintf("node %d cannot reach the seed %s", s.node.GetID(), seed.Address)
			if seed.Mismatch != nil {
				message += ": " + seed.Mismatch.Error()
			}
			warnings = append(warnings, api.Problem{Kind: api.ProblemNodeSetup, Message: message})
		}
	}
	return warnings
}

func newNodeProblem(kind api.ProblemKind, condition string, nodes []ids.Node) api.Problem {
	message := fmt.Sprintf("%s: %s (%s)", condition, formatCount(len(nodes), "node"), formatList(nodes))
	return api.Problem{Kind: kind, Message: message, Nodes: nodes}
}

// describeNodeSetup merges the equal warnings of nodes.
func (c *clusterState) describeNodeSetup(nodes []ids.Node) (warnings []api.Problem) {
	nodesByWarning := map[string][]ids.Node{}
	for _, id := range nodes {
		if report := c.reports[id]; report != nil {
			for _, warning := range report.Warnings {
				nodesByWarning[warning] = append(nodesByWarning[warning], id)
			}
		}
	}
	for _, warning := range slices.Sorted(maps.Keys(nodesByWarning)) {
		warnings = append(warnings, newNodeProblem(api.ProblemNodeSetup, warning, nodesByWarning[warning]))
	}
	return warnings
}

var rackTokenPattern = regexp.MustCompile(`\pL|[0-9]+`)

// normalizeRack ignores case, punctuation and leading zeros. It keeps 1-12 and 11-2 apart.
func normalizeRack(name string) string {
	tokens := rackTokenPattern.FindAllString(strings.ToLower(name), -1)
	for index, token := range tokens {
		tokens[index] = strings.TrimLeft(token, "0") + " "
	}
	return strings.Join(tokens, "")
}

// describeRackNames warns of names that make placement take one failure domain for several.
func describeRackNames(nodes []api.Node) (warnings []api.Problem) {
	var unnamed []ids.Node
	members, spellings := map[string][]ids.Node{}, map[string][]string{}
	for _, member := range nodes {
		if member.Rack == "" {
			unnamed = append(unnamed, member.ID)
			continue
		}
		rack := normalizeRack(member.Rack)
		members[rack], spellings[rack] = append(members[rack], member.ID), append(spellings[rack], strconv.Quote(member.Rack))
	}
	if len(unnamed) > 0 && len(members) > 0 {
		warnings = append(warnings, newNodeProblem(api.ProblemRackName, "--rack is missing, which counts as one more rack", unnamed))
	}
	for _, rack := range slices.Sorted(maps.Keys(members)) {
		slices.Sort(spellings[rack])
		if names := slices.Compact(spellings[rack]); len(names) > 1 {
			condition := fmt.Sprintf("the racks %s differ only in spelling, but count as separate racks", strings.Join(names, " and "))
			warnings = append(warnings, newNodeProblem(api.ProblemRackName, condition, members[rack]))
		}
	}
	return warnings
}
