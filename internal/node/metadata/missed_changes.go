package metadata

import (
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/process"
	"pacelog/internal/raft"
)

// maxTickGap is the longest pause during which the peers still take this node for alive, so that a change of users or
// rights waits for it.
const maxTickGap = peers.SilenceTimeout - process.IdleTickInterval

// MayHaveMissedChanges reports that a metadata leader may have committed changes behind a partition. It holds from
// the loss of the leader while a node neither answers nor refuses connections, or a majority of the voters is missing,
// until the catalog has caught up.
// It also holds after a pause, even before the loop runs again, until a leader has confirmed the catalog.
func (s *Service) MayHaveMissedChanges() bool {
	// The loop sets each condition before it clears the previous one.
	return s.isTickExpired(s.Loop.Now()) || s.pauseCheckCount.Load() > 0 || s.mayHaveMissedChanges.Load()
}

func (s *Service) isTickExpired(now time.Duration) bool {
	expiry := time.Duration(s.tickExpiry.Load())
	return expiry != 0 && now > expiry
}

// ExtendTickExpiry runs at each tick. After a pause, it starts a confirmation of the catalog.
func (s *Service) ExtendTickExpiry() {
	now := s.Loop.Now()
	if s.isTickExpired(now) {
		s.pauseCheckCount.Add(1)
		s.ConfirmCatalog(s.completePauseCheck)
	}
	s.tickExpiry.Store(int64(now + maxTickGap))
}

func (s *Service) completePauseCheck(isConfirmed, isBehind bool) {
	if s.IsStopped() {
		return
	}
	if !isConfirmed && (isBehind || s.Indirect.GetClientGroupView(ids.MetadataGroup).Leader != ids.NoNode) {
		s.ConfirmCatalogInBackground(s.completePauseCheck)
		return
	}
	s.updateMissedChanges()
	s.pauseCheckCount.Add(-1)
}

func (s *Service) updateMissedChanges() {
	switch {
	case s.IsCatalogFresh():
		s.mayHaveMissedChanges.Store(false)
	case s.isFollowingLeader(): // the catalog is still applying the replica's log
	case s.Indirect.GetClientGroupView(ids.MetadataGroup).Leader == ids.NoNode && (s.hasUnreachableNode() || s.isMajorityMissing()):
		s.mayHaveMissedChanges.Store(true)
		s.missedChangesEnd = s.Now() + maxCatalogLag // the peers on this side catch up first
	case s.Now() >= s.missedChangesEnd && s.hasPeerCatalogs():
		s.mayHaveMissedChanges.Store(false)
	}
}

// isMajorityMissing reports that the voters that do not answer can have committed a change by themselves. Refused
// connections do not exclude that: a firewall may reject them, or the voters may have stopped after the commit.
func (s *Service) isMajorityMissing() bool {
	g := s.Groups.FindGroup(ids.MetadataGroup)
	return g != nil && g.GetMembership().HasQuorum(func(member raft.Member) bool { return s.isNodeMissing(member.Node) })
}

func (s *Service) isNodeMissing(id ids.Node) bool {
	p := s.Peers.FindPeer(id)
	return id != s.Config.ID && (p == nil || !p.Link.IsAlive)
}

func (s *Service) hasUnreachableNode() bool {
	catalog := s.GetCatalog()
	return slices.ContainsFunc(catalog.GetNodeIDs(), func(id ids.Node) bool {
		return s.isNodeMissing(id) && catalog.Nodes[id].State != controller.NodeDecommissioned && !s.Peers.HasStopped(id)
	})
}
