package access

import (
	"maps"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/raft"
	"pacelog/internal/wire"
)

// ConfirmationTimeout is how long a read waits for a majority to confirm its leader.
const ConfirmationTimeout = 2 * time.Second

// minRepetitionDelay exceeds a usual round trip.
const minRepetitionDelay = 250 * time.Millisecond

// NoTerm in GroupRead.Term skips the leader epoch check.
const NoTerm = -1

// Consistency selects which replica may answer a read.
type Consistency uint8

// The consistency levels.
const (
	Linearizable     Consistency = iota // the leader only, after confirming its term with a majority
	LeaderOrFollower                    // as Linearizable on the leader; also a follower that is in step
	Local                               // any replica, up to its applied offset, without confirmation
)

// confirmation is a read that waits for a round of heartbeats that started after it arrived.
type confirmation struct {
	term, round uint64
	deadline    time.Duration
	done        func(*group.Group, error)
}

// ResolveAllConfirmations follows the start of a round and each reply.
func (v *Verifier) ResolveAllConfirmations() {
	waiting := v.waiting
	v.waiting = v.spare
	startedRound, answeredRound := v.Rounds.GetStartedRound(), v.Rounds.GetAnsweredRound()
	for _, g := range waiting {
		// Other consumers start many rounds within one round trip, and each check misses the cache.
		state := getState(g)
		if state.awaitedRound <= answeredRound {
			v.ResolveConfirmations(g)
		}
		count := len(state.confirmations)
		if state.isConfirming = count > 0; state.isConfirming {
			v.waiting = append(v.waiting, g)
		}
		if count > 0 && state.confirmations[count-1].round <= startedRound {
			state.awaitedRound = state.confirmations[0].round
		}
	}
	clear(waiting)
	v.spare = waiting[:0]
}

// TickConfirmations ends the confirmations that have timed out. For the others, a quiescent leader repeats its heartbeats
// as often as any other, because one may have been lost.
func (v *Verifier) TickConfirmations() {
	for _, g := range v.waiting {
		confirmations := getState(g).confirmations
		if len(confirmations) == 0 || v.Now() < confirmations[0].deadline-ConfirmationTimeout+minRepetitionDelay {
			continue
		}
		if v.IsDue(raft.HeartbeatInterval/2, uint64(g.ID)) {
			g.EndQuiescence()
		}
		v.ResolveConfirmations(g)
	}
}

// ConfirmAccess calls done with the replica once it may answer at the given consistency. The replica is
// also passed with an error, if there is one.
func (v *Verifier) ConfirmAccess(
	id ids.Group, consistency Consistency, clientTerm int64, done func(*group.Group, error),
) {
	if g := v.Groups.FindGroup(id); g != nil && g.IsSealed() {
		done(nil, nodeerr.ErrUnknownGroup)
	} else {
		v.confirmReplica(id, consistency, clientTerm, done)
	}
}

// confirmReplica is ConfirmAccess, also for a sealed group.
func (v *Verifier) confirmReplica(id ids.Group, consistency Consistency, clientTerm int64, done func(*group.Group, error)) {
	g := v.Groups.FindGroup(id)
	switch {
	case g == nil:
		done(nil, v.Groups.GetMissingGroupError(id))
	case !v.Rollback.IsVerified(g) && consistency == Local:
		done(nil, nodeerr.ErrUnavailable)
	case !v.Rollback.IsVerified(g) || (consistency == Linearizable && g.GetRole() != raft.Leader):
		done(nil, nodeerr.ErrNotLeader)
	case clientTerm != NoTerm && clientTerm < int64(g.GetTerm()):
		done(g, nodeerr.ErrStaleTerm)
	case clientTerm > int64(g.GetTerm()):
		done(g, nodeerr.ErrFutureTerm)
	case consistency == Local:
		v.confirmCurrentReplica(g, done)
	case g.GetRole() == raft.Leader:
		round := v.Rounds.RequestRound()
		if awaitsReply := g.RequestRound(); !awaitsReply {
			getState(g).awaitedRound = 0
		} else if len(getState(g).confirmations) == 0 {
			getState(g).awaitedRound = round // a check at its start would only miss the cache
		}
		if !getState(g).isConfirming {
			getState(g).isConfirming = true
			v.waiting = append(v.waiting, g)
		}
		getState(g).confirmations = append(getState(g).confirmations, confirmation{
			term: g.GetTerm(), round: round, deadline: v.Now() + ConfirmationTimeout, done: done,
		})
	case CanServeAsFollower(g):
		v.confirmFollower(g, func(g *group.Group, err error) {
			if err == nil && g.GetRole() == raft.Leader {
				// It was elected while the read waited, and callers take every leader for a confirmed one.
				v.ConfirmAccess(id, consistency, clientTerm, done)
			} else {
				done(g, err)
			}
		})
	default:
		done(g, nodeerr.ErrNotLeader)
	}
}

