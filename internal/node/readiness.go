package node

import (
	"fmt"
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
)

const (
	lostVoterCheckInterval = 250 * time.Millisecond
	// peerConnectTimeout is how long a node that has never been heard may still be running.
	peerConnectTimeout = 3 * time.Second
)

// lostVoterCheck verifies, once per boot and group, that no earlier incarnation of this node is still a voter. The
// placement cannot tell: a group that is moving away from the node counts on its lost replica until the move ends.
// A voter leaves only once a majority holds everything without it, and never returns.
type lostVoterCheck struct {
	hasStarted bool
	unverified []ids.Group
}

func (n *Node) checkLostVoters() {
	check, catalog := &n.lostVoters, n.catalog.Load()
	if !check.hasStarted {
		// A group that is created after this registration never has an earlier incarnation as a voter.
		if self := catalog.Nodes[n.config.ID]; self == nil || self.Incarnation != n.identity.Incarnation {
			return
		}
		check.hasStarted, check.unverified = true, catalog.GetGroupIDs()
	}
	check.unverified = slices.DeleteFunc(check.unverified, func(id ids.Group) bool {
		entry := n.directory.entries[id]
		return catalog.Groups[id] == nil || entry != nil && entry.view.Leader != ids.NoNode && !n.hasLostVoter(id)
	})
}

// hasLostVoter reports whether the announced membership has an earlier incarnation of this node as a voter.
func (n *Node) hasLostVoter(id ids.Group) bool {
	entry := n.directory.entries[id]
	return entry != nil && slices.ContainsFunc(entry.membership.Members, func(member raft.Member) bool {
		return member.CanVote() && member.Node == n.config.ID && member.Incarnation != n.identity.Incarnation
	})
}

// isGroupOffline reports that all nodes of a group are down, as with the only replica of an unreplicated topic.
func (n *Node) isGroupOffline(placement *controller.Group) bool {
	return !slices.ContainsFunc(placement.Voters, func(id ids.Node) bool {
		p := n.getPeer(id)
		return id == n.config.ID || p.link.IsAlive || n.now()-p.downSince < peerConnectTimeout
	})
}

// findReadinessObstacle returns why the node is not ready, or "".
func (n *Node) findReadinessObstacle() string {
	n.checkLostVoters()
	switch {
	case n.identity.Cluster == 0:
		return "the node has not joined a cluster"
	case n.isStopped || n.leading.health.IsFailed:
		return "the node is stopping, or its disk has failed"
	case n.IsIsolated():
		return "the node reaches no other node"
	case !n.IsCatalogCurrent() || !n.lostVoters.hasStarted:
		return "the node is catching up: it has not loaded the current catalog"
	case n.marker.mayRestartAsCopy():
		return "the node is catching up: its data directory is not confirmed yet"
	}
	if readyCount, requiredCount := n.countReadyReplicas(); readyCount != requiredCount {
		return fmt.Sprintf("the node is catching up: %d of %d replicas are in step", readyCount, requiredCount)
	}
	for _, id := range n.lostVoters.unverified {
		switch placement := n.catalog.Load().Groups[id]; {
		case n.hasLostVoter(id):
			return fmt.Sprintf("group %s still counts on the replica that this node has lost", placement.GetName())
		case !n.isGroupOffline(placement):
			return fmt.Sprintf("no leader of group %s has confirmed that it needs no data from this node", placement.GetName())
		}
	}
	return ""
}

// countReadyReplicas requires the replicas that are placed on this node, and those that vote until they have moved.
func (n *Node) countReadyReplicas() (readyCount, requiredCount int) {
	requiredCount = n.control.reader.placedCount
	for _, g := range n.groupList {
		if g.placement == nil {
			continue
		}
		isPlaced := slices.Contains(g.placement.Voters, n.config.ID)
		isLeaving := !isPlaced && g.IsVoter()
		if isLeaving {
			requiredCount++
		}
		isInStep := g.isConfirmed && !g.isUnconfirmedCopy() && g.IsInStep()
		if isInStep && (isLeaving || isPlaced && g.isFullVoter()) {
			readyCount++
		}
	}
	return readyCount, requiredCount
}
