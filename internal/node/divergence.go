package node

import (
	"fmt"
	"strings"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// A rollback that nobody noticed in time lets two majorities commit different entries at one index. Both were
// acknowledged, so no replica may overwrite the other. Each replica that learns of the difference stops, until an
// operator recovers the group.
const (
	methodCompareHistories = "node.histories"
	// historyInterval repeats the comparison that starts each connection, in case it was lost.
	historyInterval         = 30 * time.Second
	divergedHistoryInterval = time.Second
	maxNamedGroupCount      = 5
)

func (n *Node) tickDivergence() {
	for _, p := range n.peerList {
		if p.link.IsAlive && (n.isDue(historyInterval, 97*uint64(p.id)) || n.hasDiverged && n.isDue(divergedHistoryInterval, 0)) {
			n.sendHistories(p)
		}
	}
}

// sendHistories uses the live lane, so that it precedes the entries of a new connection.
func (n *Node) sendHistories(p *peer) {
	var w wire.Writer
	for _, g := range n.groupList {
		for _, member := range g.GetMembership().Members {
			// Learners of the metadata group are on every node, and need not compare with each other.
			if member.Node == p.id && (member.CanVote() || g.IsVoter()) {
				w.PutUint(uint64(g.id))
				w.PutUint(uint64(member.ID))
				history := g.GetRecentHistory()
				history.Encode(&w)
			}
		}
	}
	if len(w.Buffer) > 0 {
		n.call(p.id, transport.Live, methodCompareHistories, w.Buffer, time.Second, func(CallResult) {})
	}
}

func (n *Node) compareHistories(payload []byte, reply func([]byte)) {
	for r := (wire.Reader{Buffer: payload}); len(r.Buffer) > 0 && r.Err == nil; {
		g, to, other := n.groups[ids.Group(r.GetUint())], raft.ReplicaID(r.GetUint()), replica.DecodeRecentHistory(&r)
		// A recovery changes the history on purpose, and gives every replica a new ID.
		if r.Err == nil && g != nil && g.GetSelf().ID == to {
			own := g.GetRecentHistory()
			if _, isForked := own.FindFork(&other); isForked {
				g.stopDiverged()
			}
		}
	}
	reply(nil)
}

// stopDiverged changes nothing on disk. After a restart, the same comparison stops the replica again.
func (g *group) stopDiverged() {
	if g.isDiverged {
		return
	}
	g.node.logger.Error("stopped a replica whose committed log differs from another replica's", "group", g.id)
	g.isDiverged, g.isConfirmed, g.node.hasDiverged = true, false, true
	if g.GetRole() == raft.Leader {
		g.StepDown(raft.Cause{Reason: raft.ReasonLeaderLost})
	}
	g.RequestFlush()
}

func (n *Node) describeDivergence() (problems []string) {
	var names []string
	for _, g := range n.groupList {
		if g.isDiverged && g.placement != nil {
			names = append(names, g.placement.GetName())
		} else if g.isDiverged {
			names = append(names, fmt.Sprint("ID ", g.id))
		}
	}
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the replicas of %d groups (the first: %s) have committed different records after a disk was rolled back, and are stopped; "+
		"run `pacelog group recover` for each", len(names), strings.Join(names[:min(len(names), maxNamedGroupCount)], ", "))}
}
