package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/peers"
)

func TestRackNameWarnings(t *testing.T) {
	for racks, expected := range map[string][]ids.Node{
		",,": nil, "a,a,b": nil, "r1-12,r11-2,r10,r1": nil, "a,,b": {1}, "rack-1,rack-2,Rack_01,rack1 ": {0, 2, 3},
	} {
		var nodes []api.Node
		for index, rack := range strings.Split(racks, ",") {
			nodes = append(nodes, api.Node{})
			nodes[index].ID, nodes[index].Rack = ids.Node(index), rack
		}
		var reported []ids.Node
		for _, warning := range describeRackNames(nodes) {
			reported = append(reported, warning.Nodes...)
		}
		require.Equal(t, expected, reported, racks)
	}
}

func TestSeedWarnings(t *testing.T) {
	catalog := controller.NewCatalog()
	catalog.Nodes[1] = &controller.Node{ID: 1, PeerAddress: "a:1", State: controller.NodeDecommissioning}
	leaving := peers.Seed{Node: 1, IsReachable: true}
	require.Contains(t, checkSeeds(catalog, 3, []peers.Seed{leaving})[0], "the last seed")
	require.Contains(t, checkSeeds(catalog, 3, []peers.Seed{{Address: "a:1", Node: ids.NoNode}})[0], "the last seed")
	require.Contains(t, checkSeeds(catalog, 3, []peers.Seed{{Node: 2}})[0], "no seed is reachable")
	require.Empty(t, checkSeeds(catalog, 3, []peers.Seed{leaving, {Node: 2, IsReachable: true}}))
	require.Empty(t, checkSeeds(catalog, 1, []peers.Seed{leaving}))
}
