package routing

import (
	"slices"
	"sync"
	"sync/atomic"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/peers"
	"pacelog/internal/raft"
)

// topology is the loop's knowledge of leaders and live nodes, as other goroutines read it.
type topology struct {
	mutex      sync.RWMutex
	views      map[ids.Group]*controller.GroupView // each points into an immutable Route
	alive      map[ids.Node]bool
	silent     map[ids.Node]bool
	version    uint64
	changes    changeLog
	changed    chan struct{}
	isIsolated atomic.Bool

	isDirty bool // belongs to the loop
}

func (t *topology) initialize() {
	t.views, t.alive, t.changed = map[ids.Group]*controller.GroupView{}, map[ids.Node]bool{}, make(chan struct{})
	t.silent = map[ids.Node]bool{}
}

func (t *topology) update(change func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	change()
	t.version++
	t.isDirty = true
}

func (t *topology) setIsolated(isIsolated bool) {
	if t.isIsolated.Swap(isIsolated) != isIsolated {
		t.update(func() {})
	}
}

// publish wakes the watchers, once per batch of tasks.
func (t *topology) publish() {
	if t.isDirty {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		close(t.changed)
		t.changed, t.isDirty = make(chan struct{}), false
	}
}

// GetGroupView returns the known leader and members of any group of the cluster. Its slices are shared.
func (t *Table) GetGroupView(group ids.Group) controller.GroupView {
	t.topology.mutex.RLock()
	defer t.topology.mutex.RUnlock()
	known := t.topology.views[group]
	if known == nil {
		return controller.GroupView{Leader: ids.NoNode}
	}
	view := *known
	if view.Leader != t.Config.ID && !t.topology.alive[view.Leader] {
		view.Leader = ids.NoNode
	}
	return view
}

// IsNodeAlive reports whether a node, which may be this one, answers heartbeats.
func (t *Table) IsNodeAlive(id ids.Node) bool {
	t.topology.mutex.RLock()
	defer t.topology.mutex.RUnlock()
	return id == t.Config.ID || t.topology.alive[id]
}

// IsNodeSilent reports whether a node has stopped answering without closing its connections, as after a power loss.
func (t *Table) IsNodeSilent(id ids.Node) bool {
	t.topology.mutex.RLock()
	defer t.topology.mutex.RUnlock()
	return t.topology.silent[id]
}

// GetLiveNodes returns this node and the peers that answer heartbeats. It needs no catalog.
func (t *Table) GetLiveNodes() []ids.Node {
	t.topology.mutex.RLock()
	defer t.topology.mutex.RUnlock()
	nodes := []ids.Node{t.Config.ID}
	for id, isAlive := range t.topology.alive {
		if isAlive {
			nodes = append(nodes, id)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// IsIsolated reports that the node has peers and has heard from none for the election timeout. Front
// ends then close client connections, so that clients ask another node.
func (t *Table) IsIsolated() bool { return t.topology.isIsolated.Load() }

// WatchTopology returns a version, and a channel that is closed when the catalog, any group's view,
// any node's liveness or IsIsolated changes after that version.
func (t *Table) WatchTopology() (uint64, <-chan struct{}) {
	t.topology.mutex.RLock()
	defer t.topology.mutex.RUnlock()
	return t.topology.version, t.topology.changed
}

// PublishLiveness follows a change of the liveness of p.
func (t *Table) PublishLiveness(p *peers.Peer) {
	t.topology.update(func() {
		t.topology.alive[p.ID], t.topology.silent[p.ID] = p.Link.IsAlive, p.IsSilent
		t.topology.changes.addAllGroups()
	})
	if p.Link.IsAlive {
		// Not left to the next tick: the front ends refuse clients while the flag is set.
		t.topology.setIsolated(false)
		t.RepeatAnnouncements(p)
	}
}

// AdvanceTopologyVersion reports a change that another package has published.
func (t *Table) AdvanceTopologyVersion() { t.topology.update(func() {}) }

// PublishTopology ends a batch of tasks.
func (t *Table) PublishTopology() { t.topology.publish() }

// TickIsolation updates IsIsolated.
func (t *Table) TickIsolation() {
	if t.Peers.GetNetworkStartTime() == 0 {
		return
	}
	hasPeers := len(t.Metadata.GetCatalog().Groups) > 0 &&
		len(t.Metadata.GetCatalog().Groups[ids.MetadataGroup].Voters) > 1
	// After a recovery this node is the metadata group's only voter, whatever the placement says.
	if g := t.Groups.FindGroup(ids.MetadataGroup); g != nil &&
		g.GetMembership().HasQuorum(func(member raft.Member) bool { return member.ID == g.GetSelf().ID }) {
		hasPeers = false
	}
	t.topology.setIsolated(hasPeers && !t.Peers.HasLivePeer() &&
		t.Now()-t.Peers.GetNetworkStartTime() > 2*peers.SilenceTimeout)
}
