package admission

import (
	"pacelog/internal/load"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// RecordFollowerDelay runs for each group in each tick. It records the delay of each follower without which the group's
// admitted appends cannot commit. The base latency omits that delay, because it is the fastest follower's. A follower
// with a flush backlog is saturated, so a wider window would only lengthen its queue. See journal/slow-followers.md.
func (c *Controller) RecordFollowerDelay(g *group.Group) {
	if getState(g).ticketBytes == 0 {
		return
	}
	membership := g.GetMembership()
	for _, follower := range membership.Members {
		p := c.Peers.FindPeer(follower.Node)
		if p == nil || !p.Link.IsAlive || p.Health.Delay <= c.followerDelay || p.Health.Pressure > load.BacklogThreshold {
			continue
		}
		if !membership.HasQuorum(func(member raft.Member) bool { return member.ID != follower.ID && c.isAlive(member) }) {
			c.followerDelay = p.Health.Delay
		}
	}
}

func (c *Controller) isAlive(member raft.Member) bool {
	p := c.Peers.FindPeer(member.Node)
	return member.Node == c.Config.ID || p != nil && p.Link.IsAlive
}
