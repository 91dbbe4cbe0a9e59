package raft

import (
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/wire"
)

// Placement is where one replica should be.
type Placement struct {
	Node        ids.Node
	Incarnation ids.Incarnation
	IsVoter     bool
}

func (p Placement) isFilledBy(member Member) bool {
	return p == Placement{member.Node, member.Incarnation, member.IsVoter} && !member.WasVoter
}

func findPlacement(placements []Placement, member Member) (Placement, bool) {
	for _, placement := range placements {
		if placement.Node == member.Node && placement.Incarnation == member.Incarnation {
			return placement, true
		}
	}
	return Placement{}, false
}

// Reconfigure takes the next step toward placements, on the leader: add learners, enter a joint membership
// once the new voters have backfilled, and leave it once a majority of them holds the whole log. It
// returns true if the next step needs another leader, because this one is not among the new voters.
func (g *Group) Reconfigure(placements []Placement, getRack RackFunc, time int64) (needsTransfer bool) {
	return g.reconfigure(placements, getRack, time, true)
}

// ReconfigureWithoutHandover is Reconfigure for a leader that may not hand over yet. It postpones a joint membership that only a
// handover can end, because that needs a majority of both sides for as long as it lasts.
func (g *Group) ReconfigureWithoutHandover(placements []Placement, getRack RackFunc, time int64) (needsTransfer bool) {
	return g.reconfigure(placements, getRack, time, false)
}

func (g *Group) reconfigure(placements []Placement, getRack RackFunc, time int64, mayHandOver bool) (needsTransfer bool) {
	if !g.IsEstablishedLeader() || g.leader.transfer.isActive() || g.membership.Index > g.commit {
		return false
	}
	if slices.EqualFunc(placements, g.membership.Members, Placement.isFilledBy) {
		return false
	}
	next := &Membership{NextID: g.membership.NextID, AbandonedCount: g.membership.AbandonedCount}
	for _, member := range g.membership.Members {
		// A removed learner deletes its data, which may be the only copy of a range that the voters have lost.
		isNeeded := member.CanVote() || g.getHeldIndex(g.leader.findFollower(member.ID)) > 0 && !g.IsLogHeldByMajority()
		if _, isPlaced := findPlacement(placements, member); isPlaced || isNeeded {
			next.Members = append(next.Members, member)
		}
	}
	for _, placement := range placements {
		if !slices.ContainsFunc(next.Members, func(member Member) bool {
			return member.Node == placement.Node && member.Incarnation == placement.Incarnation
		}) {
			next.Members = append(next.Members, Member{ID: next.NextID, Node: placement.Node, Incarnation: placement.Incarnation})
			next.NextID++
		}
	}
	switch {
	case !slices.Equal(next.Members, g.membership.Members):
		// Learners change no quorum, so they need not wait for a joint membership, which can last a minute.
		g.proposeMembership(next, time)
	case g.membership.IsJoint():
		return g.leaveJointMembership(time)
	case g.planJointMembership(next, placements, getRack) && (mayHandOver || !g.canAwaitHandover(next)):
		g.proposeMembership(next, time)
	}
	return false
}

// canAwaitHandover reports that next removes this leader, and neither adds to the voters nor replaces an impaired one.
func (g *Group) canAwaitHandover(next *Membership) bool {
	addedCount, isRemoved := 0, false
	for _, member := range next.Members {
		switch f := g.leader.findFollower(member.ID); {
		case member.IsVoter && !member.WasVoter:
			addedCount++
		case member.IsVoter || !member.WasVoter:
		case f.isSelf:
			addedCount, isRemoved = addedCount-1, true
		case !f.isAlive() || f.link.IsFailed || !g.isMemberInStep(f):
			return false
		default:
			addedCount--
		}
	}
	return isRemoved && addedCount <= 0
}

// planJointMembership turns next, a copy of the membership, into a joint one if the voters should change
// and can do so safely. Each learner that is in step replaces one outgoing voter, so that a replica that
// is missing for good does not block the others' promotion, and the number of voters never falls below
// its target. No step depends more on one rack than both the present voters and the placed ones do.
func (g *Group) planJointMembership(next *Membership, placements []Placement, getRack RackFunc) bool {
	targetCount, targetRacks := 0, rackCounts{}
	for _, placement := range placements {
		if placement.IsVoter {
			targetCount++
			targetRacks[getRack(placement.Node)]++
		}
	}
	if targetCount == 0 {
		return false
	}
	voterCount := 0
	var promotable []int
	for i, member := range next.Members {
		follower := g.leader.followers[i]
		if member.IsVoter {
			voterCount++
		} else if placement, _ := findPlacement(placements, member); placement.IsVoter &&
			g.isMemberInStep(follower) && g.getHeldIndex(follower) >= g.membership.Index {
			promotable = append(promotable, i)
		}
	}
	step := voterStep{placements, getRack, targetRacks.getMaxRisk(), targetCount, promotable}
	if g.planVoterStep(next, step) {
		return true
	}
	// A growth that must wait for another rack blocks no replacement of a voter.
	step.voterCount = min(targetCount, voterCount)
	for step.promoted = range slices.Chunk(promotable, 1) {
		copy(next.Members, g.membership.Members)
		if g.planVoterStep(next, step) {
			return true
		}
	}
	return false
}

