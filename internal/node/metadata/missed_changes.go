package metadata

import (
	"slices"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// MayHaveMissedChanges reports that a metadata leader may have committed changes behind a partition. It holds from
// the loss of the leader while a node neither answers nor refuses connections, until the catalog has caught up.
func (s *Service) MayHaveMissedChanges() bool { return s.mayHaveMissedChanges.Load() }

func (s *Service) updateMissedChanges() {
	switch {
	case s.IsCatalogFresh():
		s.mayHaveMissedChanges.Store(false)
	case s.isFollowingLeader(): // the catalog is still applying the replica's log
	case s.Indirect.GetClientGroupView(ids.MetadataGroup).Leader == ids.NoNode && s.hasUnreachableNode():
		s.mayHaveMissedChanges.Store(true)
		s.missedChangesEnd = s.Now() + maxCatalogLag // the peers on this side catch up first
	case s.Now() >= s.missedChangesEnd && s.hasPeerCatalogs():
		s.mayHaveMissedChanges.Store(false)
	}
}

func (s *Service) hasUnreachableNode() bool {
	catalog := s.GetCatalog()
	return slices.ContainsFunc(catalog.GetNodeIDs(), func(id ids.Node) bool {
		p := s.Peers.FindPeer(id)
		return id != s.Config.ID && catalog.Nodes[id].State != controller.NodeDecommissioned &&
			(p == nil || !p.Link.IsAlive) && !s.Peers.HasStopped(id)
	})
}
