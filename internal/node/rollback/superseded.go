package rollback

import (
	"slices"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
)

// A node can start before its volume is mounted, so a disk that another has superseded may return. Each incarnation is
// a separate member to consensus, and one that returns is like a node that was down. Its witnesses therefore keep its
// position, and retire it only once the cluster has relied on its loss: at the recovery or deletion of a group that has it as a member.
//
// A superseded incarnation is also in the retired list of the current position, so whoever lacks its position refuses it.

const maxSupersededCount = maxRetiredCount / 2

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
		d.retireSuperseded(id)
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
				d.retireSuperseded(id)
			}
		}
	}
	d.observedCatalog = catalog
}

// retireSuperseded retires the superseded disks of each node where one may be a member of a group. To any other, the group is one that has
// moved away while its node was down.
func (d *Detector) retireSuperseded(id ids.Group) {
	for _, p := range d.Peers.ListPeers() {
		if state := getPeerState(p); len(state.superseded) > 0 && d.mayHaveSupersededMember(id, p.ID) {
			state.superseded = nil
			d.savePosition(p)
			d.WAL.RequestWrite()
		}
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
