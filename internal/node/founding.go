package node

import (
	"encoding/json"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/transport"
	"pacelog/internal/version"
)

const (
	methodFound      = "node.found"
	methodFoundGroup = "node.found-group"
	// foundingReminderInterval is how often a replica without a leader reminds the group's other founders.
	foundingReminderInterval = 3 * time.Second
	// memberRedialTime is how long a node listens before it founds a cluster. Any member of an existing cluster that
	// can reach the node's address has dialled it by then, also after one lost SYN.
	memberRedialTime = 1250 * time.Millisecond
)

// InitCluster founds the cluster once all seeds are reachable, unless one of them already belongs to a
// cluster. The error names the seeds that are still missing at timeout.
func (n *Node) InitCluster(timeout time.Duration, done func(error)) {
	n.loop.Post(func() { n.initCluster(n.now()+timeout, done) })
}

func (n *Node) initCluster(deadline time.Duration, done func(error)) {
	seeds, missing := n.findSeeds()
	catalog := n.catalog.Load()
	switch {
	case catalog.Nodes[n.config.ID] != nil && n.IsCatalogCurrent():
		done(nil)
		return
	case n.now() >= deadline && n.identity.Cluster == 0 && n.config.Cluster != 0:
		done(fmt.Errorf("node %d has cluster-id %016x, so it founds no cluster, and it has reached no member of that one: %w",
			n.config.ID, uint64(n.config.Cluster), ErrUnavailable))
		return
	case n.isStopped || n.now() >= deadline && len(missing) == 0:
		done(fmt.Errorf("the metadata group has no leader yet: %w", ErrUnavailable))
		return
	case n.now() >= deadline:
		done(fmt.Errorf("seeds not reachable from node %d: %s: %w", n.config.ID, strings.Join(missing, ", "), ErrUnavailable))
		return
	case n.identity.Cluster == 0 && len(missing) == 0:
		// One node founds, so that concurrent calls on several nodes cannot start two clusters.
		n.call(seeds[0].ID, transport.Control, methodFound, nil, time.Second, func(CallResult) {})
	}
	n.loop.After(commandRetryDelay, func() { n.initCluster(deadline, done) })
}

// findSeeds returns the reachable seeds in order of ID, and the addresses of the others. A node without
// seeds is its own.
func (n *Node) findSeeds() (seeds []controller.Node, missing []string) {
	if len(n.config.Seeds) == 0 {
		return []controller.Node{n.describeSelf()}, nil
	}
	for _, address := range n.config.Seeds {
		id := ids.NoNode
		if n.networkStartTime != 0 {
			id = n.network.GetSeedNode(address)
		}
		switch p := n.peers[id]; {
		case id == n.config.ID:
			seeds = append(seeds, n.describeSelf())
		case p != nil && p.link.IsAlive:
			seeds = append(seeds, p.description)
		default:
			missing = append(missing, address)
		}
	}
	slices.SortFunc(seeds, func(a, b controller.Node) int { return int(a.ID - b.ID) })
	return slices.Compact(seeds), missing
}

func (n *Node) foundCluster() {
	if n.config.Cluster != 0 || n.networkStartTime == 0 || n.now()-n.networkStartTime < memberRedialTime {
		return
	}
	seeds, missing := n.findSeeds()
	if len(missing) > 0 || slices.ContainsFunc(n.peerList, func(p *peer) bool { return p.cluster != 0 }) {
		return
	}
	// Nodes that have dialled in are registered from the start too, so that the first topic can use them.
	for _, p := range n.peerList {
		if p.link.IsAlive && !slices.Contains(seeds, p.description) {
			seeds = append(seeds, p.description)
		}
	}
	if self := n.describeSelf(); !slices.Contains(seeds, self) {
		seeds = append(seeds, self)
	}
	clusterVersion, maxVersions := version.NewestCluster, n.getMaxClusterVersions()
	for _, seed := range seeds {
		clusterVersion = min(clusterVersion, maxVersions[seed.ID])
	}
	n.joinCluster(newFounding(seeds), clusterVersion)
}

// newFounding derives the cluster's ID from the founders' addresses and random incarnations. Two processes from one
// directory then found the same cluster, in which the witnesses can contradict one of them.
func newFounding(seeds []controller.Node) founding {
	founders, hash := controller.ChooseFounders(seeds), fnv.New64a()
	for _, founder := range founders {
		seed := seeds[slices.IndexFunc(seeds, func(seed controller.Node) bool { return seed.ID == founder.Node })]
		_, _ = fmt.Fprintln(hash, founder.Node, founder.Incarnation, seed.PeerAddress) // a hash returns no error
	}
	return founding{Cluster: ids.Cluster(hash.Sum64() | 1), Founders: founders, Seeds: seeds}
}

