package reads

import (
	"encoding/binary"
	"slices"

	"pacelog/internal/node/access"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// A consumer takes the silence of a Watch for an unchanged log end, which a deposed leader must not claim. The second rule of
// raft/reads.go confirms a group by its voters' nodes and their epochs alone, so it confirms all groups that share those at once.

// maxWatchQuorumCount bounds the work of one confirmation. Groups beyond it are not watched.
const maxWatchQuorumCount = 256

// watchQuorum stands for the watched groups with the same voters, which have confirmed the leader's term in the same epochs.
type watchQuorum struct {
	group      *group.Group // one of them
	membership *raft.Membership
	epochs     []uint64 // parallels membership.Members
}

// watchQuorums belongs to the loop.
type watchQuorums struct {
	// ownEpoch precedes all of quorums. It changes if a group leaves its term on this node, or changes its members.
	ownEpoch uint64
	quorums  []watchQuorum
	isKnown  map[string]bool
}

// addGroup requires a leader, and reports whether w now covers it.
func (w *watchQuorums) addGroup(g *group.Group) bool {
	epochs, key := g.AppendFollowerEpochs(make([]uint64, 0, 8)), make([]byte, 0, 128)
	for index, member := range g.GetMembership().Members {
		key = binary.AppendUvarint(binary.AppendUvarint(key, uint64(member.Node)), epochs[index])
		key = append(key, encodeFlag(member.IsVoter), encodeFlag(member.WasVoter), encodeFlag(member.ID == g.GetSelf().ID))
	}
	if !w.isKnown[string(key)] && len(w.quorums) < maxWatchQuorumCount {
		if w.isKnown == nil {
			w.isKnown = map[string]bool{}
		}
		w.isKnown[string(key)], w.quorums = true, append(w.quorums, watchQuorum{g, g.GetMembership(), slices.Clone(epochs)})
	}
	return w.isKnown[string(key)]
}

func encodeFlag(isSet bool) byte {
	if isSet {
		return 1
	}
	return 0
}

// isConfirmed reports that a quorum's nodes have answered round, and that none of their replicas has left a term.
func (q *watchQuorum) isConfirmed(round uint64) bool {
	return q.membership.HasQuorum(func(member raft.Member) bool {
		epoch := q.epochs[slices.IndexFunc(q.membership.Members, func(other raft.Member) bool { return other.ID == member.ID })]
		link := q.group.GetLink(member.Node)
		return member.ID == q.group.GetSelf().ID || epoch != 0 && link.Epoch == epoch && link.Round >= round
	})
}

// startWatch does what Request.WatchMode asks for. One group of each quorum requests the round, and waits for its answers.
func (r *pendingRead) startWatch() {
	s, watch := r.service, r.request.Watch
	watch.read = r
	switch r.request.WatchMode {
	case RenewWatch:
		watch.quorums = watchQuorums{ownEpoch: s.Rounds.GetEpoch()}
	case ConfirmWatch:
		r.request.HasEarlierChanges, r.watchRound = watch.hasChanges(), s.Rounds.GetStartedRound()+1
		for _, quorum := range watch.quorums.quorums {
			r.openCount++
			s.Access.ConfirmAccess(quorum.group.ID, access.Linearizable, access.NoTerm, func(*group.Group, error) { r.finishConfirmation() })
		}
	}
}

// checkWatch follows all confirmations, and ends the wait unless the watch is confirmed.
func (r *pendingRead) checkWatch() {
	w := &r.request.Watch.quorums
	r.request.IsWatchConfirmed = w.ownEpoch == r.service.Rounds.GetEpoch() &&
		!slices.ContainsFunc(w.quorums, func(quorum watchQuorum) bool { return !quorum.isConfirmed(r.watchRound) })
	if !r.request.IsWatchConfirmed {
		r.deadline = r.service.Now()
	}
}
