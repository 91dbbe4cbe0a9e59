package node

import (
	"fmt"
	"slices"
	"time"

	"pacelog/internal/raft"
)

// handoverDivisor leaves the rest of a resignation's timeout to transfers that are slow.
const handoverDivisor = 2

// Resign transfers every leadership away, for shutdown, and calls done when none is left, or with an
// error at timeout.
func (n *Node) Resign(timeout time.Duration, done func(error)) {
	n.loop.Post(func() {
		l := &n.leading
		l.isResigning, l.resignDeadline, l.onResigned = true, n.now()+timeout, done
		l.handoverDeadline = n.now() + timeout/handoverDivisor
		if n.isStopped {
			n.finishResign()
			return
		}
		// Peers that stop at the same time must not hand their groups to each other.
		n.updateHealth(n.catalog.Load().Settings.LatencyTarget)
		for _, p := range n.peerList {
			n.sendHeartbeat(p)
		}
	})
}

// isHandingOver reports whether stopping now would fail requests that a moment's wait can answer.
func (g *group) isHandingOver() bool {
	if g.GetRole() == raft.Leader {
		return g.heldTransfer == "" || g.GetWaiterCount() > 0
	}
	// The successor needs this replica's vote if the group has no other majority.
	return g.GetWaiterCount() > 0 || len(g.heldAppends) > 0 || g.stepDownTime != 0 && g.node.now()-g.stepDownTime < 100*time.Millisecond
}

func (n *Node) finishResign() {
	if done := n.leading.onResigned; done != nil {
		n.leading.onResigned = nil
		if i := slices.IndexFunc(n.groupList, (*group).isHandingOver); i >= 0 {
			done(fmt.Errorf("group %d was still being handed over at the timeout", n.groupList[i].id))
		} else {
			done(nil)
		}
	}
}
