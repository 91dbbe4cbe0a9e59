package node

import "pacelog/internal/ids"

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
		isKnown := map[string]bool{}
		setAddress := func(id ids.Node, address string) { addresses.ByNode[id], isKnown[address] = address, true }
		catalog := n.GetCatalog()
		for _, id := range catalog.GetNodeIDs() {
			setAddress(id, catalog.Nodes[id].PeerAddress)
		}
		for _, p := range n.peerList {
			if p.witness.address != "" {
				setAddress(p.id, p.witness.address)
			}
		}
		setAddress(n.config.ID, n.config.PeerAddress)
		for _, seed := range n.config.Seeds {
			if id := n.network.GetSeedNode(seed); id == ids.NoNode && !isKnown[seed] {
				addresses.UnidentifiedSeeds = append(addresses.UnidentifiedSeeds, seed)
			} else if id != ids.NoNode && addresses.ByNode[id] == "" {
				addresses.ByNode[id] = seed
			}
		}
		done(addresses)
	})
}
