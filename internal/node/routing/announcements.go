package routing

import (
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

// inheritedInStepAge is how long a new leader keeps its predecessor's in-step set while it measures its own.
const inheritedInStepAge = time.Second

// Route is what a leader has announced about its group.
type Route struct {
	View       controller.GroupView
	version    uint64 // within the term
	Membership *raft.Membership
	announcer  ids.Node // ids.NoNode once that node has restarted
}

func newRoute(leader ids.Node, term, version uint64, membership *raft.Membership, inStep []ids.Node) *Route {
	view := controller.GroupView{Leader: leader, Term: term, InStep: inStep, IsChanging: membership.IsJoint(), Membership: membership}
	for _, member := range membership.Members {
		if member.CanVote() && !slices.Contains(view.Voters, member.Node) {
			view.Voters = append(view.Voters, member.Node)
		} else if !member.CanVote() {
			view.Learners = append(view.Learners, member.Node)
		}
	}
	return &Route{view, version, membership, leader}
}

func (t *Table) setRoute(id ids.Group, entry *Route) {
	t.toggleRoute(id, t.entries[id])
	t.toggleRoute(id, entry)
	t.entries[id] = entry
	t.topology.update(func() {
		t.topology.views[id] = &entry.View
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
	inStep := t.listInStepNodes(buffer[:0], g, old)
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

// listInStepNodes appends the in-step set of the leader g to inStep. old is the group's route, or nil.
func (t *Table) listInStepNodes(inStep []ids.Node, g *group.Group, old *Route) []ids.Node {
	inStep = append(inStep, t.Config.ID)
	isNew := g.GetLeaderAge() < inheritedInStepAge
	isEmpty := g.GetState().NextOffset == 0
	g.VisitProgress(func(progress raft.Progress) {
		if member, _ := g.GetCommittedMembership().FindMember(progress.Member.ID); member.CanVote() &&
			!slices.Contains(inStep, member.Node) &&
			(progress.WasInStep || (isNew && progress.IsAlive &&
				(isEmpty || (old != nil && slices.Contains(old.View.InStep, member.Node))))) {
			inStep = append(inStep, member.Node)
		}
	})
	return inStep
}

// clearLeader keeps a group's members and marks its leader as unknown.
func (t *Table) clearLeader(id ids.Group, version uint64, announcer ids.Node) {
	cleared := *t.entries[id]
	cleared.View.Leader = ids.NoNode
	cleared.version, cleared.announcer = version, announcer
	t.setRoute(id, &cleared)
}

// ForgetLeader is called when a node has restarted, and so leads nothing. The versions stay, because the
// new boot may be a duplicate process, after which the original repeats its announcements.
func (t *Table) ForgetLeader(leader ids.Node) {
	for _, id := range slices.Clone(t.byAnnouncer[leader].groups) {
		t.clearLeader(id, t.entries[id].version, ids.NoNode)
	}
}

func (t *Table) TickAnnouncements() {
	if t.IsDue(100*time.Millisecond, 0) {
		for _, g := range t.Groups.ListActiveGroups() {
			entry := t.entries[g.ID]
			if g.GetRole() == raft.Leader {
				t.UpdateAnnouncement(g)
			} else if entry != nil && entry.View.Leader == t.Config.ID &&
				t.Now()-g.StepDownTime > 100*time.Millisecond {
				// After a transfer the successor's announcement comes first, and clients never see a gap.
				t.clearLeader(g.ID, entry.version+1, t.Config.ID)
				t.changed = append(t.changed, g.ID)
			}
		}
	}
	t.sendRepetitions()
}

// sendRepetitions skips the peers that are down. PublishLiveness queues each again when it comes up.
func (t *Table) sendRepetitions() {
	if len(t.repetitionQueue) == 0 {
		return
	}
	messages := t.encodeAnnouncements(t.listOwnGroups())
	for _, p := range t.repetitionQueue {
		getPeerState(p).needsAnnouncements = false
		if p.Link.IsAlive {
			t.sendMessages(p, messages)
		}
	}
	t.repetitionQueue = t.repetitionQueue[:0]
}

func (t *Table) AnnounceChanges() {
	if len(t.changed) == 0 {
		return
	}
	messages := t.encodeAnnouncements(t.changed)
	for _, p := range t.Peers.ListPeers() {
		if p.HasAcceptedBoot && p.LastHeard != 0 {
			t.sendMessages(p, messages)
		}
	}
	t.changed = t.changed[:0]
}

func (t *Table) sendMessages(p *peers.Peer, messages [][]byte) {
	for _, message := range messages {
		w := t.Peers.OpenOutbox(p, transport.Control)
		w.Buffer = append(w.Buffer, message...)
	}
}

func (t *Table) encodeAnnouncements(groups []ids.Group) (messages [][]byte) {
	for _, id := range groups {
		if entry := t.entries[id]; entry != nil && entry.announcer == t.Config.ID {
			messages = append(messages, t.encodeAnnouncement(id, entry))
		}
	}
	return messages
}

func (t *Table) encodeAnnouncement(id ids.Group, entry *Route) []byte {
	w := &wire.Writer{}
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
	return w.Buffer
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
	entry := newRoute(leader, term, version, membership, inStep)
	entry.announcer = p.ID
	t.setRoute(id, entry)
	t.Events.HandleRouteChange(id)
}

// FindRoute returns the last announcement of a group, or nil. The result is immutable.
func (t *Table) FindRoute(id ids.Group) *Route { return t.entries[id] }

// HasLiveRemoteLeader reports that a live peer has announced itself as the group's leader. Any shard may call it.
func (t *Table) HasLiveRemoteLeader(id ids.Group) bool {
	leader := t.GetGroupView(id).Leader
	return leader != ids.NoNode && leader != t.Config.ID
}

// RepeatAnnouncements sends all of this node's announcements to p at the next tick.
func (t *Table) RepeatAnnouncements(p *peers.Peer) {
	if state := getPeerState(p); !state.needsAnnouncements {
		state.needsAnnouncements = true
		t.repetitionQueue = append(t.repetitionQueue, p)
	}
}

func (t *Table) DropDeletedRoutes(catalog *controller.Catalog) {
	t.topology.update(func() {
		for id, entry := range t.entries {
			if catalog.IsDeleted(id) {
				t.toggleRoute(id, entry)
				delete(t.entries, id)
				delete(t.topology.views, id)
			}
		}
	})
}