// CanServeAsFollower reports whether g is in step with a leader on a node that is not unfit, and keeps the link from that leader measured.
func CanServeAsFollower(g *group.Group) bool {
	if g.GetLeader() == ids.NoNode {
		return false
	}
	g.GetLink(g.GetLeader()).RequestDelayProbe()
	return g.IsInStep() && !g.GetLink(g.GetSelf().Node).IsUnfit
}

// ListLaggingNodes returns the followers for which the leader g expects CanServeAsFollower to be false.
func ListLaggingNodes(g *group.Group) (nodes []ids.Node) {
	g.VisitProgress(func(progress raft.Progress) {
		link := g.GetLink(progress.Member.Node)
		if link.RequestDelayProbe(); link.IsDelayed || link.IsUnfit || !progress.IsInStep {
			nodes = append(nodes, progress.Member.Node)
		}
	})
	return nodes
}

// confirmFollower is confirmCurrentReplica, and then waits for a round trip to the leader unless one was recent.
// Without it, a stalled link looks like an idle one.
func (v *Verifier) confirmFollower(g *group.Group, done func(*group.Group, error)) {
	v.confirmCurrentReplica(g, func(g *group.Group, err error) {
		switch {
		case err == nil && g.GetLeader() == ids.NoNode:
			done(g, nodeerr.ErrNotLeader)
		case err != nil || g.GetRole() == raft.Leader || v.Rounds.IsLinkMeasured(g.GetLeader()):
			done(g, err)
		default:
			v.probeCount++
			probeID := v.probeCount
			v.probingReads[probeID] = func(err error) { done(g, err) }
			v.Rounds.ConfirmLiveness([]ids.Node{g.GetLeader()}, func(err error) { v.finishProbe(probeID, err) })
		}
	})
}

func (v *Verifier) finishProbe(probeID uint64, err error) {
	if done := v.probingReads[probeID]; done != nil {
		delete(v.probingReads, probeID)
		done(err)
	}
}

// FailProbingReads answers the reads that wait in confirmFollower, when the node stops.
func (v *Verifier) FailProbingReads() {
	for _, probeID := range slices.Sorted(maps.Keys(v.probingReads)) {
		v.finishProbe(probeID, nodeerr.ErrUnavailable)
	}
}

// ConfirmLeader is ConfirmAccess for a Linearizable request in any term.
func (v *Verifier) ConfirmLeader(id ids.Group, done func(*group.Group, error)) {
	v.ConfirmAccess(id, Linearizable, NoTerm, done)
}

// HasDecidedConfirmation reports whether ResolveConfirmations would answer a read. The replica's shard may call it.
func (v *Verifier) HasDecidedConfirmation(g *group.Group) bool {
	isDecided, _ := v.checkFirstConfirmation(g)
	return isDecided
}

// checkFirstConfirmation returns the result of the replica's oldest confirmation, if it has one by now.
func (v *Verifier) checkFirstConfirmation(g *group.Group) (isDecided bool, err error) {
	confirmations := getState(g).confirmations
	if len(confirmations) == 0 {
		return false, nil
	}
	switch first := &confirmations[0]; {
	case g.IsClosed || g.GetRole() != raft.Leader || g.GetTerm() != first.term:
		return true, nodeerr.ErrNotLeader
	case first.round <= v.Rounds.GetStartedRound() && g.IsEstablishedLeader() &&
		g.ConfirmRound(v.Rounds.GetStartedRound()) >= first.round:
		return true, nil
	case v.Now() >= first.deadline:
		return true, nodeerr.ErrUnavailable
	}
	return false, nil
}

func (v *Verifier) ResolveConfirmations(g *group.Group) {
	state := getState(g)
	for isDecided, err := v.checkFirstConfirmation(g); isDecided; isDecided, err = v.checkFirstConfirmation(g) {
		first := state.confirmations[0]
		state.confirmations[0] = confirmation{}
		if len(state.confirmations) == 1 {
			state.confirmations = state.confirmations[:0] // keeps the capacity
		} else {
			state.confirmations = state.confirmations[1:]
		}
		first.done(g, err)
	}
}

// EncodeGroupIDs returns a payload for ConfirmLedGroups.
func EncodeGroupIDs(groups []ids.Group) []byte {
	var request wire.Writer
	request.PutCount(len(groups))
	for _, id := range groups {
		request.PutUint(uint64(id))
	}
	return request.Buffer
}

// ConfirmLedGroups replies with one flag for each group in payload: whether a majority has confirmed this node as
// its leader, and condition then holds.
func (v *Verifier) ConfirmLedGroups(payload []byte, condition func(*group.Group) bool, reply func([]byte)) {
	request := wire.Reader{Buffer: payload}
	flags := make([]byte, request.GetCount())
	openCount := len(flags)
	if openCount == 0 {
		reply(nil)
	}
	for index := range flags {
		v.confirmReplica(ids.Group(request.GetUint()), Linearizable, NoTerm, func(g *group.Group, err error) {
			if err == nil && condition(g) {
				flags[index] = 1
			}
			openCount--
			if openCount == 0 {
				reply(flags)
			}
		})
	}
}
