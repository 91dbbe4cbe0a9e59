package rollback

import (
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/peers"
	"pacelog/internal/raft"
	"pacelog/internal/version"
)

// A node can start before its volume is mounted, so a disk that another has superseded may return. Each incarnation is
// a separate member to consensus, and one that returns is like a node that was down. Its witnesses therefore keep its
// position, until the cluster relies on its loss: at the recovery or deletion of a group that has it as a member. They then
// require their catalog of it, or retire it if that does not show the change.
//
// A superseded incarnation is also in the retired list of the current position, so whoever lacks its position refuses it.

const (
	maxSupersededCount = maxRetiredCount / 2
	// recoveryRecordTimeout bounds how long a disk stays unrestricted after a recovery's membership has arrived.
	recoveryRecordTimeout      = time.Second
	recoveryRecordPollInterval = 10 * time.Millisecond
)

// selectPosition returns the position that a boot of incarnation must not contradict.
func (s *peerState) selectPosition(incarnation ids.Incarnation) *peerWALPosition {
	if index := s.findSuperseded(incarnation); index >= 0 {
		return &s.superseded[index]
	}
	return &s.position
}

func (s *peerState) findSuperseded(incarnation ids.Incarnation) int {
	return slices.IndexFunc(s.superseded, func(position peerWALPosition) bool { return position.incarnation == incarnation })
}

// switchIncarnation precedes the advance of the position to a boot of incarnation.
func (s *peerState) switchIncarnation(incarnation ids.Incarnation) {
	previous := s.position
	if previous.incarnation == 0 || previous.incarnation == incarnation {
		return
	}
	next := peerWALPosition{incarnation: incarnation}
	if index := s.findSuperseded(incarnation); index >= 0 {
		next = s.superseded[index]
	}
	s.setPosition(next)
	previous.retired = nil
	s.superseded = append(s.superseded[max(0, len(s.superseded)+1-maxSupersededCount):], previous)
}

// setPosition makes next the current position. Every other incarnation that either position names is retired in it.
func (s *peerState) setPosition(next peerWALPosition) {
	var retired []ids.Incarnation
	for _, incarnation := range slices.Concat(next.retired, s.position.retired, []ids.Incarnation{s.position.incarnation}) {
		if incarnation != 0 && incarnation != next.incarnation && !slices.Contains(retired, incarnation) {
			retired = append(retired, incarnation)
		}
	}
	next.retired = retired[max(0, len(retired)-maxRetiredCount):]
	if index := s.findSuperseded(next.incarnation); index >= 0 {
		s.superseded = slices.Delete(s.superseded, index, index+1)
	}
	s.position = next
}

// ObserveMembership takes a committed membership before the route of its group has it. A recovery has taken the group's
// superseded disks for lost, and they could form its former majority.
func (d *Detector) ObserveMembership(id ids.Group, membership *raft.Membership) {
	if membership.IsRecoveredSince(d.getKnownMembership(id)) {
		affected, generation := d.listPeersWithSupersededMember(id), raft.GetGeneration(uint64(membership.NextID))
		switch {
		case generation == raft.GetGeneration(uint64(d.getKnownMembership(id).NextID)):
			// A majority has committed the repair of a gap. Only a disk that is still a member could pass on what that has given up.
			d.retireSuperseded(slices.DeleteFunc(affected, func(p *peers.Peer) bool { return !hasSupersededMember(membership, p) }), false)
		case id == ids.MetadataGroup:
			d.retireSuperseded(affected, false) // no record of the catalog shows this recovery
		case len(affected) > 0:
			d.awaitRecoveryRecord(affected, id, generation, d.Now()+recoveryRecordTimeout)
		}
	}
}

func hasSupersededMember(membership *raft.Membership, p *peers.Peer) bool {
	return slices.ContainsFunc(membership.Members, func(member raft.Member) bool {
		return member.Node == p.ID && getPeerState(p).findSuperseded(member.Incarnation) >= 0
	})
}

// awaitRecoveryRecord calls retireSuperseded once the catalog has the recovery of a group into generation, or at deadline. That
// record has committed before the membership, but can arrive later.
func (d *Detector) awaitRecoveryRecord(affected []*peers.Peer, id ids.Group, generation uint64, deadline time.Duration) {
	placement := d.Metadata.GetCatalog().Groups[id]
	isInCatalog := placement != nil && generation <= raft.GetGeneration(placement.Recovery.FirstTerm)
	switch {
	case d.IsStopped():
	case isInCatalog || d.Now() >= deadline || d.Directory.GetClusterVersion() < version.Cluster6:
		d.retireSuperseded(affected, isInCatalog)
	default:
		d.Loop.After(recoveryRecordPollInterval, func() { d.awaitRecoveryRecord(affected, id, generation, deadline) })
	}
}

// getKnownMembership has no members if this node has heard of none.
func (d *Detector) getKnownMembership(id ids.Group) *raft.Membership {
	if route := d.Routes.FindRoute(id); route != nil && route.Membership != nil {
		return route.Membership
	}
	return &raft.Membership{}
}

// ObserveCatalog takes each published catalog, before the routes of deleted groups are dropped. A deletion accepts the
// answer of a node's current disk as proof that the topic's replicas are gone, and a superseded disk could acknowledge
// appends to them.
func (d *Detector) ObserveCatalog(catalog *controller.Catalog, mayDelete bool) {
	previous := d.observedCatalog
	if mayDelete && previous != nil {
		for _, id := range previous.GetGroupIDs() {
			if catalog.IsDeleted(id) || catalog.IsHiddenGroup(id) && !previous.IsHiddenGroup(id) {
				d.retireSuperseded(d.listPeersWithSupersededMember(id), true)
			}
		}
	}
	d.observedCatalog = catalog
}

// listPeersWithSupersededMember returns the nodes where a superseded disk may be a member of a group. To any other disk, the group
// is one that has moved away while its node was down.
func (d *Detector) listPeersWithSupersededMember(id ids.Group) (affected []*peers.Peer) {
	for _, p := range d.Peers.ListPeers() {
		if len(getPeerState(p).superseded) > 0 && d.mayHaveSupersededMember(id, p.ID) {
			affected = append(affected, p)
		}
	}
	return affected
}

// retireSuperseded follows a change that relies on the loss of the superseded disks of affected. If isInCatalog, they may still
// return.
func (d *Detector) retireSuperseded(affected []*peers.Peer, isInCatalog bool) {
	for _, p := range affected {
		if isInCatalog && d.Directory.GetClusterVersion() >= version.Cluster6 {
			d.requireCatalog(p)
		} else {
			getPeerState(p).superseded = nil
		}
		d.savePosition(p)
		d.WAL.RequestWrite()
	}
}

// mayHaveSupersededMember errs toward true if the announced membership may be outdated.
func (d *Detector) mayHaveSupersededMember(id ids.Group, node ids.Node) bool {
	members := d.getKnownMembership(id).Members
	if len(members) == 0 || d.observedCatalog == nil || d.observedCatalog.Groups[id] == nil {
		return true
	}
	if !slices.ContainsFunc(members, func(member raft.Member) bool { return member.Node == node }) {
		return slices.Contains(d.observedCatalog.Groups[id].Voters, node)
	}
	// Only a member on the node's current disk shows that the earlier ones have been replaced.
	current := getPeerState(d.Peers.EnsurePeer(node)).position.incarnation
	return slices.ContainsFunc(members, func(member raft.Member) bool { return member.Node == node && member.Incarnation != current })
}
