package raft

// A linearizable read needs a quorum whose term was not higher at some time after the read arrived. The
// host numbers its read rounds across all groups, and a follower confirms a round in one of two ways:
//
//   - It answers a heartbeat of this group that carries the round.
//   - Its node answers the round with the same epoch that the follower gave in this term. No replica of
//     that node has left a term in between, so this one has not.
//
// While no elections run, a read of any number of groups therefore costs one message per peer node.

// RequestRound asks the host to include the voters' nodes in its next read round. It requires the Leader role.
// awaitsReply means that ConfirmRound would neither confirm that round nor send a heartbeat until a node has answered it.
func (g *Group) RequestRound() (awaitsReply bool) {
	needsHeartbeat := false
	for _, f := range g.leader.followers {
		if !f.isSelf && f.member.CanVote() {
			f.link.NeedsRound = true
			awaitsReply, needsHeartbeat = true, needsHeartbeat || !f.hasCurrentEpoch() && f.isAlive()
		}
	}
	return awaitsReply && !needsHeartbeat
}

// hasCurrentEpoch reports that the follower's node can answer a round for it.
func (f *follower) hasCurrentEpoch() bool { return f.epoch == f.link.Epoch && f.epoch != 0 }

// ConfirmRound returns the latest round that a quorum has confirmed. startedRound is the latest that has
// started; followers whose node cannot vouch for them are asked for it. It requires the Leader role.
func (g *Group) ConfirmRound(startedRound uint64) uint64 {
	l := g.leader
	l.round = startedRound
	return g.membership.getQuorumValue(func(i int) uint64 {
		switch f := l.followers[i]; {
		case f.isSelf:
			return startedRound
		case f.hasCurrentEpoch():
			return max(f.round, f.link.Round)
		case f.sentRound < startedRound:
			g.sendHeartbeat(f)
		}
		return l.followers[i].round
	})
}

// AppendFollowerEpochs appends the epoch in which each member last confirmed this term, or 0. It requires the Leader role.
func (g *Group) AppendFollowerEpochs(epochs []uint64) []uint64 {
	for _, f := range g.leader.followers {
		epochs = append(epochs, f.epoch)
	}
	return epochs
}
