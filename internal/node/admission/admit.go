package admission

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// Decision is the result of CheckBounds.
type Decision uint8

// The decisions.
const (
	Granted    Decision = iota
	Overloaded          // the append may wait and ask again
	DiskFull
	Diverged // see peers.Table.HasDivergedPeer
)

// firstAppendHalfAge is the time without progress at which a group is halfway between the bounds of isAtFirstAppendLimit.
const firstAppendHalfAge = 10 * time.Second

// Ticket is the part of the window that an append holds until it has an outcome, in bytes.
type Ticket int

// CheckBounds reports whether the group may take an append of size bytes now. A bound that is added here also belongs in
// IsBelowNodeBounds or IsBelowReplicaBounds, which together imply Granted.
func (c *Controller) CheckBounds(g *group.Group, size int) Decision {
	needsDisk := !c.Flusher.UpdateDisklessMode(g)
	switch {
	case g.ID == ids.MetadataGroup:
		// One command runs at a time, and deleting a topic must work on a full disk.
	case c.Peers.HasDivergedPeer():
		return Diverged
	case needsDisk && c.Disk.IsFull(), g.IsOutOfSpace():
		return DiskFull
	case needsDisk && !c.WAL.CanSaveEntries(), c.isAtUncommittedLimit(getState(g)), c.Compactor.IsAtLeaderBound(g),
		c.isAtFirstAppendLimit(g, size), c.Retention.AwaitsTimeFloor(g):
		return Overloaded
	}
	return Granted
}

func (c *Controller) isAtUncommittedLimit(state *groupState) bool {
	isMemoryFull := c.uncommittedBytes >= c.Limits.UncommittedBytes && state.uncommittedBytes > 0
	return isMemoryFull || state.isOverdue || c.isAtLaggingLimit(state)
}

func (c *Controller) getExcessBytes() int { return c.uncommittedBytes - c.Limits.UncommittedBytes*3/2 }

// IsLimitingLargeAppends reports that the uncommitted bytes of other groups may keep a group from taking any large append.
func (c *Controller) IsLimitingLargeAppends() bool { return c.getExcessBytes() >= 0 }

// isAtFirstAppendLimit bounds the one append that each group may have beyond Limits.UncommittedBytes. Small appends always
// fit, and add up to that limit at most. Larger ones stop between 1.5 and 2 times the limit, later for a group that has waited
// longer, or the group whose commit frees the room would always take it again. A group without a working majority
// stops at the limit itself, because it would never free that room.
func (c *Controller) isAtFirstAppendLimit(g *group.Group, size int) bool {
	if c.uncommittedBytes < c.Limits.UncommittedBytes || size <= c.Limits.UncommittedBytes/max(1, c.Health.GetHealth().LeaderCount) {
		return false
	}
	if !g.GetMembership().HasQuorum(c.canStoreEntries) {
		return true
	}
	age := float64(c.Now() - getState(g).progressTime)
	return float64(c.getExcessBytes()) >= float64(c.Limits.UncommittedBytes/2)*age/(age+float64(firstAppendHalfAge))
}

func (c *Controller) canStoreEntries(member raft.Member) bool {
	p := c.Peers.FindPeer(member.Node)
	return member.Node == c.Config.ID || p != nil && p.Link.IsAlive && !p.Health.IsFailed
}

// IsBelowNodeBounds covers the bounds of CheckBounds that need nothing of the replica, which another core has in its cache.
func (c *Controller) IsBelowNodeBounds(g *group.Group) bool {
	return !c.Peers.HasDivergedPeer() && !c.Disk.IsFull() && c.WAL.CanSaveEntries() && !c.isAtUncommittedLimit(getState(g)) &&
		c.uncommittedBytes < c.Limits.UncommittedBytes
}

// IsBelowReplicaBounds covers the other bounds of CheckBounds. It requires a leader, whose shard may call it.
func (c *Controller) IsBelowReplicaBounds(g *group.Group) bool {
	return !g.IsDiskless() && !g.IsOutOfSpace() && !c.Compactor.IsAtLeaderBound(g) && !c.Retention.MayAwaitTimeFloor(g)
}

