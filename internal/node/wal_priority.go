package node

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/raft"
)

const (
	// A node whose delay is slowDelayFactor times the latency target is slow before it counts as overloaded.
	// A stall of 200 ms stays below that.
	slowDelayFactor = 3
	// While it prefers its own groups, the others get 1/followerQueueDivisor of the WAL's queue, and only
	// below followerPressure, which admission control does not act on.
	followerQueueDivisor = 32
	followerPressure     = 0.25
)

// shouldPreferLedGroups reports whether this node is slow, must go on leading, and follows only groups that
// can commit without it. It then spends its disk on the groups that it leads.
func (n *Node) shouldPreferLedGroups(latencyTarget time.Duration) bool {
	health := n.leading.health
	if !health.IsServing() || !health.IsOverloaded && health.Delay < slowDelayFactor*latencyTarget {
		return false
	}
	isFaster := func(member raft.Member) bool {
		p := n.getPeer(member.Node)
		return p.link.CanReach(member) && !p.health.IsFailed && !p.health.WasOverloaded && p.health.IsMuchFasterThan(health)
	}
	return !slices.ContainsFunc(n.groupList, func(g *group) bool {
		return g.ledTerm == 0 && g.id != ids.MetadataGroup && !g.GetMembership().HasQuorum(isFaster)
	})
}

// canSaveAsFollower reports whether the WAL has room for the records of other leaders.
func (n *Node) canSaveAsFollower() bool {
	l := &n.leading
	return n.canSaveEntries() &&
		(!l.prefersLedGroups || n.wal.getQueuedBytes() < n.limits.walQueueBytes/followerQueueDivisor && l.health.Pressure < followerPressure)
}

// limitFollowerEntries returns the prefix of an append that starts within the followers' part of the queue. A leader
// that has not heard of the full queue sends many times that part, and such a write would count as a stalled disk.
func (n *Node) limitFollowerEntries(entries []raft.Entry) []raft.Entry {
	if !n.leading.prefersLedGroups {
		return entries
	}
	count := 0
	for size := 0; count < len(entries) && size < n.limits.walQueueBytes/followerQueueDivisor; count++ {
		size += len(entries[count].Data)
	}
	return entries[:count]
}
