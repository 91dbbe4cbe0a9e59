package metadata

import (
	"slices"
	"sync/atomic"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/rpc"
	"pacelog/internal/raft"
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
	methodGrantLoginLease = "node.grant-login-lease" // from version.Cluster6

	// loginLeaseDuration covers the detection of a failed grantor, an election and a slow confirmation.
	loginLeaseDuration = 6 * time.Second
	// maxLoginLeaseWait is loginLeaseDuration on a clock that runs 5% faster than the holder's.
	maxLoginLeaseWait = loginLeaseDuration + loginLeaseDuration/20
	// loginLeaseRenewalAge is the age of a lease at which the metadata leader, or else its last grantor, is asked again.
	// At twice that age, all leaders are.
	loginLeaseRenewalAge = time.Second
	// loginLeaseRetryDelay separates two attempts, and also two searches for a leader while none is known.
	loginLeaseRetryDelay = 250 * time.Millisecond
)

type loginLease struct {
	expiry atomic.Int64 // a time of the loop
	// grantor has granted the current lease. It is 0 before the first.
	grantor         ids.Node
	nextAttemptTime time.Duration
	// leaderlessTopology is the topology version in which the last search found no leader, plus one.
	leaderlessTopology uint64

	// confirmedGroup is the led group by which this node has last granted a lease. It is used again until confirmedGroupExpiry.
	confirmedGroup       ids.Group
	confirmedGroupExpiry time.Duration
	searchCount          int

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

// leaseHolder is a request of methodGrantLoginLease.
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

func decodeLeaseHolder(r *wire.Reader) leaseHolder {
	return leaseHolder{ids.Node(r.GetInt()), ids.Incarnation(r.GetUint()), replica.Version{Generation: r.GetUint(), Number: r.GetInt()}}
}

// isRemoved reports whether the local catalog shows that holder is no member. A newer catalog may have registered it.
func (s *Service) isRemoved(holder leaseHolder) bool {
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
	leader := s.Indirect.GetClientGroupView(ids.MetadataGroup).Leader
	if leader == ids.NoNode {
		leader = lease.grantor
	}
	if age < 2*loginLeaseRenewalAge && leader > 0 {
		s.requestLoginLease(leader)
	} else if !s.requestLoginLeaseFromAllLeaders() {
		lease.leaderlessTopology = topology + 1
	}
}

// requestLoginLeaseFromAllLeaders returns false if no node leads.
func (s *Service) requestLoginLeaseFromAllLeaders() bool {
	var leaders []ids.Node
	isListed := map[ids.Node]bool{ids.NoNode: true}
	for _, id := range s.GetCatalog().GetGroupIDs() {
		if leader := s.Indirect.GetClientGroupView(id).Leader; !isListed[leader] {
			leaders, isListed[leader] = append(leaders, leader), true
		}
	}
	for _, leader := range leaders {
		s.requestLoginLease(leader)
	}
	return len(leaders) > 0
}

// requestLoginLease counts the lease from the request, because the answer may be delayed.
func (s *Service) requestLoginLease(leader ids.Node) {
	var request wire.Writer
	leaseHolder{s.Config.ID, s.Directory.DescribeSelf().Incarnation, s.GetCatalogVersion()}.encode(&request)
	expiry := s.Now() + loginLeaseDuration
	s.Indirect.CallByAnyRoute(leader, transport.Control, methodGrantLoginLease, request.Buffer, loginLeaseDuration, func(result rpc.Result) {
		if len(result.Payload) != 1 || result.Payload[0] != 1 || int64(expiry) <= s.lease.expiry.Load() {
			return
		}
		s.lease.grantor = leader
		if previous := s.lease.expiry.Swap(int64(expiry)); time.Duration(previous) <= s.Now() {
			s.Routes.AdvanceTopologyVersion()
		}
	})
}

// serveLoginLease grants a lease by replying with the byte 1.
func (s *Service) serveLoginLease(payload []byte, reply func([]byte)) {
	request := wire.Reader{Buffer: payload}
	holder := decodeLeaseHolder(&request)
	id, isFound := s.chooseLeaseGroup()
	if request.Err != nil || !isFound {
		reply(nil)
		return
	}
	s.Access.ConfirmLeader(id, func(g *group.Group, err error) {
		if err != nil || g.IsSealed() || s.isRemoved(holder) {
			reply(nil)
			return
		}
		s.lease.confirmedGroup, s.lease.confirmedGroupExpiry = id, s.Now()+2*loginLeaseRenewalAge
		reply([]byte{1})
	})
}

// canGrantLease is false for the group of a deleted topic, which a decommission does not move.
func (s *Service) canGrantLease(id ids.Group) bool {
	g := s.Groups.FindGroup(id)
	return g != nil && !g.IsClosed && g.GetLeaderTerm() != 0 && !g.IsSealed()
}

// chooseLeaseGroup keeps to one group while that confirms, so that the others stay idle. Otherwise successive calls select
// different groups, because some may have lost their majority unnoticed.
func (s *Service) chooseLeaseGroup() (id ids.Group, isFound bool) {
	lease := &s.lease
	if s.Now() < lease.confirmedGroupExpiry && s.canGrantLease(lease.confirmedGroup) {
		return lease.confirmedGroup, true
	}
	if s.canGrantLease(ids.MetadataGroup) {
		return ids.MetadataGroup, true
	}
	groups := slices.DeleteFunc(slices.Clone(s.GetCatalog().GetGroupIDs()), func(id ids.Group) bool { return !s.canGrantLease(id) })
	if len(groups) == 0 {
		return 0, false
	}
	lease.searchCount++
	// The multiplier is a prime above any group count, so the index visits every group, and skips runs of similar ones.
	return groups[lease.searchCount%len(groups)*1_000_003%len(groups)], true
}

// mayPredecessorLead reports that a process which this node has replaced may still lead a group, and so renew its own lease.
// The group then has neither a leader nor a replica here. Group.Voters is only the target of a move, so the predecessor
// may also lead a group for which this process has heard of no leader, unless stopped voters explain that.
func (s *Service) mayPredecessorLead() bool {
	catalog := s.GetCatalog()
	if !s.needsLoginLease() || !wasReplaced(catalog, s.Config.ID) {
		return false
	}
	isReplaced := func(id ids.Node) bool { return wasReplaced(catalog, id) }
	isRunning := func(id ids.Node) bool { return !catalog.GetProcess(id).IsStopped }
	return slices.ContainsFunc(catalog.GetGroupIDs(), func(id ids.Group) bool {
		if s.Groups.FindGroup(id) != nil || catalog.IsHiddenGroup(id) {
			return false
		}
		voters, view := catalog.Groups[id].Voters, s.Indirect.GetClientGroupView(id)
		return view.Leader == ids.NoNode &&
			(slices.Contains(voters, s.Config.ID) && holdsForMajority(voters, isReplaced) || view.Term == 0 && holdsForMajority(voters, isRunning))
	})
}

// isPredecessorAnnounced is mayPredecessorLead for another node: a group has no leader, and most voters of its last
// announced membership are replaced processes, among them one of that node.
func (s *Service) isPredecessorAnnounced(node ids.Node) bool {
	catalog := s.GetCatalog()
	if !s.needsLoginLease() || !wasReplaced(catalog, node) {
		return false
	}
	isReplaced := func(member raft.Member) bool {
		return wasReplaced(catalog, member.Node) && catalog.Nodes[member.Node].Incarnation != member.Incarnation
	}
	return slices.ContainsFunc(catalog.GetGroupIDs(), func(id ids.Group) bool {
		view := s.Indirect.GetClientGroupView(id)
		if view.Leader != ids.NoNode || view.Membership == nil || catalog.IsHiddenGroup(id) {
			return false
		}
		voters := slices.DeleteFunc(slices.Clone(view.Membership.Members), func(member raft.Member) bool { return !member.IsVoter })
		return holdsForMajority(voters, isReplaced) && slices.ContainsFunc(voters, func(member raft.Member) bool { return member.Node == node && isReplaced(member) })
	})
}

func wasReplaced(catalog *controller.Catalog, id ids.Node) bool {
	return catalog.Nodes[id] != nil && catalog.Nodes[id].DiskReplacementMillis != 0
}

func holdsForMajority[T any](voters []T, predicate func(T) bool) bool {
	return 2*len(slices.DeleteFunc(slices.Clone(voters), predicate)) < len(voters)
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
