package rounds

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/attachment"
	"pacelog/internal/node/peers"
	"pacelog/internal/raft"
)

// delayProbeInterval spaces the rounds that measure raft.Link.IsDelayed. An idle link gets none.
const delayProbeInterval = 250 * time.Millisecond

type delayProbe struct {
	round    uint64
	sendTime time.Duration
}

// linkDelay is the measurement of one link. A round's reply follows the entries that the peer had queued for this
// node, so it proves, by this node's clock alone, that those from before the round have arrived.
type linkDelay struct {
	probes        []delayProbe // unanswered, and at most raft.MaxInStepLag old
	nextProbeTime time.Duration
	wasAlive      bool
	expiry        time.Duration // of the latest answered probe
}

var delayKey = attachment.Register[linkDelay](&peers.Registry)

// TickLinkDelays probes the links that are in use or delayed. After an outage, or a pause of this process, a link
// counts as delayed until a probe returns, because the first messages may have waited in a socket.
func (t *Tracker) TickLinkDelays() {
	wasPaused := t.Now()-t.lastDelayTick > raft.MaxInStepLag
	t.lastDelayTick = t.Now()
	for _, p := range t.Peers.ListActivePeers() {
		state, link := delayKey.Get(p.Attachments), &p.Link
		if state.wasAlive && (!link.IsAlive || wasPaused) {
			*state, link.IsDelayed = linkDelay{}, true
		}
		if state.wasAlive = link.IsAlive; !link.IsAlive {
			continue
		}
		t.settleProbes(p)
		if t.Now() >= state.nextProbeTime && (link.TakeDelayProbeRequest() || link.IsDelayed || len(state.probes) > 0) {
			link.NeedsRound = true
			state.probes = append(state.probes, delayProbe{t.RequestRound(), t.Now()})
			state.nextProbeTime = t.Now() + delayProbeInterval
		}
	}
}

func (t *Tracker) settleProbes(p *peers.Peer) {
	for state := delayKey.Get(p.Attachments); len(state.probes) > 0; state.probes = state.probes[1:] {
		switch probe := state.probes[0]; {
		case t.Now()-probe.sendTime > raft.MaxInStepLag:
			p.Link.IsDelayed = true
		case p.Link.Round >= probe.round:
			if p.Link.IsDelayed {
				p.Link.DelayEndTime = t.Now()
			}
			p.Link.IsDelayed, state.expiry = false, probe.sendTime+raft.MaxInStepLag+delayProbeInterval
		default:
			return
		}
	}
}

// IsLinkMeasured reports whether a recent probe has found the link from a node undelayed.
func (t *Tracker) IsLinkMeasured(id ids.Node) bool {
	return t.Now() < delayKey.Get(t.Peers.EnsurePeer(id).Attachments).expiry
}
