package metadata

import "time"

// MaxLoginLeaseDelay is how long a response waits for the node's login lease, which returns one round trip after a leader.
const MaxLoginLeaseDelay = time.Second

// CatalogStatus is what a front end may assume about the node's catalog. The methods of Service with the same names
// define the fields.
type CatalogStatus struct {
	IsCurrent            bool // see IsCatalogCurrent
	AreUsersCurrent      bool
	HasLoginLeaseExpired bool // see loginLease
	MayHaveMissedChanges bool
	MayPrecedeRecovery   bool
}

// GetCatalogStatus may be called from any goroutine.
func (s *Service) GetCatalogStatus() CatalogStatus {
	return CatalogStatus{
		IsCurrent: s.IsCatalogCurrent(), AreUsersCurrent: s.AreUsersCurrent(), MayHaveMissedChanges: s.MayHaveMissedChanges(),
		MayPrecedeRecovery: s.MayPrecedeRecovery(), HasLoginLeaseExpired: !s.hasLoginLease(),
	}
}

// MayPrecedeRecovery reports that this node takes part in a recovery of the metadata group which may have committed, and
// that its catalog is from before that. The recovery can have discarded any of its changes. It may lag by a tick.
func (s *Service) MayPrecedeRecovery() bool { return s.mayPrecedeRecovery.Load() }

func (s *Service) updateRecoveryStatus() {
	identity := s.Directory.GetIdentity()
	// A recovery that failed stays prepared, so it counts only while this node has no metadata leader.
	s.mayPrecedeRecovery.Store(s.GetCatalogVersion().Generation < identity.Lineage.GetGeneration() ||
		len(identity.PreparedRecoveries) > 0 && !s.IsCatalogFresh())
}