// IsAtCompactionBound reports that CheckBounds grants nothing until the replica has compacted.
func (c *Controller) IsAtCompactionBound(g *group.Group) bool { return c.Compactor.IsAtLeaderBound(g) }

// RequestRoom reports whether the node has room for the append of size bytes whose turn it is. Without room, the
// caller asks again after the next commit, and after retryDelay unless that is 0.
func (c *Controller) RequestRoom(size int) (hasRoom bool, retryDelay time.Duration) {
	if c.Config.Experiments.DisableAdmission {
		return true, 0
	}
	c.window.base.startProbeIfDue(c.Now(), c.GetWallTime(), c.Load.QueueDelay > 0, c.window.allowance)
	return c.window.requestRoom(c.Now(), size)
}

// HasOvertakingRoom reports whether the node has room for an append that passes the queue.
func (c *Controller) HasOvertakingRoom() bool { return c.window.hasOvertakingRoom() }

// Demand describes an append that is being admitted.
type Demand struct {
	Bytes int
	Delay time.Duration // since its arrival
	// GroupHeldBytes wait for admission. StreamBytes, of its connection, have no outcome yet.
	GroupHeldBytes, StreamBytes int
}

// IssueTicket charges an append that the caller proposes next.
func (c *Controller) IssueTicket(g *group.Group, demand Demand) Ticket {
	size := demand.Bytes
	senderBytes := max(getState(g).ticketBytes+demand.GroupHeldBytes, demand.StreamBytes)
	isBacklog := demand.Delay > c.Load.Budget.Queue || senderBytes > c.window.getBacklogBytes()
	c.window.drain.recordAdmission(size, isBacklog)
	c.window.pacer.spendTokens(size)
	c.addTicketBytes(g, size)
	getState(g).uncommittedBytes += size
	c.uncommittedBytes += size
	return Ticket(size)
}

// ReleaseTicket takes the time since the append was proposed. The ticket may be zero.
func (c *Controller) ReleaseTicket(g *group.Group, ticket Ticket, latency time.Duration, isCommitted bool) {
	if ticket == 0 {
		return
	}
	if isCommitted {
		c.window.recordCommit(c.Now(), int(ticket), latency)
	}
	c.addTicketBytes(g, -int(ticket))
}

func (c *Controller) addTicketBytes(g *group.Group, size int) {
	state := getState(g)
	if state.isOverdue {
		state.isOverdue = false
		c.addWindowBytes(state, state.ticketBytes)
	}
	if size < 0 || state.ticketBytes == 0 {
		state.progressTime = c.Now()
	}
	state.ticketBytes += size
	c.addWindowBytes(state, size)
}

func (c *Controller) addWindowBytes(state *groupState, size int) {
	if c.window.addBytes(c.Now(), size); state.isLagging() {
		c.window.laggingBytes += size
	}
}

// MarkIfOverdue runs for each group in each tick.
func (c *Controller) MarkIfOverdue(g *group.Group) {
	state := getState(g)
	isWaiting := state.ticketBytes > 0 && !state.isOverdue && !c.Config.Experiments.DisableAdmission
	if isWaiting && c.window.isOverdue(c.Now(), state.progressTime) {
		state.isOverdue = true
		c.addWindowBytes(state, -state.ticketBytes)
	}
	c.updateLag(state)
}

// CountUncommittedBytes replaces the charges of IssueTicket by what is still uncommitted.
func (c *Controller) CountUncommittedBytes(g *group.Group) {
	c.AddUncommittedBytes(c.RecountUncommittedBytes(g))
}

// AddUncommittedBytes takes the results of RecountUncommittedBytes.
func (c *Controller) AddUncommittedBytes(addedBytes int) { c.uncommittedBytes += addedBytes }

// RecountUncommittedBytes is the part of CountUncommittedBytes that the replica's shard may call.
func (c *Controller) RecountUncommittedBytes(g *group.Group) (addedBytes int) {
	state := getState(g)
	size := 0
	if g.LedTerm != 0 {
		size = g.GetUncommittedBytes()
	}
	addedBytes, state.uncommittedBytes = size-state.uncommittedBytes, size
	return addedBytes
}
