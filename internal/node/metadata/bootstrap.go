package metadata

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
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/rpc"
	"pacelog/internal/transport"
	"pacelog/internal/version"
)

const (
	methodBootstrap      = "node.found"
	methodBootstrapGroup = "node.found-group"
	// bootstrapReminderInterval is how often a replica without a leader reminds the group's other initial voters.
	bootstrapReminderInterval = 3 * time.Second
	// memberRedialTime is how long a node listens before it bootstraps a cluster. Any member of an existing cluster
	// that can reach the node's address has dialled it by then, also after one lost SYN.
	memberRedialTime = 1250 * time.Millisecond
)

// InitCluster bootstraps the cluster once all seeds are reachable, unless one of them already belongs to a
// cluster. The error names the seeds that are still missing at timeout.
func (s *Service) InitCluster(timeout time.Duration, done func(error)) {
	s.Loop.Post(func() { s.initCluster(s.Now()+timeout, done) })
}

func (s *Service) initCluster(deadline time.Duration, done func(error)) {
	seeds, missing := s.findSeeds()
	catalog := s.GetCatalog()
	switch {
	case catalog.Nodes[s.Config.ID] != nil && s.IsCatalogCurrent():
		done(nil)
		return
	case s.Now() >= deadline && s.Directory.GetCluster() == 0 && s.Config.Cluster != 0:
		done(fmt.Errorf("node %d has cluster-id %016x, so it founds no cluster, and it has reached no member of that one: %w",
			s.Config.ID, uint64(s.Config.Cluster), nodeerr.ErrUnavailable))
		return
	case s.Now() >= deadline && s.Directory.GetCluster() == 0 && s.hasPeer(isMember):
		done(fmt.Errorf("node %d has reached an existing cluster, which has not admitted it; a single node first needs its cluster-id and a restart: %w",
			s.Config.ID, nodeerr.ErrUnavailable))
		return
	case s.IsStopped() || (s.Now() >= deadline && len(missing) == 0):
		done(fmt.Errorf("the metadata group has no leader yet: %w", nodeerr.ErrUnavailable))
		return
	case s.Now() >= deadline:
		done(fmt.Errorf("seeds not reachable from node %d: %s: %w", s.Config.ID, strings.Join(missing, ", "),
			nodeerr.ErrUnavailable))
		return
	case s.Directory.GetCluster() == 0 && s.Config.Cluster == 0 && len(missing) == 0 && len(seeds) == 1 && s.hasPeer(isLive) && !s.hasPeer(isMember):
		done(&controller.Error{Code: controller.CodeConflict, Message: fmt.Sprintf("node %d is the only seed, so it founds only a cluster of one node, "+
			"but other nodes are connected to it; list at least two nodes in the seeds of every node, and restart them", seeds[0].ID)})
		return
	case s.Directory.GetCluster() == 0 && len(missing) == 0:
		// One node bootstraps, so that concurrent calls on several nodes cannot start two clusters.
		s.Calls.StartCall(seeds[0].ID, transport.Control, methodBootstrap, nil, time.Second, func(rpc.Result) {})
	}
	s.Loop.After(commandRetryDelay, func() { s.initCluster(deadline, done) })
}

func (s *Service) hasPeer(condition func(*peers.Peer) bool) bool {
	return slices.ContainsFunc(s.Peers.ListPeers(), condition)
}

func isLive(p *peers.Peer) bool { return p.Link.IsAlive }

func isMember(p *peers.Peer) bool { return p.Cluster != 0 }

// findSeeds returns the reachable seeds in order of ID, and the addresses of the others. A node without
// seeds is its own.
func (s *Service) findSeeds() (seeds []controller.Node, missing []string) {
	if len(s.Config.Seeds) == 0 {
		return []controller.Node{s.Directory.DescribeSelf()}, nil
	}
	for _, address := range s.Config.Seeds {
		id := ids.NoNode
		if s.Peers.GetNetworkStartTime() != 0 {
			id = s.Network.GetSeedNode(address)
		}
		switch p := s.Peers.FindPeer(id); {
		case id == s.Config.ID:
			seeds = append(seeds, s.Directory.DescribeSelf())
		case p != nil && p.Link.IsAlive:
			seeds = append(seeds, p.Description)
		default:
			missing = append(missing, address)
		}
	}
	slices.SortFunc(seeds, func(a, b controller.Node) int { return int(a.ID - b.ID) })
	return slices.Compact(seeds), missing
}

