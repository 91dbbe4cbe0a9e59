package metadata

import "time"

// reconciliationDelayPerGroup spaces the runs of controller.Reconcile on an unchanged cluster, which then take 0.4% of a core.
// Only a timeout can give such a run something to do.
const (
	reconciliationDelayPerGroup = 400 * time.Microsecond
	maxReconciliationDelay      = 10 * time.Second
)

// reconciliation describes the latest run of controller.Reconcile.
type reconciliation struct {
	topologyVersion uint64
	nextTime        time.Duration
}

// startReconciliation is called once per second, and reports whether a run is due.
func (s *Service) startReconciliation(hasNewLoads bool) bool {
	version, _ := s.Routes.WatchTopology()
	if !hasNewLoads && version == s.reconciliation.topologyVersion && s.Now() < s.reconciliation.nextTime {
		return false
	}
	delay := min(time.Duration(len(s.GetCatalog().Groups))*reconciliationDelayPerGroup, maxReconciliationDelay)
	s.reconciliation = reconciliation{version, s.Now() + delay}
	return true
}
