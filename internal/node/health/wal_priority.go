package health

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

const (
	// A node whose delay is slowDelayFactor times the latency target is slow before it counts as overloaded.
	// A stall of 200 ms stays below that.
	slowDelayFactor = 3
	// While it prefers its own groups, the others get 1/followerQueueDivisor of the WAL's queue, and only
	// below FollowerPressure, which admission control does not act on.
	followerQueueDivisor = 32
	// FollowerPressure is the flush backlog from which it takes none of their entries.
	FollowerPressure = 0.25
)

// shouldPreferLedGroups reports whether this node is slow, must go on leading, and follows only groups that
// can commit without it. It then spends its disk on the groups that it leads.
func (m *Monitor) shouldPreferLedGroups(latencyTarget time.Duration) bool {
	health := m.health
	if !health.IsServing() || (!health.IsOverloaded && health.Delay < slowDelayFactor*latencyTarget) {
		return false
	}
	isFaster := func(member raft.Member) bool {
		p := m.Peers.EnsurePeer(member.Node)
		return p.Link.CanReach(member) && !p.Health.IsFailed && !p.Health.WasOverloaded &&
			p.Health.IsMuchFasterThan(health)
	}
	return !slices.ContainsFunc(m.Groups.ListActiveGroups(), func(g *group.Group) bool {
		return g.LedTerm == 0 && g.ID != ids.MetadataGroup && !g.GetMembership().HasQuorum(isFaster)
	})
}

// CanSaveAsFollower reports whether the WAL has room for the records of other leaders.
func (m *Monitor) CanSaveAsFollower() bool {
	return m.WAL.CanSaveEntries() &&
		(!m.prefersLedGroups || (m.WAL.GetQueuedBytes() < m.Limits.WALQueueBytes/followerQueueDivisor &&
			m.health.Pressure < FollowerPressure))
}

// LimitFollowerEntries returns the prefix of an append that starts within the followers' part of the queue. A leader
// that has not heard of the full queue sends many times that part, and such a write would count as a stalled disk.
func (m *Monitor) LimitFollowerEntries(entries []raft.Entry) []raft.Entry {
	if !m.prefersLedGroups {
		return entries
	}
	count := 0
	for size := 0; count < len(entries) && size < m.Limits.WALQueueBytes/followerQueueDivisor; count++ {
		size += entries[count].GetStoredBytes()
	}
	return entries[:count]
}

// UpdateWALPriority follows UpdateHealth.
func (m *Monitor) UpdateWALPriority(latencyTarget time.Duration) {
	m.prefersLedGroups = m.shouldPreferLedGroups(latencyTarget)
}