func (s *Service) bootstrapCluster() {
	if s.Config.Cluster != 0 || s.Peers.GetNetworkStartTime() == 0 ||
		s.Now()-s.Peers.GetNetworkStartTime() < memberRedialTime {
		return
	}
	seeds, missing := s.findSeeds()
	if len(missing) > 0 || seeds[0].ID != s.Config.ID || s.hasPeer(isMember) || len(seeds) == 1 && s.hasPeer(isLive) {
		return
	}
	// Nodes that have dialled in are registered from the start too, so that the first topic can use them.
	for _, p := range s.Peers.ListPeers() {
		if p.Link.IsAlive && !slices.Contains(seeds, p.Description) {
			seeds = append(seeds, p.Description)
		}
	}
	clusterVersion, maxVersions := version.NewestCluster, s.Peers.GetMaxClusterVersions()
	for _, seed := range seeds {
		clusterVersion = min(clusterVersion, maxVersions[seed.ID])
	}
	s.JoinCluster(newBootstrap(seeds), clusterVersion)
}

// newBootstrap derives the cluster's ID from the initial voters' addresses and random incarnations. Two processes from
// one directory then bootstrap the same cluster, in which the peers can contradict one of them.
func newBootstrap(seeds []controller.Node) datadir.Bootstrap {
	initialVoters, hash := controller.ChooseInitialVoters(seeds), fnv.New64a()
	for _, voter := range initialVoters {
		seed := seeds[slices.IndexFunc(seeds, func(seed controller.Node) bool { return seed.ID == voter.Node })]
		_, _ = fmt.Fprintln(hash, voter.Node, voter.Incarnation, seed.PeerAddress) // a hash returns no error
	}
	return datadir.Bootstrap{Cluster: ids.Cluster(hash.Sum64() | 1), InitialVoters: initialVoters, Seeds: seeds}
}

// JoinCluster stores the cluster's identity, before any peer is told of it.
func (s *Service) JoinCluster(joined datadir.Bootstrap, clusterVersion version.Cluster) {
	if s.Directory.GetCluster() != 0 || s.Directory.IsForeignCluster(joined.Cluster) || s.isJoining {
		return
	}
	s.isJoining = true
	s.Directory.StoreBootstrap(joined, clusterVersion, func(err error) {
		s.isJoining = false
		if err != nil || s.IsStopped() {
			s.Logger.Error("could not store the cluster's identity", "error", err)
			return
		}
		s.Logger.Info("joined cluster", "cluster", fmt.Sprintf("%016x", uint64(joined.Cluster)))
		s.Events.HandleClusterJoin()
	})
}

// isFoundingTentative reports that this node has bootstrapped a cluster, and that the second seed may not have stored it.
// That seed stores only one bootstrap, so it decides between two from the first seed: from two processes with its node ID,
// or from before and after the loss of its disk. Until then, the cluster commits nothing, and no other node learns of it.
func (s *Service) isFoundingTentative() bool {
	seeds := s.Directory.GetIdentity().Seeds
	return len(seeds) > 1 && seeds[0].ID == s.Config.ID && seeds[0].Incarnation == s.Directory.GetIdentity().Incarnation &&
		len(s.GetCatalog().Nodes) == 0 && !s.hasPeer(isMember)
}

// MayShareBootstrap reports whether p, which has no cluster, may join this one. A node that can found a cluster alone would
// found another after the loss of its disk, so it admits no second node.
func (s *Service) MayShareBootstrap(p *peers.Peer) bool {
	if s.isFoundingTentative() {
		return p.ID == s.Directory.GetIdentity().Seeds[1].ID
	}
	return !s.Peers.CanFoundAlone() || len(s.GetCatalog().Nodes) > 1
}

// BootstrapMetadataGroup creates this node's replica of the metadata group, if it is one of the first voters. Only a
// sole voter could commit while the founding is tentative.
func (s *Service) BootstrapMetadataGroup() {
	if voters := s.Directory.GetIdentity().InitialVoters; s.Directory.GetCluster() != 0 && (len(voters) > 1 || !s.isFoundingTentative()) {
		s.Replicas.BootstrapGroup(ids.MetadataGroup, voters)
	}
}

