package node

import (
	"maps"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

const (
	// directoryInterval is how often a leader repeats its announcements, in case one was lost.
	directoryInterval = 5 * time.Second
	// inheritedInStepAge is how long a new leader keeps its predecessor's in-step set while it measures its own.
	inheritedInStepAge = time.Second
)

// directory is who leads each group of the cluster. Leaders tell every node directly, so that it works
// while the metadata group is down.
type directory struct {
	entries map[ids.Group]*directoryEntry
	changed []ids.Group // announced at the end of the batch
}

type directoryEntry struct {
	view       GroupView
	version    uint64 // within the term
	membership *raft.Membership
}

func newDirectoryEntry(leader ids.Node, term, version uint64, membership *raft.Membership, inStep []ids.Node) *directoryEntry {
	view := GroupView{Leader: leader, Term: term, InStep: inStep, IsChanging: membership.IsJoint()}
	for _, member := range membership.Members {
		if member.CanVote() && !slices.Contains(view.Voters, member.Node) {
			view.Voters = append(view.Voters, member.Node)
		} else if !member.CanVote() {
			view.Learners = append(view.Learners, member.Node)
		}
	}
	return &directoryEntry{view, version, membership}
}

func (n *Node) setDirectoryEntry(id ids.Group, entry *directoryEntry) {
	if n.directory.entries == nil {
		n.directory.entries = map[ids.Group]*directoryEntry{}
	}
	n.directory.entries[id] = entry
	n.topology.update(func() { n.topology.views[id] = entry.view })
}

// updateAnnouncement announces the leader's group if anything in it has changed.
func (n *Node) updateAnnouncement(g *group) {
	old, term, membership := n.directory.entries[g.id], g.GetTerm(), g.GetCommittedMembership()
	if old != nil && old.view.Term > term {
		return
	}
	var buffer [8]ids.Node
	inStep := append(buffer[:0], n.config.ID)
	isNew := g.GetLeaderAge() < inheritedInStepAge
	isEmpty := g.GetState().NextOffset == 0
	g.VisitProgress(func(progress raft.Progress) {
		if member, _ := membership.FindMember(progress.Member.ID); member.CanVote() && !slices.Contains(inStep, member.Node) &&
			(progress.WasInStep || isNew && progress.IsAlive && (isEmpty || old != nil && slices.Contains(old.view.InStep, member.Node))) {
			inStep = append(inStep, member.Node)
		}
	})
	version := uint64(1)
	if old != nil && old.view.Term == term {
		if old.membership == membership && slices.Equal(old.view.InStep, inStep) {
			return
		}
		version = old.version + 1
	}
	n.setDirectoryEntry(g.id, newDirectoryEntry(n.config.ID, term, version, membership, slices.Clone(inStep)))
	n.directory.changed = append(n.directory.changed, g.id)
}

// clearLeader keeps a group's members and marks its leader as unknown.
func (n *Node) clearLeader(id ids.Group, version uint64) {
	cleared := *n.directory.entries[id]
	cleared.view.Leader, cleared.version = ids.NoNode, version
	n.setDirectoryEntry(id, &cleared)
}

// forgetLeader is called when a node has restarted, and so leads nothing. The versions stay, because the
// new boot may be a twin, after which the original repeats its announcements.
func (n *Node) forgetLeader(leader ids.Node) {
	for _, id := range slices.Sorted(maps.Keys(n.directory.entries)) {
		if entry := n.directory.entries[id]; entry.view.Leader == leader {
			n.clearLeader(id, entry.version)
		}
	}
}

func (n *Node) tickDirectory() {
	if n.isDue(100*time.Millisecond, 0) {
		for _, g := range n.groupList {
			entry := n.directory.entries[g.id]
			if g.GetRole() == raft.Leader {
				n.updateAnnouncement(g)
			} else if entry != nil && entry.view.Leader == n.config.ID && n.now()-g.stepDownTime > 100*time.Millisecond {
				// After a transfer the successor's announcement comes first, and clients never see a gap.
				n.clearLeader(g.id, entry.version+1)
				n.directory.changed = append(n.directory.changed, g.id)
			}
		}
	}
	for _, p := range n.peerList {
		if p.link.IsAlive && (p.needsDirectory || n.isDue(directoryInterval, uint64(p.id))) {
			p.needsDirectory = false
			for _, g := range n.groupList {
				if entry := n.directory.entries[g.id]; entry != nil && g.stepDownTerm == entry.view.Term || g.ledTerm != 0 {
					n.sendAnnouncement(p, g.id)
				}
			}
		}
	}
}

func (n *Node) announceChanges() {
	for _, id := range n.directory.changed {
		for _, p := range n.peerList {
			if p.acceptsUs && p.lastHeard != 0 {
				n.sendAnnouncement(p, id)
			}
		}
	}
	n.directory.changed = n.directory.changed[:0]
}

func (n *Node) sendAnnouncement(p *peer, id ids.Group) {
	entry := n.directory.entries[id]
	if entry == nil || entry.view.Leader != n.config.ID && entry.view.Leader != ids.NoNode {
		return
	}
	w := n.getOutbox(p, transport.Control)
	w.PutByte(messageAnnouncement)
	w.PutUint(uint64(id))
	w.PutUint(entry.view.Term)
	w.PutUint(entry.version)
	w.PutBool(entry.view.Leader == n.config.ID)
	entry.membership.Encode(w)
	w.PutCount(len(entry.view.InStep))
	for _, node := range entry.view.InStep {
		w.PutInt(int64(node))
	}
}

func (n *Node) handleAnnouncement(p *peer, r *wire.Reader) {
	id, term, version, leader := ids.Group(r.GetUint()), r.GetUint(), r.GetUint(), ids.NoNode
	if r.GetBool() {
		leader = p.id
	}
	membership := raft.DecodeMembership(r)
	inStep := make([]ids.Node, r.GetCount())
	for i := range inStep {
		inStep[i] = ids.Node(r.GetInt())
	}
	old := n.directory.entries[id]
	if r.Err != nil || p.cluster != n.identity.Cluster || n.catalog.Load().IsDeleted(id) {
		return
	}
	g := n.groups[id]
	// An announced membership is committed, so a replica that it has left out is no longer needed.
	if g != nil && membership.HasRemoved(g.GetSelf().ID) {
		n.logSummary.add("replicas removed from this node", "", id)
		n.removeGroup(g, true)
	}
	if old != nil && (old.view.Term > term || old.view.Term == term && (old.version > version || old.version == version && old.view.Leader == leader)) {
		return
	}
	n.setDirectoryEntry(id, newDirectoryEntry(leader, term, version, membership, inStep))
	if g != nil && len(g.heldAppends) > 0 {
		g.RequestFlush()
	}
}
