package node

import (
	"maps"
	"slices"

	"pacelog/internal/ids"
)

// PeerAddresses is where other nodes may listen, whether or not they are connected.
type PeerAddresses struct {
	ByNode map[ids.Node]string
	// UnidentifiedSeeds belong to no known node. They are all that a node with a new incarnation has.
	UnidentifiedSeeds []string
}

// GetPeerAddresses combines the catalog, the witnesses and the seeds.
func (n *Node) GetPeerAddresses(done func(PeerAddresses)) {
	n.loop.Post(func() {
		addresses := PeerAddresses{ByNode: map[ids.Node]string{}}
		for id, registered := range n.GetCatalog().Nodes {
			addresses.ByNode[id] = registered.PeerAddress
		}
		for _, p := range n.peerList {
			if p.witness.address != "" {
				addresses.ByNode[p.id] = p.witness.address
			}
		}
		addresses.ByNode[n.config.ID] = n.config.PeerAddress
		known := slices.Collect(maps.Values(addresses.ByNode))
		for _, seed := range n.config.Seeds {
			if id := n.network.GetSeedNode(seed); id == ids.NoNode && !slices.Contains(known, seed) {
				addresses.UnidentifiedSeeds = append(addresses.UnidentifiedSeeds, seed)
			} else if id != ids.NoNode && addresses.ByNode[id] == "" {
				addresses.ByNode[id] = seed
			}
		}
		done(addresses)
	})
}
