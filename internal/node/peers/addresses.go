package peers

import (
	"maps"
	"slices"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/transport"
)

// Addresses is where other nodes may listen, whether or not they are connected.
type Addresses struct {
	ByNode map[ids.Node]string
	// UnidentifiedSeeds belong to no known node. They are all that a node with a new incarnation has.
	UnidentifiedSeeds []string
	Seeds             []Seed
	// IsUnprotectedSeed means that this node can found a cluster alone, although it has peers.
	IsUnprotectedSeed bool
}

// Seed is a configured seed address.
type Seed struct {
	Address     string
	Node        ids.Node // that has answered there, or ids.NoNode
	IsReachable bool
	Mismatch    error // see transport.Network.GetMismatch
}

// GetPeerAddresses combines the catalog, the accepted boots and the seeds.
func (t *Table) GetPeerAddresses(done func(Addresses)) {
	t.Loop.Post(func() {
		addresses := Addresses{ByNode: map[ids.Node]string{}}
		isKnown := map[string]bool{}
		setAddress := func(id ids.Node, address string) { addresses.ByNode[id], isKnown[address] = address, true }
		catalog := t.Metadata.GetCatalog()
		for _, id := range catalog.GetNodeIDs() {
			setAddress(id, catalog.Nodes[id].PeerAddress)
		}
		for _, p := range t.peerList {
			if address := t.Rollback.GetKnownAddress(p); address != "" {
				setAddress(p.ID, address)
			}
		}
		setAddress(t.Config.ID, t.Config.PeerAddress)
		for _, seed := range t.Config.Seeds {
			id := t.Network.GetSeedNode(seed)
			p := t.FindPeer(id)
			addresses.Seeds = append(addresses.Seeds, Seed{seed, id, id == t.Config.ID || p != nil && p.Link.IsAlive, t.Network.GetMismatch(id)})
			if id == ids.NoNode && !isKnown[seed] {
				addresses.UnidentifiedSeeds = append(addresses.UnidentifiedSeeds, seed)
			} else if id != ids.NoNode && addresses.ByNode[id] == "" {
				addresses.ByNode[id] = seed
			}
		}
		addresses.IsUnprotectedSeed = t.CanFoundAlone() && !slices.ContainsFunc(addresses.Seeds, func(seed Seed) bool { return !seed.IsReachable }) &&
			slices.ContainsFunc(t.peerList, func(p *Peer) bool { return p.Link.IsAlive })
		done(addresses)
	})
}

// CanFoundAlone reports that this node has no configured cluster ID, and that no other node has answered as a seed. With an
// empty data directory, it could then not tell its own cluster's outage from a first start.
func (t *Table) CanFoundAlone() bool {
	return t.Config.Cluster == 0 && !slices.ContainsFunc(t.Config.Seeds, func(address string) bool {
		id := t.Network.GetSeedNode(address)
		return id != ids.NoNode && id != t.Config.ID
	})
}

func (t *Table) StartNetwork() {
	t.networkStartTime = t.Now()
	t.ConfigureNetwork()
	t.Network.Start(t, t.Config.Seeds)
	for _, p := range t.peerList {
		if address := t.Rollback.GetKnownAddress(p); address != "" {
			t.Network.SetPeerAddress(p.ID, address)
		}
	}
	t.ConnectCatalogNodes()
}

// ConfigureNetwork tells a started network the cluster's ID and version.
func (t *Table) ConfigureNetwork() {
	if t.networkStartTime != 0 {
		t.Network.SetCluster(transport.Cluster{
			ID: t.Directory.GetExpectedCluster(), Version: t.Directory.GetClusterVersion(),
		})
	}
}

func (t *Table) ConnectCatalogNodes() {
	if t.networkStartTime == 0 {
		return
	}
	nodes := t.Metadata.GetCatalog().Nodes
	for _, id := range slices.Sorted(maps.Keys(nodes)) {
		p := t.EnsurePeer(id)
		switch {
		case id == t.Config.ID:
		case nodes[id].State == controller.NodeDecommissioned && !p.Link.IsAlive:
			t.Network.SetPeerAddress(id, "")
		case p.Link.IsAlive:
			t.Network.SetPeerAddress(id, t.Rollback.GetKnownAddress(p))
		default:
			t.Network.SetPeerAddress(id, nodes[id].PeerAddress)
		}
	}
}
