package node

import (
	"slices"
	"sync"
	"sync/atomic"

	"pacelog/internal/ids"
)

// topology is the loop's knowledge of leaders and live nodes, as other goroutines read it.
type topology struct {
	mutex      sync.RWMutex
	views      map[ids.Group]GroupView
	alive      map[ids.Node]bool
	version    uint64
	changed    chan struct{}
	isIsolated atomic.Bool

	isDirty bool // belongs to the loop
}

func (t *topology) initialize() {
	t.views, t.alive, t.changed = map[ids.Group]GroupView{}, map[ids.Node]bool{}, make(chan struct{})
}

func (t *topology) update(change func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	change()
	t.version++
	t.isDirty = true
}

func (t *topology) setAlive(id ids.Node, isAlive bool) { t.update(func() { t.alive[id] = isAlive }) }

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
func (n *Node) GetGroupView(group ids.Group) GroupView {
	n.topology.mutex.RLock()
	defer n.topology.mutex.RUnlock()
	view, isKnown := n.topology.views[group]
	if !isKnown || view.Leader != n.config.ID && !n.topology.alive[view.Leader] {
		view.Leader = ids.NoNode
	}
	return view
}

// IsNodeAlive reports whether a node, which may be this one, answers heartbeats.
func (n *Node) IsNodeAlive(id ids.Node) bool {
	n.topology.mutex.RLock()
	defer n.topology.mutex.RUnlock()
	return id == n.config.ID || n.topology.alive[id]
}

// GetLiveNodes returns this node and the peers that answer heartbeats. It needs no catalog.
func (n *Node) GetLiveNodes() []ids.Node {
	n.topology.mutex.RLock()
	defer n.topology.mutex.RUnlock()
	nodes := []ids.Node{n.config.ID}
	for id, isAlive := range n.topology.alive {
		if isAlive {
			nodes = append(nodes, id)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// IsIsolated reports that the node has peers and has heard from none for the election timeout. Front
// ends then close client connections, so that clients ask another node.
func (n *Node) IsIsolated() bool { return n.topology.isIsolated.Load() }

// WatchTopology returns a version, and a channel that is closed when the catalog, any group's view,
// any node's liveness or IsIsolated changes after that version.
func (n *Node) WatchTopology() (uint64, <-chan struct{}) {
	n.topology.mutex.RLock()
	defer n.topology.mutex.RUnlock()
	return n.topology.version, n.topology.changed
}
