package rounds

import (
	"pacelog/internal/node/peers"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// AdvanceEpoch invalidates the rounds that peers have in progress; see raft.Host.
func (t *Tracker) AdvanceEpoch() { t.epoch++ }

// RequestRound returns the round that starts after this batch of tasks. It goes to each link with NeedsRound.
func (t *Tracker) RequestRound() uint64 {
	t.isNeeded = true
	return t.startedRound + 1
}

// HasRoundWork reports a requested round, or a reply since the last StartRound.
func (t *Tracker) HasRoundWork() bool { return t.isNeeded || t.hasProgress }

// StartRound sends the requested round, if any.
func (t *Tracker) StartRound() {
	if t.isNeeded {
		t.startedRound++
		t.sendRound(t.Peers.ListActivePeers()) // includes the followers of all led groups
		t.sendRound(t.livenessPeers)
		t.livenessPeers = t.livenessPeers[:0]
	}
	t.isNeeded, t.hasProgress = false, false
}

func (t *Tracker) sendRound(candidates []*peers.Peer) {
	for _, p := range candidates {
		if p.Link.NeedsRound && p.Link.IsAlive {
			w := t.Peers.OpenOutbox(p, transport.Live)
			w.PutByte(peers.MessageRound)
			w.PutUint(t.startedRound)
		}
		p.Link.NeedsRound = false
	}
}

func (t *Tracker) HandleRound(p *peers.Peer, r *wire.Reader) {
	w := t.Peers.OpenOutbox(p, transport.Live)
	w.PutByte(peers.MessageRoundReply)
	w.PutUint(p.BootID)
	w.PutUint(r.GetUint())
	w.PutUint(t.epoch)
}

func (t *Tracker) HandleRoundReply(p *peers.Peer, r *wire.Reader) {
	// Rounds restart with the process, so a reply to an earlier boot says nothing.
	if bootID, round, epoch := r.GetUint(), r.GetUint(), r.GetUint(); r.Err == nil &&
		bootID == t.Directory.GetBoot().ID && round > p.Link.Round {
		p.Link.Round, p.Link.Epoch, t.hasProgress = round, epoch, true
		t.answeredRound = max(t.answeredRound, round)
		t.settleProbes(p)
	}
}