// voterStep is one candidate for the next joint membership.
type voterStep struct {
	placements []Placement
	getRack    RackFunc
	targetRisk int
	voterCount int   // outgoing voters stay as far as this number needs them
	promoted   []int // indexes of members
}

// planVoterStep applies step to next, and reports whether the result is a safe change.
func (g *Group) planVoterStep(next *Membership, step voterStep) bool {
	placements, getRack, targetRisk := step.placements, step.getRack, step.targetRisk
	surplusCount, isChanged := -step.voterCount, len(step.promoted) > 0
	for i := range next.Members {
		member := &next.Members[i]
		member.WasVoter, member.IsVoter = member.IsVoter, member.IsVoter || slices.Contains(step.promoted, i)
		if member.IsVoter {
			surplusCount++
		}
	}
	// A new incarnation replaces the old one even while the group grows, or one node would hold two votes.
	for i := range next.Members {
		if member := &next.Members[i]; member.IsVoter && slices.ContainsFunc(next.Members, func(other Member) bool {
			return other.IsVoter && other.Node == member.Node && other.ID > member.ID
		}) {
			member.IsVoter = false
			surplusCount--
		}
	}
	racks := countVoterRacks(next.Members, getRack)
	for _, pass := range []struct{ isAnyRack, isAlive bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		for i := range next.Members {
			member := &next.Members[i]
			if surplusCount <= 0 || !member.IsVoter || g.isMemberAlive(*member) != pass.isAlive {
				continue
			}
			placement, _ := findPlacement(placements, *member)
			if rack := getRack(member.Node); !placement.IsVoter && (pass.isAnyRack || getRackRisk(racks[rack], step.voterCount) > targetRisk) {
				member.IsVoter, isChanged = false, true
				racks[rack]--
				surplusCount--
			}
		}
	}
	if racks.getMaxRisk() > max(targetRisk, countVoterRacks(g.membership.Members, getRack).getMaxRisk()) {
		return false
	}
	// A joint membership without a live quorum would stop the group.
	return isChanged && next.HasQuorum(g.isMemberAlive) && !g.losesQuorumWithSpace(next)
}

// losesQuorumWithSpace reports that next would need a voter with a full disk, and the present membership does not. The
// group would refuse appends, and could not leave next, because that voter cannot backfill.
func (g *Group) losesQuorumWithSpace(next *Membership) bool {
	hasFullVoter := slices.ContainsFunc(next.Members, func(member Member) bool {
		f := g.leader.findFollower(member.ID)
		return member.IsVoter && f.isAlive() && f.link.IsDiskFull
	})
	if !hasFullVoter || !g.host.CanFillDisk() {
		return false
	}
	hasQuorum := func(membership *Membership, hasLeaderSpace bool) bool {
		return membership.HasQuorum(func(member Member) bool {
			f := g.leader.findFollower(member.ID)
			if f.isSelf {
				return hasLeaderSpace
			}
			return f.isAlive() && !f.link.IsFailed && f.isReplicating && f.lag.isWithin(g.host.Now(), maxInStepLag)
		})
	}
	// A full leader is diskless if its followers are a quorum. Otherwise only its priority shows a full disk.
	hasLeaderSpace := !g.IsDiskless() && (hasQuorum(g.membership, false) || g.host.GetElectionPriority() < FailedDiskPriority)
	return hasQuorum(g.membership, hasLeaderSpace) && !hasQuorum(next, hasLeaderSpace)
}

func (g *Group) leaveJointMembership(time int64) (needsTransfer bool) {
	next := &Membership{NextID: g.membership.NextID, AbandonedCount: g.membership.AbandonedCount}
	for _, member := range g.membership.Members {
		if member.IsVoter || !member.WasVoter {
			member.WasVoter = false
			next.Members = append(next.Members, member)
		}
	}
	if !g.isHeldByMajority(next, g.membership.Index) {
		return false
	}
	if next.HasRemoved(g.self.ID) {
		return true
	}
	// Removed members never receive this entry, so none of them has the longest log without a vote in it.
	g.proposeMembership(next, time)
	return false
}

// RemoveMember proposes to remove another member, whatever it alone holds, unless a change is in progress. It needs
// no joint step: with one voter fewer, every quorum still intersects every earlier one.
func (g *Group) RemoveMember(id ReplicaID, time int64, usesTaggedFields bool) {
	if !g.IsEstablishedLeader() || g.leader.transfer.isActive() || g.membership.Index > g.commit || id == g.self.ID {
		return
	}
	next := &Membership{NextID: g.membership.NextID, AbandonedCount: g.membership.AbandonedCount}
	if usesTaggedFields {
		next.AbandonedCount++
	} else {
		next.NextID += abandonedIDCount
	}
	next.Members = slices.DeleteFunc(slices.Clone(g.membership.Members), func(member Member) bool { return member.ID == id })
	if len(next.Members) < len(g.membership.Members) && next.HasQuorum(g.isMemberAlive) {
		g.proposeMembership(next, time)
	}
}

func (g *Group) proposeMembership(next *Membership, time int64) {
	next.Index = g.GetLastIndex() + 1
	var w wire.Writer
	next.Encode(&w)
	g.Propose(Entry{Kind: EntryMembership, Time: time, Data: w.Buffer})
	g.resetFollowers()
}
