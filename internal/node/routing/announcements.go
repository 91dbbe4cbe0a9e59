package routing

import (
	"maps"
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

const (
	// announcementInterval is how often a leader repeats its announcements, in case one was lost.
	announcementInterval = 5 * time.Second
	// inheritedInStepAge is how long a new leader keeps its predecessor's in-step set while it measures its own.
	inheritedInStepAge = time.Second
)

// Route is what a leader has announced about its group.
type Route struct {
	View       controller.GroupView
	version    uint64 // within the term
	Membership *raft.Membership
}

func newRoute(leader ids.Node, term, version uint64, membership *raft.Membership, inStep []ids.Node) *Route {
	view := controller.GroupView{Leader: leader, Term: term, InStep: inStep, IsChanging: membership.IsJoint()}
	for _, member := range membership.Members {
		if member.CanVote() && !slices.Contains(view.Voters, member.Node) {
			view.Voters = append(view.Voters, member.Node)
		} else if !member.CanVote() {
			view.Learners = append(view.Learners, member.Node)
		}
	}
	return &Route{view, version, membership}
}

func (t *Table) setRoute(id ids.Group, entry *Route) {
	t.entries[id] = entry
	t.topology.update(func() {
		t.topology.views[id] = entry.View
		t.topology.changes.addGroup(id)
	})
}

// UpdateAnnouncement announces the leader's group if anything in it has changed.
func (t *Table) UpdateAnnouncement(g *group.Group) {
	old, term, membership := t.entries[g.ID], g.GetTerm(), g.GetCommittedMembership()
	if old != nil && old.View.Term > term {
		return
	}
	var buffer [8]ids.Node
	inStep := append(buffer[:0], t.Config.ID)
	isNew := g.GetLeaderAge() < inheritedInStepAge
	isEmpty := g.GetState().NextOffset == 0
	g.VisitProgress(func(progress raft.Progress) {
		if member, _ := membership.FindMember(progress.Member.ID); member.CanVote() &&
			!slices.Contains(inStep, member.Node) &&
			(progress.WasInStep || (isNew && progress.IsAlive &&
				(isEmpty || (old != nil && slices.Contains(old.View.InStep, member.Node))))) {
			inStep = append(inStep, member.Node)
		}
	})
	version := uint64(1)
	if old != nil && old.View.Term == term {
		if old.Membership == membership && slices.Equal(old.View.InStep, inStep) {
			return
		}
		version = old.version + 1
	}
	t.setRoute(g.ID, newRoute(t.Config.ID, term, version, membership, slices.Clone(inStep)))
	t.changed = append(t.changed, g.ID)
}

// clearLeader keeps a group's members and marks its leader as unknown.
func (t *Table) clearLeader(id ids.Group, version uint64) {
	cleared := *t.entries[id]
	cleared.View.Leader, cleared.version = ids.NoNode, version
	t.setRoute(id, &cleared)
}

// ForgetLeader is called when a node has restarted, and so leads nothing. The versions stay, because the
// new boot may be a duplicate process, after which the original repeats its announcements.
func (t *Table) ForgetLeader(leader ids.Node) {
	for _, id := range slices.Sorted(maps.Keys(t.entries)) {
		if entry := t.entries[id]; entry.View.Leader == leader {
			t.clearLeader(id, entry.version)
		}
	}
}

func (t *Table) TickAnnouncements() {
	if t.IsDue(100*time.Millisecond, 0) {
		for _, g := range t.Groups.ListGroups() {
			entry := t.entries[g.ID]
			if g.GetRole() == raft.Leader {
				t.UpdateAnnouncement(g)
			} else if entry != nil && entry.View.Leader == t.Config.ID &&
				t.Now()-g.StepDownTime > 100*time.Millisecond {
				// After a transfer the successor's announcement comes first, and clients never see a gap.
				t.clearLeader(g.ID, entry.version+1)
				t.changed = append(t.changed, g.ID)
			}
		}
	}
	for _, p := range t.Peers.ListPeers() {
		if p.Link.IsAlive && (getPeerState(p).needsAnnouncements || t.IsDue(announcementInterval, uint64(p.ID))) {
			getPeerState(p).needsAnnouncements = false
			for _, g := range t.Groups.ListGroups() {
				if entry := t.entries[g.ID]; (entry != nil && g.StepDownTerm == entry.View.Term) || g.LedTerm != 0 {
					t.sendAnnouncement(p, g.ID)
				}
			}
		}
	}
}

func (t *Table) AnnounceChanges() {
	for _, id := range t.changed {
		for _, p := range t.Peers.ListPeers() {
			if p.HasAcceptedBoot && p.LastHeard != 0 {
				t.sendAnnouncement(p, id)
			}
		}
	}
	t.changed = t.changed[:0]
}

func (t *Table) sendAnnouncement(p *peers.Peer, id ids.Group) {
	entry := t.entries[id]
	if entry == nil || (entry.View.Leader != t.Config.ID && entry.View.Leader != ids.NoNode) {
		return
	}
	w := t.Peers.OpenOutbox(p, transport.Control)
	w.PutByte(peers.MessageAnnouncement)
	w.PutUint(uint64(id))
	w.PutUint(entry.View.Term)
	w.PutUint(entry.version)
	w.PutBool(entry.View.Leader == t.Config.ID)
	entry.Membership.Encode(w)
	w.PutCount(len(entry.View.InStep))
	for _, node := range entry.View.InStep {
		w.PutInt(int64(node))
	}
}

func (t *Table) HandleAnnouncement(p *peers.Peer, r *wire.Reader) {
	id, term, version, leader := ids.Group(r.GetUint()), r.GetUint(), r.GetUint(), ids.NoNode
	if r.GetBool() {
		leader = p.ID
	}
	membership := raft.DecodeMembership(r)
	inStep := make([]ids.Node, r.GetCount())
	for i := range inStep {
		inStep[i] = ids.Node(r.GetInt())
	}
	old := t.entries[id]
	if r.Err != nil || p.Cluster != t.Directory.GetCluster() || t.Metadata.GetCatalog().IsDeleted(id) {
		return
	}
	t.Events.HandleMembershipAnnouncement(id, membership)
	if old != nil && (old.View.Term > term ||
		(old.View.Term == term && (old.version > version || (old.version == version && old.View.Leader == leader)))) {
		return
	}
	t.setRoute(id, newRoute(leader, term, version, membership, inStep))
	t.Events.HandleRouteChange(id)
}

// FindRoute returns the last announcement of a group, or nil. The result is immutable.
func (t *Table) FindRoute(id ids.Group) *Route { return t.entries[id] }

// RepeatAnnouncements sends all of this node's announcements to p at the next tick.
func (t *Table) RepeatAnnouncements(p *peers.Peer) { getPeerState(p).needsAnnouncements = true }

func (t *Table) DropDeletedRoutes(catalog *controller.Catalog) {
	t.topology.update(func() {
		maps.DeleteFunc(t.topology.views, func(id ids.Group, _ controller.GroupView) bool {
			return catalog.IsDeleted(id)
		})
	})
	maps.DeleteFunc(t.entries, func(id ids.Group, _ *Route) bool { return catalog.IsDeleted(id) })
}
