package metadata

// CatalogStatus is what a front end may assume about the node's catalog. The methods of Service with the same names
// define the fields.
type CatalogStatus struct {
	IsCurrent            bool // see IsCatalogCurrent
	AreUsersCurrent      bool
	MayHaveMissedChanges bool
}

// GetCatalogStatus may be called from any goroutine.
func (s *Service) GetCatalogStatus() CatalogStatus {
	return CatalogStatus{IsCurrent: s.IsCatalogCurrent(), AreUsersCurrent: s.AreUsersCurrent(), MayHaveMissedChanges: s.MayHaveMissedChanges()}
}
