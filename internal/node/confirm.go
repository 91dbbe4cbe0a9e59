package node

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
)

// confirmationTimeout is how long a read waits for a majority to confirm its leader.
const confirmationTimeout = 2 * time.Second

// confirmation is a read that waits for a round of heartbeats that started after it arrived.
type confirmation struct {
	term, round uint64
	deadline    time.Duration
	done        func(error)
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
	case !g.isConfirmed || consistency == Linearizable && g.Raft.Role() != raft.Leader:
		done(nil, ErrNotLeader)
	case clientTerm != NoTerm && clientTerm < int64(g.Raft.Term()):
		done(g, ErrStaleTerm)
	case clientTerm > int64(g.Raft.Term()):
		done(g, ErrFutureTerm)
	case consistency == Local:
		done(g, nil)
	case g.Raft.Role() == raft.Leader:
		g.confirmations = append(g.confirmations, confirmation{
			term: g.Raft.Term(), round: g.Raft.RequestConfirmation(), deadline: n.now() + confirmationTimeout,
			done: func(err error) { done(g, err) },
		})
	case g.Raft.IsInStep() && g.Raft.GetLeader() != ids.NoNode:
		done(g, nil)
	default:
		done(g, ErrNotLeader)
	}
}

func (g *group) resolveConfirmations() {
	for len(g.confirmations) > 0 {
		first := g.confirmations[0]
		var err error
		switch {
		case g.isClosed || g.Raft.Role() != raft.Leader || g.Raft.Term() != first.term:
			err = ErrNotLeader
		case g.Raft.IsEstablishedLeader() && g.Raft.ConfirmedRound() >= first.round:
		case g.node.now() >= first.deadline:
			err = ErrUnavailable
		default:
			return
		}
		g.confirmations[0] = confirmation{}
		g.confirmations = g.confirmations[1:]
		first.done(err)
	}
}

// getPosition labels a read. A leader reports its commit point even across a gap, because anything less
// would hide acknowledged appends.
func (g *group) getPosition(isLeader bool) Position {
	state := g.State()
	position := Position{
		Term: g.Raft.Term(), IsLeader: isLeader, AppliedIndex: g.Raft.CommitIndex(),
		LogStart: state.LogStart, LogEnd: state.NextOffset, CompactionPoint: state.CompactionPoint,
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