// joinCluster stores the cluster's identity, before any peer is told of it.
func (n *Node) joinCluster(joined founding, clusterVersion version.Cluster) {
	if n.identity.Cluster != 0 || n.isForeignCluster(joined.Cluster) || n.control.isJoining {
		return
	}
	n.control.isJoining = true
	n.updateIdentity(func(stored *identity) {
		stored.founding, stored.Format = joined, max(stored.Format, clusterVersion)
	}, func(err error) {
		if n.control.isJoining = false; err != nil || n.isStopped {
			n.logger.Error("could not store the cluster's identity", "error", err)
			return
		}
		n.logger.Info("joined cluster", "cluster", fmt.Sprintf("%016x", uint64(joined.Cluster)))
		n.startQuarantine()
		n.foundMetadataGroup()
		for _, p := range n.peerList {
			n.sendHeartbeat(p)
		}
		n.handleDeferredFrames()
	})
}

// mayShareFounding keeps a new cluster from other nodes until a second seed has stored it. Otherwise the seeds
// could found another one after the loss of the founder's disk.
func (n *Node) mayShareFounding(p *peer) bool {
	if len(n.catalog.Load().Nodes) > 0 || slices.ContainsFunc(n.peerList, func(other *peer) bool { return other.cluster != 0 }) {
		return true
	}
	hasOtherSeed := false
	for _, address := range n.config.Seeds {
		id := n.network.GetSeedNode(address)
		if id == p.id {
			return true
		}
		hasOtherSeed = hasOtherSeed || id != n.config.ID
	}
	return !hasOtherSeed
}

func (n *Node) foundMetadataGroup() {
	if n.identity.Cluster != 0 {
		n.foundGroup(ids.MetadataGroup, n.identity.Founders)
	}
}

// groupFounding is the part of a committed placement from which a founder creates its replica.
type groupFounding struct {
	Group    ids.Group            `json:"group"`
	Founders []controller.Founder `json:"founders"`
}

// remindFounders reaches a founder that is cut off from the metadata leader. It would otherwise not create its
// replica, whose vote the group may need.
func (g *group) remindFounders() {
	n := g.node
	if g.id == ids.MetadataGroup || g.placement == nil || !n.isDue(foundingReminderInterval, uint64(g.id)) || g.GetLeader() != ids.NoNode {
		return
	}
	for _, founder := range g.placement.Founders {
		if n.getPeer(founder.Node).link.IsAlive {
			n.call(founder.Node, transport.Control, methodFoundGroup, encodeJSON(groupFounding{g.id, g.placement.Founders}), time.Second, func(CallResult) {})
		}
	}
}

// serveGroupFounding acts only on a group that is newer than the loaded catalog. For an older one the catalog
// decides, because the tombstones of deleted groups are not kept.
func (n *Node) serveGroupFounding(payload []byte, reply func([]byte)) {
	var founded groupFounding
	if catalog := n.catalog.Load(); json.Unmarshal(payload, &founded) == nil && len(catalog.Nodes) > 0 && founded.Group >= catalog.NextGroup {
		n.foundGroup(founded.Group, founded.Founders)
	}
	reply(nil)
}

// planFounding returns the catalog's first records, which go before the first node's registration.
func (n *Node) planFounding() planFunction {
	founded, clusterVersion := n.identity.founding, n.GetClusterVersion()
	return func(*controller.Catalog, controller.View) ([]batch.Record, *controller.Error) {
		return controller.Found(founded.Seeds, founded.Founders, clusterVersion), nil
	}
}

// registerSelf enters the node, or its new incarnation or addresses, in the catalog.
func (n *Node) registerSelf() {
	if n.identity.Cluster == 0 || n.control.isRegistering {
		return
	}
	self := n.describeSelf()
	if registered := n.catalog.Load().Nodes[self.ID]; registered != nil {
		stored := *registered
		if stored.State = ""; stored == self {
			return
		}
	}
	n.control.isRegistering = true
	n.execute(encodeJSON(controller.Command{RegisterNode: &self}), n.now()+2*time.Second, func(err error) {
		delay := time.Duration(0)
		if refusal, isRefusal := err.(*controller.Error); isRefusal { //nolint:errorlint // execute does not wrap it
			n.logger.Error("the cluster refused to register this node", "error", refusal)
			delay = 10 * time.Second
		}
		n.loop.After(delay, func() { n.control.isRegistering = false })
	})
}
