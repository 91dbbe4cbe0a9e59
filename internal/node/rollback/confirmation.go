package rollback

import (
	"fmt"
	"slices"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/raft"
	"pacelog/internal/version"
)

// RecordConfirmation notes that p has found no contradiction in this node's boot.
func (d *Detector) RecordConfirmation(p *peers.Peer) {
	state, bootNumber := getPeerState(p), d.Directory.GetBoot().Number
	if state.confirmingIncarnation = p.Link.Incarnation; state.confirmedBootNumber != bootNumber {
		// The history keeps the first boot in any case.
		if state.confirmedBootNumber = bootNumber; bootNumber > 1 && d.Directory.GetClusterVersion() >= version.Cluster6 {
			d.savePosition(p)
		}
	}
}

// ListBootsFor returns the history that p checks against its position.
func (d *Detector) ListBootsFor(p *peers.Peer) []datadir.Boot {
	return datadir.SelectBoots(d.Directory.GetBoots(), getPeerState(p).confirmedBootNumber)
}

// isBootConfirmed also tries the announced voters, the placed ones, and those of the longest polled log. The replica's
// own membership may be so old that its majority no longer exists, and without its vote there may be no leader to
// announce a newer one or to bring a newer catalog.
func (d *Detector) isBootConfirmed(g *group.Group) bool {
	entry, polled := d.Routes.FindRoute(g.ID), getState(g).voteFloor.membership
	return d.IsConfirmedBy(g.GetMembership()) || (entry != nil && d.IsConfirmedBy(entry.Membership)) ||
		(g.Placement != nil && d.IsConfirmedBy(newPlacedMembership(g.Placement))) || (polled != nil && d.IsConfirmedBy(polled))
}

func newPlacedMembership(placement *controller.Group) *raft.Membership {
	membership := &raft.Membership{}
	for _, id := range placement.Voters {
		membership.Members = append(membership.Members, raft.Member{Node: id, IsVoter: true})
	}
	return membership
}

// IsConfirmedBy reports whether a majority of membership, counting this node, has found no contradiction in this
// boot. Until then a replica neither votes nor answers. A copied directory may be of any age, and a single voter
// may have seen its later writes, so it needs all of them.
func (d *Detector) IsConfirmedBy(membership *raft.Membership) bool {
	switch {
	case d.marker.isCopy:
		if slices.ContainsFunc(membership.Members, d.isAwaitedByCopy) || !d.hasOtherVoter(membership) && !d.isConfirmedByCluster() {
			return false
		}
	case d.Directory.GetBoot().Number == 1:
		return true // nothing came before that could be lost
	case !membership.HasQuorum(func(member raft.Member) bool {
		return member.Node == d.Config.ID || getPeerState(d.Peers.EnsurePeer(member.Node)).confirmingIncarnation != 0
	}):
		return false
	case !d.hasOtherVoter(membership) && d.Now()-d.Peers.GetNetworkStartTime() < voteFloorTimeout &&
		slices.ContainsFunc(d.Peers.ListPeers(), d.isConnecting):
		return false // the group may have grown after a device snapshot, so any peer can be a witness
	}
	return d.Peers.GetNetworkStartTime() != 0 && (d.Now()-d.Peers.GetNetworkStartTime() >= contradictionTimeout ||
		!slices.ContainsFunc(d.Peers.ListPeers(), func(p *peers.Peer) bool {
			return getPeerState(p).confirmingIncarnation == 0
		}))
}

// isConnecting reports that p may yet contradict this boot. The handshake with a distant peer outlasts contradictionTimeout.
func (d *Detector) isConnecting(p *peers.Peer) bool {
	return getPeerState(p).confirmingIncarnation == 0 && d.Network.MayBeReachable(p.ID)
}

func (d *Detector) hasOtherVoter(membership *raft.Membership) bool {
	return slices.ContainsFunc(membership.Members, func(member raft.Member) bool { return member.CanVote() && member.Node != d.Config.ID })
}

// isConfirmedByCluster stands in for the witnesses that a sole voter lacks. Its group may have grown since the copy,
// which takes a later write of this node's metadata replica.
func (d *Detector) isConfirmedByCluster() bool {
	metadata := d.Groups.FindGroup(ids.MetadataGroup)
	if metadata == nil || d.IsVerified(metadata) {
		return true
	}
	return !d.hasOtherVoter(metadata.GetMembership()) && !slices.ContainsFunc(metadata.GetMembership().Members, func(member raft.Member) bool {
		return member.Node != d.Config.ID && getPeerState(d.Peers.EnsurePeer(member.Node)).confirmingIncarnation == 0
	})
}

// isAwaitedByCopy reports whether member has yet to confirm a copied directory. A voter that has lost its own
// disk has lost its recorded positions too, and never can.
func (d *Detector) isAwaitedByCopy(member raft.Member) bool {
	confirming := getPeerState(d.Peers.EnsurePeer(member.Node)).confirmingIncarnation
	return member.CanVote() && member.Node != d.Config.ID && (confirming == 0 || confirming != member.Incarnation)
}

func (d *Detector) DescribeUnconfirmed(replicaCount int) string {
	if !d.marker.isCopy {
		return fmt.Sprintf("%d replicas wait for a majority of their group to confirm this node's disk", replicaCount)
	}
	var awaited []ids.Node
	for _, g := range d.Groups.ListGroups() {
		if g.HasVoteFloor() {
			awaited = append(awaited, getState(g).voteFloor.awaitedNodes...)
		}
		for _, member := range g.GetMembership().Members {
			// The learners of the metadata group confirm its sole voter.
			member.IsVoter = member.IsVoter || g.ID == ids.MetadataGroup && !d.hasOtherVoter(g.GetMembership())
			if !d.IsVerified(g) && d.isAwaitedByCopy(member) {
				awaited = append(awaited, member.Node)
			}
		}
	}
	slices.Sort(awaited)
	return fmt.Sprintf("the data directory is a copy, and %d replicas wait for nodes %v to confirm that it is current; "+
		"start those nodes, or run `pacelog group recover` if their disks are lost", replicaCount,
		slices.Compact(awaited))
}
