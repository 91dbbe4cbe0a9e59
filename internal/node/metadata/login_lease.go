package metadata

import (
	"math"
	"sync/atomic"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/rpc"
	"pacelog/internal/replica"
	"pacelog/internal/transport"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// A revocation succeeds without a process that is no longer a member: one that was decommissioned, replaced by another
// with its ID, or left out of a recovery of the metadata group. Behind a partition, that process learns of neither. It
// therefore admits logins only under a lease, which the confirmed leader of any group grants, unless its catalog shows the
// removal. A node that can serve one healthy group keeps its lease, also without the metadata group.

const (
	// loginLeaseDuration covers the detection of a failed grantor, an election and a slow confirmation.
	loginLeaseDuration = 6 * time.Second
	// maxLoginLeaseWait is loginLeaseDuration on a clock that runs 5% faster than the holder's.
	maxLoginLeaseWait = loginLeaseDuration + loginLeaseDuration/20
	// loginLeaseRenewalAge is the age of a lease at which its last grantor is asked again. At twice that age, all leaders are.
	loginLeaseRenewalAge = time.Second
	// loginLeaseRetryDelay separates two attempts, and also two searches for a leader while none is known.
	loginLeaseRetryDelay = 250 * time.Millisecond
)

type loginLease struct {
	expiry atomic.Int64 // a time of the loop
	// group has granted the current lease.
	group           ids.Group
	nextAttemptTime time.Duration
	// leaderlessTopology is the topology version in which the last search found no leader, plus one.
	leaderlessTopology uint64
	searchCount        int

	checkedCatalog *controller.Catalog
	removals       removalSummary
	// removalExpiry is the latest end of a lease that this node has granted to a process which is no longer a member.
	removalExpiry time.Duration
}

// removalSummary changes whenever a catalog removes a process from the cluster.
type removalSummary struct {
	generation           uint64
	decommissionedCount  int
	replacementMillisSum int64
}

// leaseHolder follows a request of methodConfirmLeaders that renews a lease. Release 0.5.0 ignores it, and so always grants.
type leaseHolder struct {
	node        ids.Node
	incarnation ids.Incarnation
	version     replica.Version // of its catalog
}

func (h leaseHolder) encode(w *wire.Writer) {
	w.PutInt(int64(h.node))
	w.PutUint(uint64(h.incarnation))
	w.PutUint(h.version.Generation)
	w.PutInt(h.version.Number)
}

// decodeLeaseHolder returns nil for a request that renews no lease.
func decodeLeaseHolder(r *wire.Reader) *leaseHolder {
	if len(r.Buffer) == 0 {
		return nil
	}
	return &leaseHolder{ids.Node(r.GetInt()), ids.Incarnation(r.GetUint()), replica.Version{Generation: r.GetUint(), Number: r.GetInt()}}
}

// isRemoved reports whether the local catalog shows that holder is no member. A newer catalog may have registered it.
func (s *Service) isRemoved(holder *leaseHolder) bool {
	registered := s.GetCatalog().Nodes[holder.node]
	if registered != nil && registered.State == controller.NodeDecommissioned {
		return true
	}
	return (registered == nil || registered.Incarnation != holder.incarnation) && !s.lacksVersion(holder.version)
}

// needsLoginLease is false for the only node of a cluster, which no other can remove.
func (s *Service) needsLoginLease() bool {
	return s.Config.HasAuthentication && s.GetCatalog().ClusterVersion >= version.Cluster6 && len(s.GetCatalog().Nodes) > 1
}

// hasLoginLease may be called from any goroutine. It is also correct after a pause, before the loop runs again.
func (s *Service) hasLoginLease() bool {
	return !s.needsLoginLease() || s.Loop.Now() < time.Duration(s.lease.expiry.Load())
}

func (s *Service) tickLoginLease() {
	lease := &s.lease
	if !s.needsLoginLease() {
		if s.Config.HasAuthentication && s.isConfirmed.Load() { // so that a finalization or a second node interrupts no login
			lease.expiry.Store(int64(s.Now() + loginLeaseDuration))
		}
		return
	}
	s.noteRemovals()
	age := s.Now() - (time.Duration(lease.expiry.Load()) - loginLeaseDuration)
	if age < loginLeaseRenewalAge || s.IsStopped() {
		return
	}
	// The first leader after an outage is asked at once.
	topology, _ := s.Routes.WatchTopology()
	if s.Now() < lease.nextAttemptTime && (lease.leaderlessTopology == 0 || lease.leaderlessTopology == topology+1) {
		return
	}
	lease.nextAttemptTime, lease.leaderlessTopology = s.Now()+loginLeaseRetryDelay, 0
	if leader := s.Indirect.GetClientGroupView(lease.group).Leader; age < 2*loginLeaseRenewalAge && leader != ids.NoNode {
		s.requestLoginLease(leader, lease.group)
	} else if !s.requestLoginLeaseFromAllLeaders() {
		lease.leaderlessTopology = topology + 1
	}
}

// requestLoginLeaseFromAllLeaders asks each node that leads for one of its groups, and returns false if none leads.
// Successive calls select different groups, because a leader may be unable to confirm some.
func (s *Service) requestLoginLeaseFromAllLeaders() bool {
	var leaders []ids.Node
	ledGroups := map[ids.Node][]ids.Group{}
	for _, id := range s.GetCatalog().GetGroupIDs() {
		if leader := s.Indirect.GetClientGroupView(id).Leader; leader != ids.NoNode {
			if ledGroups[leader] = append(ledGroups[leader], id); len(ledGroups[leader]) == 1 {
				leaders = append(leaders, leader)
			}
		}
	}
	s.lease.searchCount++
	for _, leader := range leaders {
		groups := ledGroups[leader]
		// The multiplier is a prime above any group count, so the index visits every group, and skips runs of similar ones.
		s.requestLoginLease(leader, groups[s.lease.searchCount%len(groups)*1_000_003%len(groups)])
	}
	return len(leaders) > 0
}

// requestLoginLease counts the lease from the request, because the answer may be delayed.
func (s *Service) requestLoginLease(leader ids.Node, id ids.Group) {
	var request wire.Writer
	request.PutCount(1)
	request.PutUint(uint64(id))
	request.PutUint(math.MaxUint64) // the generation and offset of a group count that no leader's exceeds
	request.PutInt(0)
	leaseHolder{s.Config.ID, s.Directory.DescribeSelf().Incarnation, s.GetCatalogVersion()}.encode(&request)
	expiry := s.Now() + loginLeaseDuration
	s.Indirect.CallByAnyRoute(leader, transport.Control, methodConfirmLeaders, request.Buffer, loginLeaseDuration, func(result rpc.Result) {
		if len(result.Payload) != 1 || result.Payload[0] != 1 || int64(expiry) <= s.lease.expiry.Load() {
			return
		}
		s.lease.group = id
		if previous := s.lease.expiry.Swap(int64(expiry)); time.Duration(previous) <= s.Now() {
			s.Routes.AdvanceTopologyVersion()
		}
	})
}

// noteRemovals takes the removals in a process's first catalog for new, because its predecessor may have granted leases.
func (s *Service) noteRemovals() {
	lease, catalog := &s.lease, s.GetCatalog()
	summary := lease.removals
	if catalog != lease.checkedCatalog {
		summary, lease.checkedCatalog = removalSummary{}, catalog
		for _, id := range catalog.GetNodeIDs() {
			registered := catalog.Nodes[id]
			summary.replacementMillisSum += registered.DiskReplacementMillis
			if registered.State == controller.NodeDecommissioned {
				summary.decommissionedCount++
			}
		}
	}
	if summary.generation = s.GetCatalogVersion().Generation; summary != lease.removals {
		lease.removals, lease.removalExpiry = summary, s.Now()+maxLoginLeaseWait
	}
}

// getLoginLeaseWait returns how long a removed process may still hold a lease from this node.
func (s *Service) getLoginLeaseWait() time.Duration {
	if !s.needsLoginLease() {
		return 0
	}
	s.noteRemovals()
	return max(0, s.lease.removalExpiry-s.Now())
}
