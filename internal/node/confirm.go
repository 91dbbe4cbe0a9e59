package node

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// confirmationTimeout is how long a read waits for a majority to confirm its leader.
const confirmationTimeout = 2 * time.Second

// confirmation is a read that waits for a round of heartbeats that started after it arrived.
type confirmation struct {
	term, round uint64
	deadline    time.Duration
	done        func(*group, error)
}

// readRounds is the node's side of the protocol in raft/reads.go.
type readRounds struct {
	started        uint64
	isNeeded       bool
	hasProgress    bool
	waiting, spare []*group
	epoch          uint64 // starts at a random value in each process
}

func (g *group) GetEpoch() uint64 { return g.node.rounds.epoch }

func (g *group) AdvanceEpoch() { g.node.rounds.epoch++ }

// advanceRounds starts a round for the reads that have arrived, and completes those that are confirmed.
func (n *Node) advanceRounds() {
	r := &n.rounds
	if r.isNeeded {
		r.started++
		for _, p := range n.peerList {
			if p.link.NeedsRound && p.link.IsAlive {
				w := n.getOutbox(p, transport.Live)
				w.PutByte(messageRound)
				w.PutUint(r.started)
			}
			p.link.NeedsRound = false
		}
	}
	waiting := r.waiting
	r.isNeeded, r.hasProgress, r.waiting = false, false, r.spare
	for _, g := range waiting {
		if g.resolveConfirmations(); len(g.confirmations) > 0 {
			r.waiting = append(r.waiting, g)
		} else {
			g.isConfirming = false
		}
	}
	clear(waiting)
	r.spare = waiting[:0]
}

func (n *Node) handleRound(p *peer, r *wire.Reader) {
	w := n.getOutbox(p, transport.Live)
	w.PutByte(messageRoundReply)
	w.PutUint(p.bootID)
	w.PutUint(r.GetUint())
	w.PutUint(n.rounds.epoch)
}

func (n *Node) handleRoundReply(p *peer, r *wire.Reader) {
	// Rounds restart with the process, so a reply to an earlier boot says nothing.
	if bootID, round, epoch := r.GetUint(), r.GetUint(), r.GetUint(); r.Err == nil && bootID == n.getBoot().id && round > p.link.Round {
		p.link.Round, p.link.Epoch, n.rounds.hasProgress = round, epoch, true
	}
}

// confirmAccess calls done with the replica once it may answer at the given consistency. The replica is
// also passed with an error, if there is one.
func (n *Node) confirmAccess(id ids.Group, consistency Consistency, clientTerm int64, done func(*group, error)) {
	g := n.groups[id]
	switch {
	case g == nil:
		done(nil, n.getMissingGroupError(id))
	case !g.isConfirmed && consistency == Local:
		done(nil, ErrUnavailable)
	case !g.isConfirmed || consistency == Linearizable && g.GetRole() != raft.Leader:
		done(nil, ErrNotLeader)
	case clientTerm != NoTerm && clientTerm < int64(g.GetTerm()):
		done(g, ErrStaleTerm)
	case clientTerm > int64(g.GetTerm()):
		done(g, ErrFutureTerm)
	case consistency == Local:
		g.confirmCurrentReplica(done)
	case g.GetRole() == raft.Leader:
		if g.RequestRound(); !g.isConfirming {
			g.isConfirming = true
			n.rounds.waiting = append(n.rounds.waiting, g)
		}
		n.rounds.isNeeded = true
		g.confirmations = append(g.confirmations, confirmation{
			term: g.GetTerm(), round: n.rounds.started + 1, deadline: n.now() + confirmationTimeout, done: done,
		})
	case g.IsInStep() && g.GetLeader() != ids.NoNode:
		g.confirmCurrentReplica(done)
	default:
		done(g, ErrNotLeader)
	}
}

func (g *group) resolveConfirmations() {
	for len(g.confirmations) > 0 {
		first := g.confirmations[0]
		var err error
		switch {
		case g.isClosed || g.GetRole() != raft.Leader || g.GetTerm() != first.term:
			err = ErrNotLeader
		case first.round <= g.node.rounds.started && g.IsEstablishedLeader() && g.ConfirmRound(g.node.rounds.started) >= first.round:
		case g.node.now() >= first.deadline:
			err = ErrUnavailable
		default:
			return
		}
		g.confirmations[0] = confirmation{}
		if len(g.confirmations) == 1 {
			g.confirmations = g.confirmations[:0] // keeps the capacity
		} else {
			g.confirmations = g.confirmations[1:]
		}
		first.done(g, err)
	}
}

// getPosition labels a read. A leader reports its commit point even across a gap, because anything less
// would hide acknowledged appends.
func (g *group) getPosition(isLeader bool) Position {
	state := g.GetState()
	position := Position{
		Term: g.GetTerm(), IsLeader: isLeader, HasLeaderRole: g.getLeaderTerm() != 0, AppliedIndex: g.GetCommitIndex(),
		LogStart: state.LogStart, LogEnd: state.NextOffset,
		// A backfill can bring compacted content before the entry that announces its compaction point.
		CompactionPoint: max(state.CompactionPoint, g.GetCoverage().GetCompactionPoint()),
	}
	if !isLeader {
		position.AppliedIndex, position.LogEnd = g.GetAppliedPoint()
	}
	return position
}

// requireBackfill moves the replica's gaps to the front of the queue, because a read needs them.
func (g *group) requireBackfill() {
	g.urgentUntil = g.node.now() + 5*time.Second
	g.node.backfill.AddGroup(g.id)
}
