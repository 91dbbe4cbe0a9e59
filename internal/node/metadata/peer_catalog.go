package metadata

import (
	"encoding/json"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/rpc"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/transport"
)

// A node whose replica does not follow a metadata leader compares its catalog with those of its peers, and copies a
// newer one into memory.

const (
	methodGetCatalogVersion = "node.catalog-version"
	comparisonInterval      = 250 * time.Millisecond
	// comparisonPeerCount is how many peers are asked again per interval. A peer that connects is asked at once.
	comparisonPeerCount = 4
	// maxCatalogLag is how long a peer may hold a newer catalog before the local one stops being current.
	maxCatalogLag = 2 * time.Second
)

// catalogVersions is the reply to methodGetCatalogVersion. The request is empty, or a version that the receiver
// should get.
type catalogVersions struct {
	Stored    replica.Version `json:"stored"` // what methodReadCatalog can serve
	Published replica.Version `json:"published"`
	// LeaseWaitMillis is how long a process that is no longer a member may still hold a loginLease from the sender.
	LeaseWaitMillis int64 `json:"lease_wait_ms,omitempty"`
	// MayPredecessorLead means that this wait has no bound; see mayPredecessorLead.
	MayPredecessorLead bool `json:"may_predecessor_lead,omitempty"`
}

// peerComparison is what one live peer has answered since the local replica stopped following a leader.
type peerComparison struct {
	isAsked, hasAnswered bool
	version              replica.Version
	// awaitedVersion is the oldest reported version that the published catalog lacked, since awaitedTime.
	awaitedVersion replica.Version
	awaitedTime    time.Duration
}

type peerComparisons struct {
	list     []*peerComparison
	byNode   map[ids.Node]*peerComparison
	rotation int
	dueTime  time.Duration
	// nextUrgentTime limits the rate of requestComparison.
	nextUrgentTime time.Duration
	isTransferring bool
	// replica is the commit offset of a local replica that is behind its leader. It is awaited until it is published.
	replica peerComparison
}

func (s *Service) isFollowingLeader() bool {
	g := s.Groups.FindGroup(ids.MetadataGroup)
	return g != nil && g.IsInStep() && g.GetLeader() != ids.NoNode
}

func (s *Service) listLivePeers() []*peers.Peer {
	return slices.DeleteFunc(slices.Clone(s.Peers.ListPeers()), func(p *peers.Peer) bool {
		return !p.Link.IsAlive || p.Cluster != s.Directory.GetCluster()
	})
}

// requestComparison reports that the published catalog lacks a committed change.
func (s *Service) requestComparison() {
	if c := &s.comparisons; s.Now() >= c.nextUrgentTime {
		c.dueTime, c.nextUrgentTime = s.Now(), s.Now()+propagationRetryDelay
		s.NoteActivity()
	}
}

func (s *Service) tickComparisons() {
	c := &s.comparisons
	if g := s.Groups.FindGroup(ids.MetadataGroup); g != nil && g.GetLeader() != ids.NoNode &&
		(len(g.GetGaps()) > 0 || !g.IsInStep() || s.lacksVersion(c.replica.awaitedVersion)) {
		s.awaitVersion(&c.replica, getCommittedVersion(g))
	} else {
		c.replica = peerComparison{}
	}
	if s.isFollowingLeader() || s.Directory.GetCluster() == 0 {
		c.list, c.byNode = nil, nil
		return
	}
	livePeers, previous := s.listLivePeers(), c.byNode
	c.list, c.byNode = c.list[:0], make(map[ids.Node]*peerComparison, len(livePeers))
	repeatCount := 0
	if s.Now() >= c.dueTime {
		repeatCount, c.dueTime = comparisonPeerCount, s.Now()+comparisonInterval
		c.rotation += comparisonPeerCount
	}
	for index, p := range livePeers {
		comparison := previous[p.ID]
		if comparison == nil {
			comparison = &peerComparison{}
		}
		c.list, c.byNode[p.ID] = append(c.list, comparison), comparison
		if !comparison.isAsked && (!comparison.hasAnswered || (index+c.rotation+int(s.Config.ID))%len(livePeers) < repeatCount) {
			s.compareWithPeer(p, comparison)
		}
	}
}

func (s *Service) compareWithPeer(p *peers.Peer, comparison *peerComparison) {
	comparison.isAsked = true
	s.Calls.StartCall(p.ID, transport.Control, methodGetCatalogVersion, nil, propagationCallTimeout, func(result rpc.Result) {
		comparison.isAsked = false
		var versions catalogVersions
		if json.Unmarshal(result.Payload, &versions) != nil {
			return
		}
		comparison.hasAnswered, comparison.version = true, versions.Stored
		s.awaitVersion(comparison, versions.Stored)
		if s.lacksVersion(versions.Stored) && !s.comparisons.isTransferring && !s.isFollowingLeader() && !s.isReadingBacklog() &&
			!s.IsStopped() {
			s.startCatalogTransfer(p.ID, versions.Stored.Generation)
		}
	})
}

func (s *Service) awaitVersion(comparison *peerComparison, reported replica.Version) {
	if !s.lacksVersion(comparison.awaitedVersion) || reported.IsBefore(comparison.awaitedVersion) {
		comparison.awaitedVersion, comparison.awaitedTime = reported, s.Now()
	}
}

func getCommittedVersion(g *group.Group) replica.Version {
	return replica.Version{Generation: raft.GetGeneration(g.GetTermAt(g.GetCommitIndex())), Number: g.GetState().NextOffset}
}

func (s *Service) lacksVersion(required replica.Version) bool {
	return s.GetCatalogVersion().IsBefore(required)
}

// hasPeerCatalogs reports whether every live peer has answered, and the catalog holds what each reported.
func (s *Service) hasPeerCatalogs() bool {
	for _, comparison := range s.comparisons.list {
		if !comparison.hasAnswered || s.lacksVersion(comparison.awaitedVersion) {
			return false
		}
	}
	return true
}

// isBehindPeer reports whether a live peer has held a newer catalog for longer than maxCatalogLag, or the leader has
// committed one that no peer can deliver.
func (s *Service) isBehindPeer() bool {
	isOverdue := func(comparison *peerComparison) bool {
		return s.lacksVersion(comparison.awaitedVersion) && s.Now()-comparison.awaitedTime > maxCatalogLag
	}
	return isOverdue(&s.comparisons.replica) || slices.ContainsFunc(s.comparisons.list, isOverdue)
}

func (s *Service) serveCatalogVersion(payload []byte, reply func([]byte)) {
	var required replica.Version
	if json.Unmarshal(payload, &required) == nil && s.lacksVersion(required) {
		s.requestComparison()
	}
	// The previous process may have confirmed a deletion by a copy that it held only in memory.
	if len(payload) > 0 && !s.isConfirmed.Load() {
		reply(nil)
		return
	}
	reply(rpc.EncodeJSON(catalogVersions{
		Stored: s.getStoredVersion(), Published: s.GetCatalogVersion(), LeaseWaitMillis: s.getLoginLeaseWait().Milliseconds(),
		MayPredecessorLead: len(payload) > 0 && s.mayPredecessorLead(),
	}))
}
