package controller

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/version"
)

// GroupView is what a group's leader last announced.
type GroupView struct {
	Leader     ids.Node // ids.NoNode if unknown or not alive
	Term       uint64
	Voters     []ids.Node // of the committed membership; during a joint change, of both sides
	Learners   []ids.Node
	InStep     []ids.Node
	IsChanging bool // the committed membership is joint
	// Membership is nil in a view that came through another node.
	Membership *raft.Membership `json:"-"`
}

// View is the live state of the cluster as the metadata leader sees it.
type View struct {
	// GetDowntime returns how long this process has not heard from a node, or 0 if the node is alive.
	GetDowntime func(ids.Node) time.Duration
	GetGroup    func(ids.Group) GroupView
	NewRandom   func() uint64
	// TimeMillis is the upper median of the nodes' clocks.
	TimeMillis int64
	// EarliestTimeMillis is a time that one fast clock cannot advance.
	EarliestTimeMillis int64
	// IsClockUnconfirmed means that both times are only this node's, although the cluster has others.
	IsClockUnconfirmed bool
	Term               uint64 // of the metadata group
	Offset             int64  // where the catalog ends
	// Generation grows with each recovery of the metadata group.
	Generation uint64
	// ClusterVersion is the one in the metadata leader's identity file.
	ClusterVersion version.Cluster
	// MaxClusterVersions holds the newest version that each running node supports.
	MaxClusterVersions map[ids.Node]version.Cluster
	// Incarnations holds that of each running node. The catalog has another until a node has registered a new disk.
	Incarnations map[ids.Node]ids.Incarnation
	// FullNodes have no memory for more producers, which a moved replica would bring.
	FullNodes []ids.Node
	// FailedNodes are stopping, or have a full or failed disk. Their replicas of idle groups still count as in step.
	FailedNodes []ids.Node
	// StoredBytes holds the size of the groups that were measured recently.
	StoredBytes map[ids.Group]int64
	// Loads is nil unless replicas may move for their traffic or size now.
	Loads *Loads
}

// IsMoving reports whether the group's known membership differs from its placement.
func (g *Group) IsMoving(view GroupView) bool {
	return view.IsChanging || len(view.Voters) > 0 && !haveSameNodes(g.Voters, view.Voters)
}

// haveSameNodes compares two lists without duplicates as sets.
func haveSameNodes(a, b []ids.Node) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(id ids.Node) bool { return !slices.Contains(b, id) })
}

// HoldsReplica reports whether node is, or is to become, a member of the group. Being a learner of the
// metadata group does not count.
func (g *Group) HoldsReplica(view GroupView, node ids.Node) bool {
	return slices.Contains(g.Voters, node) || slices.Contains(view.Voters, node) ||
		g.ID != ids.MetadataGroup && slices.Contains(view.Learners, node)
}
