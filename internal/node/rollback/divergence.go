package rollback

import (
	"fmt"
	"strings"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/node/rpc"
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
	// The comparison that starts each connection is repeated in case it was lost, with each peer in one of
	// historyStepCount steps. After a divergence it is repeated in every step.
	historyStepInterval = time.Second
	historyStepCount    = 30
	maxNamedGroupCount  = 5
)

func (d *Detector) tickDivergence() {
	if !d.IsDue(historyStepInterval, 0) {
		return
	}
	d.historyStep = (d.historyStep + 1) % historyStepCount
	for index, p := range d.Peers.ListPeers() {
		if (d.hasDiverged || index%historyStepCount == d.historyStep) && p.Link.IsAlive {
			d.SendHistories(p)
		}
	}
}

// SendHistories uses the live lane, so that it precedes the entries of a new connection.
func (d *Detector) SendHistories(p *peers.Peer) {
	var w wire.Writer
	for _, g := range d.Groups.ListGroups() {
		for _, member := range g.GetMembership().Members {
			// Learners of the metadata group are on every node, and need not compare with each other.
			if member.Node == p.ID && (member.CanVote() || g.IsVoter()) {
				w.PutUint(uint64(g.ID))
				w.PutUint(uint64(member.ID))
				history := g.GetRecentHistory()
				history.Encode(&w)
			}
		}
	}
	if len(w.Buffer) > 0 {
		d.Calls.StartCall(p.ID, transport.Live, methodCompareHistories, w.Buffer, time.Second, func(rpc.Result) {})
	}
}

func (d *Detector) compareHistories(payload []byte, reply func([]byte)) {
	for r := (wire.Reader{Buffer: payload}); len(r.Buffer) > 0 && r.Err == nil; {
		g, to, other := d.Groups.FindGroup(ids.Group(r.GetUint())), raft.ReplicaID(r.GetUint()), replica.DecodeRecentHistory(&r)
		// A recovery changes the history on purpose, and gives every replica a new ID.
		if r.Err == nil && g != nil && g.GetSelf().ID == to {
			own := g.GetRecentHistory()
			if _, isForked := own.FindFork(&other); isForked {
				d.StopDiverged(g)
			}
		}
	}
	reply(nil)
}

// StopDiverged changes nothing on disk. After a restart, the same comparison stops the replica again.
func (d *Detector) StopDiverged(g *group.Group) {
	if d.IsDiverged(g) {
		return
	}
	d.Logger.Error("stopped a replica whose committed log differs from another replica's", "group", g.ID)
	d.hasDiverged = true
	d.StopReplica(g)
}

// StopReplica makes the replica ignore consensus messages until the next start.
func (d *Detector) StopReplica(g *group.Group) {
	if !d.IsDiverged(g) {
		d.applyEvent(g, forkFound)
	}
	stopLeading(g)
}

// stopLeading follows a change after which g ignores consensus messages.
func stopLeading(g *group.Group) {
	if g.GetRole() == raft.Leader {
		g.StepDown(raft.Cause{Reason: raft.ReasonLeaderLost})
	}
	g.EndQuiescence()
	g.MarkDirty()
}

func (d *Detector) DescribeDivergence() (problems []string) {
	var names []string
	for _, g := range d.Groups.ListActiveGroups() {
		if d.IsDiverged(g) && g.Placement != nil {
			names = append(names, g.Placement.GetName())
		} else if d.IsDiverged(g) {
			names = append(names, fmt.Sprint("ID ", g.ID))
		}
	}
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the replicas of %d groups (the first: %s) are stopped, because they have committed different records after a disk was rolled back, "+
		"or because a recovery has superseded them; run `pacelog group recover` for each that gets no leader", len(names),
		strings.Join(names[:min(len(names), maxNamedGroupCount)], ", "))}
}