// groupBootstrap is the part of a committed placement from which an initial voter creates its replica.
type groupBootstrap struct {
	Group         ids.Group                 `json:"group"`
	InitialVoters []controller.InitialVoter `json:"founders"`
	// PreviousTerm is the argument of raft.Group.SetPreviousTerm.
	PreviousTerm uint64 `json:"previous_term,omitempty"`
}

// NotifyInitialVoters reaches a voter that is cut off from the metadata leader. It would otherwise not create its
// replica, whose vote the group may need.
func (s *Service) NotifyInitialVoters(g *group.Group) {
	if s.GetCatalog().IsRestoredGroup(g.ID) {
		return
	}
	if g.ID == ids.MetadataGroup || g.Placement == nil || !s.IsDue(bootstrapReminderInterval, uint64(g.ID)) ||
		g.GetLeader() != ids.NoNode {
		return
	}
	if g.GetTerm() > 0 && !g.IsIsolated() {
		return // no vote is missing so far, and thousands of groups can be between leaders
	}
	for _, voter := range g.Placement.InitialVoters {
		if s.Peers.EnsurePeer(voter.Node).Link.IsAlive {
			s.Calls.StartCall(voter.Node, transport.Control, methodBootstrapGroup,
				rpc.EncodeJSON(groupBootstrap{g.ID, g.Placement.InitialVoters, s.GetCatalog().GetReleasedTerm(g.Placement.Topic)}),
				time.Second, func(rpc.Result) {})
		}
	}
}

// serveGroupBootstrap acts only on a group that is newer than the loaded catalog. For an older one the catalog
// decides, because the tombstones of deleted groups are not kept.
func (s *Service) serveGroupBootstrap(payload []byte, reply func([]byte)) {
	var bootstrapped groupBootstrap
	if catalog := s.GetCatalog(); json.Unmarshal(payload, &bootstrapped) == nil && len(catalog.Nodes) > 0 &&
		bootstrapped.Group >= catalog.NextGroup {
		s.Replicas.BootstrapGroup(bootstrapped.Group, bootstrapped.InitialVoters)
		if g := s.Groups.FindGroup(bootstrapped.Group); g != nil {
			g.SetPreviousTerm(bootstrapped.PreviousTerm)
		}
	}
	reply(nil)
}

// planBootstrap returns the catalog's first records, which go before the first node's registration.
func (s *Service) planBootstrap() planFunction {
	bootstrapped, clusterVersion := s.Directory.GetIdentity().Bootstrap, s.Directory.GetClusterVersion()
	return func(*controller.Catalog, controller.View) ([]batch.Record, *controller.Error) {
		return controller.PlanBootstrap(bootstrapped.Seeds, bootstrapped.InitialVoters, clusterVersion), nil
	}
}

// registerSelf enters the node, or its new incarnation or addresses, in the catalog.
func (s *Service) registerSelf() {
	if s.Directory.GetCluster() == 0 || s.isRegistering {
		return
	}
	if len(s.GetCatalog().Nodes) == 0 {
		s.BootstrapMetadataGroup() // once the founding is no longer tentative
	}
	self := s.Directory.DescribeSelf()
	if s.GetCatalog().ClusterVersion >= version.Cluster5 {
		self.DiskBytes, self.ExternalKafkaAddress = s.Disk.GetTotalBytes(), s.Config.ExternalKafkaAddress
	}
	if registered := s.GetCatalog().Nodes[self.ID]; registered != nil {
		if self.DiskBytes == 0 || registered.IsDiskSizeCurrent(self.DiskBytes) {
			self.DiskBytes = registered.DiskBytes
		}
		stored := *registered
		stored.State, stored.WasDrained, stored.DiskReplacementMillis = "", false, 0
		if stored == self {
			return
		}
	}
	s.isRegistering = true
	s.executeCommand(rpc.EncodeJSON(controller.Command{RegisterNode: &self}), s.Now()+2*time.Second, func(err error) {
		delay := time.Duration(0)
		if refusal, isRefusal := err.(*controller.Error); isRefusal { //nolint:errorlint // executeCommand does not wrap it
			s.Logger.Error("the cluster refused to register this node", "error", refusal)
			delay = 10 * time.Second
		}
		s.Loop.After(delay, func() { s.isRegistering = false })
	})
}
