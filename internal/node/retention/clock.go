package retention

import (
	"slices"
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/raft"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// An append time that is more than maxClockSkew ahead came from a wrong clock.
const maxClockSkew = 2 * time.Second

func (p *Planner) getMaxValidTime() int64 {
	return p.Peers.GetAppendTime().Add(maxClockSkew).UnixMilli()
}

// isClockConfirmed is Peers.IsClockConfirmed with every clock that has arrived. It also sets peerClockTime.
func (p *Planner) isClockConfirmed() bool {
	if p.peerClockTime == 0 && slices.ContainsFunc(p.Peers.ListPeers(), (*peers.Peer).HasClock) {
		p.peerClockTime = p.Now()
		p.Peers.RefreshClusterTime()
	}
	return p.Peers.IsClockConfirmed()
}

// getAgeTime returns the Unix milliseconds by which the leader judges ages. It is 0, so that nothing is old, while a
// single clock would decide. Limits on size still apply.
func (p *Planner) getAgeTime(g *group.Group) int64 {
	if !p.isClockConfirmed() || p.ProtectUnconfirmedTimes(g) {
		return 0
	}
	if p.Stores.HasOpenStore(g) {
		p.Stores.GetStore(g).CapAppendTimes(p.Peers.GetAppendTime().UnixMilli(), p.getMaxValidTime())
	}
	return p.Peers.GetTimeBounds().Earliest.UnixMilli()
}

func isSoleVoter(g *group.Group) bool {
	return !slices.ContainsFunc(g.GetMembership().Members, func(member raft.Member) bool {
		return member.CanVote() && member.ID != g.GetSelf().ID
	})
}

// AwaitsTimeFloor reports that an append must wait, because only this node's clock would date it and no durable floor
// says so yet. It starts to save that floor.
func (p *Planner) AwaitsTimeFloor(g *group.Group) bool {
	if !p.MayAwaitTimeFloor(g) || p.Stores.HasOpenStore(g) && p.Stores.GetStore(g).HasUnknownTimeFloor() || p.isClockConfirmed() {
		return false
	}
	getState(g).hasDelayedAppend = true
	p.ProtectUnconfirmedTimes(g)
	return true
}

// MayAwaitTimeFloor is a precondition of AwaitsTimeFloor that the replica's shard may call.
func (p *Planner) MayAwaitTimeFloor(g *group.Group) bool {
	return !getState(g).hasConfirmedTimes && isSoleVoter(g)
}

// ProtectUnconfirmedTimes covers the appends that a sole voter took before it had heard any peer's clock. Its own may
// have been slow, so they count as appended when the first peer answered. It reports whether that is yet to be saved.
// It must run on every replica's maintenance tick.
func (p *Planner) ProtectUnconfirmedTimes(g *group.Group) (isPending bool) {
	local := getState(g)
	p.replicateTimeFloors(g)
	p.persistAges(g)
	p.sampleFollowerLogEnd(g)
	if local.hasConfirmedTimes || !g.IsEstablishedLeader() {
		return false
	}
	if local.isSavingTimeFloor || g.Config == nil || !p.Stores.HasOpenStore(g) {
		return true
	}
	isConfirmed, hasUnknownFloor := p.isClockConfirmed(), p.Stores.GetStore(g).HasUnknownTimeFloor()
	termStarts := g.GetTermStarts()
	startOffset := termStarts[len(termStarts)-1].Offset
	hasUnconfirmedAppends := isSoleVoter(g) && (g.GetState().NextOffset > startOffset || local.hasDelayedAppend) &&
		(!isConfirmed || p.Now()-g.GetLeaderAge() < p.peerClockTime)
	floorTime := p.Peers.GetAppendTime().UnixMilli()
	switch {
	case isConfirmed && !hasUnconfirmedAppends && !hasUnknownFloor:
		local.hasConfirmedTimes = true
		return false
	case !isConfirmed && (!hasUnconfirmedAppends || hasUnknownFloor):
		return false
	case !isConfirmed:
		floorTime = segment.UnknownTime
	case hasUnknownFloor:
		p.Stores.GetStore(g).CapUnknownTimeFloor(floorTime)
	}
	local.isSavingTimeFloor = true
	p.Stores.RunStoreJob(g, iosched.Flush, vfs.Alignment, func(store *segment.Store) (vfs.Usage, error) {
		return store.SaveTimeFloor(startOffset, floorTime)
	}, func(err error) { local.isSavingTimeFloor, local.hasConfirmedTimes = false, isConfirmed && err == nil })
	return true
}

// replicateTimeFloors gives the leader's store the committed floors, and proposes those that only the store has.
func (p *Planner) replicateTimeFloors(g *group.Group) {
	if !g.IsEstablishedLeader() || !p.Stores.HasOpenStore(g) {
		return
	}
	if floors := p.Stores.GetStore(g).MergeTimeFloors(g.GetState().TimeFloors); g.CanPropose() {
		g.ProposeTimeFloors(floors)
	}
}
