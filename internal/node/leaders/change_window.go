package leaders

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/attachment"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// A group is active on all its nodes from the addition of a learner until its promotion, and a node that has lost its disk needs
// that in every group. Leaders therefore add learners to a bounded number of groups at a time, and the other groups wait idle.
// See journal/bugs/bug-wiped-node-stalls-idle-partitions.md.
const (
	// clusterChangeCount is divided among the nodes, because one node may receive all those replicas.
	clusterChangeCount = 1536
	minNodeChangeCount = 64
	// maxChangeSlotAge frees the slot of a change that is slow or cannot end. The change itself continues.
	maxChangeSlotAge = 20 * time.Second
)

// ChangeWindow holds the groups of one node that add a learner, or wait to.
type ChangeWindow struct {
	openGroups    []*group.Group
	waitingGroups []*group.Group // in order of arrival
}

// changeSlot is a replica's state in the ChangeWindow.
type changeSlot struct {
	isOpen, isWaiting bool
	openTime          time.Duration
}

var changeSlotKey = attachment.Register[changeSlot](&group.Registry)

func getChangeSlot(g *group.Group) *changeSlot { return changeSlotKey.Get(g.Attachments) }

// AdmitMembershipChange reports whether AdvanceMembership may run. Otherwise the replica is activated when it may.
func (s *Supervisor) AdmitMembershipChange(w *ChangeWindow, g *group.Group) bool {
	slot := getChangeSlot(g)
	switch {
	case g.ID == ids.MetadataGroup || slot.isOpen || s.isPlaced(g) || !s.needsLearner(g):
		return true
	case slot.isWaiting:
	case len(w.waitingGroups) == 0 && len(w.openGroups) < s.getMaxChangeCount():
		w.openSlot(g, s.Now())
	default:
		slot.isWaiting, w.waitingGroups = true, append(w.waitingGroups, g)
	}
	return slot.isOpen
}

// needsLearner reports that the next step of AdvanceMembership adds a member, and that no earlier change is in progress.
func (s *Supervisor) needsLearner(g *group.Group) bool {
	membership := g.GetMembership()
	if membership.IsJoint() || slices.ContainsFunc(membership.Members, func(member raft.Member) bool { return !member.IsVoter }) {
		return false
	}
	return slices.ContainsFunc(s.getPlacements(g), func(placement raft.Placement) bool {
		return !slices.ContainsFunc(membership.Members, func(member raft.Member) bool {
			return member.Node == placement.Node && member.Incarnation == placement.Incarnation
		})
	})
}

func (s *Supervisor) getMaxChangeCount() int {
	return max(minNodeChangeCount, clusterChangeCount/max(1, len(s.Metadata.GetCatalog().Nodes)))
}

func (w *ChangeWindow) openSlot(g *group.Group, now time.Duration) {
	*getChangeSlot(g) = changeSlot{isOpen: true, openTime: now}
	w.openGroups = append(w.openGroups, g)
}

// TickMembershipChanges gives the slots of the changes that have ended to the groups that have waited longest.
func (s *Supervisor) TickMembershipChanges(w *ChangeWindow) {
	w.openGroups = slices.DeleteFunc(w.openGroups, func(g *group.Group) bool {
		slot := getChangeSlot(g)
		slot.isOpen = g.LedTerm != 0 && g.Placement != nil && !s.isPlaced(g) && s.Now()-slot.openTime < maxChangeSlotAge
		return !slot.isOpen
	})
	for len(w.waitingGroups) > 0 && len(w.openGroups) < s.getMaxChangeCount() {
		g := w.waitingGroups[0]
		w.waitingGroups[0], w.waitingGroups, getChangeSlot(g).isWaiting = nil, w.waitingGroups[1:], false
		if g.LedTerm != 0 {
			w.openSlot(g, s.Now())
			g.Activate()
		}
	}
}
