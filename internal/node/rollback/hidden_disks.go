package rollback

import (
	"fmt"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/peers"
	"pacelog/internal/raft"
)

// A node that returns to an earlier disk has probably not lost the later one: that is under a mount, or was moved aside. It may
// hold acknowledged appends, so witnesses remember it as hidden. The status names it while a group waits for it, and a recovery
// without it needs the operator's consent.

const hiddenDiskCheckInterval = 10 * time.Second

// HiddenMember is a hidden disk that a group may have as a voter.
type HiddenMember struct {
	Node        ids.Node        `json:"node"`
	Incarnation ids.Incarnation `json:"incarnation,string"`
}

// FormatLocation names the directory for an operator.
func (m HiddenMember) FormatLocation() string {
	return fmt.Sprintf("%s of node %d", datadir.FormatIncarnationName(m.Incarnation), m.Node)
}

// noteReturningDisk takes the incarnation of each new boot of p, whether or not that is then accepted.
func (d *Detector) noteReturningDisk(p *peers.Peer, incarnation ids.Incarnation) {
	state := getPeerState(p)
	if displaced := state.position.incarnation; slices.Contains(state.position.retired, incarnation) && !slices.Contains(state.hidden, displaced) {
		d.Logger.Warn("peer has returned to an earlier data directory; keep its later one until the cluster is healthy", "peer", p.ID,
			"later_directory", datadir.FormatIncarnationName(displaced))
		state.hidden = append(state.hidden[max(0, len(state.hidden)+1-maxSupersededCount):], displaced)
		d.savePosition(p)
	}
}

// listHiddenDisks omits the disk of each peer's last accepted boot.
func (d *Detector) listHiddenDisks() (disks []HiddenMember) {
	for _, p := range d.Peers.ListPeers() {
		state := getPeerState(p)
		for _, incarnation := range state.hidden {
			if incarnation != state.position.incarnation {
				disks = append(disks, HiddenMember{p.ID, incarnation})
			}
		}
	}
	return disks
}

// mayBeVoter goes by the placement if this node knows no membership of the group.
func (d *Detector) mayBeVoter(id ids.Group, disk HiddenMember) bool {
	members := d.getKnownMembership(id).Members
	if g := d.Groups.FindGroup(id); g != nil {
		members = slices.Concat(members, g.GetMembership().Members)
	}
	if placement := d.Metadata.GetCatalog().Groups[id]; len(members) == 0 && placement != nil {
		return slices.Contains(placement.Voters, disk.Node)
	}
	return slices.ContainsFunc(members, func(member raft.Member) bool {
		return member.CanVote() && member.Node == disk.Node && member.Incarnation == disk.Incarnation
	})
}

// ListHiddenMembers returns the hidden disks that may hold acknowledged appends of a group.
func (d *Detector) ListHiddenMembers(id ids.Group) []HiddenMember {
	return slices.DeleteFunc(d.listHiddenDisks(), func(disk HiddenMember) bool { return !d.mayBeVoter(id, disk) })
}

// listGroupsOnDisk returns those that may have disk as a voter.
func (d *Detector) listGroupsOnDisk(disk HiddenMember) []ids.Group {
	return slices.DeleteFunc(d.Metadata.GetCatalog().GetGroupIDs(), func(id ids.Group) bool { return !d.mayBeVoter(id, disk) })
}

// tickHiddenDisks forgets those that every group has replaced.
func (d *Detector) tickHiddenDisks() {
	if !d.IsDue(hiddenDiskCheckInterval, 0) {
		return
	}
	for _, disk := range d.listHiddenDisks() {
		if d.Metadata.IsCatalogFresh() && len(d.listGroupsOnDisk(disk)) == 0 {
			p := d.Peers.EnsurePeer(disk.Node)
			getPeerState(p).forgetHiddenDisk(disk.Incarnation)
			d.savePosition(p)
		}
	}
}

func (s *peerState) forgetHiddenDisk(incarnation ids.Incarnation) {
	s.hidden = slices.DeleteFunc(s.hidden, func(other ids.Incarnation) bool { return other == incarnation })
}

// DescribeHiddenDisks reports those that a group without a leader waits for.
func (d *Detector) DescribeHiddenDisks() (problems []string) {
	for _, disk := range d.listHiddenDisks() {
		waiting := slices.DeleteFunc(d.listGroupsOnDisk(disk), func(id ids.Group) bool {
			g := d.Groups.FindGroup(id)
			return d.Routes.HasLiveRemoteLeader(id) || g != nil && g.GetRole() == raft.Leader
		})
		if len(waiting) > 0 {
			problems = append(problems, fmt.Sprintf("%d groups without a leader (the first: %s) may have acknowledged records in directory %s; that node has "+
				"returned to an earlier data directory, so restart it on the later one; if that is under a mount, unmount it and add --abandon-volume",
				len(waiting), d.Metadata.GetCatalog().Groups[waiting[0]].GetName(), disk.FormatLocation()))
		}
	}
	return problems
}
